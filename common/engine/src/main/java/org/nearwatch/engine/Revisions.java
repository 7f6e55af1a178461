package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * Takes a {@link Revision} to its subscription, which begins again with an empty list, and with the
 * record as its widen. Nothing of its earlier state counts from there on. So copies agree again
 * that began with different versions, or that were not sent the posts of a term which it has lost.
 */
record Revisions(Store store, Judge judge, Summaries summaries) {
  void apply(RecordBatch batch, int i) {
    int old = target(batch, i);
    if (old != Blocks.NONE
        && Revision.replaces(
            batch.array(i),
            batch.offset(i),
            batch.position(i),
            store.subscriptions.version(page(old), Arena.at(old)))) {
      judge.reaches.vacate(page(old), Arena.at(old));
      replace(old, batch, i, batch.position(i));
    } else {
      // Routers have given its terms boxes all the same.
      for (int t = batch.firstTerm(i); t < batch.firstTerm(i + 1); t++) {
        summaries.noteDeparture(store, batch.term(t));
      }
    }
  }

  /** Gives a subscription that has just been adopted at a position the store's version of it. */
  void adopt(RecordBatch batch, int i, long position) {
    int old = target(batch, i);
    if (old != Blocks.NONE) {
      replace(old, batch, i, position);
    }
  }

  /** The subscription with spares that has the record's whole key, if any. */
  private int target(RecordBatch batch, int i) {
    SubscriptionKey key = Records.key(batch.array(i), batch.offset(i), 0);
    int record = store.subscriptions.find(key.position());
    return record != Blocks.NONE
            && key.equals(Subscriptions.key(page(record), Arena.at(record)))
            && Subscriptions.has(page(record), Arena.at(record), Subscriptions.SPARED)
        ? record
        : Blocks.NONE;
  }

  private void replace(int old, RecordBatch batch, int i, long widen) {
    int[] oldTerms = Subscriptions.allTerms(page(old), Arena.at(old));
    int flags = Subscriptions.watchFlags(page(old), Arena.at(old));
    long usedAt = Spares.usedAt(page(old), Arena.at(old));
    store.remove(old);
    int record = store.add(batch, i);
    byte[] page = page(record);
    int at = Arena.at(record);
    Subscriptions.set(page, at, flags, true);
    Spares.setUsedAt(page, at, usedAt);
    judge.usage.arrives(Subscriptions.position(page, at));
    store.subscriptions.setVersion(page, at, batch.position(i));
    judge.reaches.awaitFill(page, at, widen);
    for (int term : oldTerms) {
      summaries.noteDeparture(store, term);
    }
    summaries.noteWidened(store, page, at);
  }

  private byte[] page(int record) {
    return store.subscriptions.arena.page(record);
  }
}
