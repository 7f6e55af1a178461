package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import java.util.NoSuchElementException;

/**
 * The subscriptions that have come to need a widen or a fill, each at most once. Those that are
 * short and watched come first, then the short, then the watched, and within each the oldest.
 */
final class Wants {

  private static final int URGENCIES = 4;

  /** An entry and its links, in a table that has just doubled. */
  private static final int ENTRY_BYTES = 44;

  private static final LongLinkedOpenHashSet[] NO_QUEUES = {};

  private LongLinkedOpenHashSet[] queues = NO_QUEUES;

  private final Usage usage;

  Wants(Usage usage) {
    this.usage = usage;
  }

  /** Whether a record with spares gets no list until it is watched. */
  boolean isDormant(byte[] page, int at) {
    return usage.isLazy()
        && Subscriptions.has(page, at, Subscriptions.SHORT)
        && Spares.isBlank(page, at);
  }

  /** Whether a record has an open widen, or at most one spare and more to be had. */
  boolean isWanting(byte[] page, int at) {
    if (!Subscriptions.has(page, at, Subscriptions.SPARED)
        || (isDormant(page, at) && !Subscriptions.has(page, at, Subscriptions.WATCHED))) {
      return false;
    }
    int filled = Subscriptions.filled(page, at);
    return Spares.widen(page, at) != 0
        || (filled <= Spares.k(page, at) + 1
            && filled < Subscriptions.places(page, at)
            && !Spares.reachesCap(page, at));
  }

  void note(byte[] page, int at) {
    if (!isWanting(page, at)) {
      return;
    }
    if (queues.length == 0) {
      queues = new LongLinkedOpenHashSet[URGENCIES];
      Arrays.setAll(queues, _ -> new LongLinkedOpenHashSet(0));
    }
    long position = Subscriptions.position(page, at);
    int urgency =
        (Subscriptions.has(page, at, Subscriptions.SHORT) ? 0 : 2)
            + (Subscriptions.has(page, at, Subscriptions.WATCHED) ? 0 : 1);
    if (!queues[urgency].contains(position)) {
      forget(position);
      queues[urgency].add(position);
    }
  }

  void clear() {
    queues = NO_QUEUES;
  }

  void forget(long subscription) {
    for (LongLinkedOpenHashSet queue : queues) {
      queue.remove(subscription);
    }
  }

  /** Takes the most urgent, which may have had its need met since. There must be one. */
  long take() {
    for (LongLinkedOpenHashSet queue : queues) {
      if (!queue.isEmpty()) {
        return queue.removeFirstLong();
      }
    }
    throw new NoSuchElementException();
  }

  int size() {
    int size = 0;
    for (LongLinkedOpenHashSet queue : queues) {
      size += queue.size();
    }
    return size;
  }

  long bytes() {
    return (long) ENTRY_BYTES * size();
  }
}
