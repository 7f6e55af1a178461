package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;

/**
 * The newest records, on the heap, in the feed's order. A search on another thread holds the lock
 * only to learn how far the arrays are filled, since all that is in them stays.
 */
final class Tail extends Run {
  /** What a record takes beside its bytes: its keys and vector, and the lists' slack. */
  private static final int DOC_BYTES = 118;

  /** A search looks so often whether it is tired. */
  private static final int SKIPS = 1024;

  /** The docs are in stretches of two to this power, which a sweep passes over whole. */
  private static final int STRETCH_BITS = 6;

  /**
   * A pass fetches so many records at once, so that the misses of the processor's cache overlap.
   */
  private static final int BATCH = 32;

  /** They serve one tail after another, since the collector would copy new ones several times. */
  static final class Buffers {
    private final WireWriter records = new WireWriter();
    private final IntArrayList offsets = IntArrayList.of(0);
    private final List<LongArrayList> keys =
        Key.ALL.stream().map(_ -> new LongArrayList()).toList();
    private final Chains postings = new Chains();
    private final Chains ids = new Chains();

    /** One list, of all the posts. */
    private final Chains posts = new Chains();

    private double[] vectors = {};

    /** Far smaller than the vectors, so that they stay in the processor's cache. */
    private int[] cells = {};

    private long mostBytes;
  }

  private final Buffers own;
  private final Consumer<Buffers> reuse;
  private int size;
  private long lastPosition;
  private final IntArrayList someKeys = new IntArrayList();

  /** For each stretch, a time before which none of its live docs expires. */
  private final LongArrayList firstExpiries = new LongArrayList();

  /** {@code reuse} may be given the emptied buffers at the last {@link #close}. */
  Tail(Buffers empty, Consumer<Buffers> reuse) {
    own = empty;
    this.reuse = reuse;
  }

  synchronized void add(long position, byte[] record) {
    int doc = size++;
    lastPosition = position;
    states.makeRoomFor(doc);
    if (3 * doc == own.vectors.length) {
      own.vectors = Arrays.copyOf(own.vectors, 3 * (2 * doc + 1));
      own.cells = Arrays.copyOf(own.cells, 2 * doc + 1);
    }
    own.records.raw(record, 0, record.length);
    own.offsets.add(own.records.size());
    for (Key key : Key.ALL) {
      keys(key).add(key.of(position, record));
    }
    if (RecordKind.POST.isAt(record, 0)) {
      Sphere.unitVector(Records.latE7(record, 0), Records.lonE7(record, 0), own.vectors, 3 * doc);
      own.cells[doc] = CoarseCells.of(own.vectors, 3 * doc);
      someKeys.clear();
      IndexTerms.ofPost(record, someKeys::add);
      own.postings.addAll(someKeys, doc);
      own.posts.add(0, doc);
    }
    if (!RecordKind.SUBSCRIBE.isAt(record, 0)) {
      own.ids.add(Long.hashCode(keys(Key.ID).getLong(doc)), doc);
    }
    long expiry = keys(Key.EXPIRY).getLong(doc);
    if (doc >> STRETCH_BITS == firstExpiries.size()) {
      firstExpiries.add(expiry);
    } else if (expiry < firstExpiries.topLong()) {
      firstExpiries.set(doc >> STRETCH_BITS, expiry);
    }
    hasRenewals |= kindOf(record, 0) == RecordKind.NOTE;
  }

  void warmIds(LongArrayList hashes) {
    someKeys.clear();
    hashes.forEach((long hash) -> someKeys.add(Long.hashCode(hash)));
    own.ids.warm(someKeys);
  }

  /** The heap that it takes. */
  long bytes() {
    long docs = (long) DOC_BYTES * size + own.records.size() * 3L / 2;
    return docs + own.postings.bytes() + own.ids.bytes() + own.posts.bytes();
  }

  /** Buffers that have been far fuller are left to the collector. */
  @Override
  void release() {
    own.mostBytes = Math.max(own.mostBytes, bytes());
    if (3 * bytes() >= 2 * own.mostBytes) {
      own.records.clear();
      own.offsets.size(1);
      own.keys.forEach(LongArrayList::clear);
      own.postings.clear();
      own.ids.clear();
      own.posts.clear();
      reuse.accept(own);
    }
  }

  private LongArrayList keys(Key key) {
    return own.keys.get(key.ordinal());
  }

  @Override
  int size() {
    return size;
  }

  @Override
  long position(int doc) {
    return keys(Key.POSITION).getLong(doc);
  }

  @Override
  byte[] record(int doc) {
    return record(own.records.array(), own.offsets.elements(), doc);
  }

  private static byte[] record(byte[] records, int[] offsets, int doc) {
    return Arrays.copyOfRange(records, offsets[doc], offsets[doc + 1]);
  }

  @Override
  RecordKind kind(int doc) {
    return kindOf(own.records.array(), own.offsets.getInt(doc));
  }

  @Override
  long key(Key key, int doc) {
    return keys(key).getLong(doc);
  }

  @Override
  int find(long position) {
    return Math.max(-1, Arrays.binarySearch(keys(Key.POSITION).elements(), 0, size(), position));
  }

  @Override
  void visit(Key key, long least, long after, long most, Visitor visitor) throws IOException {
    long[] values = keys(key).elements();
    if (key == Key.ID && least != Key.ALERTING) {
      for (Chains.Cursor docs = own.ids.of(Long.hashCode(least)); docs.hasNext(); ) {
        int doc = docs.next();
        if (values[doc] == least && !visitor.visit(least, doc)) {
          break;
        }
      }
      return;
    }
    for (Sorted sorted = liveDocs(key, least, after, most); sorted.next(); ) {
      if (!visitor.visit(sorted.key, sorted.doc)) {
        return;
      }
    }
  }

  @Override
  Sorted expiries(long least, long after, long most) {
    return liveDocs(Key.EXPIRY, least, after, most);
  }

  private Sorted liveDocs(Key key, long least, long after, long most) {
    long[] values = keys(key).elements();
    IntArrayList docs = new IntArrayList();
    long[] firsts = firstExpiries.elements();
    for (int stretch = 0; stretch < firstExpiries.size(); stretch++) {
      if (key == Key.EXPIRY && most < firsts[stretch]) {
        continue;
      }
      long first = Key.NONE;
      int end = Math.min(size, (stretch + 1) << STRETCH_BITS);
      for (int doc = stretch << STRETCH_BITS; doc < end; doc++) {
        long value = values[doc];
        if (value != Key.NONE && (key == Key.EXPIRY ? states.mayExpire(doc) : states.isLive(doc))) {
          first = Math.min(first, value);
          if (value >= least && value <= most && (value > least || position(doc) > after)) {
            docs.add(doc);
          }
        }
      }
      firsts[stretch] = key == Key.EXPIRY ? first : firsts[stretch];
    }
    return inOrder(docs.toIntArray(), values);
  }

  @Override
  synchronized long lastPosition() {
    return lastPosition;
  }

  /** For any thread. */
  synchronized Probe search(NearestSearch search, View.Slice slice) throws IOException {
    int[] terms = search.words().anyOneOf;
    terms = terms == null ? search.sieve(own.postings::size).rarestTerms() : terms;
    Chains.Cursor[] cursors =
        search.words().demands.isEmpty()
            ? new Chains.Cursor[] {own.posts.of(0)}
            : own.postings.of(terms);
    int last =
        search.after() == 0
            ? -1
            : Arrays.binarySearch(keys(Key.POSITION).elements(), 0, size, search.after());
    for (Chains.Cursor docs : cursors) {
      docs.skipTo(Math.max(last + 1, ~last));
    }
    return new Scan(
        search,
        slice,
        cursors,
        states.shared(),
        own.vectors,
        own.cells,
        keys(Key.POSITION).elements(),
        own.records.array(),
        own.offsets.elements());
  }

  private record Scan(
      NearestSearch search,
      View.Slice slice,
      Chains.Cursor[] cursors,
      States states,
      double[] vectors,
      int[] cells,
      long[] positions,
      byte[] records,
      int[] offsets)
      implements Probe {
    @Override
    public boolean advance() {
      CoarseCells.Range near = search.cellsInReach();
      for (Chains.Cursor docs : cursors) {
        while (docs.hasNext()) {
          if (!search.mayLookAtAnother()) {
            return false;
          }
          search.spend(docs.skip(cells, near, SKIPS));
          if (!docs.hasNext()) {
            break;
          }
          int doc = docs.next();
          double rank = search.rank(vectors, 3 * doc);
          if (search.wants(rank)
              && search.wants(states, doc)
              && search.wants(slice, rank, positions[doc], states.isLive(doc))) {
            search.judge(
                slice,
                rank,
                positions[doc],
                states.isLive(doc),
                record(records, offsets, doc),
                NearestSearch.HEAP_RECORD_EFFORT);
            near = search.cellsInReach();
          }
        }
      }
      return true;
    }
  }

  @Override
  Pass pass(Disk disk) {
    return new Pass() {
      @Override
      public Docs docs() {
        return byPlace();
      }

      @Override
      public Sorted table(Key key) {
        return byKey(keys(key).elements());
      }

      @Override
      public Sorted postings() {
        return own.postings.all();
      }
    };
  }

  private Sorted byKey(long[] values) {
    return inOrder(
        IntStream.range(0, size).filter(doc -> values[doc] != Key.NONE).toArray(), values);
  }

  /** It sorts the docs in place, by their values. */
  private static Sorted inOrder(int[] order, long[] values) {
    long[] sorted = new long[order.length];
    Arrays.setAll(sorted, i -> values[order[i]]);
    Radix.sort(sorted, order);
    return new Sorted() {
      private int passed;

      @Override
      boolean next() {
        return passed < order.length && take(sorted[passed], order[passed++]);
      }
    };
  }

  private Docs byPlace() {
    byte[] records = own.records.array();
    int[] offsets = own.offsets.elements();
    long[] positions = keys(Key.POSITION).elements();
    int[] order = IntStream.range(0, size).toArray();
    long[] places = new long[size];
    Arrays.setAll(places, doc -> Docs.placeOf(records, offsets[doc]));
    Radix.sort(places, order);
    return new Docs() {
      private int passed;

      // Keeps the reads that only warm the cache from being left out.
      @SuppressWarnings("unused")
      private long warmth;

      @Override
      boolean next() {
        if (passed == size) {
          return false;
        } else if (passed % BATCH == 0) {
          warm();
        }
        position = positions[order[passed]];
        record = record(records, offsets, order[passed]);
        return take(places[passed], order[passed++]);
      }

      private void warm() {
        long sum = 0;
        for (int i = passed; i < Math.min(size, passed + BATCH); i++) {
          int from = offsets[order[i]];
          int last = offsets[order[i] + 1] - 1;
          sum += positions[order[i]] + records[from] + records[(from + last) >>> 1] + records[last];
        }
        warmth = sum;
      }
    };
  }
}
