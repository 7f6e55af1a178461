package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;

/**
 * The last stage of a {@link Push}: offers each post to the subscriptions whose balls hold it, or
 * tells them of each remove.
 *
 * <p>A candidate's ball is tightened as it is met, whether or not the post got in. The same
 * subscription's other balls stay too wide until a post falls into them, which costs at most the
 * one miss that updating them at once would have.
 */
final class Candidates {
  /**
   * A leaf's own ball is fitted again only when a code changes above so many low bits. That skips
   * three in four, and draws only 2% more visits.
   */
  private static final int REFIT_BITS = 2;

  private final Queues q;
  private final RecordBatch batch;
  private final TermIndex index;
  private final Arena records;
  private final Judge judge;
  private final Summaries summaries;
  private final FilterIndex filters;
  private final boolean removing;
  private final boolean hasFilterTerms;
  private final boolean hasSpares;

  Candidates(
      Queues queues,
      RecordBatch batch,
      Store store,
      Judge judge,
      Summaries summaries,
      boolean removing) {
    this.removing = removing;
    this.filters = store.filters;
    this.hasFilterTerms = !filters.isEmpty();
    this.hasSpares = store.subscriptions.hasSpared();
    this.q = queues;
    this.batch = batch;
    this.index = store.index;
    this.records = store.subscriptions.arena;
    this.judge = judge;
    this.summaries = summaries;
  }

  /** Works through the queue of candidates. */
  void run() {
    int count = q.candidates.take(q.visit, q.cell);
    findRecords(count);
    records.warm(q.record, count, Subscriptions.PLACING_BYTES);
    if (hasSpares) {
      warmSpares(count);
    }
    refit(offer(count));
  }

  /** They lie past the list, whose length is known only once the head is here. */
  private void warmSpares(int count) {
    for (int i = 0; i < count; i++) {
      int at = Arena.at(q.record[i]);
      q.spares[i] = q.record[i] + (Subscriptions.termsEnd(records.page(q.record[i]), at) - at) / 4;
    }
    records.warm(q.spares, count, Spares.USUAL_BYTES);
  }

  private void findRecords(int count) {
    for (int i = 0; i < count; i++) {
      q.record[i] = index.slab.ints[q.cell[i] + index.leaves.capacity(q.leaf[q.visit[i]])];
    }
  }

  /** Leaves the visits whose leaves have shrunk at the front of the queue, and counts them. */
  private int offer(int count) {
    int shrunk = 0;
    for (int i = 0; i < count; i++) {
      int visit = q.visit[i];
      int probe = q.visitor[visit];
      byte[] page = records.page(q.record[i]);
      int at = Arena.at(q.record[i]);
      if (removing) {
        judge.remove(page, at, batch, q.post[probe]);
      } else {
        judge.offer(page, at, batch, q.post[probe], q.hasListWord[probe]);
      }
      int code = Subscriptions.code(page, at);
      int old = index.leaves.swapCode(q.cell[i], code);
      summaries.noteShrunk(index, q.term[probe], q.list[probe], old, code);
      if (hasFilterTerms) {
        filters.follow(q.record[i], old, code, summaries);
      }
      q.visit[shrunk] = visit;
      shrunk += -((old ^ code) >> REFIT_BITS) >>> 31;
    }
    return shrunk;
  }

  private void refit(int count) {
    for (int i = 0; i < count; i++) {
      int visit = q.visit[i];
      if (q.link[visit] != Blocks.NONE) {
        index.directories.refit(index.labels.root(q.list[q.visitor[visit]]), q.link[visit]);
      }
    }
  }
}
