package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Folded words and their hashes.
 *
 * <p>Words are UTF-8, joined by {@link #WORD_GAP}; a post's fields and a subscription's keywords
 * are joined by {@link #FIELD_GAP}. A <em>term</em> is a 32-bit hash of one word, never 0. Terms
 * only filter: a match is decided on bytes. The hash is part of the stored formats, since ids and
 * plans hold terms.
 */
public final class Terms {
  public static final byte WORD_GAP = ' ';
  public static final byte FIELD_GAP = '\n';

  private Terms() {}

  public static int ofWord(byte[] data, int from, int to) {
    long hash = 0xcbf29ce484222325L;
    for (int i = from; i < to; i++) {
      hash = (hash ^ (data[i] & 0xff)) * 0x100000001b3L;
    }
    int term = (int) (mix(hash) >>> 32);
    return term == 0 ? 1 : term;
  }

  /** The term under which a keyword is filed and routed: that of its first longest word. */
  public static int ofKeyword(byte[] data, int from, int to) {
    int word = longestWord(data, from, to);
    return ofWord(data, word, wordEnd(data, word, to));
  }

  /** Where the keyword's first longest word starts. */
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

  public static int ofKeyword(String folded) {
    byte[] bytes = folded.getBytes(UTF_8);
    return ofKeyword(bytes, 0, bytes.length);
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

  /** Whether the keyword's words stand next to each other, in order, in one of the fields. */
  public static boolean mentions(
      byte[] words, int from, int to, byte[] keyword, int keywordFrom, int keywordTo) {
    int length = keywordTo - keywordFrom;
    for (int start = from; start + length <= to; start = wordEnd(words, start, to) + 1) {
      int end = start + length;
      if ((end == to || isGap(words[end]))
          && Arrays.equals(words, start, end, keyword, keywordFrom, keywordTo)) {
        return true;
      }
    }
    return false;
  }

  /** Scatters the bits of a value; no two values give the same result. */
  public static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  private static boolean isGap(byte b) {
    return b == WORD_GAP || b == FIELD_GAP;
  }
}
