package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.Records;

/** The newest records, on the heap, in the feed's order. */
final class Tail extends Run {
  /** What a record takes beside its bytes: its array, keys and vector, and the lists' slack. */
  private static final int DOC_BYTES = 128;

  private static final int POSTING_BYTES = 6;
  private static final int TERM_BYTES = 96;

  private final List<byte[]> records = new ArrayList<>();
  private final List<LongArrayList> keys = Key.ALL.stream().map(_ -> new LongArrayList()).toList();
  private final Int2ObjectOpenHashMap<IntArrayList> postings = new Int2ObjectOpenHashMap<>();
  private final LongSet ids = new LongOpenHashSet();
  private double[] vectors = {};
  private long bytes;

  void add(long position, byte[] record) {
    int doc = records.size();
    if (doc == states.length) {
      states = Arrays.copyOf(states, 2 * doc + 1);
      vectors = Arrays.copyOf(vectors, 3 * states.length);
    }
    records.add(record);
    bytes += DOC_BYTES + record.length;
    Key.ALL.forEach(key -> keys(key).add(key.of(position, record)));
    if (Records.kind(record, 0) == Records.POST) {
      Sphere.unitVector(Records.latE7(record, 0), Records.lonE7(record, 0), vectors, 3 * doc);
      ids.add(keys(Key.ID).getLong(doc));
      IndexTerms.ofPost(record, term -> post(term, doc));
    }
  }

  private void post(int term, int doc) {
    IntArrayList docs = postings.get(term);
    if (docs == null) {
      docs = new IntArrayList(2);
      postings.put(term, docs);
      bytes += TERM_BYTES;
    }
    if (docs.isEmpty() || docs.topInt() != doc) {
      docs.add(doc);
      bytes += POSTING_BYTES;
    }
  }

  /** The heap that it takes. */
  long bytes() {
    return bytes;
  }

  private LongArrayList keys(Key key) {
    return keys.get(key.ordinal());
  }

  @Override
  int size() {
    return records.size();
  }

  @Override
  long position(int doc) {
    return keys(Key.POSITION).getLong(doc);
  }

  @Override
  byte[] record(int doc) {
    return records.get(doc);
  }

  @Override
  int find(long position) {
    return Math.max(-1, Arrays.binarySearch(keys(Key.POSITION).elements(), 0, size(), position));
  }

  @Override
  void visit(Key key, long least, long after, long most, Visitor visitor) throws IOException {
    if (key == Key.ID && !ids.contains(least)) {
      return;
    }
    long[] values = keys(key).elements();
    IntArrayList docs = new IntArrayList();
    for (int doc = 0, size = size(); doc < size; doc++) {
      long value = values[doc];
      if (value >= least
          && value <= most
          && value != Key.NONE
          && states[doc] == LIVE
          && (value > least || position(doc) > after)) {
        docs.add(doc);
      }
    }
    docs.sort((a, b) -> values[a] == values[b] ? a - b : Long.compare(values[a], values[b]));
    for (int i = 0; i < docs.size(); i++) {
      if (!visitor.visit(values[docs.getInt(i)], docs.getInt(i))) {
        return;
      }
    }
  }

  @Override
  long lastPosition() {
    return records.isEmpty() ? 0 : position(size() - 1);
  }

  @Override
  Probe search(Search search) throws IOException {
    int[] terms =
        search.rarestTerms(each -> postings.containsKey(each) ? postings.get(each).size() : 0);
    return new Probe() {
      private int term;
      private int next;

      @Override
      public boolean advance() throws IOException {
        for (; term < terms.length; term++, next = 0) {
          IntArrayList docs = Objects.requireNonNull(postings.get(terms[term]));
          for (; next < docs.size(); next++) {
            if (!search.mayLookAtAnother()) {
              return false;
            }
            int doc = docs.getInt(next);
            if (states[doc] == LIVE) {
              search.offer(search.rank(vectors, 3 * doc), position(doc), Tail.this, doc);
            }
          }
        }
        return true;
      }
    };
  }

  @Override
  Pass pass(Disk disk) {
    Iterator<Entry> entries =
        IntStream.range(0, size())
            .mapToObj(doc -> new Entry(position(doc), doc, record(doc)))
            .sorted(Entry.ORDER)
            .iterator();
    return () -> entries.hasNext() ? entries.next() : null;
  }
}
