package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;

/**
 * Folded words and their hashes.
 *
 * <p>Words are UTF-8, joined by {@link #WORD_GAP}; a post's fields and a subscription's keywords
 * are joined by {@link #FIELD_GAP}. A <em>term</em> is a 32-bit hash of one word or one whole
 * phrase, never 0. Terms only filter: a match is decided on bytes. The hash is part of the stored
 * formats, since ids and plans hold terms.
 *
 * <p>A post's last field may be its {@link Respelling}. In a post that an earlier release stored,
 * it may end in {@link #BARS_END} instead. It then has no words, but names those at which no term
 * begins: for each, how many words it comes after the previous one or the first, in decimal and
 * joined by commas. A phrase may still go through such a word.
 */
public final class Terms {
  public static final byte WORD_GAP = ' ';
  public static final byte FIELD_GAP = '\n';
  static final byte BARS_END = '!';

  /** The state of the hash before any byte. */
  static final long START = 0xcbf29ce484222325L;

  private Terms() {}

  /** The term of a word or a phrase. */
  public static int of(byte[] data, int from, int to) {
    return shorten(longHash(data, from, to));
  }

  public static int of(String folded) {
    byte[] bytes = folded.getBytes(UTF_8);
    return of(bytes, 0, bytes.length);
  }

  /** The 64 bits from which a term is taken. */
  static long longHash(byte[] data, int from, int to) {
    long state = START;
    for (int i = from; i < to; i++) {
      state = extend(state, data[i]);
    }
    return mix(state);
  }

  /** The state of the hash after one more byte. */
  static long extend(long state, byte b) {
    return (state ^ (b & 0xff)) * 0x100000001b3L;
  }

  static int shorten(long longHash) {
    int term = (int) (longHash >>> 32);
    return term == 0 ? 1 : term;
  }

  /**
   * The term that a keyword offers as its subscription's anchor: that of its first longest word.
   * The log counts words and not phrases, and stored ids and plans hold what it chose.
   */
  public static int anchorOf(byte[] data, int from, int to) {
    int word = longestWord(data, from, to);
    return of(data, word, wordEnd(data, word, to));
  }

  /** Where the first longest word of a keyword starts. */
  public static int longestWord(byte[] data, int from, int to) {
    int bestFrom = from;
    int bestTo = from;
    for (int start = from; start < to; ) {
      int end = wordEnd(data, start, to);
      if (end - start > bestTo - bestFrom) {
        bestFrom = start;
        bestTo = end;
      }
      start = end + 1;
    }
    return bestFrom;
  }

  /** The end of the word that starts at {@code from}. */
  public static int wordEnd(byte[] data, int from, int to) {
    int at = from;
    while (at < to && !isGap(data[at])) {
      at++;
    }
    return at;
  }

  /** The end of the field or keyword that starts at {@code from}. */
  public static int fieldEnd(byte[] data, int from, int to) {
    int at = from;
    while (at < to && data[at] != FIELD_GAP) {
      at++;
    }
    return at;
  }

  /** The end of all fields but the last. */
  static int beforeLastField(byte[] data, int from, int to) {
    int at = to - 1;
    while (at > from && data[at] != FIELD_GAP) {
      at--;
    }
    return at;
  }

  /** Scatters the bits of a value; no two values give the same result. */
  public static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Sets those of the first so many words that a field of bars names. */
  static void readBars(byte[] data, int from, int to, int words, BitSet barred) {
    int word = 0;
    int step = 0;
    for (int at = from; at < to && word + step < words; at++) {
      if (data[at] >= '0' && data[at] <= '9') {
        step = 10 * step + data[at] - '0';
      } else {
        word += step;
        step = 0;
        barred.set(word);
      }
    }
  }

  static boolean isGap(byte b) {
    return b == WORD_GAP || b == FIELD_GAP;
  }
}
