package org.nearwatch.matcher.disk;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter of a byte for each position, whose three bits share one word. The files of fetched
 * groups all span the same positions, and this passes over a wrong one for a single cache miss.
 */
final class PositionFilter {
  final long[] words;

  PositionFilter(long[] positions) {
    words = new long[positions.length / Long.BYTES + 1];
    for (long position : positions) {
      long hash = hash(position);
      words[word(words, hash)] |= bits(hash);
    }
  }

  static long hash(long position) {
    return HashCommon.murmurHash3(position);
  }

  boolean mayHave(long position) {
    return mayHave(words, hash(position));
  }

  /** For a caller that asks many filters about one position. */
  static boolean mayHave(long[] words, long hash) {
    return (~words[word(words, hash)] & bits(hash)) == 0;
  }

  private static int word(long[] words, long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  /** A shift takes only the low six bits of its distance. */
  private static long bits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}
