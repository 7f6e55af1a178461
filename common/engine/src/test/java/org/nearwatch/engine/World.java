package org.nearwatch.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ArbitrarySupplier;
import net.jqwik.api.Combinators;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Terms;
import org.nearwatch.engine.Event.Place;

/**
 * A feed made to be awkward: few words, some with equal hashes; phrases; repeated places; the
 * poles, the date line and antipodes; distances from a centimetre up; subscribes among the posts.
 *
 * @param spread the greatest scatter round a spot, as a power of two of 1e-7 degrees
 */
record World(long seed, int events, int spots, int spread, int maxBatch, long firstPosition) {
  /** Two words of one length with the same term. */
  static final List<String> TWINS = twins("w");

  static final List<String> WORDS =
      List.of("bike", TWINS.get(0), TWINS.get(1), "red", "bikes", "自転車", "a", "sofa");

  private static final int POLE = Sphere.MAX_LAT_E7;
  private static final int DATE_LINE = Sphere.MAX_LON_E7;

  private static final List<Place> SPOTS =
      List.of(
          new Place(POLE, 0),
          new Place(-POLE, 77),
          new Place(0, DATE_LINE),
          new Place(0, 0),
          new Place(-450_000_000, -DATE_LINE),
          new Place(352_643_897, 450_000_000),
          new Place(525_200_000, 134_050_000),
          new Place(-525_200_000, 134_050_000 - DATE_LINE));

  static final class Awkward implements ArbitrarySupplier<World> {
    @Override
    public Arbitrary<World> get() {
      return Combinators.combine(
              Arbitraries.longs(),
              Arbitraries.of(5, 60, 400, 1000, 1800),
              Arbitraries.integers().between(1, 4),
              Arbitraries.integers().between(0, 30),
              Arbitraries.of(1, 10, 100, 700),
              Arbitraries.of(1L, (1L << 32) - 300, (1L << 48) - 300, (1L << 53) - 10_000))
          .as(World::new);
    }
  }

  List<List<Event>> batches() {
    Random random = new Random(seed);
    int firstSpot = random.nextInt(SPOTS.size());
    Supplier<String> word = () -> WORDS.get(random.nextInt(1 + random.nextInt(WORDS.size())));
    List<Long> made = new ArrayList<>();
    List<List<Event>> batches = new ArrayList<>();
    long position = firstPosition;
    int left = 0;
    for (int i = 0; i < events; i++, position += 1 + random.nextInt(8) / 7) {
      if (left-- == 0) {
        batches.add(new ArrayList<>());
        left = random.nextInt(maxBatch);
      }
      Place place = near(SPOTS.get((firstSpot + random.nextInt(spots)) % SPOTS.size()), random);
      // Subscriptions pile up in the first third, and drain away in the last.
      int third = 3 * i / events;
      int dice = random.nextInt(100);
      if (dice < (third == 0 ? 75 : third == 1 ? 10 : 3)) {
        made.add(position);
        int k = 1 + random.nextInt(random.nextBoolean() ? 3 : 20);
        Supplier<String> keyword = () -> phrase(word, 1 + random.nextInt(14) / 12 * (1 + k % 2));
        List<String> keywords = Stream.generate(keyword).limit(1 + random.nextInt(5)).toList();
        batches.getLast().add(new Event.Subscribe(position, place, k, keywords));
      } else if (dice >= (third == 2 ? 25 : 95)) {
        // Now and then one that has gone, never was, or is yet to come.
        long target =
            made.isEmpty() || random.nextInt(10) == 0
                ? position + random.nextInt(-50, 3)
                : made.remove(random.nextInt(made.size()));
        batches.getLast().add(new Event.Unsubscribe(position, target));
      } else {
        Supplier<String> field = () -> phrase(word, 1 + random.nextInt(3));
        List<String> fields = Stream.generate(field).limit(1 + random.nextInt(2)).toList();
        batches.getLast().add(new Event.Post(position, place, fields));
      }
    }
    return batches;
  }

  /** Its places, as a latitude and a longitude. */
  Supplier<int[]> places(Random random) {
    int firstSpot = random.nextInt(SPOTS.size());
    return () -> {
      Place place = near(SPOTS.get((firstSpot + random.nextInt(spots)) % SPOTS.size()), random);
      return new int[] {place.latE7(), place.lonE7()};
    };
  }

  private static String phrase(Supplier<String> word, int length) {
    return String.join(" ", Stream.generate(word).limit(length).toList());
  }

  private Place near(Place spot, Random random) {
    long reach = 1L << random.nextInt(spread / 2, spread + 1);
    long step = random.nextInt(4) == 0 ? reach : 1;
    long lat = spot.latE7() + random.nextLong(-reach / step, reach / step + 1) * step;
    long lon = spot.lonE7() + random.nextLong(-reach / step, reach / step + 1) * step;
    if (Math.abs(lon) > DATE_LINE) {
      lon -= 2L * DATE_LINE * Long.signum(lon);
    }
    return new Place(Math.clamp(lat, -POLE, POLE), (int) lon);
  }

  static List<String> twins(String prefix) {
    Map<Integer, String> seen = new HashMap<>();
    for (int i = 1_000_000; ; i++) {
      String word = prefix + i;
      String twin = seen.put(Terms.of(word), word);
      if (twin != null) {
        return List.of(twin, word);
      }
    }
  }
}
