package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;

/**
 * A {@link Respelling} as rows of bits, with a column for each letter. Laying it out takes one
 * pass, and any number of keywords can then be tried at {@link #WIDTH} places at once. It agrees
 * with {@link KeywordScan}, which suits few keywords. Reusable, and confined to one thread.
 */
final class LetterBits {
  /*
   * Bit i of a state says that the keyword so far fits the post from the block's i-th letter. The
   * gaps within a slot depend on each other, so there is a state for each of a slot's ways, and the
   * states are united where a slot starts. A block is left as soon as no place in it fits.
   */

  /** The bits of a long that are left when it is read from any bit of a byte. */
  private static final int WIDTH = Long.SIZE - Byte.SIZE;

  /** No slot has more. */
  private static final int WAYS = 4;

  // The rows of each way: what may stand before a letter, and whether a keyword may begin at it.
  private static final int NOTHING = 0;
  private static final int GAP = 1;
  private static final int COMMA = 2;
  private static final int BEGINS = 3;
  private static final int ROWS_OF_A_WAY = 4;

  private static final int SLOT_STARTS = WAYS * ROWS_OF_A_WAY;

  /** The starts of slots, and the end of the last, but for those after a hold. */
  private static final int SLOT_ENDS = SLOT_STARTS + 1;

  private final Respelling post;

  /** For each byte, the row of the letters that equal it, or 0 if there are none. */
  private final short[] rowOfByte = new short[256];

  private byte[] bits = {};
  private int rowBytes;
  private int ways;
  private final long[] states = new long[WAYS];

  // For each letter of the keyword: its row, and that of what stands before it.
  private int[] letterRows = {};
  private int[] beforeRows = {};

  LetterBits(Respelling post) {
    this.post = post;
  }

  /** Takes the post that the {@link Respelling} has now. */
  void layOut() {
    int letters = post.starts[post.slots];
    Arrays.fill(rowOfByte, (short) 0);
    short rows = SLOT_ENDS + 1;
    for (int letter = 0; letter < letters; letter++) {
      if (rowOfByte[post.letters[letter] & 0xff] == 0) {
        rowOfByte[post.letters[letter] & 0xff] = rows++;
      }
    }
    rowBytes = letters / Byte.SIZE + Long.BYTES;
    if (rows * rowBytes > bits.length) {
      bits = new byte[rows * rowBytes];
    }
    Arrays.fill(bits, 0, rows * rowBytes, (byte) 0);
    for (int letter = 0; letter < letters; letter++) {
      set(rowOfByte[post.letters[letter] & 0xff], letter);
    }
    ways = 1;
    for (int slot = 0; slot < post.slots; slot++) {
      addSlot(slot);
    }
  }

  private void addSlot(int slot) {
    int first = post.starts[slot];
    byte cut = post.cuts[first];
    set(SLOT_STARTS, first);
    if (post.data[post.tos[slot] - 1] != Respelling.HOLD) {
      set(SLOT_ENDS, post.starts[slot + 1]);
    }
    if (post.typedWords[slot] >= 0 && cut == Respelling.CUT_AT_JOINT) {
      set(NOTHING, first);
    }
    int way = 0;
    int letter = first;
    int before = GAP;
    boolean isBarred = false;
    for (int at = post.froms[slot]; at < post.tos[slot] && way < WAYS; at++) {
      byte b = post.data[at];
      if (b == Respelling.OR) {
        ways = Math.clamp(++way + 1, ways, WAYS);
        letter = first;
        before = GAP;
      } else if (b == Respelling.BAR) {
        isBarred = true;
      } else if (!Respelling.isLetter(b)) {
        before = rowOfSign(b);
      } else if (letter < post.starts[slot + 1]) {
        if (letter > first || cut != Respelling.CUT_OF_FIELD) {
          set(way * ROWS_OF_A_WAY + before, letter);
        }
        if (before == GAP && !isBarred) {
          set(way * ROWS_OF_A_WAY + BEGINS, letter);
        }
        letter++;
        before = NOTHING;
        isBarred = false;
      }
    }
  }

  private static int rowOfSign(byte sign) {
    return sign == ',' ? COMMA : sign == Respelling.JOINS ? NOTHING : GAP;
  }

  /** Whether a keyword is in any spelling. It need look only in this range of slots. */
  boolean finds(byte[] keyword, int firstSlot, int slotLimit) {
    int length = readKeyword(keyword);
    int last = post.starts[slotLimit] - length;
    for (int first = post.starts[firstSlot]; length > 0 && first <= last; first += WIDTH) {
      if (ways == 1 ? fitsOnlyWay(first, length) : fitsAnyWay(first, length)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of its letters, or 0 if the post lacks one of them. */
  private int readKeyword(byte[] keyword) {
    if (keyword.length > letterRows.length) {
      letterRows = new int[keyword.length];
      beforeRows = new int[keyword.length];
    }
    int length = 0;
    int before = BEGINS;
    for (byte b : keyword) {
      if ((b == Terms.WORD_GAP || b == ',') && before == NOTHING) {
        before = rowOfSign(b);
      } else if (rowOfByte[b & 0xff] == 0) {
        return 0;
      } else {
        letterRows[length] = rowOfByte[b & 0xff];
        beforeRows[length++] = before;
        before = NOTHING;
      }
    }
    return before == NOTHING ? length : 0;
  }

  private boolean fitsOnlyWay(int first, int length) {
    long state = (1L << WIDTH) - 1;
    for (int i = 0; i < length && state != 0; i++) {
      state &= from(letterRows[i], first + i) & from(beforeRows[i], first + i);
    }
    return (state & (from(SLOT_ENDS, first + length) | gapsInSlots(0, first + length))) != 0;
  }

  private boolean fitsAnyWay(int first, int length) {
    long any = (1L << WIDTH) - 1;
    Arrays.fill(states, any);
    for (int i = 0; i < length && any != 0; i++) {
      long united = any & from(SLOT_STARTS, first + i);
      long letter = from(letterRows[i], first + i);
      any = 0;
      for (int way = 0; way < WAYS; way++) {
        long before = from(way * ROWS_OF_A_WAY + beforeRows[i], first + i);
        states[way] = (states[way] | united) & letter & before;
        any |= states[way];
      }
    }
    long ends = any & from(SLOT_ENDS, first + length);
    for (int way = 0; way < WAYS; way++) {
      ends |= states[way] & gapsInSlots(way, first + length);
    }
    return ends != 0;
  }

  private long gapsInSlots(int way, int letter) {
    return from(way * ROWS_OF_A_WAY + GAP, letter) & ~from(SLOT_STARTS, letter);
  }

  private void set(int row, int letter) {
    bits[row * rowBytes + (letter >> 3)] |= (byte) (1 << (letter & 7));
  }

  private long from(int row, int letter) {
    return Bytes.getLong(bits, row * rowBytes + (letter >> 3)) >>> (letter & 7);
  }
}
