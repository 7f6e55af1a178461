package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntList;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Widen;

/**
 * Takes widens and fills to their subscriptions. One that has ended, or has no spares, is passed.
 */
record Refills(Store store, Judge judge, Summaries summaries) {
  void apply(RecordBatch batch, int i) {
    if (batch.kind(i) == RecordKind.WIDEN) {
      widen(batch, batch.position(i), Widen.read(batch.array(i), batch.offset(i), batch.length(i)));
    } else {
      fill(batch.position(i), Fill.read(batch.array(i), batch.offset(i), batch.length(i)));
    }
  }

  private void widen(RecordBatch batch, long position, Widen widen) {
    for (Widen.Entry entry : widen.entries()) {
      int record = findSpared(entry.subscription());
      if (record == Blocks.NONE || isOutdated(entry, record)) {
        // Routers have given its terms boxes all the same.
        for (int term : entry.terms()) {
          summaries.noteDeparture(store, term);
        }
        continue;
      }
      if (entry.wakes()) {
        new Sleeps(store, judge, summaries)
            .wake(record, batch, position, ResultSlots.boundKey(entry.rank()));
        continue;
      }
      byte[] page = store.subscriptions.arena.page(record);
      int at = Arena.at(record);
      if (judge.reaches.widen(page, at, position, ResultSlots.boundKey(entry.rank()))) {
        store.resizeBalls(record, summaries);
      }
      summaries.noteWidened(store, page, at);
    }
  }

  /**
   * Routers open only the boxes that a widen names, and a revision may have brought other terms or
   * another pin. Only a wake gives them a sleeper's phrases.
   */
  private boolean isOutdated(Widen.Entry entry, int record) {
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    return entry.wakes() != Subscriptions.isAsleep(page, at)
        || (store.subscriptions.version(page, at) != entry.subscription()
            && (entry.latE7() != Subscriptions.latE7(page, at)
                || entry.lonE7() != Subscriptions.lonE7(page, at)
                || !IntList.of(entry.terms()).containsAll(IntList.of(store.termsOf(page, at)))));
  }

  private void fill(long position, Fill fill) {
    double[] vectors = new double[3 * fill.posts().size()];
    for (int i = 0; i < fill.posts().size(); i++) {
      Sphere.unitVector(fill.posts().get(i).latE7(), fill.posts().get(i).lonE7(), vectors, 3 * i);
    }
    for (Fill.Entry entry : fill.entries()) {
      int record = findSpared(entry.subscription());
      byte[] page = store.subscriptions.arena.page(record);
      int at = Arena.at(record);
      if (record == Blocks.NONE || entry.widen() == 0 || Spares.widen(page, at) != entry.widen()) {
        continue;
      }
      for (int index : entry.posts()) {
        Fill.Post post = fill.posts().get(index);
        if (!post.isStruck() && post.position() < position) {
          judge.offerFilled(page, at, post, vectors, index);
        }
      }
      store.sieve.holdings.tookAll(record);
      long key = ResultSlots.boundKey(entry.bound().rank());
      long past = Math.min(entry.bound().position() + 1, ResultSlots.ANY_POSITION);
      judge.reaches.close(
          page, at, key, key == ResultSlots.EVERYWHERE ? ResultSlots.ANY_POSITION : past);
    }
  }

  private int findSpared(long subscription) {
    int record = store.subscriptions.find(subscription);
    byte[] page = store.subscriptions.arena.page(record);
    return record != Blocks.NONE && Subscriptions.has(page, Arena.at(record), Subscriptions.SPARED)
        ? record
        : Blocks.NONE;
  }
}
