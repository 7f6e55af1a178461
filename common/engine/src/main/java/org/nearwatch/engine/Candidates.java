package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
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
  private final boolean removing;
  private final boolean hasSpares;
  private final boolean hasFiltered;
  private final Store store;

  /** Pairs of a subscription that is due for a gate, and the last post that it refused. */
  private final LongArrayList refusers = new LongArrayList(0);

  Candidates(
      Queues queues,
      RecordBatch batch,
      Store store,
      TermIndex index,
      Judge judge,
      Summaries summaries,
      boolean removing) {
    this.removing = removing;
    this.hasSpares = store.subscriptions.hasSpared();
    this.hasFiltered = store.subscriptions.hasFiltered();
    this.store = store;
    this.q = queues;
    this.batch = batch;
    this.index = index;
    this.records = store.subscriptions.arena;
    this.judge = judge;
    this.summaries = summaries;
  }

  /** Works through the queue of candidates. */
  void run() {
    int count = q.candidates.take(q.visit, q.cell);
    findRecords(count);
    warm(q.record, count);
    if (removing) {
      removeAll(count);
    } else {
      offerAll(count);
    }
    refit(tighten(count));
  }

  /** Fetches what the first test of some records reads. */
  void warm(int[] some, int count) {
    if (removing) {
      records.warm(some, count, Subscriptions.MARKED_BYTES);
      return;
    }
    records.warm(some, count, Subscriptions.PLACING_BYTES);
    if (hasSpares || hasFiltered) {
      warmSpares(some, count);
    }
    if (hasSpares && hasFiltered) {
      warmFilters(some, count);
    }
  }

  private void offerAll(int count) {
    for (int i = 0; i < count; i++) {
      int probe = q.visitor[q.visit[i]];
      int record = q.record[i];
      offer(records.page(record), record, q.post[probe], q.term[probe], q.hasListWord[probe]);
    }
  }

  /** They, or else any filters, lie past the list, whose length only the head tells. */
  private void warmSpares(int[] some, int count) {
    for (int i = 0; i < count; i++) {
      int end = Subscriptions.termsEnd(records.page(some[i]), Arena.at(some[i]));
      q.part[i] = Arena.address(some[i], end);
    }
    records.warm(q.part, count, Spares.USUAL_BYTES);
  }

  private void warmFilters(int[] some, int count) {
    int filtered = 0;
    for (int i = 0; i < count; i++) {
      byte[] page = records.page(some[i]);
      int at = Arena.at(some[i]);
      q.part[filtered] = Arena.address(some[i], Subscriptions.sparesEnd(page, at));
      filtered += Subscriptions.has(page, at, Subscriptions.FILTERED) ? 1 : 0;
    }
    records.warm(q.part, filtered, Filters.USUAL_BYTES);
  }

  /** Few candidates hold the post, so only those whose marks allow it are read in full. */
  private void removeAll(int count) {
    judge.candidates += count;
    double[] vectors = batch.vectors();
    int holders = 0;
    for (int i = 0; i < count; i++) {
      byte[] page = records.page(q.record[i]);
      int at = Arena.at(q.record[i]);
      int remove = q.post[q.visitor[q.visit[i]]];
      batch.noteTest(remove);
      q.key[i] = Judge.key(page, at, vectors, remove);
      q.finalist[holders] = i;
      q.part[holders] = q.record[i];
      holders += Subscriptions.mayLose(page, at, q.key[i], q.words.subject(remove)) ? 1 : 0;
    }
    records.warm(q.part, holders, Arena.WARM_BYTES);
    warmSpares(q.part, holders);
    for (int f = 0; f < holders; f++) {
      int i = q.finalist[f];
      int remove = q.post[q.visitor[q.visit[i]]];
      long post = q.words.subject(remove);
      judge.reaches.remove(
          records.page(q.record[i]), Arena.at(q.record[i]), q.key[i], post, batch.position(remove));
    }
  }

  /** Gives gates to those who have refused enough. No visit may be under way. */
  void setGates() {
    for (int i = 0; i < refusers.size(); i += 2) {
      int record = store.subscriptions.find(refusers.getLong(i));
      byte[] page = records.page(record);
      long gate = store.rarity.gateOf(Filters.where(page, Arena.at(record)), batch);
      if (gate == Gates.NONE) {
        gate =
            Picky.chooseGate(page, Arena.at(record), q.gates, batch, (int) refusers.getLong(i + 1));
      }
      store.setGate(record, gate, summaries);
    }
  }

  /** Offers a post to a record, and returns the {@link Judge}'s verdict. */
  int offer(byte[] page, int record, int post, int term, boolean hasListWord) {
    int verdict = judge.offer(page, Arena.at(record), batch, post, hasListWord);
    if (verdict == Judge.TAKEN) {
      // The other index may have led here by a word of `all`, which no remove need follow.
      long terms =
          index.equals(store.index)
              ? TermMarks.of(term)
              : Subscriptions.termMarks(page, Arena.at(record));
      store.sieve.holdings.took(batch.position(post), terms);
    }
    noteRefusal(verdict, record, post);
    return verdict;
  }

  private void noteRefusal(int verdict, int record, int post) {
    if (verdict == Judge.UNFIT_AGAIN) {
      refusers.add(Subscriptions.position(records.page(record), Arena.at(record)));
      refusers.add(post);
    }
  }

  /**
   * Hears that one ball of a record has shrunk. Its others follow, if few posts or none meet them.
   */
  void follow(int record, int old, int code) {
    if (old / Summaries.HALF_AREA != code / Summaries.HALF_AREA
        && Subscriptions.has(records.page(record), Arena.at(record), Subscriptions.FILTERED)) {
      store.filters.resize(record, summaries);
      if (Picky.gate(records.page(record), Arena.at(record)) != Gates.NONE) {
        store.tighten(record, summaries);
      }
    }
  }

  private void findRecords(int count) {
    for (int i = 0; i < count; i++) {
      q.record[i] = index.slab.ints[q.cell[i] + index.leaves.capacity(q.leaf[q.visit[i]])];
    }
  }

  /** Leaves the visits whose leaves have shrunk at the front of the queue, and counts them. */
  private int tighten(int count) {
    int shrunk = 0;
    for (int i = 0; i < count; i++) {
      int visit = q.visit[i];
      int probe = q.visitor[visit];
      byte[] page = records.page(q.record[i]);
      int at = Arena.at(q.record[i]);
      int code = Subscriptions.code(page, at);
      int old = index.leaves.swapCode(q.cell[i], code);
      summaries.noteShrunk(index, q.term[probe], q.list[probe], old, code);
      if (hasFiltered) {
        follow(q.record[i], old, code);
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
