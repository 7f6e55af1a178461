package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.nearwatch.core.geo.Sphere;

class BallsTest {
  @Property(tries = 500)
  void theVectorScanAndItsTwinAgreeToTheBit(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = Scan.WIDTH) int count,
      @ForAll @IntRange(min = 1, max = 22) int shift) {
    Random random = new Random(seed);
    int stride = count + random.nextInt(3);
    int[] memory = random.ints(3L * stride + Slab.OVERRUN).map(value -> value >> shift).toArray();
    int x = random.nextInt() >> shift;
    float reach = random.nextInt(1 << (31 - shift));
    assertThat(VectorScan.INSTANCE.touching(memory, 1, stride, count, x, -x, 7, reach))
        .isEqualTo(ScalarScan.INSTANCE.touching(memory, 1, stride, count, x, -x, 7, reach));

    int cells = Math.min(count, Leaves.MOST);
    Arrays.setAll(memory, _ -> Balls.withCode(random.nextInt(), random.nextInt(Balls.EVERYWHERE)));
    float step = Balls.radius(random.nextInt(120));
    assertThat(VectorScan.INSTANCE.holding(memory, 1, cells, step, reach, -reach, 7))
        .isEqualTo(ScalarScan.INSTANCE.holding(memory, 1, cells, step, reach, -reach, 7));
    assertThat(VectorScan.INSTANCE.farthest(memory, 1, cells, step))
        .isEqualTo(ScalarScan.INSTANCE.farthest(memory, 1, cells, step));
  }

  /** The leaf has a second entry at any distance, which makes its steps fine or coarse. */
  @Property(tries = 100)
  void aLeafAndItsDirectoryHoldThePointsOnTheVeryEdgeOfACircle(@ForAll long seed) {
    Random random = new Random(seed);
    TermIndex index = new TermIndex(new Arena(), VectorScan.INSTANCE, 0, 0);
    int leaf = index.slab.allocate(Leaves.units(2, /* gated= */ false));
    int directory = index.slab.allocate(Directories.units(1));
    index.directories.format(directory, 1);
    for (int i = 0; i < 5000; i++) {
      int lat = random.nextInt(-Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7);
      int lon = (int) random.nextLong(-Sphere.MAX_LON_E7, Sphere.MAX_LON_E7);
      double[] centre = near(lat, lon, random);
      double[] edge = near(lat, lon, random);
      double rank = Sphere.rank(centre[0] - edge[0], centre[1] - edge[1], centre[2] - edge[2]);
      Entries entries = new Entries(2);
      add(entries, centre, Balls.codeOfBound(rank));
      add(entries, near(lat, lon, random), 0);
      index.leaves.write(leaf, 2, entries, 0, 2);
      index.directories.insert(directory, 0, 0, leaf);

      int x = Balls.coordinate(edge[0]);
      int y = Balls.coordinate(edge[1]);
      int z = Balls.coordinate(edge[2]);
      assertThat(index.leaves.holding(leaf, x, y, z) & 1).isEqualTo(1);
      assertThat(index.directories.holding(directory, 0, x, y, z)).isEqualTo(1);
      Ball ball = index.leaves.ball(leaf, 0);
      assertThat(Math.sqrt(Sphere.rank(ball.x() - x, ball.y() - y, ball.z() - z)))
          .isLessThanOrEqualTo(ball.radius());
      index.directories.remove(directory, 0);
    }
  }

  private static double[] near(long lat, long lon, Random random) {
    int shift = random.nextInt(32);
    double[] vector = new double[3];
    Sphere.unitVector(
        Math.clamp(lat + (random.nextInt() >> shift), -Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7),
        Math.clamp(lon + (random.nextInt() >> shift), -Sphere.MAX_LON_E7, Sphere.MAX_LON_E7),
        vector,
        0);
    return vector;
  }

  private static void add(Entries entries, double[] centre, int code) {
    int z = Balls.withCode(Balls.coordinate(centre[2]), code);
    entries.add(
        Balls.coordinate(centre[0]), Balls.coordinate(centre[1]), z, entries.size(), Gates.NONE);
  }
}
