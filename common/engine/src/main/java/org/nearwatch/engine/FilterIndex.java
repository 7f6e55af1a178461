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
      index.add(
          term,
          Subscriptions.curveKey(page, record),
          Subscriptions.coordinate(page, at, 0),
          Subscriptions.coordinate(page, at, 1),
          Balls.withCode(Subscriptions.coordinate(page, at, 2), Subscriptions.code(page, at)),
          record);
    }
  }

  void remove(int record) {
    byte[] page = records.page(record);
    for (int term : Filters.terms(page, Arena.at(record))) {
      index.remove(term, Subscriptions.curveKey(page, record), record);
    }
  }

  /**
   * Hears that a ball of one of the record's keywords has shrunk, since no post meets those here.
   * They follow about each time that the area halves, which is when a narrowing becomes due.
   */
  void follow(int record, int old, int code, Summaries summaries) {
    if (old / Summaries.HALF_AREA != code / Summaries.HALF_AREA) {
      resize(record, summaries);
    }
  }

  /** Fits a record's balls to its reach. */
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
