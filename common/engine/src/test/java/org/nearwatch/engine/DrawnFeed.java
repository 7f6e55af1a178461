package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.record.Widen;

/**
 * Writes records whose vocabulary, places and mix of filters are themselves drawn at random. It
 * stands in for the router and the store, and knows every result by brute force.
 */
final class DrawnFeed {
  private static final byte[] EMPTY = {};

  private record Place(int latE7, int lonE7) {}

  private record Post(
      long position, Place at, Set<String> words, Map<String, Integer> values, byte[] record) {}

  private record Hit(double rank, Post post) {}

  private record Search(
      Place at, double cap, Set<String> any, Predicate<Post> filter, TreeSet<Hit> hits) {
    void offer(Post post) {
      if (filter.test(post)) {
        double rank = Sphere.rank(at.latE7, at.lonE7, post.at.latE7, post.at.lonE7);
        if (rank <= cap) {
          hits.add(new Hit(rank, post));
        }
      }
    }
  }

  final RecordBatch batch = new RecordBatch();
  final Map<Integer, Long> boxes = new HashMap<>();

  /** The share of removes that are made of a {@link StandIn}. */
  int blindPercent;

  private final Random random;
  private final boolean hasStore;
  private final int vocabulary;
  private final int values;
  private final int mostWords;
  private final int mostK;
  private final int spreadE7;
  private final int wherePercent;
  private final int allPercent;
  private final int nonePercent;
  private final int cappedPercent;
  private final List<Place> towns;

  private final List<Post> live = new ArrayList<>();
  private final Set<Long> removed = new HashSet<>();
  private final Map<Long, Search> searches = new TreeMap<>();
  private long position;

  DrawnFeed(Random random, boolean mayHaveStore) {
    this.random = random;
    hasStore = mayHaveStore && chance(67);
    vocabulary = oneOf(6, 20, 150, 600);
    values = oneOf(20, 45, 100, 400);
    mostWords = oneOf(2, 5, 30, 60);
    mostK = oneOf(1, 3, Records.MAX_K);
    spreadE7 = oneOf(3, 1000, 1_000_000, 200_000_000);
    wherePercent = oneOf(5, 40, 90);
    allPercent = oneOf(0, 20, 90);
    nonePercent = oneOf(0, 20, 60);
    cappedPercent = oneOf(0, 30, 90);
    towns = Stream.generate(this::town).limit(oneOf(1, 3, 20)).toList();
  }

  int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  Set<Long> subscriptions() {
    return searches.keySet();
  }

  List<Long> result(long subscription, int k) {
    return hits(subscription).limit(k).map(hit -> hit.post.position).toList();
  }

  void subscribe() {
    Set<String> any = words(1 + random.nextInt(3));
    Set<String> all = words(chance(allPercent) ? 1 : 0);
    Set<String> none = words(chance(nonePercent) ? oneOf(1, 2) : 0);
    Where where = new Where();
    Predicate<Post> filter = chance(wherePercent) ? conditions(where) : _ -> true;
    filter =
        filter
            .and(post -> !Collections.disjoint(post.words, any))
            .and(post -> post.words.containsAll(all) && Collections.disjoint(post.words, none));
    double cap =
        chance(cappedPercent)
            ? Sphere.largestRankWithin(1 + random.nextDouble(spreadE7 / 50.0))
            : Double.POSITIVE_INFINITY;
    boolean existing = hasStore && chance(50);
    int[] sizes = all.stream().mapToInt(_ -> 1).toArray();
    int spares = hasStore ? oneOf(2, 6) : 0;
    var facts =
        new SubscribeFacts(spares, existing, cap, any.size(), sizes, EMPTY, where.toBytes());
    byte[] words = join("\n", Stream.of(any, all, none).flatMap(Set::stream).toList());
    Place at = place();
    int k = 1 + random.nextInt(mostK);

    int index =
        batch.add(++position, Records.subscribe(at.latE7, at.lonE7, k, words, facts, EMPTY));
    for (int term = batch.firstTerm(index); term < batch.firstTerm(index + 1); term++) {
      cover(batch.term(term), at, cap);
    }
    Comparator<Hit> nearestFirst =
        Comparator.comparingDouble(Hit::rank).thenComparingLong(hit -> hit.post.position);
    Search search = new Search(at, cap, any, filter, new TreeSet<>(nearestFirst));
    searches.put(position, search);
    if (existing) {
      live.forEach(search::offer);
    }
  }

  void respell(SubscriptionKey key) {
    if (search(key.position()).any.size() < Records.MAX_SPELLINGS / 2) {
      Set<String> more = words(1 + random.nextInt(3));
      search(key.position()).any.addAll(more);
      int index = batch.add(++position, Records.respell(key, join("\n", more)));
      for (int term = batch.firstTerm(index); term < batch.firstTerm(index + 1); term++) {
        boxes.put(batch.term(term), Box.EVERYWHERE);
      }
    }
  }

  void unsubscribe(SubscriptionKey key) {
    searches.remove(key.position());
    batch.add(++position, Records.unsubscribe(key));
  }

  void post() {
    Map<String, Integer> own = new TreeMap<>();
    if (chance(90)) {
      own.put("even", random.nextInt(values));
    }
    if (chance(80)) {
      own.put("skewed", skewed(values));
    }
    List<PostFacts.Attribute> attributes = new ArrayList<>();
    own.forEach((name, number) -> attributes.add(new PostFacts.Attribute(name, value(number))));
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    Set<String> words = words(1 + random.nextInt(mostWords));
    Place at = place();
    byte[] record = Records.post(at.latE7, at.lonE7, join(" ", words), facts, EMPTY);

    batch.add(++position, record);
    Post post = new Post(position, at, words, own, record);
    live.add(post);
    searches.values().forEach(search -> search.offer(post));
  }

  /** Does nothing if there is no store. */
  void removeAllBut(int kept) {
    while (hasStore && live.size() > kept) {
      Post post = live.remove(random.nextInt(live.size()));
      removed.add(post.position);
      byte[] known = blindPercent > 0 && chance(blindPercent) ? StandIn.of(EMPTY) : post.record;
      batch.add(++position, Removal.of(post.position, known, Removal.Reason.EXPIRED));
    }
  }

  void meet(Want want) {
    if (want.needsWiden()) {
      for (int term : want.terms()) {
        cover(term, search(want.subscription()).at, want.rank());
      }
      batch.add(++position, new Widen(0, List.of(want.widenEntry())).toRecord());
      return;
    }
    List<Hit> found =
        hits(want.subscription()).limit(want.places()).filter(h -> h.rank <= want.rank()).toList();
    Reach bound =
        found.size() < want.places()
            ? Reach.through(want.rank())
            : new Reach(found.getLast().rank, found.getLast().post.position);
    List<Fill.Post> posts =
        found.stream()
            .map(Hit::post)
            .map(post -> new Fill.Post(post.position, post.at.latE7, post.at.lonE7, 0))
            .toList();
    int[] all = IntStream.range(0, posts.size()).toArray();
    var entry = new Fill.Entry(want.subscription(), want.widen(), bound, all);
    byte[] fill = new Fill(0, position, posts, List.of(entry)).toRecord();
    batch.add(++position, fill);
  }

  /** The batch's changes, and those words of its posts and removes that pass a box. */
  Picks route() {
    Picks picks = new Picks();
    for (int i = 0; i < batch.size(); i++) {
      if (!batch.isPostOrRemove(i)) {
        picks.add(i);
        continue;
      }
      for (int term = batch.firstTerm(i); term < batch.firstTerm(i + 1); term++) {
        long box = boxes.getOrDefault(batch.term(term), Box.EMPTY);
        if (Disc.contains(box, batch.latE7(i), batch.lonE7(i))
            || StandIn.isBlindRemove(batch.array(i), batch.offset(i))) {
          picks.addTerm(i, term);
        }
      }
    }
    return picks;
  }

  private Predicate<Post> conditions(Where where) {
    return switch (random.nextInt(3)) {
      case 0 -> condition(where, "even");
      case 1 -> condition(where, "skewed");
      default -> condition(where, "even").and(condition(where, "skewed"));
    };
  }

  private Predicate<Post> condition(Where where, String name) {
    Set<Integer> passing = new TreeSet<>();
    if (chance(67)) {
      random.ints(oneOf(1, 1, 2, 5), 0, values).forEach(passing::add);
      where.anyOf(name, passing.stream().map(DrawnFeed::value).toList());
    } else {
      int least = random.nextInt(values);
      int most = least + oneOf(0, 1, values / 2);
      IntStream.rangeClosed(least, most).forEach(passing::add);
      where.between(name, value(least), value(most));
    }
    return post -> passing.contains(post.values.getOrDefault(name, -1));
  }

  private Search search(long subscription) {
    return Objects.requireNonNull(searches.get(subscription));
  }

  private Stream<Hit> hits(long subscription) {
    return search(subscription).hits.stream().filter(hit -> !removed.contains(hit.post.position));
  }

  private void cover(int term, Place at, double rank) {
    boxes.merge(term, Box.ofCircle(at.latE7, at.lonE7, rank), Box::union);
  }

  private Place town() {
    int latE7 = random.nextInt(-Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7);
    int lonE7 = random.nextInt(-Sphere.MAX_LON_E7, Sphere.MAX_LON_E7);
    return new Place(oneOf(0, Sphere.MAX_LAT_E7, latE7, latE7), oneOf(0, Sphere.MAX_LON_E7, lonE7));
  }

  private Place place() {
    Place town = towns.get(random.nextInt(towns.size()));
    long latE7 = town.latE7 + random.nextLong(-spreadE7, spreadE7);
    long fromDateLine = town.lonE7 + random.nextLong(-spreadE7, spreadE7) + Sphere.MAX_LON_E7;
    return new Place(
        Math.clamp(latE7, -Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7),
        (int) (Math.floorMod(fromDateLine, 2L * Sphere.MAX_LON_E7) - Sphere.MAX_LON_E7));
  }

  private Set<String> words(int most) {
    return new TreeSet<>(Stream.generate(() -> "w" + skewed(vocabulary)).limit(most).toList());
  }

  private int skewed(int limit) {
    return (int) StrictMath.pow(limit, random.nextDouble()) - 1;
  }

  private static Value value(int number) {
    return new Value(Integer.toString(number));
  }

  private static byte[] join(String gap, Collection<String> words) {
    return String.join(gap, words).getBytes(UTF_8);
  }
}
