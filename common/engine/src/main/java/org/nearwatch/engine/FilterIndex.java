package org.nearwatch.engine;

/**
 * The circles of the subscriptions with {@code all} or {@code none}, by the terms of those. Routers
 * send only the terms that pass a box, so these need boxes as keywords do. But they make nobody a
 * candidate, or each post with a common word would visit everyone who has excluded it.
 */
final class FilterIndex {
  /** Its lists keep no words, since each record here spells its own. */
  final TermIndex index;

  private final Arena records;

  FilterIndex(Arena records, Scan scan) {
    this.records = records;
    index = new TermIndex(records, scan, 0, 0);
  }

  boolean isEmpty() {
    return index.lists.size() == 0;
  }

  void add(int record) {
    byte[] page = records.page(record);
    int at = Arena.at(record);
    for (int term : Filters.terms(page, at)) {
      if (index.lists.get(term) == Blocks.NONE) {
        index.open(term, page, at, 0, new Entries(0));
      }
      index.add(term, Subscriptions.curveKey(page, record), page, record);
    }
  }

  void remove(int record) {
    byte[] page = records.page(record);
    for (int term : Filters.terms(page, Arena.at(record))) {
      index.remove(term, Subscriptions.curveKey(page, record), record);
    }
  }

  /** Fits a record's balls to its reach. No post meets them here, so nothing else would. */
  void resize(int record, Summaries summaries) {
    byte[] page = records.page(record);
    int code = Subscriptions.code(page, Arena.at(record));
    for (int term : Filters.terms(page, Arena.at(record))) {
      int old = index.resizeBall(term, Subscriptions.curveKey(page, record), record, code);
      summaries.noteShrunk(index, term, index.lists.get(term), old, code);
    }
  }

  /** Counts a post's term against that term's box. */
  void probe(int term, Summaries summaries) {
    int list = index.lists.get(term);
    if (list != Blocks.NONE) {
      summaries.noteProbe(index, term, list);
    }
  }
}
