package org.nearwatch.delivery;

import java.util.BitSet;

/**
 * Which of a stream's watches are still to start, and how many may. The window moves as their
 * events are sent, so a wide stream or a slow reader never has more than a window of first results
 * in memory.
 */
final class Window {
  static final int WIDEST = 4096;

  private static final int FIRST = 256;
  private static final int WHEN_SHORT = 32;

  private final ClientTally tally;
  private final BitSet unstarted = new BitSet();

  /** Watches start in turn from here, so that parking cannot starve the later ones. */
  private int cursor;

  private int unstartedCount;
  private int starting;
  private int width = FIRST;

  Window(int watches, ClientTally tally) {
    this.tally = tally;
    unstarted.set(0, watches);
    unstartedCount = watches;
  }

  boolean hasUnstarted() {
    return unstartedCount > 0;
  }

  int unstarted() {
    return unstartedCount;
  }

  /** Whether some watch has started and has not had its event. */
  boolean isInUse() {
    return starting > 0;
  }

  boolean isWide() {
    return starting > FIRST;
  }

  boolean canStart() {
    return hasUnstarted() && starting < (tally.isShortOfMemory() ? WHEN_SHORT : width);
  }

  /** Gives the index of the next watch, which no longer counts as unstarted. */
  int next() {
    int index = unstarted.nextSetBit(cursor);
    cursor = index >= 0 ? index : unstarted.nextSetBit(0);
    unstarted.clear(cursor);
    unstartedCount--;
    return cursor;
  }

  void take() {
    starting++;
  }

  void free() {
    starting--;
    width = Math.min(WIDEST, width + 2);
  }

  /** The watch at this index must start again. */
  void rewind(int index) {
    unstartedCount += unstarted.get(index) ? 0 : 1;
    unstarted.set(index);
  }

  void narrow() {
    width = WHEN_SHORT;
  }
}
