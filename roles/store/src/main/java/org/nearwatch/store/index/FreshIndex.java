package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.RecordKind;

/**
 * The tables and postings of a scarred segment's successor. Any block of the old ones may be bad,
 * so they are made anew from the records. Only a hole's entries are taken from the old index, and
 * those that it may have lost become {@link IndexDoubts}. It blocks.
 */
final class FreshIndex {
  final IndexDoubts doubts = new IndexDoubts();

  private final IndexSegment old;
  private final States states;

  /** By key, and then by the new number. */
  private final long[][] keys = new long[Key.ALL.size()][];

  private final Chains postings = new Chains();

  /** The new numbers of the holes, by their old ones. */
  private final Int2IntSortedMap holes = new Int2IntAVLTreeMap();

  private final BitSet live = new BitSet();
  private final BitSet renewed = new BitSet();

  /** The old segment is open for this thread, and so many of its docs are kept. */
  FreshIndex(IndexSegment old, States states, int size) {
    this.old = old;
    this.states = states;
    holes.defaultReturnValue(-1);
    for (Key key : Key.ALL) {
      keys[key.ordinal()] = new long[size];
      Arrays.fill(keys(key), Key.NONE);
    }
  }

  private long[] keys(Key key) {
    return keys[key.ordinal()];
  }

  /** Takes each doc that is kept. A hole has no record. */
  void add(int oldDoc, int doc, long position, byte @Nullable [] record) {
    live.set(doc, states.isLive(oldDoc));
    renewed.set(doc, states.renewed.get(oldDoc));
    if (record == null) {
      holes.put(oldDoc, doc);
      keys(Key.POSITION)[doc] = position;
      keys(Key.SUBSCRIBE)[doc] = old.kind(oldDoc) == RecordKind.SUBSCRIBE ? position : Key.NONE;
      return;
    }
    Key.ALL.forEach(key -> keys(key)[doc] = key.of(position, record));
    if (RecordKind.POST.isAt(record, 0)) {
      IndexTerms.ofPost(record, term -> postings.add(term, doc));
    }
  }

  /** Once it has all docs, takes what the old index still has of the holes. */
  void salvage() throws IOException {
    for (Key key : Key.ALL) {
      if (key != Key.POSITION && key != Key.SUBSCRIBE) {
        salvage(key);
      }
    }
    Doubt ofTerms = doubts.ofTerms();
    old.words.salvage(
        old.cursor(),
        old.cursor(),
        (term, oldDoc) -> {
          if (holes.containsKey(oldDoc)) {
            postings.add((int) term, holes.get(oldDoc));
          }
        },
        ofTerms);
    holes.forEach(
        (oldDoc, doc) -> {
          if (!ofTerms.ranges().isEmpty() && old.kind(oldDoc) == RecordKind.POST) {
            ofTerms.docs().add(doc);
          }
        });
    doubts.inherit(old.doubts, holes::get);
  }

  private void salvage(Key key) throws IOException {
    Doubt doubt = doubts.of(key);
    old.table(key)
        .salvage(
            old.cursor(),
            (value, oldDoc) -> {
              if (holes.containsKey(oldDoc)) {
                keys(key)[holes.get(oldDoc)] = value;
              }
            },
            doubt);
    holes.forEach(
        (oldDoc, doc) -> {
          if (doubt.ranges().isEmpty() || keys(key)[doc] != Key.NONE || !isFiled(key, doc)) {
            return;
          }
          if (key == Key.EXPIRY && old.expiring.get(oldDoc)) {
            // It must not leave early, so it goes at the latest time that it can have had.
            keys(key)[doc] = Math.min(doubt.most(), old.lastExpiry);
            doubt.docs().add(doc);
          } else if (key.fits(old.kind(oldDoc)) && (key != Key.EXPIRY || !old.hasDigests())) {
            doubt.docs().add(doc);
          }
        });
  }

  private boolean isFiled(Key key, int doc) {
    return key == Key.POSITION || (live.get(doc) && !(key == Key.EXPIRY && renewed.get(doc)));
  }

  Sorted table(Key key) {
    long[] values = keys(key);
    int[] order =
        IntStream.range(0, values.length)
            .filter(doc -> values[doc] != Key.NONE && isFiled(key, doc))
            .toArray();
    LongArrays.radixSortIndirect(
        order, values, keys(Key.POSITION), 0, order.length, /* stable= */ false);
    return new Sorted() {
      private int passed;

      @Override
      boolean next() {
        return passed < order.length && take(values[order[passed]], order[passed++]);
      }
    };
  }

  Sorted postings() {
    return postings.all();
  }
}
