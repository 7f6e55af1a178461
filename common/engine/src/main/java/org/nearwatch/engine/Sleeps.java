package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Roll;

/**
 * Puts subscriptions to sleep, and wakes them. A sleeper is short, and has its words but no list,
 * no reach and no terms, so it is in no index and no summary. Its block keeps the room for a list.
 *
 * <p>Nothing of its earlier state counts, so a copy that was not sent its last posts agrees again.
 */
record Sleeps(Store store, Judge judge, Summaries summaries) {
  /** Says whether any fell asleep. */
  boolean apply(long position, Roll roll) {
    long before = judge.sleeps;
    for (long subscription : roll.subscriptions()) {
      int record = store.subscriptions.find(subscription);
      byte[] page = store.subscriptions.arena.page(record);
      int at = Arena.at(record);
      if (record == Blocks.NONE
          || !Subscriptions.has(page, at, Subscriptions.SPARED)
          || Subscriptions.isAsleep(page, at)) {
        continue;
      }
      if (roll.kind() == RecordKind.KEEP) {
        store.subscriptions.setUsedAt(page, at, position);
      } else if (Spares.usedAt(page, at) <= roll.idleAt()) {
        sleep(record, page, at);
      }
    }
    return judge.sleeps > before;
  }

  /** Leaves no trace of use, since a copy that joins here knows of none. */
  void applyToAll() {
    LongList awake = new LongArrayList();
    store.subscriptions.forEach(
        record -> {
          byte[] page = store.subscriptions.arena.page(record);
          int at = Arena.at(record);
          if (Subscriptions.has(page, at, Subscriptions.SPARED)) {
            Spares.setUsedAt(page, at, 0);
            if (!Subscriptions.isAsleep(page, at)) {
              awake.add(Subscriptions.position(page, at));
            }
          }
        });
    var _ = apply(0, Roll.sleep(0, 0, awake.toLongArray()));
  }

  /** Adds the subscribe that a batch has at {@code i}, which has a k, as asleep from a position. */
  void adopt(RecordBatch batch, int i, long position) {
    int sleeper = store.addUnlisted(batch, i);
    byte[] page = store.subscriptions.arena.page(sleeper);
    int at = Arena.at(sleeper);
    Subscriptions.set(page, at, Subscriptions.SHORT, true);
    Spares.setLostAt(page, at, position);
    Subscriptions.cut(page, at, 0, 0, 0);
    judge.reaches.enrol(page, at);
  }

  private void sleep(int record, byte[] page, int at) {
    int[] terms = Subscriptions.allTerms(page, at);
    judge.reaches.vacate(store.subscriptions, page, at);
    judge.reaches.forget(Subscriptions.position(page, at));
    int sleeper = store.unlist(record);
    byte[] into = store.subscriptions.arena.page(sleeper);
    Subscriptions.cut(into, Arena.at(sleeper), 0, 0, 0);
    judge.reaches.enrol(into, Arena.at(sleeper));
    for (int term : terms) {
      summaries.noteDeparture(store, term);
    }
    judge.sleeps++;
  }

  /** Opens a sleeper's widen, with nothing sure. It has been short since it fell asleep. */
  void wake(int sleeper, RecordBatch batch, long position, long key) {
    int record = store.relist(sleeper, batch);
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    Subscriptions.cut(page, at, 0, Math.min(key, Spares.cap(page, at)), ResultSlots.ANY_POSITION);
    Spares.setWiden(page, at, position, 0, 0);
    store.subscriptions.setUsedAt(page, at, position);
    store.resizeBalls(record, summaries);
    judge.reaches.enrol(page, at);
    summaries.noteWidened(store, page, at);
    judge.wakes++;
  }
}
