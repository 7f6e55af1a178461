package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.Sharding;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;

/** Makes awkward posts and questions, and answers those by brute force, on strings. */
final class Truth {
  private static final List<String> WORDS =
      List.of("red", "bike", "sofa", "oak", "lamp", "rare", "自転車");
  private static final int[][] EDGES = {
    {900_000_000, 0},
    {-900_000_000, 5},
    {0, 1_800_000_000},
    {0, -1_800_000_000},
    {1, 1_799_999_999},
    {0, 0}
  };

  /** A post that has no position yet. {@code barred} is the number of a word, or -1. */
  record Draft(String id, int latE7, int lonE7, String words, int barred, int price, long expiry) {
    byte[] record() {
      var facts =
          new PostFacts(
              false, expiry, "", List.of(new PostFacts.Attribute("price", new Value("" + price))));
      byte[] body =
          new WireWriter().u8(Records.BODY_HAS_ID).string(id).string("text of " + id).toBytes();
      String all = barred < 0 ? words : words + "\n" + barred + "!";
      return Records.post(latE7, lonE7, all.getBytes(UTF_8), facts, body);
    }

    Draft until(long millis) {
      return new Draft(id, latE7, lonE7, words, barred, price, millis);
    }

    boolean mentions(String keyword) {
      int word = 0;
      for (int at = 0; at < words.length(); at++) {
        if (at == 0 || isGap(at - 1)) {
          if (word++ != barred && words.startsWith(keyword, at) && isGap(at + keyword.length())) {
            return true;
          }
        }
      }
      return false;
    }

    private boolean isGap(int at) {
      return at == words.length() || words.charAt(at) == ' ' || words.charAt(at) == '\n';
    }
  }

  /** A question, and its wish in plain words. */
  record Asked(Question question, MarketSearch.Wish wish) {}

  final NavigableMap<Long, Draft> live = new TreeMap<>();
  private final RandomGenerator random;
  private int ids;

  Truth(RandomGenerator random) {
    this.random = random;
  }

  /** Goes on from another's posts, with ids that those do not have. */
  void inherit(Truth other) {
    live.putAll(other.live);
    ids = other.ids;
  }

  /** A post that no store would sweep. */
  Draft lasting() {
    Draft any = draft();
    return new Draft(
        "id-" + ids++, any.latE7, any.lonE7, any.words, any.barred, any.price, PostFacts.NEVER);
  }

  Draft draft() {
    int[] place = place();
    int words = 1 + random.nextInt(5);
    StringBuilder text = new StringBuilder(word());
    for (int i = 1; i < words; i++) {
      text.append(random.nextInt(6) == 0 ? '\n' : ' ').append(word());
    }
    return new Draft(
        "id-" + (random.nextInt(20) == 0 ? random.nextInt(++ids) : ids++),
        place[0],
        place[1],
        text.toString(),
        random.nextInt(4) == 0 ? random.nextInt(words) : -1,
        random.nextInt(4),
        random.nextBoolean() ? PostFacts.NEVER : random.nextInt(1000));
  }

  Asked question() {
    int[] pin = place();
    var wish =
        new MarketSearch.Wish(
            1,
            1,
            false,
            random.nextInt(4) == 0 ? reachOfAPost(pin).rank() : Double.POSITIVE_INFINITY,
            keywords(1 + random.nextInt(3)),
            Stream.generate(() -> keywords(2)).limit(seldom()).toList(),
            keywords(seldom()),
            random.nextInt(4) == 0 ? random.nextInt(4) : MarketSearch.ANY_PRICE);
    byte[] subscribe = new Market(0, _ -> 1).subscribe(pin[0], pin[1], wish).record();
    long after = random.nextInt(3) == 0 && !live.isEmpty() ? anyLive() : 0;
    Reach reach = random.nextInt(3) == 0 ? reachOfAPost(pin) : Reach.EVERYWHERE;
    return new Asked(new Question(subscribe, after, reach, 1 + random.nextInt(32)), wish);
  }

  List<StoredMatch> nearest(Asked asked, int shards) {
    Question question = asked.question();
    MarketSearch.Wish wish = asked.wish();
    int latE7 = Records.latE7(question.subscribe(), 0);
    int lonE7 = Records.lonE7(question.subscribe(), 0);
    List<StoredMatch> matches = new ArrayList<>();
    live.tailMap(question.after(), false)
        .forEach(
            (position, post) -> {
              double rank = Sphere.rank(latE7, lonE7, post.latE7(), post.lonE7());
              if (wish.keywords().stream().anyMatch(post::mentions)
                  && wish.all().stream().allMatch(each -> each.stream().anyMatch(post::mentions))
                  && wish.none().stream().noneMatch(post::mentions)
                  && (wish.mostPrice() == MarketSearch.ANY_PRICE
                      || post.price() <= wish.mostPrice())
                  && rank <= wish.cap()
                  && question.reach().includes(rank, position)) {
                int shard = Sharding.ofId(post.id().getBytes(UTF_8), shards);
                matches.add(new StoredMatch(rank, position, post.latE7(), post.lonE7(), shard));
              }
            });
    return matches.stream()
        .sorted(
            Comparator.comparingDouble(StoredMatch::rank).thenComparingLong(StoredMatch::position))
        .limit(question.count())
        .toList();
  }

  List<Long> positionsOf(Predicate<Draft> wanted) {
    return live.keySet().stream().filter(position -> wanted.test(live.get(position))).toList();
  }

  long anyLive() {
    return live.ceilingKey(random.nextLong(live.firstKey(), live.lastKey() + 1));
  }

  String anyId() {
    return "id-" + random.nextInt(ids + 1);
  }

  private Reach reachOfAPost(int[] pin) {
    if (live.isEmpty()) {
      return Reach.EVERYWHERE;
    }
    long position = anyLive();
    Draft post = live.get(position);
    return new Reach(Sphere.rank(pin[0], pin[1], post.latE7(), post.lonE7()), position);
  }

  /** Poles, the date line, a grid that is full of ties, and anywhere. */
  private int[] place() {
    return switch (random.nextInt(4)) {
      case 0 -> EDGES[random.nextInt(EDGES.length)];
      case 1 -> new int[] {random.nextInt(-3, 4), random.nextInt(-3, 4)};
      case 2 ->
          new int[] {515_000_000 + random.nextInt(1_000_000), random.nextInt(-500_000, 500_000)};
      default ->
          new int[] {
            random.nextInt(-900_000_000, 900_000_000), random.nextInt(-1_800_000_000, 1_800_000_000)
          };
    };
  }

  private int seldom() {
    return Math.max(0, random.nextInt(-4, 3));
  }

  private List<String> keywords(int count) {
    return Stream.generate(() -> random.nextInt(3) == 0 ? word() + " " + word() : word())
        .limit(count)
        .toList();
  }

  private String word() {
    return WORDS.get(random.nextInt(1 + random.nextInt(WORDS.size())));
  }
}
