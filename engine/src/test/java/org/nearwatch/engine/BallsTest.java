package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;

class BallsTest {
  @Property(tries = 500)
  void theVectorScanAndItsTwinAgreeToTheBit(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = Scan.WIDTH) int count,
      @ForAll @IntRange(min = 1, max = 22) int shift) {
    Random random = new Random(seed);
    int stride = 4 * (count + random.nextInt(3));
    byte[] memory = new byte[3 * stride + Arena.OVERRUN];
    for (int at = 0; at < memory.length; at += 4) {
      Bytes.setInt(memory, at, random.nextInt() >> shift);
    }
    int x = random.nextInt() >> shift;
    float reach = random.nextInt(1 << (31 - shift));
    assertThat(VectorScan.INSTANCE.touching(memory, 4, stride, count, x, -x, 7, reach))
        .isEqualTo(ScalarScan.INSTANCE.touching(memory, 4, stride, count, x, -x, 7, reach));
    assertThat(VectorScan.INSTANCE.farthest(memory, 4, stride, count, x, -x, 7))
        .isEqualTo(ScalarScan.INSTANCE.farthest(memory, 4, stride, count, x, -x, 7));
  }

  @Property(tries = 100)
  void aBallHoldsThePointsOnTheVeryEdgeOfItsCircle(@ForAll long seed) {
    Random random = new Random(seed);
    double[] v = new double[6];
    byte[] ball = new byte[12 + Arena.OVERRUN];
    for (int i = 0; i < 5000; i++) {
      int lat = random.nextInt(-Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7);
      int lon = (int) random.nextLong(-Sphere.MAX_LON_E7, Sphere.MAX_LON_E7);
      int shift = random.nextInt(32);
      Sphere.unitVector(lat, lon, v, 0);
      Sphere.unitVector(
          Math.clamp(
              (long) lat + (random.nextInt() >> shift), -Sphere.MAX_LAT_E7, Sphere.MAX_LAT_E7),
          Math.clamp(
              (long) lon + (random.nextInt() >> shift), -Sphere.MAX_LON_E7, Sphere.MAX_LON_E7),
          v,
          3);
      int code = Balls.codeOfBound(Sphere.rank(v[0] - v[3], v[1] - v[4], v[2] - v[5]));
      Bytes.setInt(ball, 0, Balls.coordinate(v[0]));
      Bytes.setInt(ball, 4, Balls.coordinate(v[1]));
      Bytes.setInt(ball, 8, Balls.withCode(Balls.coordinate(v[2]), code));
      int x = Balls.coordinate(v[3]);
      int y = Balls.coordinate(v[4]);
      assertThat(ScalarScan.INSTANCE.touching(ball, 0, 4, 1, x, y, Balls.coordinate(v[5]), 0))
          .isEqualTo(1);
    }
  }
}
