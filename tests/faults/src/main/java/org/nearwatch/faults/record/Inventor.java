package org.nearwatch.faults.record;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.GridPoint;

/**
 * Makes up writes that favour awkward locations and ties. Every word and name starts with a tag.
 */
final class Inventor {
  static final int POSTS_PER_WITNESS = 16;

  /** So few that most edits find a live post, and some race. */
  private static final int LISTINGS = 300;

  /** More than a result and its spares hold. */
  private static final int STOCK = 60;

  private static final int LONGEST_LIFE_MILLIS = 5000;
  private static final List<String> SEPARATORS = List.of(" ", " ", "-", ", ", " #");
  private static final List<GridPoint> TOWNS =
      List.of(
          GridPoint.ofDegrees(40.7, -74),
          GridPoint.ofDegrees(34, -118.2),
          GridPoint.ofDegrees(-33.9, 151.2),
          GridPoint.ofDegrees(-16.8, 180),
          GridPoint.ofDegrees(-16.8, -180),
          GridPoint.ofDegrees(90, 0),
          GridPoint.ofDegrees(-90, 45),
          GridPoint.ofDegrees(0, 0));

  private final String tag;
  private final SplittableRandom random;
  private final Wording wording;
  private long names;

  Inventor(String tag, long seed) {
    this.tag = tag;
    this.random = new SplittableRandom(seed);
    wording = new Wording(tag, random);
  }

  synchronized ClientWrite.Post post() {
    return post(List.of());
  }

  synchronized ClientWrite.Subscribe subscribe() {
    return subscribe(/* existing= */ false);
  }

  synchronized ClientWrite.Subscribe subscribe(boolean existing) {
    List<String> keywords =
        Stream.generate(wording::keyword).limit(random.nextInt(1, 6)).distinct().toList();
    return new ClientWrite.Subscribe(name(), location(), keywords, random.nextInt(1, 21), existing);
  }

  synchronized String listing() {
    return tag + "l" + random.nextInt(LISTINGS);
  }

  /** A put or a withdrawal of some listing. One put in three expires soon. */
  synchronized ClientWrite edit() {
    if (random.nextInt(4) == 0) {
      return withdrawal(listing());
    }
    Instant soon = Instant.now().plusMillis(random.nextInt(LONGEST_LIFE_MILLIS));
    return put(listing(), location(), List.of(), random.nextInt(3) == 0 ? soon : null);
  }

  synchronized ClientWrite withdrawal(String id) {
    return new ClientWrite.Withdraw(name(), id);
  }

  /** A dealer's posts, on the crowds' words and nearer to them than nearly all others. */
  synchronized List<ClientWrite.Put> stock() {
    GridPoint town = TOWNS.get(random.nextInt(3));
    List<String> words = List.of(tag + "w1", tag + "w2", tag + "w3");
    return Stream.generate(() -> put(name(), near(town, 0.001), words, null)).limit(STOCK).toList();
  }

  private ClientWrite.Put put(
      String id, GridPoint at, List<String> keywords, @Nullable Instant expiry) {
    ClientWrite.Post like = post(keywords);
    return new ClientWrite.Put(
        name(), new ClientWrite.Post(id, at, like.text(), like.keywords(), like.data()), expiry);
  }

  /**
   * A subscription to a new word, then fewer posts with that word than its k. Its result lists them
   * all for ever, so it shows a lost or doubled post even after the feed is trimmed.
   */
  synchronized List<ClientWrite> witnessedPosts() {
    String word = name();
    List<ClientWrite> writes = new ArrayList<>();
    writes.add(new ClientWrite.Subscribe(word, location(), List.of(word), 20));
    for (int i = 0; i < POSTS_PER_WITNESS; i++) {
      writes.add(post(List.of(word)));
    }
    return writes;
  }

  /** A crowd within about 300 m, on the three busiest words. */
  synchronized List<ClientWrite> crowd(int size) {
    return crowd(TOWNS.get(random.nextInt(3)), size);
  }

  synchronized List<ClientWrite> crowd(GridPoint centre, int size) {
    return Stream.<ClientWrite>generate(
            () ->
                new ClientWrite.Subscribe(
                    name(),
                    near(centre, 0.001),
                    List.of(tag + "w" + random.nextInt(1, 4)),
                    random.nextInt(1, 21)))
        .limit(size)
        .toList();
  }

  /**
   * People all over an area. Nine in ten wait for a word that never comes, which is cheap to judge.
   */
  synchronized List<ClientWrite> settlers(GridPoint southWest, GridPoint northEast, int size) {
    return Stream.<ClientWrite>generate(
            () ->
                new ClientWrite.Subscribe(
                    name(),
                    GridPoint.ofDegrees(
                        between(southWest.lat(), northEast.lat()),
                        between(southWest.lon(), northEast.lon())),
                    List.of(random.nextInt(10) == 0 ? wording.word() : tag + "never"),
                    random.nextInt(1, 21)))
        .limit(size)
        .toList();
  }

  private double between(double low, double high) {
    return low + random.nextDouble() * (high - low);
  }

  private ClientWrite.Post post(List<String> keywords) {
    List<String> words = wording.post();
    List<String> fields = new ArrayList<>(keywords);
    if (words.size() > 1 && random.nextInt(5) == 0) {
      // The last word or two become a keyword, which may hold a phrase, or part one from its end.
      List<String> end =
          words.subList(Math.max(1, words.size() - random.nextInt(1, 3)), words.size());
      fields.add(String.join(" ", end));
      end.clear();
    }
    StringBuilder text = new StringBuilder(words.getFirst());
    for (String word : words.subList(1, words.size())) {
      text.append(SEPARATORS.get(random.nextInt(SEPARATORS.size())));
      text.append(respell(word));
    }
    return new ClientWrite.Post(
        name(), location(), text.toString(), List.copyOf(fields), random.nextLong());
  }

  /** The same word to a matcher: in capitals, with an accent, or with a full-width letter. */
  private String respell(String word) {
    return switch (random.nextInt(6)) {
      case 0, 1 -> word.toUpperCase(Locale.ROOT);
      case 2 -> word.replace('w', 'ŵ');
      case 3 -> word.replace('w', 'Ｗ');
      default -> word;
    };
  }

  private String name() {
    return tag + "n" + names++;
  }

  private GridPoint location() {
    GridPoint town = TOWNS.get(random.nextInt(TOWNS.size()));
    return switch (random.nextInt(20)) {
      case 0 -> town;
      case 1, 2 -> GridPoint.ofDegrees(random.nextDouble(-90, 90), random.nextDouble(-180, 180));
      default -> near(town, Math.pow(10, random.nextDouble(-3, 0)));
    };
  }

  private GridPoint near(GridPoint centre, double degrees) {
    return GridPoint.ofDegrees(
        Math.clamp(random.nextGaussian(centre.lat(), degrees), -90, 90),
        Math.IEEEremainder(random.nextGaussian(centre.lon(), degrees), 360));
  }
}
