package org.nearwatch.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.geo.Area.Point;
import org.nearwatch.core.geo.Area.Polygon;
import org.nearwatch.core.wire.WireReader;

class AreaTest {
  private final Random random = new Random(1);

  /** On a coarse grid most points lie on an edge, or level with a corner. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7_654_321, 225_000_000})
  void itAgreesWithCountingCrossingsInWholeNumbers(int step) {
    Supplier<Point> grid =
        () -> new Point(step * random.nextInt(-8, 9), step * random.nextInt(-4, 5));
    int inside = 0;
    for (int round = 0; round < 2000; round++) {
      List<Polygon> polygons = some(3, () -> new Polygon(some(2, () -> some(7, grid))));
      byte[] area = new Area(polygons).toBytes();
      Area.check(new WireReader(area));
      for (int i = 0; i < 20; i++) {
        Point point = grid.get();
        Point twin = Math.abs(point.lonE7()) == Sphere.MAX_LON_E7 ? mirrored(point) : point;
        boolean expected = polygons.stream().anyMatch(one -> has(one, point) || has(one, twin));
        assertThat(contains(area, point)).as("%s in %s", point, polygons).isEqualTo(expected);
        inside += expected ? 1 : 0;
      }
    }
    assertThat(inside).isBetween(4000, 36_000);
  }

  /** Between Fibonacci numbers a cross product of 10^17 is off by one, which doubles lose. */
  @Test
  void aPointThatMissesAnEdgeByTheLeastPossibleIsOnItsOwnSide() {
    var far = new Point(701_408_733, 433_494_437);
    var lower = new Polygon(List.of(List.of(new Point(0, 0), far, new Point(far.lonE7(), 0))));
    byte[] area = new Area(List.of(lower)).toBytes();

    assertThat(contains(area, new Point(433_494_437, 267_914_296))).isTrue();
    assertThat(contains(area, new Point(267_914_296, 165_580_141))).isFalse();
  }

  @Test
  void whatIndexesKnowOfAnAreaCoversAllOfIt() {
    double[] vector = new double[3];
    for (int round = 0; round < 20_000; round++) {
      Point corner = awkward();
      Point other = awkward();
      var bounds =
          new Bounds(
              corner.lonE7(),
              Math.min(corner.latE7(), other.latE7()),
              other.lonE7(),
              Math.max(corner.latE7(), other.latE7()));
      byte[] area = new Area(bounds).toBytes();
      Point pin = random.nextBoolean() ? corner : awkward();
      double greatest = new Area(bounds).greatestRank(pin.latE7(), pin.lonE7());
      double[] extent = bounds.extent();
      for (Point point : List.of(corner, other, mirrored(corner), awkward(), awkward())) {
        if (contains(area, point)) {
          assertThat(Box.contains(bounds.box(), point.latE7(), point.lonE7())).isTrue();
          assertThat(Sphere.rank(pin.latE7(), pin.lonE7(), point.latE7(), point.lonE7()))
              .isLessThanOrEqualTo(greatest);
          Sphere.unitVector(point.latE7(), point.lonE7(), vector, 0);
          for (int axis = 0; axis < 3; axis++) {
            assertThat(vector[axis]).isBetween(extent[2 * axis], extent[2 * axis + 1]);
          }
        }
      }
    }
  }

  @Test
  void partsOnBothSidesOfTheDateLineHaveNarrowBoundsAndAShortReach() {
    int edge = Sphere.MAX_LON_E7;
    var area = new Area(List.of(triangle(edge - 100_000, edge), triangle(-edge, 100_000 - edge)));

    assertThat(Area.bounds(area.toBytes(), 0))
        .isEqualTo(new Bounds(edge - 100_000, 0, 100_000 - edge, 100_000));
    assertThat(Sphere.meters(area.greatestRank(0, edge))).isBetween(1572.0, 1574.0);
  }

  private static Polygon triangle(int west, int east) {
    return new Polygon(
        List.of(List.of(new Point(west, 0), new Point(east, 0), new Point(east, 100_000))));
  }

  private static boolean contains(byte[] area, Point point) {
    return Area.contains(area, 0, area.length, point.latE7(), point.lonE7());
  }

  private static Point mirrored(Point point) {
    return new Point(-point.lonE7(), point.latE7());
  }

  private Point awkward() {
    return new Point(awkward(Sphere.MAX_LON_E7), awkward(Sphere.MAX_LAT_E7));
  }

  private int awkward(int most) {
    return random.nextBoolean()
        ? random.nextInt(-most, most)
        : Math.clamp((long) most * random.nextInt(-1, 2) + random.nextInt(-2, 3), -most, most);
  }

  private <T> List<T> some(int most, Supplier<T> each) {
    return Stream.generate(each).limit(random.nextInt(1, most + 1)).toList();
  }

  /** By a ray to the north, where the product's goes east. */
  private static boolean has(Polygon polygon, Point point) {
    boolean isInside = false;
    for (List<Point> ring : polygon.rings()) {
      Point from = ring.getLast();
      for (Point to : ring) {
        int side =
            product(to.lonE7(), from.lonE7(), point.latE7(), from.latE7())
                .compareTo(product(to.latE7(), from.latE7(), point.lonE7(), from.lonE7()));
        if (side == 0
            && product(from.lonE7(), point.lonE7(), to.lonE7(), point.lonE7()).signum() <= 0
            && product(from.latE7(), point.latE7(), to.latE7(), point.latE7()).signum() <= 0) {
          return true;
        }
        boolean endsEast = to.lonE7() > point.lonE7();
        isInside ^= (from.lonE7() > point.lonE7()) != endsEast && (side < 0) == endsEast;
        from = to;
      }
    }
    return isInside;
  }

  private static BigInteger product(long one, long less, long other, long otherLess) {
    return BigInteger.valueOf(one - less).multiply(BigInteger.valueOf(other - otherLess));
  }
}
