package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.core.geo.Sphere.MAX_LAT_E7;
import static org.nearwatch.core.geo.Sphere.MAX_LON_E7;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;

/**
 * A random feed whose one group is split and merged again and again, and a brute force for it. It
 * leans on ties, the date line, the poles, phrases, repeated words, and words with one hash.
 */
final class ShiftingFeed implements CheckedFeed {
  private static final int TICKS = 70;
  private static final int[][] ANCHORS = {
    {0, MAX_LON_E7}, {MAX_LAT_E7, 0}, {-100_000_000, 0}, {525_200_000, 134_050_000}
  };
  private static final int[] STRIDES = {0, 1, 27_466, 1_000_000, 20_000_000, 60_000_000};

  /** The last two share a term, and so do the phrases that they begin. */
  static final List<String> WORDS = words();

  private record Listing(long position, int latE7, int lonE7, String words) {}

  private record Match(double rank, long position) {}

  /** A subscription. */
  static final class Wish {
    final SubscriptionKey key;
    final String keywords;
    private final int k;
    private final List<Match> matches = new ArrayList<>();
    private long endedAt = Long.MAX_VALUE;

    private Wish(SubscriptionKey key, int k, String keywords) {
      this.key = key;
      this.k = k;
      this.keywords = keywords;
    }

    private boolean isMentionedBy(Listing post) {
      String text = " " + post.words().replace("\n", " \n ") + " ";
      return keywords.lines().anyMatch(keyword -> text.contains(" " + keyword + " "));
    }
  }

  private final List<Tick> ticks = new ArrayList<>();

  private final FeedBuilder builder = new FeedBuilder();
  private final SplittableRandom random;
  private final List<Wish> wishes = new ArrayList<>();
  private final List<Listing> posts = new ArrayList<>();

  private final Shifts shifts = new Shifts();

  ShiftingFeed(long seed) {
    random = new SplittableRandom(seed);

    while (ticks.size() < TICKS) {
      ticks.add(random.nextInt(18) == 0 ? builder.planTick(shifts.next()) : writes());
    }
  }

  private static List<String> words() {
    Map<Integer, String> seen = new HashMap<>();
    for (int i = 0; ; i++) {
      String word = "w" + i;
      String twin = seen.put(Terms.of(word), word);
      if (twin != null) {
        return List.of("red", "bike", "sofa", twin, word);
      }
    }
  }

  /** A latitude and a longitude. */
  static int[] place(SplittableRandom random) {
    int[] anchor = ANCHORS[random.nextInt(ANCHORS.length)];
    long stride = STRIDES[random.nextInt(STRIDES.length)];
    int lat = Math.clamp(anchor[0] + stride * random.nextInt(-2, 3), -MAX_LAT_E7, MAX_LAT_E7);
    long east = anchor[1] + stride * random.nextInt(-2, 3);
    return new int[] {lat, (int) (east > MAX_LON_E7 ? east - 2L * MAX_LON_E7 : east)};
  }

  private Tick writes() {
    for (int left = 1 + random.nextInt(60); left > 0; left--) {
      int[] place = place(random);

      List<Wish> live = wishes.stream().filter(wish -> wish.endedAt == Long.MAX_VALUE).toList();
      if (random.nextInt(50) == 0) {
        subscribe(place[0], place[1]);
      } else if (random.nextInt(400) < live.size()) {
        Wish gone = live.get(random.nextInt(live.size()));
        gone.endedAt = builder.unsubscribe(shifts.groupOf(gone.key), gone.key.position());
      } else {
        post(place[0], place[1], live);
      }
    }
    return builder.tick();
  }

  private void subscribe(int lat, int lon) {
    SubscriptionKey key = new SubscriptionKey(builder.position() + 1, lat, lon, 0, 0);
    Wish wish = new Wish(key, 1 + random.nextInt(3), text(1 + random.nextInt(3), 2));
    builder.subscribe(shifts.groupOf(key), lat, lon, wish.k, wish.keywords);
    wishes.add(wish);
  }

  private void post(int lat, int lon, List<Wish> live) {
    String words = text(1 + random.nextInt(5), 8);
    Listing post = new Listing(builder.post(lat, lon, words), lat, lon, words);
    posts.add(post);
    for (Wish wish : live) {
      if (wish.isMentionedBy(post)) {
        double rank = Sphere.rank(wish.key.latE7(), wish.key.lonE7(), lat, lon);
        wish.matches.add(new Match(rank, post.position()));
        wish.matches.sort(Comparator.comparingDouble(Match::rank));
      }
    }
  }

  /** One gap in {@code apart} ends a field or a keyword. */
  private String text(int count, int apart) {
    StringJoiner words = new StringJoiner("");
    for (int i = 0; i < count; i++) {
      words.add(i == 0 ? "" : random.nextInt(apart) == 0 ? "\n" : " ");
      words.add(WORDS.get(random.nextInt(WORDS.size())));
    }
    return words.toString();
  }

  @Override
  public List<Tick> ticks() {
    return ticks;
  }

  @Override
  public int check(int group, long position, Engine engine) {
    List<Wish> own = wishesOf(group, position);
    assertThat(engine.size()).isEqualTo(own.size());
    long[] result = new long[20];
    for (Wish wish : own) {
      int size = engine.result(wish.key.position(), result);
      if (!Arrays.equals(Arrays.copyOf(result, Math.max(0, size)), result(wish, position))) {
        throw new AssertionError("a wrong result for " + wish.keywords + " at " + position);
      }
    }
    return own.size();
  }

  private List<Wish> wishesOf(int group, long position) {
    return wishes.stream()
        .filter(wish -> wish.key.position() <= position && position < wish.endedAt)
        .filter(wish -> shifts.owns(group, wish.key))
        .toList();
  }

  private long[] result(Wish wish, long position) {
    return wish.matches.stream()
        .mapToLong(Match::position)
        .filter(post -> post <= position)
        .limit(wish.k)
        .toArray();
  }

  @Override
  public long wantedPosts(int group, Tick tick) {
    List<Wish> live = wishesOf(group, tick.startPosition());
    return posts.stream()
        .filter(
            post -> post.position() > tick.startPosition() && post.position() <= tick.endPosition())
        .filter(post -> live.stream().anyMatch(wish -> wish.isMentionedBy(post)))
        .count();
  }
}
