package org.nearwatch.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class BoxTest {
  record Location(int lat, int lon) {
    long circleThrough(Location rim) {
      return Box.ofCircle(lat, lon, Sphere.rank(lat, lon, rim.lat, rim.lon));
    }

    boolean isIn(long box) {
      return Box.contains(box, lat, lon);
    }
  }

  @Provide
  Arbitrary<Location> locations() {
    return Combinators.combine(upTo(Sphere.MAX_LAT_E7), upTo(Sphere.MAX_LON_E7)).as(Location::new);
  }

  private static Arbitrary<Integer> upTo(int most) {
    Arbitrary<Integer> little = Arbitraries.integers().between(0, 200_000);
    return Arbitraries.oneOf(
        Arbitraries.longs().map(n -> (int) (n * 0x9e3779b97f4a7c15L % (most + 1L))),
        little,
        little.map(n -> most - n),
        little.map(n -> n - most));
  }

  @Property(tries = 50_000)
  void aCirclesBoxHoldsItsRim(
      @ForAll("locations") Location centre, @ForAll("locations") Location rim) {
    assertThat(rim.isIn(centre.circleThrough(rim))).isTrue();
    assertThat(rim.isIn(Box.EVERYWHERE)).isTrue();
    assertThat(rim.isIn(Box.EMPTY)).isFalse();
  }

  @Property(tries = 50_000)
  void aUnionHoldsAllThatEitherHeld(
      @ForAll("locations") Location a,
      @ForAll("locations") Location b,
      @ForAll("locations") Location c,
      @ForAll("locations") Location d) {
    long union = Box.union(a.circleThrough(b), c.circleThrough(d));
    assertThat(a.isIn(union) && b.isIn(union) && c.isIn(union) && d.isIn(union)).isTrue();
  }

  @Example
  void aUnionGoesTheShortWayAcrossTheDateLine() {
    long union = Box.union(Box.ofCircle(0, 1_790_000_000, 0), Box.ofCircle(0, -1_790_000_000, 0));
    assertThat(Box.contains(union, 0, Sphere.MAX_LON_E7)).isTrue();
    assertThat(Box.contains(union, 0, 0)).isFalse();
  }

  @Example
  void eachPoleAndTheDateLineAreOnePlace() {
    assertThat(Sphere.rank(Sphere.MAX_LAT_E7, 5, Sphere.MAX_LAT_E7, 770_000_000)).isZero();
    assertThat(Sphere.rank(7, Sphere.MAX_LON_E7, 7, -Sphere.MAX_LON_E7)).isZero();
    assertThat(Sphere.meters(Sphere.rank(525_200_000, 134_050_000, 525_210_000, 134_100_000)))
        .isBetween(356.05, 356.15);
  }
}
