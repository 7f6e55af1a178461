package org.nearwatch.matcher.disk;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter of a byte for each position, whose three bits share one word. The files of fetched
 * groups all span the same positions, and this passes over a wrong one for a single cache miss.
 */
final class PositionFilter {
  private final long[] words;

  PositionFilter(long[] positions) {
    words = new long[positions.length / Long.BYTES + 1];
    for (long position : positions) {
      long hash = HashCommon.murmurHash3(position);
      words[word(hash)] |= bits(hash);
    }
  }

  boolean mayHave(long position) {
    long hash = HashCommon.murmurHash3(position);
    return (~words[word(hash)] & bits(hash)) == 0;
  }

  private int word(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  /** A shift takes only the low six bits of its distance. */
  private static long bits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}
