package org.nearwatch.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DiscTest {
  private static final int DEGREE = 10_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aDiscHoldsEveryPointOfItsCircleAtAnyLatitudeAndAcrossTheDateLine() {
    int discs = 0;
    for (int i = 0; i < 200_000; i++) {
      int lat = random.nextInt(-85 * DEGREE, 85 * DEGREE);
      int lon = i % 4 == 0 ? Sphere.MAX_LON_E7 - random.nextInt(DEGREE) : anyLongitude();
      double span = DEGREE * StrictMath.pow(10, random.nextDouble(-2, 1.8));
      int edgeLat = (int) Math.clamp(lat + span * random.nextDouble(-1, 1), -9e8, 9e8);
      int edgeLon = wrapped(lon + (long) (span * random.nextDouble(-2, 2)));

      long disc = Disc.ofCircle(lat, lon, Sphere.rank(lat, lon, edgeLat, edgeLon));

      assertThat(Disc.contains(disc, edgeLat, edgeLon)).as("circle %d", i).isTrue();
      assertThat(Disc.contains(disc, lat, lon)).isTrue();
      discs += Disc.is(disc) ? 1 : 0;
    }
    assertThat(discs).isGreaterThan(150_000);
  }

  @Test
  void itLeavesOutTheCornersOfTheBox() {
    double rank = Sphere.rank(40 * DEGREE, 0, 41 * DEGREE, 0);
    long disc = Disc.ofCircle(40 * DEGREE, 0, rank);
    long box = Box.ofCircle(40 * DEGREE, 0, rank);

    assertThat(Disc.contains(box, 409_000_000, 11_000_000)).isTrue();
    assertThat(Disc.contains(disc, 409_000_000, 11_000_000)).isFalse();
    assertThat(Disc.cells(disc) / Disc.cells(box)).isBetween(0.78, 0.82);
  }

  @Test
  void noCirclesBoxAndNoUnionIsTakenForADisc() {
    for (int i = 0; i < 10_000; i++) {
      int lat = random.nextInt(-70 * DEGREE, 70 * DEGREE);
      long box = Box.ofCircle(lat, anyLongitude(), random.nextDouble(1e-3));
      long disc = Disc.ofCircle(lat, anyLongitude(), random.nextDouble(1e-3));

      assertThat(Disc.is(box)).isFalse();
      assertThat(Disc.is(Box.union(box, disc))).isFalse();
      assertThat(Disc.is(Box.union(disc, disc))).isFalse();
    }
    assertThat(Disc.is(Box.EVERYWHERE) || Disc.is(Box.EMPTY)).isFalse();
  }

  private int anyLongitude() {
    return (int) random.nextLong(-Sphere.MAX_LON_E7, Sphere.MAX_LON_E7);
  }

  private static int wrapped(long lonE7) {
    return (int)
        (Math.floorMod(lonE7 + Sphere.MAX_LON_E7, 2L * Sphere.MAX_LON_E7) - 1_800_000_000L);
  }
}
