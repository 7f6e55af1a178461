package org.nearwatch.lab.engine;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.workload.GeneratedSubscription;

/** Cuts the map into areas of equal count: strips of longitude, and in each bands of latitude. */
final class Areas {
  private final int side;
  private final int[] stripEnds;
  private final int[][] bandEnds;

  /** Makes {@code side} times {@code side} areas. */
  Areas(List<GeneratedSubscription> sample, int side) {
    this.side = side;
    stripEnds = ends(sample.stream().mapToInt(GeneratedSubscription::lonE7));
    bandEnds = new int[side][];
    Arrays.setAll(
        bandEnds,
        strip ->
            ends(
                sample.stream()
                    .filter(s -> partOf(stripEnds, s.lonE7()) == strip)
                    .mapToInt(GeneratedSubscription::latE7)));
  }

  int of(int latE7, int lonE7) {
    int strip = partOf(stripEnds, lonE7);
    return strip * side + partOf(bandEnds[strip], latE7);
  }

  private int[] ends(IntStream values) {
    int[] sorted = values.sorted().toArray();
    return IntStream.range(1, side).map(i -> sorted[i * sorted.length / side]).toArray();
  }

  private static int partOf(int[] ends, int value) {
    int found = Arrays.binarySearch(ends, value);
    return found < 0 ? -found - 1 : found;
  }
}
