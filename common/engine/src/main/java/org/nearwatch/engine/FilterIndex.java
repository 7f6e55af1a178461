package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;

/**
 * The circles of the subscriptions with {@code all} or {@code none}, by the terms of those. Routers
 * send only the terms that pass a box, so these need boxes as keywords do. But they make nobody a
 * candidate, or each post with a common word would visit everyone who has excluded it.
 *
 * <p>The keywords of a subscription that {@link Picky#isRare} are here too, and not in the main
 * index. Only a post with one of its {@link Values} looks for it.
 */
final class FilterIndex {
  private static final int LEAST_SAMPLE = 32;

  /** A prime, so that posts of equal length do not always give the same word. */
  private static final int LONGEST_STRIDE = 61;

  /** Its lists keep no words, since each record here spells its own. */
  final TermIndex index;

  private final Arena records;

  FilterIndex(Arena records, Scan scan) {
    this.records = records;
    index = new TermIndex(records, scan, 0, 0);
  }

  /** The terms under which it has a record. */
  static int[] terms(byte[] page, int at) {
    return Picky.isRare(page, at) ? Subscriptions.allTerms(page, at) : Filters.terms(page, at);
  }

  boolean isEmpty() {
    return index.lists.size() == 0;
  }

  void add(int record) {
    byte[] page = records.page(record);
    int at = Arena.at(record);
    for (int term : terms(page, at)) {
      if (index.lists.get(term) == Blocks.NONE) {
        index.open(term, page, at, 0, new Entries(0));
      }
      index.add(term, Subscriptions.curveKey(page, record), page, record);
    }
  }

  void remove(int record) {
    byte[] page = records.page(record);
    for (int term : terms(page, Arena.at(record))) {
      index.remove(term, Subscriptions.curveKey(page, record), record);
    }
  }

  /** Fits a record's balls to its reach. No post meets them here, so nothing else would. */
  void resize(int record, Summaries summaries) {
    byte[] page = records.page(record);
    int code = Subscriptions.code(page, Arena.at(record));
    for (int term : terms(page, Arena.at(record))) {
      int old = index.resizeBall(term, Subscriptions.curveKey(page, record), record, code);
      summaries.noteShrunk(index, term, index.lists.get(term), old, code);
    }
  }

  /** Counts some picked words against their terms' boxes. Of many, it takes a sample. */
  void count(RecordBatch batch, int[] words, int from, int to, Summaries summaries) {
    int stride = Math.clamp((to - from) / LEAST_SAMPLE, 1, LONGEST_STRIDE);
    for (int i = from; i < to && !isEmpty(); i += stride) {
      int list = index.lists.get(batch.term(words[i]));
      if (list != Blocks.NONE) {
        summaries.noteProbes(index, batch.term(words[i]), list, stride);
      }
    }
  }
}
