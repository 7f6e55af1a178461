package org.nearwatch.core.record;

/**
 * Tells whether a keyword is in any spelling of a {@link Respelling}, in one pass over the slots
 * for each 63 of its bytes. Reusable, and confined to one thread.
 */
final class KeywordScan {
  /*
   * This is the shift-and method. Bit i of a state says that the text so far can end in the first
   * i bytes of the keyword, begun at a word. A byte moves the bits that expect it up by one, and
   * drops the others. Each way of a slot starts from the same state, and the results are united, so
   * the work does not grow with the number of spellings.
   */

  private static final int PIECE = Long.SIZE - 1;

  private final Respelling post;

  /** For each byte, the bits that expect it. It is all zeros between passes. */
  private final long[] expected = new long[256];

  /** For each step, 1 if the last pass's piece of a long keyword ended there. */
  private byte[] carries = {};

  private int steps;
  private boolean isLong;

  // The bit that a word's start sets in the first pass, and that of the whole keyword in the last.
  private long begins;
  private long whole;

  KeywordScan(Respelling post) {
    this.post = post;
  }

  boolean finds(byte[] keyword, int from, int to, int firstSlot, int slotLimit) {
    isLong = to - from > PIECE;
    if (isLong && carries.length < 2 * post.letters.length) {
      carries = new byte[2 * post.letters.length];
    }
    boolean found = false;
    for (int start = from; start < to; start += PIECE) {
      int end = Math.min(to, start + PIECE);
      begins = start == from ? 1 : 0;
      whole = end == to ? 1L << (end - start) : 0;
      steps = 0;
      flipExpected(keyword, start, end);
      found = pass(keyword[from], firstSlot, slotLimit);
      flipExpected(keyword, start, end);
    }
    return found;
  }

  private void flipExpected(byte[] keyword, int from, int to) {
    for (int at = from; at < to; at++) {
      expected[keyword[at] & 0xff] ^= 1L << (at - from);
    }
  }

  private boolean pass(byte first, int firstSlot, int slotLimit) {
    long state = 0;
    for (int slot = firstSlot; slot < slotLimit && (state & whole) == 0; slot++) {
      int from = post.froms[slot];
      byte cut = post.cuts[post.starts[slot]];
      state = cut == Respelling.CUT_OF_FIELD ? 0 : state;
      if (post.typedWords[slot] < 0) {
        state = afterWays(state, from, post.tos[slot]);
      } else if (state != 0 || isLong || post.data[from] == first) {
        long joined = cut == Respelling.CUT_AT_JOINT ? after(state, from, post.tos[slot]) : 0;
        state = joined | after(afterGap(state), from, post.tos[slot]);
      }
    }
    return (state & whole) != 0;
  }

  private long afterWays(long before, int from, int to) {
    byte[] data = post.data;
    long state = 0;
    for (int start = from, end = from; start < to; start = ++end) {
      while (end < to && data[end] != Respelling.OR) {
        end++;
      }
      boolean joins = data[start] == Respelling.JOINS;
      state |= joins ? after(before, start + 1, end) : after(afterGap(before), start, end);
    }
    return state;
  }

  /** The state after a way, or at the end of one of its words if the keyword is whole there. */
  private long after(long before, int from, int to) {
    long state = before;
    for (int at = from; at < to; at++) {
      byte b = post.data[at];
      if (b == Respelling.BAR) {
        state &= ~begins;
      } else if (b == Respelling.HOLD) {
        state &= ~whole;
      } else if (b != Respelling.GAP) {
        state = step(state, b);
      } else if ((state & whole) == 0) {
        state = afterGap(state);
      } else {
        break;
      }
    }
    return state;
  }

  private long afterGap(long before) {
    return step(before, Terms.WORD_GAP) | begins;
  }

  private long step(long before, byte b) {
    long state = (before & expected[b & 0xff]) << 1;
    if (isLong) {
      state |= carries[steps] & ~begins;
      carries[steps++] = (byte) (state >>> PIECE);
    }
    return state;
  }
}
