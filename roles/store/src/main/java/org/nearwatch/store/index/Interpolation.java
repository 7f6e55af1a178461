package org.nearwatch.store.index;

import java.io.IOException;

/**
 * Searches sorted keys in a few probes if they are evenly spread, and else in twice a halving's.
 */
final class Interpolation {
  private static final int GUESSES = 8;

  interface Keys {
    long at(int index) throws IOException;
  }

  private Interpolation() {}

  /**
   * The first index of a range whose key is no less than this, or its end.
   *
   * @param from about the key before the range
   * @param to about the key after it
   */
  static int first(Keys keys, long least, int begin, int end, double from, double to)
      throws IOException {
    int low = begin;
    double lowKey = from;
    double highKey = to;
    for (int high = end, probes = 0; low < high; probes++) {
      boolean halves = probes >= GUESSES && probes % 2 == 1;
      double share = halves ? 0.5 : (least - lowKey) / (highKey - lowKey);
      int probe = low + Math.clamp((long) (share * (high - low)), 0, high - low - 1);
      long key = keys.at(probe);
      if (key < least) {
        low = probe + 1;
        lowKey = (double) key;
      } else {
        high = probe;
        highKey = (double) key;
      }
    }
    return low;
  }
}
