package org.nearwatch.workload;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Gives each word number its own spelling: three or more syllables of lower-case ASCII. */
public final class Spelling {
  /** The length of the longest spelling. */
  public static final int MAX_BYTES = 10;

  private static final String CONSONANTS = "bcdfghjklmnprstvwz";
  private static final String VOWELS = "aeiou";
  private static final int SYLLABLES = 90;

  private Spelling() {}

  /** Returns the spelling of one word. */
  public static String of(int word) {
    var bytes = new byte[MAX_BYTES];
    return new String(bytes, 0, write(word, bytes, 0), StandardCharsets.US_ASCII);
  }

  /** Returns the spellings of several words, in order. */
  public static List<String> of(int[] words) {
    return Arrays.stream(words).mapToObj(Spelling::of).toList();
  }

  /** Writes a word's spelling at {@code offset}, and returns the offset after it. */
  public static int write(int word, byte[] out, int offset) {
    int end = offset;
    for (int rest = word; rest > 0 || end < offset + 6; rest /= SYLLABLES) {
      out[end++] = (byte) CONSONANTS.charAt(rest % SYLLABLES / VOWELS.length());
      out[end++] = (byte) VOWELS.charAt(rest % VOWELS.length());
    }
    return end;
  }

  /** The words as UTF-8, with a gap between each and the next. */
  public static byte[] join(int[] words, byte gap) {
    byte[] bytes = new byte[words.length * (MAX_BYTES + 1)];
    int end = 0;
    for (int word : words) {
      end = write(word, bytes, end);
      bytes[end++] = gap;
    }
    return Arrays.copyOf(bytes, end - 1);
  }
}
