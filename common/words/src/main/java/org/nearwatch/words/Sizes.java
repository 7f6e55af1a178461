package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.regex.Pattern;

/** Tells a size from a model, where a letter stands before a number: "2m x 4m" from "BMW X 4". */
final class Sizes {
  private static final String METRIC =
      "mm|cm|dm|m|meter|meters|metre|metres|metros|metri|mt|mtr|мм|см|м";

  private static final String IMPERIAL = "inch|inches|ft|feet|foot|yd|yards|zoll";

  /** As in "24W x 36H". A "d" is more often a diesel. */
  private static final String SIDE = "w|h|l|b|t";

  private static final Set<String> METRES = Set.of(METRIC.split("\\|"));
  private static final Set<String> SIDES = Set.of(SIDE.split("\\|"));
  private static final Set<String> LENGTHS =
      Set.of((METRIC + "|" + IMPERIAL + "|in|km").split("\\|"));

  /**
   * Two lengths of one kind, with a line feed for the "x". One length proves nothing, as in "14
   * inch X 1", and nor do two kinds, as in "20 Zoll X 5 M". After a space, "in" may be a word.
   */
  private static final Pattern TWO_LENGTHS =
      Pattern.compile(
          "\\p{Nd}(?:%s|%s|%s|%s)"
              .formatted(
                  onBothSides(" ?(?:" + METRIC + ")"),
                  onBothSides("(?: ?(?:" + IMPERIAL + ")|in|''?|\")"),
                  onBothSides(" ?in"),
                  onBothSides("(?:" + SIDE + ")")));

  /** How many bytes on each side of an "x" are read for that. */
  private static final int AROUND = 24;

  private static final int LONGEST_UNIT = 8;

  private Sizes() {}

  private static String onBothSides(String unit) {
    return unit + "\\.? *+\n \\p{Nd}[\\p{Nd}.,]*+" + unit + "(?!\\p{L})";
  }

  /** Whether the "x" here, in folded text with its punctuation, can only be a times sign. */
  static boolean isBetweenLengths(byte[] text, int x, int limit) {
    int from = Math.max(0, x - AROUND);
    String before = new String(text, from, x - from, UTF_8).replace('\n', ';');
    String after = new String(text, x + 1, Math.min(limit - x - 1, AROUND), UTF_8);
    return TWO_LENGTHS.matcher(before + "\n" + after.replace('\n', ';')).find();
  }

  /** Whether the word that starts here is an "x" after a number, with or without a unit. */
  private static boolean isAfterSize(Reading reading, int at) {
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
    return unit > start
        ? name.isEmpty() || LENGTHS.contains(name) || SIDES.contains(name)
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
    return isOnOneLetter(reading, at) && isAfterSize(reading, at - 1);
  }

  /** Where a gap is put so that all ways to write a size read alike. */
  static boolean isPartedAt(Reading reading, int at) {
    return startsInnerModel(reading, at) || isOnTimes(reading, at) || isLengthOnLetter(reading, at);
  }

  /** Whether the number of "H1,80m" starts here, which may be no model's. */
  static boolean isLengthOnLetter(Reading reading, int at) {
    return isOnOneLetter(reading, at) && isLength(reading, at, LENGTHS);
  }

  /** Whether "2,5 m" starts here. Other units also follow a model, as in "A4,19 Zoll". */
  static boolean isInMetres(Reading reading, int number) {
    return isLength(reading, number, METRES);
  }

  /** Whether a number with a decimal comma starts here, and a unit of length follows. */
  private static boolean isLength(Reading reading, int number, Set<String> units) {
    byte[] words = reading.words;
    if (!PlainSpelling.isDecimal(words, number, reading.length)) {
      return false;
    }
    int unit = PlainSpelling.partEnd(words, number, reading.length, true);
    unit += unit < reading.length && words[unit] == ' ' ? 1 : 0;
    int limit = Buffer.wordEnd(words, unit, Math.min(reading.length, unit + LONGEST_UNIT));
    int end = PlainSpelling.partEnd(words, unit, limit, false);
    return units.contains(new String(words, unit, end - unit, UTF_8));
  }

  /**
   * Whether the comma in an inner number marks decimals, as in "3G1,5" and "3B12,5cm", and does not
   * end a model's number, as in "45R17,91W".
   */
  private static boolean hasDecimals(Reading reading, int number) {
    return PlainSpelling.isDecimal(reading.words, number, reading.length)
        && (reading.words[number + 1] == ',' || isInMetres(reading, number));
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
