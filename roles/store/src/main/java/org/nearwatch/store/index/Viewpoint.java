package org.nearwatch.store.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Bounds;

/** From where {@link Fan}s are ranked. For one thread at a time. */
final class Viewpoint {
  /** A unit vector. */
  final double[] pin;

  /** The same, in the units of {@link Spots}. */
  final double[] spot = new double[3];

  /** For the bytes of one fan. */
  final byte[] scratch = new byte[BlockInput.SPAN_BYTES];

  /** The {@link Bounds#extent} of the area in which posts count, if there is one. */
  final double @Nullable [] extent;

  Viewpoint(double[] pin, double @Nullable [] extent) {
    this.pin = pin;
    this.extent = extent;
    Arrays.setAll(spot, axis -> pin[axis] * Spots.UNITS);
  }

  /** Whether a box of {@link Spots} may have a post that counts. */
  boolean meets(int[] box, int at) {
    for (int edge = 0; extent != null && edge < Spots.EDGES; edge += 2) {
      if (box[at + edge] > extent[edge + 1] * Spots.UNITS
          || box[at + edge + 1] + 1.0 < extent[edge] * Spots.UNITS) {
        return false;
      }
    }
    return true;
  }
}
