package org.nearwatch.engine;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireWriter;

/** The subscriptions and their index, kept in step. */
final class Store {
  /** Waste below this is not worth a rebuild. */
  private static final int SPARE_BYTES = 64 << 10;

  final Subscriptions subscriptions;
  final TermIndex index;
  final FilterIndex filters;
  final Sieve sieve;
  final Rarity rarity = new Rarity();
  final SleepingTerms sleeping = new SleepingTerms();

  /** How many words its sleepers have, and how many have ever been added to those or taken away. */
  long sleepingWords;

  long sleepingChanges;

  Store(Scan scan) {
    this.subscriptions = new Subscriptions(0);
    this.index = new TermIndex(subscriptions.arena, scan, 0, 0);
    this.filters = new FilterIndex(subscriptions.arena, scan);
    this.sieve = new Sieve(subscriptions, index);
  }

  Store(Subscriptions subscriptions, TermIndex index) {
    this.subscriptions = subscriptions;
    this.index = index;
    this.filters = new FilterIndex(subscriptions.arena, index.scan);
    this.sieve = new Sieve(subscriptions, index);
    if (subscriptions.hasFiltered()) {
      subscriptions.forEachInMemory(filters::add);
    }
    if (subscriptions.sleepers() > 0) {
      subscriptions.forEachWithTail(record -> countIfAsleep(record, 1));
    }
  }

  private void countIfAsleep(int record, int sign) {
    int words = sleeping.count(subscriptions.arena.page(record), Arena.at(record), sign);
    sleepingWords += (long) sign * words;
    sleepingChanges += words;
  }

  int size() {
    return subscriptions.byPosition.size();
  }

  /**
   * A sleep or a wake moves a record to a block of another size, and no gateway admits that. So the
   * blocks that they leave behind get only this much more room, which is kept for them. It may be
   * negative.
   */
  long roomToSleep() {
    return subscriptions.arena.usedBytes() / 8 - subscriptions.arena.freedBytes();
  }

  boolean hasOverslept() {
    return roomToSleep() < -SPARE_BYTES;
  }

  /** What is kept for the sleepers' terms, beside the blocks that those have left in the index. */
  long wakingBytes() {
    return Math.max(
        0, sleeping.wakingBytes() - index.slab.freedBytes() - filters.index.slab.freedBytes());
  }

  long bytes() {
    return subscriptions.arena.reservedBytes()
        + index.slab.reservedBytes()
        + subscriptions.byPosition.bytes()
        + sleeping.bytes()
        + wakingBytes()
        + subscriptions.versions.bytes()
        + index.lists.bytes()
        + sieve.bytes()
        + rarity.bytes()
        + (filters.isEmpty() ? 0 : filters.index.lists.bytes())
        + filters.index.slab.reservedBytes();
  }

  /**
   * Whether a copy would be much smaller. It takes the departure of nearly half the content to get
   * there, which pays for the copy.
   */
  boolean isWasteful() {
    long used =
        subscriptions.arena.usedBytes() + index.slab.usedBytes() + filters.index.slab.usedBytes();
    long reserved =
        subscriptions.arena.reservedBytes()
            + index.slab.reservedBytes()
            + filters.index.slab.reservedBytes();
    return used == 0 || reserved - used > used * 3 / 4 + SPARE_BYTES;
  }

  /**
   * Adds and indexes the subscribe or revision that a batch has at {@code i}, and returns its
   * record.
   */
  int add(RecordBatch batch, int i) {
    return make(batch, i, (shape, vector, at, words) -> add(shape, vector, at, words, batch));
  }

  /** The same for one with spares, as if it were then {@linkplain #unlist unlisted}. */
  int addUnlisted(RecordBatch batch, int i) {
    return make(batch, i, this::addUnlisted);
  }

  private static int make(RecordBatch batch, int i, Maker maker) {
    byte[] data = batch.array(i);
    int offset = Revision.searchAt(data, batch.offset(i));
    SubscriptionKey key =
        Records.key(data, batch.offset(i), batch.position(i))
            .at(Records.latE7(data, offset), Records.lonE7(data, offset));
    int fields = batch.firstTerm(i + 1) - batch.firstTerm(i);
    int from = Records.wordsFrom(data, offset);
    var words =
        new Words(
            data,
            from,
            fields == 0 ? from : Records.keywordsTo(data, offset),
            Records.wordsTo(data, offset));
    return maker.make(shape(data, offset, key, fields), batch.vectors(), 3 * i, words);
  }

  /** Where a subscription's words lie. Its keywords come first. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Words(byte[] data, int from, int keywordsTo, int to) {}

  /** The batch has recent posts, which show what values are rare. */
  private int add(
      Subscriptions.Shape shape, double[] vector, int vectorAt, Words words, RecordBatch batch) {
    byte[] data = words.data;
    int[] terms =
        new int
            [words.keywordsTo == words.from
                ? 0
                : Records.countFields(data, words.from, words.keywordsTo)];
    int termCount = 0;
    long rareGate = rarity.gateOf(Filters.where(shape.filters()), batch);
    boolean spelled = Filters.dividesWords(shape.filters()) || rareGate != Gates.NONE;
    for (int from = words.from, to; from < words.keywordsTo; from = to + 1) {
      to = Terms.fieldEnd(data, from, words.keywordsTo);
      int term = Terms.of(data, from, to);
      if (rareGate == Gates.NONE) {
        spelled |= !openList(term, data, from, to);
      }
      terms[termCount] = term;
      termCount += isRepeat(terms, termCount) ? 0 : 1;
    }
    int spelledBytes = spelled ? words.to - words.from : 0;
    int record = subscriptions.add(shape, vector, vectorAt, termCount, spelledBytes);
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    Subscriptions.spell(page, at, data, words.from, spelledBytes);
    for (int t = 0; t < termCount; t++) {
      Subscriptions.setTerm(page, at, t, terms[t]);
    }
    if (rareGate != Gates.NONE) {
      Picky.setGate(page, at, rareGate);
    }
    file(page, record);
    return record;
  }

  /** Puts a record with no terms and an empty list in the place of one with spares. */
  int unlist(int record) {
    return remake(record, this::addUnlisted);
  }

  private int addUnlisted(Subscriptions.Shape shape, double[] vector, int vectorAt, Words words) {
    int length = words.to - words.from;
    int made = subscriptions.add(shape, vector, vectorAt, 0, length);
    Subscriptions.spell(
        subscriptions.arena.page(made), Arena.at(made), words.data, words.from, length);
    countIfAsleep(made, 1);
    return made;
  }

  /** Gives such a record its terms again. */
  int relist(int record, RecordBatch batch) {
    return remake(record, (shape, vector, at, words) -> add(shape, vector, at, words, batch));
  }

  private interface Maker {
    int make(Subscriptions.Shape shape, double[] vector, int vectorAt, Words words);
  }

  /** The new record is short, and has the old one's watchers and dates. */
  private int remake(int record, Maker maker) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    byte[] words = words(page, at);
    int keywordsTo = -1;
    for (int left = Filters.keywords(page, at, Records.countFields(words, 0, words.length));
        left > 0;
        left--) {
      keywordsTo = Terms.fieldEnd(words, keywordsTo + 1, words.length);
    }
    double[] vector = {
      Subscriptions.part(page, at, 0),
      Subscriptions.part(page, at, 1),
      Subscriptions.part(page, at, 2)
    };
    Subscriptions.Shape shape = Subscriptions.shape(page, at);
    int flags = Subscriptions.SHORT | Subscriptions.watchFlags(page, at);
    long lostAt = Spares.lostAt(page, at);
    long usedAt = Spares.usedAt(page, at);
    remove(record);
    int made = maker.make(shape, vector, 0, new Words(words, 0, keywordsTo, words.length));
    page = subscriptions.arena.page(made);
    Subscriptions.set(page, Arena.at(made), flags, true);
    Spares.setLostAt(page, Arena.at(made), lostAt);
    Spares.setUsedAt(page, Arena.at(made), usedAt);
    return made;
  }

  /** Sees that a term has a list, and returns whether that keeps this very word. */
  private boolean openList(int term, byte[] data, int from, int to) {
    int list = index.lists.get(term);
    if (list == Blocks.NONE) {
      list = index.open(term, data, from, to - from, new Entries(0));
    }
    return index.labels.keeps(list, data, from, to - from);
  }

  private void file(byte[] page, int record) {
    long place = Subscriptions.curveKey(page, record);
    for (int t = 0; t < Subscriptions.listedCount(page, Arena.at(record)); t++) {
      index.add(Subscriptions.term(page, Arena.at(record), t), place, page, record);
    }
    filters.add(record);
    sieve.filed(record);
  }

  static boolean hasSpares(byte[] subscribe, int at) {
    return Records.k(subscribe, at) > 0
        && Records.hasFacts(subscribe, at)
        && SubscribeFacts.of(subscribe, at).spares() > 0;
  }

  private static Subscriptions.Shape shape(byte[] data, int at, SubscriptionKey key, int fields) {
    int k = Records.k(data, at);
    if (k == 0 || !Records.hasFacts(data, at)) {
      // One that only alerts has no terms, so its one place stays vacant.
      return new Subscriptions.Shape(
          key, Math.max(1, k), 0, false, ResultSlots.EVERYWHERE, Filters.NONE, Filters.NONE);
    }
    SubscribeFacts facts = SubscribeFacts.of(data, at);
    long cap = ResultSlots.boundKey(facts.cap());
    return new Subscriptions.Shape(
        key, k, facts.spares(), facts.existing(), cap, Filters.of(facts, fields), facts.owner());
  }

  /** A record with spares as a subscribe, with no owner or body. */
  byte[] subscribeOf(byte[] page, int at) {
    byte[] words = words(page, at);
    return Records.subscribe(
        Subscriptions.latE7(page, at),
        Subscriptions.lonE7(page, at),
        Spares.k(page, at),
        words,
        Filters.facts(page, at, Records.countFields(words, 0, words.length)),
        new byte[0]);
  }

  /** The distinct terms of a record's words, though it may be asleep. */
  int[] termsOf(byte[] page, int at) {
    if (!Subscriptions.isAsleep(page, at)) {
      return Subscriptions.allTerms(page, at);
    }
    IntStream.Builder terms = IntStream.builder();
    int from = Subscriptions.keywordsFrom(page, at);
    visitKeywords(
        page,
        from,
        from + Subscriptions.keywordsLength(page, at),
        /* phrasesOnly= */ false,
        word -> terms.add(Terms.of(word, 0, word.length)));
    return terms.build().distinct().toArray();
  }

  /** The spellings of a record's keywords, and then those of its filters. */
  byte[] words(byte[] page, int at) {
    int from = Subscriptions.keywordsFrom(page, at);
    return Subscriptions.has(page, at, Subscriptions.SPELLED)
        ? Arrays.copyOfRange(page, from, from + Subscriptions.keywordsLength(page, at))
        : listWords(page, at);
  }

  /** Puts a batch's only subscribe in place of a record with no spares, whose result it keeps. */
  void replace(int record, RecordBatch subscribe, Summaries summaries) {
    byte[] page = subscriptions.arena.page(record);
    byte[] old =
        Arrays.copyOfRange(
            page, Arena.at(record), Subscriptions.resultsEnd(page, Arena.at(record)));
    remove(record);
    int added = add(subscribe, 0);
    page = subscriptions.arena.page(added);
    summaries.noteWidened(this, page, Arena.at(added));
    Subscriptions.takeResult(page, Arena.at(added), old);
    tighten(added, summaries);
    filters.resize(added, summaries);
  }

  /** Fits all of a record's balls to its reach, as they must be at once when that has grown. */
  void resizeBalls(int record, Summaries summaries) {
    sieve.widened(record);
    filters.resize(record, summaries);
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    long place = Subscriptions.curveKey(page, record);
    for (int term : Subscriptions.listedTerms(page, at)) {
      index.resizeBall(term, place, record, Subscriptions.code(page, at));
    }
  }

  /** Fits the balls of a record's keywords to a reach that has shrunk. */
  void tighten(int record, Summaries summaries) {
    byte[] page = subscriptions.arena.page(record);
    int code = Subscriptions.code(page, Arena.at(record));
    long place = Subscriptions.curveKey(page, record);
    for (int term : Subscriptions.listedTerms(page, Arena.at(record))) {
      int old = index.resizeBall(term, place, record, code);
      summaries.noteShrunk(index, term, index.lists.get(term), old, code);
    }
  }

  /** Gives a filtered record another of the {@link Gates}. It may move, as may lists and leaves. */
  void setGate(int record, long gate, Summaries summaries) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    if (gate == Picky.gate(page, at)) {
      return;
    }
    if (Gates.isRare(gate)) {
      boolean spelled = Subscriptions.has(page, at, Subscriptions.SPELLED);
      byte[] keywords = spelled ? Filters.NONE : listWords(page, at);
      byte[] whole = Arrays.copyOfRange(page, at, at + Subscriptions.bytes(page, at));
      remove(record);
      int moved =
          subscriptions.copy(whole, 0, Subscriptions.WATCHED | Subscriptions.CHANGED, keywords);
      Picky.setGate(subscriptions.arena.page(moved), Arena.at(moved), gate);
      file(subscriptions.arena.page(moved), moved);
      summaries.noteWidened(this, subscriptions.arena.page(moved), Arena.at(moved));
    } else if (!Picky.isRare(page, at)) {
      tighten(record, summaries);
      filters.resize(record, summaries);
      long oldKey = Subscriptions.curveKey(page, record);
      Picky.setGate(page, at, gate);
      index.refile(Subscriptions.terms(page, at), oldKey, page, record);
      filters.index.refile(Filters.terms(page, at), oldKey, page, record);
    }
  }

  /** Whether the value at this index also stands before it. */
  static boolean isRepeat(int[] values, int index) {
    int first = 0;
    while (values[first] != values[index]) {
      first++;
    }
    return first < index;
  }

  void remove(int record) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    long place = Subscriptions.curveKey(page, record);
    for (int i = 0; i < Subscriptions.listedCount(page, at); i++) {
      index.remove(Subscriptions.term(page, at, i), place, record);
    }
    filters.remove(record);
    countIfAsleep(record, -1);
    subscriptions.remove(record);
  }

  void forEachKeyword(boolean phrasesOnly, Consumer<byte[]> visitor) {
    WireWriter label = new WireWriter();
    index.lists.forEachWarmed(
        index.slab,
        Leaves.SCANNED_BYTES,
        0,
        index.lists.size(),
        list -> {
          index.labels.writeWord(list, label.clear());
          visitKeywords(label.array(), 0, label.size(), phrasesOnly, visitor);
        });
    subscriptions.forEach(
        record -> {
          byte[] page = subscriptions.arena.page(record);
          int at = Arena.at(record);
          if (Subscriptions.has(page, at, Subscriptions.SPELLED)) {
            int from = Subscriptions.keywordsFrom(page, at);
            visitKeywords(
                page, from, from + Subscriptions.keywordsLength(page, at), phrasesOnly, visitor);
          }
        });
  }

  private static void visitKeywords(
      byte[] keywords, int from, int to, boolean phrasesOnly, Consumer<byte[]> visitor) {
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.fieldEnd(keywords, start, to);
      if (!phrasesOnly || Phrases.isPhrase(keywords, start, end)) {
        visitor.accept(Arrays.copyOfRange(keywords, start, end));
      }
    }
  }

  /** The words that the lists of a record's terms keep, joined as keywords. */
  byte[] listWords(byte[] page, int at) {
    WireWriter out = new WireWriter();
    for (int i = 0; i < Subscriptions.termCount(page, at); i++) {
      index.labels.writeWord(index.lists.get(Subscriptions.term(page, at, i)), out);
      out.u8(Terms.FIELD_GAP);
    }
    return out.truncate(out.size() - 1).toBytes();
  }

  long[] referencedPositions() {
    long[] positions = new long[subscriptions.referenceLimit()];
    int[] count = {0};
    subscriptions.forEach(
        record -> {
          byte[] page = subscriptions.arena.page(record);
          count[0] = subscriptions.copyReferences(page, Arena.at(record), positions, count[0]);
        });
    return count[0] == positions.length ? positions : Arrays.copyOf(positions, count[0]);
  }

  static Store merge(Store one, Store other, Scan scan) {
    Loader loader = new Loader(Dictionary.of(one.index, other.index), one.size() + other.size());
    one.subscriptions.forEach(record -> loader.copy(one, record, 0));
    other.subscriptions.forEach(
        record -> {
          long position =
              Subscriptions.position(other.subscriptions.arena.page(record), Arena.at(record));
          if (one.subscriptions.find(position) != Blocks.NONE) {
            throw new IllegalStateException("subscription " + position + " is in two groups");
          }
          loader.copy(other, record, 0);
        });
    return loader.finish(scan);
  }
}
