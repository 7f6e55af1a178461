package org.nearwatch.core.record;

import java.util.Arrays;

/**
 * All other spellings of a post, as one row of <em>slots</em>. Each slot can be written in a few
 * <em>ways</em>, and any choice of a way for each is a spelling. A post mentions a keyword that is
 * in its words as typed, or in one of these. Reusable, and confined to one thread.
 *
 * <p>A slot is a word as typed, unless the post's last field ends in {@link #END} and says
 * otherwise. That field has no words, but entries. Each begins with how many words it comes after
 * the previous one or the first, and its kind. For "E-Bike 36V, Kinder-S21, 2m x 4m":
 *
 * <pre>
 *   e bike 36v kinder s21 2m x 4m
 *   1- 1= 36 v 2= s21|-s_21 1= 2 m 1: !x4|x_4 m /
 * </pre>
 *
 * <p>A slot's ways differ only in gaps and commas, so all spellings have the same <em>letters</em>.
 * A <em>joint</em> is a gap between slots that may be closed. No digit or bar is next to one.
 */
public final class Respelling {
  public static final byte END = '/';

  /** As a kind, the word may also be on the one before it. Before a way, that way is. */
  public static final byte JOINS = '-';

  /** The slots that follow stand for one word. */
  public static final byte ONE_WORD = '=';

  public static final byte TWO_WORDS = ':';

  /** Stands between the ways of a slot. */
  public static final byte OR = '|';

  /** Stands between the words of a way. */
  public static final byte GAP = '_';

  /** No keyword begins at the word that follows, though a phrase may go through it. */
  public static final byte BAR = '!';

  /** Ends every way of a slot at which no keyword ends, as the "6" of "6s". */
  public static final byte HOLD = '~';

  /** The format level from which a post may have a {@link #HOLD}. */
  public static final int HOLD_LEVEL = 3;

  /** No keyword has more characters. */
  public static final int REACH = 128;

  // What may stand between two letters, each stronger than the one before.
  static final byte NO_CUT = 0;
  static final byte CUT_IN_SLOT = 1;
  static final byte CUT_AT_JOINT = 2;
  static final byte CUT_ALWAYS = 3;
  static final byte CUT_OF_FIELD = 4;

  /** For a byte of the words as typed: 1 for a letter, 2 for a gap, or 0. */
  private static final byte[] TYPED = new byte[256];

  static {
    for (int b = 0; b < TYPED.length; b++) {
      TYPED[b] = (byte) (Terms.isGap((byte) b) ? 2 : isLetter((byte) b) ? 1 : 0);
    }
  }

  /** Hears of the words that closing one joint after another makes. */
  interface Joined {
    /** The word is {@code letters[from, to)}. Returns whether to close the next joint too. */
    boolean accept(long hash, int from, int to, int closed);
  }

  /** The record's array. */
  byte[] data = {};

  int slots;

  // For each slot: its bytes in the record, where its letters start, and its place among the words
  // as typed, or -1 if it is respelled. One more start closes the last slot.
  int[] froms = new int[64];
  int[] tos = new int[froms.length];
  int[] starts = new int[froms.length];
  int[] typedWords = new int[froms.length];

  byte[] letters = {};

  /** What stands before each letter, and after the last. */
  byte[] cuts = {};

  private int letterCount;

  // The next word as typed: where it starts, and its place. And where the last one ends.
  private int next;
  private int word;
  private int typedTo;

  /** Whether a post's words end in such a field. */
  static boolean isIn(byte[] data, int from, int to) {
    return to > from && data[to - 1] == END;
  }

  /** Whether a byte of a keyword or a way is the same in every spelling. Digits count. */
  static boolean isLetter(byte b) {
    return !(b == Terms.WORD_GAP || b == ',' || b == GAP || b == BAR || b == JOINS || b == HOLD);
  }

  /** Takes the words of a post that has the field. Whatever that holds, it does not throw. */
  void read(byte[] record, int from, int to) {
    data = record;
    typedTo = Terms.beforeLastField(record, from, to);
    if (to - from >= cuts.length) {
      letters = new byte[2 * (to - from)];
      cuts = new byte[letters.length];
    }
    Arrays.fill(cuts, 0, letterCount + 1, NO_CUT);
    cuts[0] = CUT_OF_FIELD;
    slots = 0;
    letterCount = 0;
    next = from;
    word = 0;
    readEntries(typedTo + 1, to - 1);
    addTyped(Integer.MAX_VALUE);
    starts[slots] = letterCount;
    cuts[letterCount] = CUT_OF_FIELD;
  }

  private void readEntries(int from, int to) {
    for (int start = from, end, target = 0; start < to; start = end + 1) {
      end = Terms.wordEnd(data, start, to);
      byte kind = data[end - 1];
      if (kind != JOINS && kind != ONE_WORD && kind != TWO_WORDS) {
        addRespelled(start, end);
        continue;
      }
      int step = 0;
      for (int at = start; at < end - 1; at++) {
        step = 10 * step + data[at] - '0';
      }
      target += step;
      addTyped(target);
      if (kind == JOINS) {
        join();
      }
      for (int left = kind == JOINS ? 0 : kind == ONE_WORD ? 1 : 2; left > 0; left--) {
        next = Terms.wordEnd(data, Math.min(next, typedTo), typedTo) + 1;
        word++;
      }
    }
  }

  /** Adds the words before this one, and the gap after them. */
  private void addTyped(int until) {
    endField();
    if (word >= until || next >= typedTo) {
      return;
    }
    int most = slots + Math.min(until - word, typedTo - next + 1);
    reserveSlots(most);
    for (int limit = copyTyped(most); slots < limit; word++) {
      int end = tos[slots];
      addSlot(next, end, word, starts[slots + 1]);
      next = end + 1;
      endField();
    }
  }

  /**
   * Notes letters and ends, with no branch that depends on a word's length. Returns a slot limit.
   */
  private int copyTyped(int mostSlots) {
    int slot = slots;
    for (int at = next, count = letterCount; at <= typedTo && slot < mostSlots; at++) {
      int kind = TYPED[data[at] & 0xff];
      letters[count] = data[at];
      count += kind & 1;
      tos[slot] = at;
      starts[slot + 1] = count;
      slot += kind >> 1;
    }
    return slot;
  }

  private void endField() {
    if (slots > 0 && data[next - 1] == Terms.FIELD_GAP) {
      cuts[letterCount] = CUT_OF_FIELD;
    }
  }

  private void join() {
    if (cuts[letterCount] == CUT_ALWAYS) {
      cuts[letterCount] = CUT_AT_JOINT;
    }
  }

  private void addRespelled(int from, int to) {
    int count = letterCount;
    for (int at = from; at < to && data[at] != OR; at++) {
      letters[count] = data[at];
      count += isLetter(data[at]) ? 1 : 0;
    }
    for (int at = from, letter = letterCount; at < to; at++) {
      letter = data[at] == OR ? letterCount : letter + (isLetter(data[at]) ? 1 : 0);
      if (data[at] == JOINS) {
        join();
      } else if (data[at] == GAP && letter > letterCount && letter < count) {
        cuts[letter] = CUT_IN_SLOT;
      }
    }
    addSlot(from, to, -1, count);
  }

  private void reserveSlots(int count) {
    if (count >= froms.length) {
      froms = Arrays.copyOf(froms, 2 * count);
      tos = Arrays.copyOf(tos, froms.length);
      starts = Arrays.copyOf(starts, froms.length);
      typedWords = Arrays.copyOf(typedWords, froms.length);
    }
  }

  private void addSlot(int from, int to, int typedWord, int lettersTo) {
    reserveSlots(slots + 1);
    froms[slots] = from;
    tos[slots] = to;
    starts[slots] = letterCount;
    typedWords[slots++] = typedWord;
    letterCount = lettersTo;
    cuts[letterCount] = CUT_ALWAYS;
  }

  /** Whether a slot can be anything but a word as typed that stands apart from the one before. */
  boolean differs(int slot) {
    return slot < slots && (typedWords[slot] < 0 || cuts[starts[slot]] == CUT_AT_JOINT);
  }

  /**
   * Gives the words in the respelled slots, but for those that are on the word before.
   *
   * @param barredToo also those that only a phrase can have, for a {@link #BAR} or a {@link #HOLD}
   */
  void forEachRespelled(boolean barredToo, TermFinder.Spans words) {
    for (int slot = 0; slot < slots; slot++) {
      for (int start = froms[slot], at = start; typedWords[slot] < 0 && at <= tos[slot]; at++) {
        if (at == tos[slot] || data[at] == GAP || data[at] == OR) {
          start += barredToo && data[start] == BAR ? 1 : 0;
          int end = barredToo && data[at - 1] == HOLD ? at - 1 : at;
          if (end > start && data[start] != BAR && data[start] != JOINS && data[end - 1] != HOLD) {
            words.accept(start, end);
          }
          start = at + 1;
        }
      }
    }
  }

  /** Gives the words that closed joints make: at most {@link #REACH} that begin at each. */
  void forEachJoined(Joined words) {
    for (int slot = 1; slot < slots; slot++) {
      if (cuts[starts[slot]] == CUT_AT_JOINT && starts[slot] > starts[slot - 1]) {
        int from = starts[slot] - 1;
        while (cuts[from] == NO_CUT) {
          from--;
        }
        closeJoints(from, words);
      }
    }
  }

  private void closeJoints(int from, Joined words) {
    long state = Terms.START;
    for (int to = from + 1, closed = 0, characters = 0; ; to++) {
      state = Terms.extend(state, letters[to - 1]);
      characters += charactersBegunBy(letters[to - 1]);
      if (characters > REACH) {
        return;
      } else if (cuts[to] != NO_CUT) {
        boolean goesOn = closed == 0 || words.accept(Terms.mix(state), from, to, closed);
        if (!goesOn || cuts[to] != CUT_AT_JOINT) {
          return;
        }
        closed++;
      }
    }
  }

  static int charactersBegunBy(byte utf8) {
    return (utf8 & 0xc0) == 0x80 ? 0 : 1;
  }
}
