package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;

/**
 * Warms what the next subscribes and unsubscribes will touch. Each is a chain of a dozen or more
 * cache misses, and they must be applied one by one. This walks their chains side by side first,
 * and changes nothing, so it need not be exact.
 */
final class Lookahead {
  /** At three terms each, this makes a queue about as long as those of a {@link Push}. */
  private static final int CHANGES = 48;

  private static final int ENTRIES = CHANGES * Records.MAX_TERMS;

  private final int[] leaving = new int[CHANGES];
  private final int[] arriving = new int[CHANGES];

  // For each entry of the index that comes or goes.
  private final int[] terms = new int[ENTRIES];
  private final long[] keys = new long[ENTRIES];
  private final int[] blocks = new int[ENTRIES];

  private int entries;

  /** Warms for the changes in a range, and returns where it stopped. */
  int warm(Store store, RecordBatch batch, Picks picks, int from, int to) {
    int arrivals = 0;
    int departures = 0;
    entries = 0;
    int next = from;
    for (; next < to && arrivals + departures < CHANGES; next++) {
      int pick = picks.change(next);
      if (batch.kind(pick) == RecordKind.SUBSCRIBE) {
        arriving[arrivals++] = Subscriptions.hash(batch.position(pick));
        addArrival(batch, pick);
      } else if (batch.kind(pick) == RecordKind.UNSUBSCRIBE) {
        long target = Records.target(batch.array(pick), batch.offset(pick));
        leaving[departures++] = Subscriptions.hash(target);
      }
    }
    store.subscriptions.byPosition.warm(arriving, arrivals);
    addDepartures(store.subscriptions, departures);
    warmEntries(store.index);
    return next;
  }

  private void addArrival(RecordBatch batch, int pick) {
    double[] vector = batch.vectors();
    long key =
        Curve.key(
            Balls.coordinate(vector[3 * pick]),
            Balls.coordinate(vector[3 * pick + 1]),
            Balls.coordinate(vector[3 * pick + 2]),
            Blocks.NONE,
            Gates.NONE);
    for (int t = batch.firstTerm(pick); t < batch.firstTerm(pick + 1); t++) {
      terms[entries] = batch.term(t);
      keys[entries++] = key;
    }
  }

  private void addDepartures(Subscriptions subscriptions, int count) {
    int found = subscriptions.byPosition.getAll(leaving, count, blocks);
    subscriptions.arena.warm(blocks, found, Arena.WARM_BYTES);
    for (int i = 0; i < found; i++) {
      byte[] page = subscriptions.arena.page(blocks[i]);
      int at = Arena.at(blocks[i]);
      long key = Subscriptions.curveKey(page, blocks[i]);
      for (int t = 0; t < Subscriptions.termCount(page, at); t++) {
        terms[entries] = Subscriptions.term(page, at, t);
        keys[entries++] = key;
      }
    }
  }

  private void warmEntries(TermIndex index) {
    index.lists.warm(terms, entries);
    int found = 0;
    for (int i = 0; i < entries; i++) {
      blocks[found] = index.lists.get(terms[i]);
      keys[found] = keys[i];
      found += blocks[found] == Blocks.NONE ? 0 : 1;
    }
    index.slab.warm(blocks, found, Slab.WARM_BYTES);
    int deep = 0;
    for (int i = 0; i < found; i++) {
      if (index.labels.hasDirectory(blocks[i])) {
        int directory = index.labels.root(blocks[i]);
        int place = index.directories.search(directory, keys[i]);
        blocks[deep++] = index.directories.link(directory, place);
      }
    }
    for (int i = 0; i < deep; i++) {
      blocks[i] = index.slab.get(blocks[i]);
    }
    index.slab.warm(blocks, deep, Slab.WARM_BYTES);
  }
}
