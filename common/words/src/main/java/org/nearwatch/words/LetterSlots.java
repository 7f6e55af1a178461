package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Set;
import org.nearwatch.core.record.Respelling;

/**
 * Writes a word as the slots of a {@link Respelling}: one for each run of letters with the number
 * after it, in its {@link PlainSpelling}. The number may be a model's, or stand by itself as in
 * {@link Sizes}, or be either. Reusable, and confined to one thread.
 */
final class LetterSlots {
  /** What ties a word to the one before. */
  enum Link {
    NONE,
    HYPHEN,

    /** With these left out, the word's first number would be a later one, which is no model's. */
    HYPHENS_FROM_NUMBER
  }

  // How a way is written.
  private static final int JOINED = 1;
  private static final int MODEL = 2;
  private static final int BAR_LETTERS = 4;
  private static final int BAR_NUMBER = 8;

  /** "L 2,5m" is also "l2 5 m", as its keyword may be stored, but "5 m" must not be found there. */
  private static final int BAR_DECIMALS = 16;

  /** Alone after a number, these are units or a times sign. Any other letter is a model's. */
  private static final String UNITS = "ghklmvwx";

  /** Those of mobile networks, which name far more phones than they weigh in grams. */
  private static final Set<String> GENERATIONS = Set.of("3g", "3gs", "4g", "5g");

  /** The slots of the last word, with a space after each. */
  final Buffer out = new Buffer();

  boolean hadNumber;

  /** Whether the cluster's format level lets a slot end in a {@link Respelling#HOLD}. */
  boolean mayHold;

  /** Whether it also lets the number of one of the {@link #GENERATIONS} do so. */
  boolean holdsGenerations;

  /** The word with ASCII digits, one of each set of look-alike letters, and no gap. */
  private final Buffer plain = new Buffer();

  // The slot that is being written: where its letters, its number and its end are in the plain
  // word.
  private int letters;
  private int number;
  private int end;

  /** Where that slot starts in {@link #out}. */
  private int slot;

  /**
   * Takes a word, or a model's letter and the word after its gap, and tells whether it has any
   * spelling but as typed.
   *
   * @param isTimes whether that letter is the "x" of "2m x 4m"
   */
  boolean respell(Reading typed, int from, int to, Link link, boolean isTimes) {
    byte[] words = typed.words;
    boolean hasGap = from + 1 < to && words[from + 1] == ' ';
    plain.length = 0;
    plain.add(words, from, hasGap ? from + 1 : from);
    PlainSpelling.appendCharacters(words, hasGap ? from + 2 : from, to, plain);
    out.length = 0;
    hadNumber = false;
    end = 0;
    for (int at = from; end < plain.length; at = afterNumber(words, at, to)) {
      letters = end;
      number = PlainSpelling.partEnd(plain.bytes, letters, plain.length, false);
      end = PlainSpelling.partEnd(plain.bytes, number, plain.length, true);
      hadNumber |= end > number;
      slot = out.length;
      if (letters > 0 || number == 0) {
        addWay(0);
        if (letters > 0 && Sizes.startsInnerModel(typed, at)) {
          addWay(MODEL);
        }
      } else if (hasGap) {
        addSpacedModel(typed, from + 2, link, isTimes);
      } else {
        addFirst(typed, from + 1, link);
      }
      endSlot();
    }
    return !Arrays.equals(out.bytes, 0, out.length - 1, words, from, to);
  }

  private static int afterNumber(byte[] words, int from, int to) {
    int at = from;
    while (at < to && !Buffer.isDigitAt(words, at)) {
      at++;
    }
    while (at < to && (Buffer.isDigitAt(words, at) || words[at] == '.' || words[at] == ',')) {
      at++;
    }
    return at;
  }

  /** The keyword "2m x4m" finds "2m x 4m" through "2 m x4 m", but "x4" must not. */
  private void addSpacedModel(Reading typed, int digits, Link link, boolean isTimes) {
    boolean hasDecimals =
        isTimes
            ? PlainSpelling.isDecimal(typed.words, digits, typed.length)
            : Sizes.isInMetres(typed, digits);
    int bars = (isTimes ? BAR_LETTERS : 0) | (hasDecimals ? BAR_DECIMALS : 0);
    addWay(MODEL | bars);
    addWay(0);
    addJoined(link, bars, /* mayBeSize= */ true);
  }

  /** A bar can make a keyword miss a post, so a letter that may well be a model's gets none. */
  private void addFirst(Reading typed, int second, Link link) {
    boolean isOneLetter = second < typed.length && Sizes.isOnOneLetter(typed, second);
    boolean isLength = isOneLetter && Sizes.isLengthOnLetter(typed, second);
    int bars = isLength && Sizes.isInMetres(typed, second) ? BAR_DECIMALS : 0;
    addWay(MODEL | bars);
    if (isLength) {
      addWay(0);
    } else if (isOneLetter && Sizes.isOnTimes(typed, second)) {
      // Once parted, "2019 X5" must still not be found by "5".
      addWay(BAR_LETTERS | BAR_NUMBER);
    }
    addJoined(link, bars, isLength);
  }

  private void addJoined(Link link, int bars, boolean mayBeSize) {
    if (link != Link.NONE) {
      addWay(JOINED | MODEL | bars);
      if (mayBeSize || link == Link.HYPHENS_FROM_NUMBER) {
        addWay(JOINED);
      }
    }
  }

  /** Adds a way to the slot, unless it has it. */
  private void addWay(int how) {
    int start = out.length;
    boolean isModel = (how & MODEL) != 0;
    boolean isList = PlainSpelling.isList(plain.bytes, number, end, plain.length, isModel);
    boolean barsList = isList && (how & BAR_DECIMALS) != 0;
    if ((how & (JOINED | BAR_LETTERS)) != 0) {
      out.add((how & JOINED) != 0 ? Respelling.JOINS : Respelling.BAR);
    }
    out.add(plain.bytes, letters, number);
    boolean staysOn = isModel && number == letters + 1 && (how & JOINED) == 0;
    if (letters < number && number < end && !staysOn) {
      addGap(barsList || (how & BAR_NUMBER) != 0);
    }
    for (int at = number; at < end; at++) {
      if (isList && plain.bytes[at] == ',') {
        addGap(barsList);
      } else {
        out.add(plain.bytes[at]);
      }
    }
    if ((mayHold && isBeforeModelLetter()) || (holdsGenerations && isGeneration())) {
      out.add(Respelling.HOLD);
    }
    out.add(Respelling.OR);
    out.length = isRepeat(start) ? start : out.length;
  }

  /** True of the number in "6s" and "S10e", but not in "50m" or "2.0T". */
  private boolean isBeforeModelLetter() {
    byte[] word = plain.bytes;
    boolean isModel =
        end == plain.length - 1 && Words.isLetter(word[end]) && UNITS.indexOf(word[end]) < 0;
    for (int at = number; isModel && at < end; at++) {
      isModel = Words.isDigit(word[at]);
    }
    return isModel;
  }

  private boolean isGeneration() {
    return end == number + 1
        && plain.length - number <= "3gs".length()
        && GENERATIONS.contains(new String(plain.bytes, number, plain.length - number, ISO_8859_1));
  }

  private void addGap(boolean isBarred) {
    out.add(Respelling.GAP);
    if (isBarred) {
      out.add(Respelling.BAR);
    }
  }

  private boolean isRepeat(int way) {
    for (int start = slot, at = slot; at < way; at++) {
      if (out.bytes[at] == Respelling.OR) {
        if (out.endsWith(way, out.bytes, start, at + 1)) {
          return true;
        }
        start = at + 1;
      }
    }
    return false;
  }

  /** The words of a slot's only way become slots, at whose ends a router can stop looking. */
  private void endSlot() {
    out.bytes[out.length - 1] = ' ';
    for (int at = slot; at < out.length; at++) {
      if (out.bytes[at] == Respelling.OR) {
        return;
      }
    }
    for (int at = slot; at < out.length; at++) {
      out.bytes[at] = out.bytes[at] == Respelling.GAP ? (byte) ' ' : out.bytes[at];
    }
  }
}
