package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.BitSet;
import java.util.StringJoiner;

/**
 * Names the words of a post's stretches at which no keyword may begin.
 *
 * <p>The keyword "2m x4m" finds "2m x 4m" through the stretch "2 m x4 m", but "x4" must not. And "L
 * 2,5m" is also "l2 5 m", where "5 m" must not be found. So the letter is marked while the
 * stretches are written, and what became of it is then noted in a last field: for each barred word,
 * how many words it comes after the previous one or the first, joined by commas and ended by "!".
 */
final class Bars {
  /** No folded word has these, or a capital, which is the mark of a letter before decimals. */
  private static final byte TIMES = '*';

  private static final byte TIMES_DECIMALS = '%';

  private static final byte TIMES_OR_MODEL = '?';

  private static final int CASE_BIT = 'a' - 'A';

  private Bars() {}

  /**
   * The post's words, with a mark in place of each letter that only looks like a model's. A bar can
   * make a keyword miss a post, so a letter that may well be a model's gets none.
   */
  static Reading withDoubtsMarked(Words post) {
    Reading typed = post.reading();
    byte[] words = Arrays.copyOf(typed.words, typed.length);
    for (int number : typed.where(at -> Sizes.isOnOneLetter(typed, at))) {
      if (Sizes.isInMetres(typed, number)) {
        words[number - 1] = mark(words[number - 1], false, true);
      } else if (Sizes.isOnTimes(typed, number) && !Sizes.isLengthOnLetter(typed, number)) {
        words[number - 1] = TIMES_OR_MODEL;
      }
    }
    for (int i = 0; i < typed.joints.length; i++) {
      int joint = typed.joints[i];
      if (Sizes.isAfterModelLetter(typed, joint)) {
        boolean isTimes = post.isAfterTimesSign(i);
        boolean hasDecimals =
            isTimes
                ? PlainSpelling.isDecimal(typed.words, joint + 1, typed.length)
                : Sizes.isInMetres(typed, joint + 1);
        words[joint - 1] = mark(words[joint - 1], isTimes, hasDecimals);
      }
    }
    return new Reading(words, typed.length, typed.joints);
  }

  private static byte mark(byte letter, boolean isTimes, boolean hasDecimals) {
    if (isTimes) {
      return hasDecimals ? TIMES_DECIMALS : TIMES;
    }
    return hasDecimals ? (byte) (letter - CASE_BIT) : letter;
  }

  /** Puts the letters back, and adds the field if any word is barred. */
  static void resolveDoubts(Buffer out, int typedLength) {
    byte[] words = out.bytes;
    var barred = new BitSet();
    for (int at = 0, word = 0; at < out.length; at++) {
      byte b = words[at];
      word += Buffer.isGap(b) ? 1 : 0;
      boolean isTimes = b == TIMES || b == TIMES_DECIMALS;
      boolean hasDecimals = b == TIMES_DECIMALS || (b >= 'A' && b <= 'Z');
      if (b == TIMES_OR_MODEL) {
        words[at] = 'x';
        // Once parted, "2019 X5" must still not be found by "5".
        barred.set(word, at + 1 < out.length && words[at + 1] == ' ' ? word + 2 : word);
      } else if (isTimes || hasDecimals) {
        words[at] = (byte) (isTimes ? 'x' : b + CASE_BIT);
        if (at >= typedLength && at + 1 < out.length && words[at + 1] != '\n') {
          barAfter(out, at, word, isTimes, hasDecimals, barred);
        }
      }
    }
    if (!barred.isEmpty()) {
      var steps = new StringJoiner(",", "\n", "!");
      barred.stream()
          .forEach(word -> steps.add("" + (word - Math.max(0, barred.previousSetBit(word - 1)))));
      byte[] field = steps.toString().getBytes(US_ASCII);
      out.add(field, 0, field.length);
    }
  }

  private static void barAfter(
      Buffer out, int letter, int word, boolean isTimes, boolean hasDecimals, BitSet barred) {
    boolean isOnNumber = out.bytes[letter + 1] != ' ';
    if (isTimes && isOnNumber) {
      barred.set(word);
    }
    int end = letter + 2;
    while (end < out.length && !Buffer.isGap(out.bytes[end]) && out.bytes[end] != ',') {
      end++;
    }
    if (hasDecimals && end < out.length && out.bytes[end] == ' ') {
      barred.set(word + 1, word + (isOnNumber ? 2 : 3));
    }
  }
}
