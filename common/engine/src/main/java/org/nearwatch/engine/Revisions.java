package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * Takes a {@link Revision} to its subscription, which begins again with an empty list, and if it
 * has a k, with the record as its widen. Nothing of its earlier state counts from there on. So
 * copies agree again that began with different versions, or that were not sent the posts of a term
 * or a place which it has left.
 */
record Revisions(Store store, Judge judge, Summaries summaries) {
  /** A rebuild may begin with a version that the feed has yet to bring. That one counts again. */
  void apply(RecordBatch batch, int i) {
    int old = target(batch, i);
    if (old != Blocks.NONE
        && batch.position(i) >= store.subscriptions.version(page(old), Arena.at(old))) {
      judge.reaches.vacate(store.subscriptions, page(old), Arena.at(old));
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

  /** The subscription that has the record's whole key, if any. */
  private int target(RecordBatch batch, int i) {
    SubscriptionKey key = Records.key(batch.array(i), batch.offset(i), 0);
    int record = store.subscriptions.find(key.position());
    return record != Blocks.NONE
            && key.equals(store.subscriptions.key(page(record), Arena.at(record)))
        ? record
        : Blocks.NONE;
  }

  private void replace(int old, RecordBatch batch, int i, long widen) {
    int[] oldTerms = Subscriptions.allTerms(page(old), Arena.at(old));
    int flags = Subscriptions.watchFlags(page(old), Arena.at(old));
    boolean hadSpares = Subscriptions.has(page(old), Arena.at(old), Subscriptions.SPARED);
    long usedAt = hadSpares ? Spares.usedAt(page(old), Arena.at(old)) : 0;
    SubscriptionKey key = store.subscriptions.key(page(old), Arena.at(old));
    judge.reaches.forget(key.position());
    store.remove(old);
    int record = store.add(batch, i);
    batch.keep(i);
    byte[] page = page(record);
    int at = Arena.at(record);
    Subscriptions.set(page, at, flags, true);
    store.subscriptions.versions.note(
        key, batch.position(i), !key.equals(Subscriptions.placedKey(page, at)));
    if (Subscriptions.has(page, at, Subscriptions.SPARED)) {
      Spares.setUsedAt(page, at, usedAt);
      judge.usage.arrives(key.position());
      judge.reaches.awaitFill(page, at, widen);
    }
    for (int term : oldTerms) {
      summaries.noteDeparture(store, term);
    }
    summaries.noteWidened(store, page, at);
  }

  private byte[] page(int record) {
    return store.subscriptions.arena.page(record);
  }
}
