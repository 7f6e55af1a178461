package org.nearwatch.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Writes a post's words as text. Each word has a mark, which says what follows it and how it is
 * dressed. No mark changes which words a reader of the text finds there, or their order.
 */
final class Typesetter {
  static final byte SPACE = 0;
  static final byte COMMA = 1;
  static final byte FULL_STOP = 2;
  static final byte PARAGRAPH = 3;
  static final byte DASH = 4;

  // The ways to dress a word, which are added to the above.
  static final byte UNDRESSED = 0;

  static final byte QUOTED = 8;
  static final byte ACCENTED = 16;

  /** For the last word only, since an emoji may count as a word and would break a phrase. */
  static final byte WITH_EMOJI = 24;

  /** The most that a word takes with its mark. */
  static final int MAX_BYTES = Spelling.MAX_BYTES + 12;

  private static final int GAP_BITS = 7;
  private static final String[] GAPS = {" ", ", ", ". ", ".\n", " — "};
  private static final byte[][] PLAIN_GAPS = gaps("\n");
  private static final byte[][] JSON_GAPS = gaps("\\n");
  private static final byte[] OPENING_QUOTE = "“".getBytes(UTF_8);
  private static final byte[] CLOSING_QUOTE = "”".getBytes(UTF_8);
  private static final byte[] ACUTE_E = "é".getBytes(UTF_8);
  private static final byte[] EMOJI = " 🚲".getBytes(UTF_8);

  private Typesetter() {}

  /** Returns the characters that an undressed word takes with what follows it. */
  static int chars(int word, byte mark) {
    return Spelling.length(word) + GAPS[mark & GAP_BITS].length();
  }

  /** Writes UTF-8, ready to stand in a JSON string if asked, and returns the offset after it. */
  static int write(GeneratedPost post, boolean json, byte[] out, int offset) {
    int[] words = post.words();
    byte[][] gaps = json ? JSON_GAPS : PLAIN_GAPS;
    int end = offset;
    int gap = SPACE;
    for (int i = 0; i < words.length; i++) {
      byte mark = post.isPlain() ? SPACE : post.marks()[i];
      int dress = mark & ~GAP_BITS;
      if (i > 0 && gap == SPACE) {
        out[end++] = ' ';
      } else if (i > 0) {
        end = put(gaps[gap], out, end);
      }
      int start = dress == QUOTED ? put(OPENING_QUOTE, out, end) : end;
      end = Spelling.write(words[i], out, start);
      if (dress != UNDRESSED) {
        end = dress(dress, out, start, end);
      }
      if ((gap == FULL_STOP || gap == PARAGRAPH) && out[start] > 0) {
        out[start] = (byte) Character.toUpperCase(out[start]);
      }
      gap = mark & GAP_BITS;
    }
    return end;
  }

  private static int dress(int dress, byte[] out, int start, int end) {
    if (dress != ACCENTED) {
      return put(dress == QUOTED ? CLOSING_QUOTE : EMOJI, out, end);
    }
    for (int i = start; i < end; i++) {
      if (out[i] == 'e') {
        System.arraycopy(out, i + 1, out, i + 2, end - i - 1);
        put(ACUTE_E, out, i);
        return end + 1;
      }
    }
    return put(CLOSING_QUOTE, out, end); // With no e to accent, it gets a stray quote.
  }

  private static int put(byte[] piece, byte[] out, int offset) {
    System.arraycopy(piece, 0, out, offset, piece.length);
    return offset + piece.length;
  }

  private static byte[][] gaps(String newline) {
    return Arrays.stream(GAPS)
        .map(gap -> gap.replace("\n", newline).getBytes(UTF_8))
        .toArray(byte[][]::new);
  }
}
