package org.nearwatch.engine;

import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireWriter;

/** The subscriptions and their index, kept in step. */
final class Store {
  /** Waste below this is not worth a rebuild. */
  private static final int SPARE_BYTES = 64 << 10;

  final Subscriptions subscriptions;
  final TermIndex index;

  private final int[] terms = new int[Records.MAX_KEYWORDS];

  Store(Scan scan, int expected) {
    subscriptions = new Subscriptions(expected);
    index = new TermIndex(scan);
  }

  int size() {
    return subscriptions.byPosition.size();
  }

  long bytes() {
    return subscriptions.arena.reservedBytes()
        + index.runs.arena.reservedBytes()
        + subscriptions.byPosition.bytes()
        + index.lists.bytes();
  }

  /**
   * Whether a copy would be much smaller. It takes the departure of nearly half the content to get
   * there, which pays for the copy.
   */
  boolean isWasteful() {
    long used = subscriptions.arena.usedBytes() + index.runs.arena.usedBytes();
    long reserved = subscriptions.arena.reservedBytes() + index.runs.arena.reservedBytes();
    return used == 0 || reserved - used > used * 3 / 4 + SPARE_BYTES;
  }

  /**
   * Makes a record with an empty result. It must be given to {@link #file} next.
   *
   * @param words holds the keywords, as a subscribe record does
   * @param vector holds the place's unit vector at {@code vectorAt}
   */
  int create(
      SubscriptionKey key, int k, byte[] words, int from, int to, double[] vector, int vectorAt) {
    int termCount = 0;
    boolean spelled = false;
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.fieldEnd(words, start, to);
      int word = Terms.longestWord(words, start, end);
      int wordEnd = Terms.wordEnd(words, word, end);
      int term = Terms.ofWord(words, word, wordEnd);
      int list = index.open(term, words, word, wordEnd - word);
      spelled |= !index.keeps(list, words, start, end - start);
      terms[termCount] = term;
      int first = 0;
      while (terms[first] != term) {
        first++;
      }
      termCount += first == termCount ? 1 : 0;
    }

    int record = subscriptions.add(key, k, termCount, spelled ? to - from : 0);
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    for (int axis = 0; axis < 3; axis++) {
      Subscriptions.setPart(page, at, axis, vector[vectorAt + axis]);
    }
    for (int i = 0; i < termCount; i++) {
      Subscriptions.setTerm(page, at, i, terms[i]);
    }
    if (spelled) {
      System.arraycopy(words, from, page, Subscriptions.keywordsFrom(page, at), to - from);
    }
    return record;
  }

  /** Enters a new record in the index, with the circle that its result gives it. */
  void file(int record) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    int x = coordinate(page, at, 0);
    int y = coordinate(page, at, 1);
    int z = coordinate(page, at, 2);
    z = Balls.withCode(z, Balls.codeOfBound(Subscriptions.bound(page, at)));
    for (int i = 0; i < Subscriptions.termCount(page, at); i++) {
      index.add(Subscriptions.term(page, at, i), x, y, z, record);
    }
  }

  void remove(int record) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    int x = coordinate(page, at, 0);
    int y = coordinate(page, at, 1);
    int z = coordinate(page, at, 2);
    for (int i = 0; i < Subscriptions.termCount(page, at); i++) {
      index.remove(Subscriptions.term(page, at, i), x, y, z, record);
    }
    subscriptions.remove(record);
  }

  /** Appends a record's keywords, as a subscribe record holds them but perhaps without repeats. */
  void writeKeywords(int record, WireWriter out) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    if (Subscriptions.has(page, at, Subscriptions.SPELLED)) {
      out.raw(page, Subscriptions.keywordsFrom(page, at), Subscriptions.keywordsLength(page, at));
      return;
    }
    for (int i = 0; i < Subscriptions.termCount(page, at); i++) {
      int list = index.lists.get(Subscriptions.term(page, at, i));
      byte[] listPage = index.runs.arena.page(list);
      if (i > 0) {
        out.u8(Terms.FIELD_GAP);
      }
      out.raw(listPage, Arena.at(list) + Runs.WORD, Runs.wordLength(listPage, Arena.at(list)));
    }
  }

  /**
   * Adds a copy of another store's subscription, unwatched, and returns its record.
   *
   * @param scratch any writer, which is overwritten
   */
  int copy(Store source, int sourceRecord, WireWriter scratch) {
    byte[] from = source.subscriptions.arena.page(sourceRecord);
    int fromAt = Arena.at(sourceRecord);
    source.writeKeywords(sourceRecord, scratch.clear());
    double[] vector = {
      Subscriptions.part(from, fromAt, 0),
      Subscriptions.part(from, fromAt, 1),
      Subscriptions.part(from, fromAt, 2)
    };
    int k = Subscriptions.k(from, fromAt);
    int record =
        create(Subscriptions.key(from, fromAt), k, scratch.array(), 0, scratch.size(), vector, 0);
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    System.arraycopy(
        from,
        fromAt + Subscriptions.RESULTS,
        page,
        at + Subscriptions.RESULTS,
        k * Results.ENTRY_BYTES);
    Subscriptions.setFilled(page, at, Subscriptions.filled(from, fromAt));
    file(record);
    return record;
  }

  private static int coordinate(byte[] page, int at, int axis) {
    return Balls.coordinate(Subscriptions.part(page, at, axis));
  }
}
