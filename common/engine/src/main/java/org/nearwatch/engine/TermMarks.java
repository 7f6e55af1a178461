package org.nearwatch.engine;

/**
 * A Bloom filter of pairs of a key and a term. All of a key's terms lie in one long, so a post's
 * words are tested with one cache miss.
 */
final class TermMarks {
  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  private final long[] words;

  TermMarks(int longs) {
    words = new long[longs];
  }

  /** A term's mark. Those of several terms may be joined. */
  static long of(int term) {
    return (1L << term) | (1L << (term >> 6));
  }

  /** 1 if the marks include a term's, or else 0. */
  static int has(long marks, int term) {
    return (int) ((marks >> term) & (marks >> (term >> 6)) & 1);
  }

  /** Each key turns the marks its own way, or a common word's would be set for every key. */
  void add(long key, long marks) {
    long hash = key * SPREAD;
    words[slot(hash)] |= Long.rotateLeft(marks, (int) (hash >> 26));
  }

  /** At least the marks that were added for a key. */
  long get(long key) {
    long hash = key * SPREAD;
    return Long.rotateRight(words[slot(hash)], (int) (hash >> 26));
  }

  long bytes() {
    return (long) Long.BYTES * words.length;
  }

  private int slot(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }
}
