package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;

/** Tells a size from a model, where a letter stands before a number: "2m x 4m" from "BMW X 4". */
final class Sizes {
  private static final Set<String> LENGTHS =
      Set.of(
          ("mm cm dm m km in inch inches ft feet foot yd yards meter meters metre metres metros"
                  + " metri mt mtr zoll мм см м")
              .split(" "));

  /** As in "24W x 36H". A "d" is more often a diesel. */
  private static final Set<String> SIDES = Set.of("w", "h", "l", "b", "t");

  private static final int LONGEST_UNIT = 8;

  private Sizes() {}

  /** Whether the word that starts here is an "x" after a number, with or without a unit. */
  static boolean isTimes(Reading reading, int at) {
    byte[] words = reading.words;
    if (words[at] != 'x' || at == 0 || words[at - 1] != ' ') {
      return false;
    }
    int start = Buffer.wordStart(words, 0, at - 1);
    int unit = at - 1;
    while (unit > start && !Buffer.isDigitAt(words, unit - 1)) {
      unit--;
    }
    String name = new String(words, unit, at - 1 - unit, UTF_8);
    // An engine's size, as in "2.0T X 3", has one digit on each side of its point.
    boolean engine = unit - start == 3 && !Words.isDigit(words[start + 1]);
    return unit > start
        ? name.isEmpty() || LENGTHS.contains(name) || (SIDES.contains(name) && !engine)
        : LENGTHS.contains(name)
            && start > 0
            && words[start - 1] == ' '
            && Buffer.isDigitAt(words, start - 2);
  }

  /** Whether a joint stands between a letter and its number, and not between letters. */
  static boolean isAfterModelLetter(Reading reading, int joint) {
    return Buffer.isDigitAt(reading.words, joint + 1);
  }

  /** Whether a number starts here that has one letter before it in its word. */
  static boolean isOnOneLetter(Reading reading, int at) {
    byte[] words = reading.words;
    return at > 0
        && Words.isDigit(words[at])
        && Words.isLetter(words[at - 1])
        && (at == 1 || Buffer.isGap(words[at - 2]));
  }

  /** Whether the last number of "90 x200" starts here. It may be a model's, as in "2019 X5". */
  static boolean isOnTimes(Reading reading, int at) {
    return isOnOneLetter(reading, at) && isTimes(reading, at - 1);
  }

  /** Where a gap is put so that all ways to write a size read alike. */
  static boolean isPartedAt(Reading reading, int at) {
    return startsInnerModel(reading, at) || isOnTimes(reading, at) || isLengthOnLetter(reading, at);
  }

  /** Whether the number of "H1,80m" starts here, which is no model's. */
  static boolean isLengthOnLetter(Reading reading, int at) {
    return isOnOneLetter(reading, at) && isLength(reading, at);
  }

  /** Whether a number with a decimal comma starts here, and a unit of length follows. */
  static boolean isLength(Reading reading, int number) {
    byte[] words = reading.words;
    if (!PlainSpelling.isDecimal(words, number, reading.length)) {
      return false;
    }
    int unit = PlainSpelling.partEnd(words, number, reading.length, true);
    unit += unit < reading.length && words[unit] == ' ' ? 1 : 0;
    int limit = Buffer.wordEnd(words, unit, Math.min(reading.length, unit + LONGEST_UNIT));
    int end = PlainSpelling.partEnd(words, unit, limit, false);
    return LENGTHS.contains(new String(words, unit, end - unit, UTF_8));
  }

  /**
   * Whether the comma in a number after a letter marks decimals, as in "3G1,5" and "B 12,5 cm", and
   * does not end a model's number, as in "45R17,91W".
   */
  static boolean hasDecimals(Reading reading, int number) {
    return PlainSpelling.isDecimal(reading.words, number, reading.length)
        && (reading.words[number + 1] == ',' || isLength(reading, number));
  }

  /** Whether a comma follows the next digits. */
  static boolean hasCommaAhead(Reading reading, int at) {
    int end = at;
    while (end < reading.length && Words.isLetter(reading.words[end])) {
      end++;
    }
    while (end < reading.length && Words.isDigit(reading.words[end])) {
      end++;
    }
    return end < reading.length && reading.words[end] == ',';
  }

  /** Where "55r16" and "45zr17,91w" have a model inside them. The "x" of "4x4" is a times sign. */
  static boolean startsInnerModel(Reading reading, int at) {
    byte[] words = reading.words;
    if (at == 0 || !Words.isLetter(words[at]) || !Buffer.isDigitAt(words, at - 1)) {
      return false;
    }
    int number = at + 1 < reading.length && Words.isLetter(words[at + 1]) ? at + 2 : at + 1;
    if (number == reading.length || !Buffer.isDigitAt(words, number) || words[number - 1] == 'x') {
      return false;
    }
    // Two letters are parted from their number anyway, so they matter only to a comma.
    return hasCommaAhead(reading, at) ? !hasDecimals(reading, number) : number == at + 1;
  }
}
