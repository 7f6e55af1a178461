package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.geo.Sphere;

/**
 * Records of the feed in position order, decoded once into columns for all the groups that need
 * them. It refers to the records' arrays, and can be cleared and reused.
 *
 * <p>The terms of a post or a remove are its distinct words, and the distinct {@link Phrases} that
 * it mentions, all found in one pass, so no reader does a word's work twice. A subscribe's are one
 * for each keyword. Unit vectors are worked out together, in the order of the records, when they
 * are first asked for.
 *
 * <p>A term's bytes stand in its record's array, unless it is <em>loose</em>: a keyword in one of
 * the post's other spellings, or an {@linkplain ImpliedKeywords implied} one, which has an array of
 * its own.
 */
public final class RecordBatch {
  private int size;
  private byte[][] arrays = new byte[16][];
  private int[] offsets = new int[16];
  private int[] lengths = new int[16];
  private long[] positions = new long[16];
  private RecordKind[] kinds = new RecordKind[16];
  private boolean[] kept = new boolean[16];

  /** 1 + the shard of a post that is left to the store, or else 0. */
  private byte[] shards = new byte[16];

  private int[] tests = new int[16];
  private double[] vectors = new double[3 * 16];
  private int[] termStarts = new int[16 + 1];
  private int[] terms = new int[64];
  private int[] termFroms = new int[64];
  private int[] termTos = new int[64];

  /** In {@link #termFroms}, a loose term has the complement of its place here. */
  private final List<byte[]> loose = new ArrayList<>();

  /** How many records have their vectors. */
  private int located;

  private Object filling = new Object();
  private boolean positionsRise = true;
  private boolean resumes;
  private boolean continuesTick;

  /** Whether the last record is a post with more terms to come in the next batch. */
  private boolean unfinished;

  private boolean hasRemoves;
  private boolean hasSpares;

  /** For each tick that has been ended: the index after its last record, and its end. */
  private final IntArrayList tickLimits = new IntArrayList();

  private final LongArrayList tickEnds = new LongArrayList();
  private int termCount;
  private final Phrases phrases;
  private final boolean learns;
  private final TermFinder finder;

  /** For a reader that adds every subscribe to this one batch: it learns the phrases from them. */
  public RecordBatch() {
    this(new Phrases(), /* learns= */ true);
  }

  /** Finds in each post the phrases that are known when it is added. */
  public RecordBatch(Phrases phrases) {
    this(phrases, /* learns= */ false);
  }

  private RecordBatch(Phrases phrases, boolean learns) {
    this.phrases = phrases;
    this.learns = learns;
    finder = new TermFinder(this, phrases);
  }

  /**
   * The same records for another thread to apply, with notes of its own. Neither may be cleared or
   * added to while the twin is in use.
   */
  public RecordBatch twin() {
    RecordBatch twin = new RecordBatch(phrases);
    twin.size = size;
    twin.arrays = arrays;
    twin.offsets = offsets;
    twin.lengths = lengths;
    twin.positions = positions;
    twin.kinds = kinds;
    twin.shards = shards;
    twin.vectors = vectors();
    twin.located = size;
    twin.termStarts = termStarts;
    twin.terms = terms;
    twin.termFroms = termFroms;
    twin.termTos = termTos;
    twin.loose.addAll(loose);
    twin.positionsRise = positionsRise;
    twin.resumes = resumes;
    twin.continuesTick = continuesTick;
    twin.unfinished = unfinished;
    twin.hasRemoves = hasRemoves;
    twin.hasSpares = hasSpares;
    twin.tickLimits.addAll(tickLimits);
    twin.tickEnds.addAll(tickEnds);
    twin.kept = new boolean[size];
    twin.tests = new int[size];
    return twin;
  }

  /** Adds what was {@linkplain #keep kept} and {@linkplain #noteTest tested} in a twin. */
  public void takeNotesOf(RecordBatch twin) {
    for (int i = 0; i < size; i++) {
      kept[i] |= twin.kept[i];
      tests[i] += twin.tests[i];
    }
  }

  public void clear() {
    Arrays.fill(arrays, 0, size, null);
    size = 0;
    located = 0;
    positionsRise = true;
    resumes = false;
    continuesTick = false;
    unfinished = false;
    hasRemoves = false;
    hasSpares = false;
    tickLimits.clear();
    tickEnds.clear();
    filling = new Object();
    termCount = 0;
    loose.clear();
  }

  /** Clears all but the last record, which is a post with more terms to come. */
  void resume() {
    int last = size - 1;
    byte[] data = arrays[last];
    clear();
    addBare(positions[last], data, offsets[last], lengths[last]);
    resumes = true;
  }

  /** Ends a slice of a tick, which may follow others, and whose last post may have more terms. */
  void endSlice(long tickEnd, boolean follows, boolean hasMoreTerms) {
    endTick(tickEnd);
    continuesTick = follows;
    unfinished = hasMoreTerms;
  }

  /** Says that the records since the last call are those of the tick that ends at a position. */
  public void endTick(long endPosition) {
    tickLimits.add(size);
    tickEnds.add(endPosition);
  }

  /** Any records after the last {@link #endTick} count as one tick, which ends with them. */
  public int tickCount() {
    int ended = tickLimits.size();
    return size > (ended == 0 ? 0 : tickLimits.getInt(ended - 1)) ? ended + 1 : ended;
  }

  /** The index after the last record of a tick. */
  public int tickLimit(int tick) {
    return tick < tickLimits.size() ? tickLimits.getInt(tick) : size;
  }

  public long tickEnd(int tick) {
    return tick < tickEnds.size() ? tickEnds.getLong(tick) : positions[size - 1];
  }

  /** Whether the batch before had records of the same tick, which may lie later in it. */
  public boolean continuesTick() {
    return continuesTick;
  }

  public boolean hasRemoves() {
    return hasRemoves;
  }

  /** Whether it has a subscribe with spares, or a revision. */
  public boolean hasSpares() {
    return hasSpares;
  }

  /** Whether a post has this keyword among its terms, in this batch or in another slice. */
  public boolean mentions(int post, byte[] keyword, int from, int to) {
    byte[] data = arrays[post];
    if ((resumes && post == 0) || (unfinished && post == size - 1)) {
      int at = offsets[post];
      return finder.mentions(
          data, Records.wordsFrom(data, at), Records.wordsTo(data, at), keyword, from, to);
    }
    int term = Terms.of(keyword, from, to);
    for (int t = termStarts[post]; t < termStarts[post + 1]; t++) {
      if (terms[t] == term && spells(post, t, keyword, from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the first record is a post that ended the batch before, with other terms. */
  public boolean resumes() {
    return resumes;
  }

  /**
   * Stands for the records since the last {@link #clear}, so that a reader can keep what it has
   * worked out from them without keeping them.
   */
  public Object filling() {
    return filling;
  }

  /** Adds a record, and returns its index. */
  public int add(long position, byte[] data, int at, int length) {
    var _ = tryAdd(position, data, at, length, Integer.MAX_VALUE);
    return size - 1;
  }

  /**
   * Adds a record, and returns whether it has all its terms. A post may lack some phrases if it has
   * more than {@code mostTerms}, which can be dozens for each of its words.
   */
  public boolean tryAdd(long position, byte[] data, int at, int length, int mostTerms) {
    addBare(position, data, at, length);
    if (Records.isPostOrRemove(data, at) && !PostFacts.isOverdue(data, at)) {
      int from = Records.wordsFrom(data, at);
      boolean isWhole = finder.find(position, data, from, Records.wordsTo(data, at), mostTerms);
      phrases.findImplied(data, at, this::addLooseTerm);
      return isWhole;
    } else if (Records.bringsKeywords(data, at)) {
      int search = Revision.searchAt(data, at);
      addKeywords(data, Records.wordsFrom(data, search), Records.wordsTo(data, search));
      if (learns) {
        phrases.addKeywordsOf(data, at);
      }
    }
    return true;
  }

  public int add(long position, byte[] record) {
    return add(position, record, 0, record.length);
  }

  /**
   * Adds a record with no terms, for a caller who knows a post's and will {@link #addTerm} them.
   */
  public int addBare(long position, byte[] data, int at, int length) {
    if (size == positions.length) {
      grow(2 * size);
    }
    int i = size++;
    arrays[i] = data;
    offsets[i] = at;
    lengths[i] = length;
    positions[i] = position;
    positionsRise &= i == 0 || position > positions[i - 1];
    kinds[i] = RecordKind.of(data, at);
    hasRemoves |= kinds[i] == RecordKind.REMOVE;
    hasSpares |=
        kinds[i] == RecordKind.REVISE
            || (kinds[i] == RecordKind.SUBSCRIBE && SubscribeFacts.spares(data, at) > 0);
    kept[i] = false;
    shards[i] = 0;
    tests[i] = 0;
    termStarts[size] = termCount;
    return i;
  }

  /**
   * Gives the last record the word or phrase in this stretch of its array, and returns its index.
   */
  public int addTerm(int from, int to) {
    addTerm(Terms.of(arrays[size - 1], from, to), from, to);
    return termCount - 1;
  }

  /** Gives the last record this keyword. The array is kept. */
  void addLooseTerm(byte[] keyword) {
    addTerm(Terms.of(keyword, 0, keyword.length), ~loose.size(), keyword.length);
    loose.add(keyword);
  }

  void addTerm(int term, int from, int to) {
    if (termCount == terms.length) {
      terms = Arrays.copyOf(terms, 2 * termCount);
      termFroms = Arrays.copyOf(termFroms, 2 * termCount);
      termTos = Arrays.copyOf(termTos, 2 * termCount);
    }
    terms[termCount] = term;
    termFroms[termCount] = from;
    termTos[termCount] = to;
    termStarts[size] = ++termCount;
  }

  private void addKeywords(byte[] data, int from, int to) {
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.fieldEnd(data, start, to);
      addTerm(start, end);
    }
  }

  private void grow(int capacity) {
    arrays = Arrays.copyOf(arrays, capacity);
    offsets = Arrays.copyOf(offsets, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
    positions = Arrays.copyOf(positions, capacity);
    kinds = Arrays.copyOf(kinds, capacity);
    kept = Arrays.copyOf(kept, capacity);
    shards = Arrays.copyOf(shards, capacity);
    tests = Arrays.copyOf(tests, capacity);
    vectors = Arrays.copyOf(vectors, 3 * capacity);
    termStarts = Arrays.copyOf(termStarts, capacity + 1);
  }

  public int size() {
    return size;
  }

  /** Whether the records came in position order, with none twice. */
  public boolean positionsRise() {
    return positionsRise;
  }

  public long position(int i) {
    return positions[i];
  }

  public byte[] array(int i) {
    return arrays[i];
  }

  public int offset(int i) {
    return offsets[i];
  }

  public int length(int i) {
    return lengths[i];
  }

  public RecordKind kind(int i) {
    return kinds[i];
  }

  public boolean isPostOrRemove(int i) {
    return kinds[i] == RecordKind.POST || kinds[i] == RecordKind.REMOVE;
  }

  public int latE7(int i) {
    return Records.latE7(arrays[i], offsets[i]);
  }

  public int lonE7(int i) {
    return Records.lonE7(arrays[i], offsets[i]);
  }

  /**
   * An array with the unit vector of post, remove, subscribe or revision {@code i} at {@code 3 *
   * i}, valid until the next add.
   */
  public double[] vectors() {
    if (located < size) {
      locate();
    }
    return vectors;
  }

  private void locate() {
    for (; located < size; located++) {
      if (isPostOrRemove(located) || kinds[located] == RecordKind.SUBSCRIBE) {
        Sphere.unitVector(latE7(located), lonE7(located), vectors, 3 * located);
      } else if (kinds[located] == RecordKind.REVISE) {
        byte[] data = arrays[located];
        int search = Revision.searchAt(data, offsets[located]);
        Sphere.unitVector(
            Records.latE7(data, search), Records.lonE7(data, search), vectors, 3 * located);
      }
    }
  }

  /** The record's terms have the indexes from this one up to {@code firstTerm(i + 1)}. */
  public int firstTerm(int i) {
    return termStarts[i];
  }

  public int term(int t) {
    return terms[t];
  }

  public boolean isLoose(int t) {
    return termFroms[t] < 0;
  }

  /** The array that has the word or phrase of one of this record's terms. */
  public byte[] termArray(int i, int t) {
    return isLoose(t) ? loose.get(~termFroms[t]) : arrays[i];
  }

  /** Whether one of this record's terms has these bytes. */
  public boolean spells(int i, int t, byte[] keyword, int from, int to) {
    return Arrays.equals(termArray(i, t), termFrom(t), termTos[t], keyword, from, to);
  }

  /** Where the term's word or phrase starts in its {@link #termArray}. */
  public int termFrom(int t) {
    return Math.max(0, termFroms[t]);
  }

  public int termTo(int t) {
    return termTos[t];
  }

  /** Notes that an engine refers to this record, so its body may be asked for. */
  public void keep(int i) {
    kept[i] = true;
  }

  /** Says, before any engine takes a post, that only this shard of the store will have its body. */
  public void leaveToStore(int i, int shard) {
    shards[i] = (byte) (shard + 1);
  }

  /** That shard, or -1. */
  public int shard(int i) {
    return Byte.toUnsignedInt(shards[i]) - 1;
  }

  /** Counts one test of a record against a subscription. */
  public void noteTest(int i) {
    tests[i]++;
  }

  /** How many such tests all engines have made. */
  public int tests(int i) {
    return tests[i];
  }

  public boolean isKept(int i) {
    return kept[i];
  }
}
