package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The position of the copy in use, for each group that has a read or a watch. Every stream takes
 * the least of some fifty of these many times a second, so they lie in one array, by <em>slot</em>.
 */
final class Frontier {
  static final int NO_SLOT = -1;

  private static final long NO_COPY = Long.MAX_VALUE;

  private final List<@Nullable Source> owners = new ArrayList<>();
  private final IntArrayList free = new IntArrayList();
  private long[] positions = new long[16];

  /** The copy has been late for long. Overtaking it would only add to its lag. */
  private boolean[] lasting = new boolean[16];

  int take(Source owner) {
    if (free.isEmpty()) {
      free.add(owners.size());
      owners.add(null);
    }
    int slot = free.popInt();
    if (slot == positions.length) {
      positions = Arrays.copyOf(positions, 2 * slot);
      lasting = Arrays.copyOf(lasting, 2 * slot);
    }
    owners.set(slot, owner);
    return slot;
  }

  void give(int slot) {
    set(slot, null);
    owners.set(slot, null);
    free.add(slot);
  }

  void set(int slot, @Nullable RemoteCopy copy) {
    positions[slot] = copy == null ? NO_COPY : copy.position;
    lasting[slot] = copy != null && copy.hasLongBeenLate();
  }

  /** The position in a slot, or the greatest long for {@link #NO_SLOT} or a group with no copy. */
  long position(int slot) {
    return slot == NO_SLOT ? NO_COPY : positions[slot];
  }

  /** Whether a slot's copy has just fallen below a mark. */
  boolean hasStumbled(int slot, long mark) {
    return position(slot) < mark && !lasting[slot];
  }

  /** Which of these slots is furthest behind, of those that have not stumbled. */
  int last(IntArrayList slots, long mark) {
    long least = NO_COPY;
    int last = NO_SLOT;
    int[] each = slots.elements();
    for (int i = 0, count = slots.size(); i < count; i++) {
      if (positions[each[i]] < least && !hasStumbled(each[i], mark)) {
        last = each[i];
        least = positions[last];
      }
    }
    return last;
  }

  void forEachBelow(long mark, Consumer<Source> action) {
    for (int slot = 0; slot < owners.size(); slot++) {
      Source owner = positions[slot] < mark ? owners.get(slot) : null;
      if (owner != null) {
        action.accept(owner);
      }
    }
  }
}
