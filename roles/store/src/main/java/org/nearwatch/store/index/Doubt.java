package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntUnaryOperator;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What one part of a segment's index cannot tell of its holes: each of these docs may have any key
 * in these ranges, though it is not filed there.
 *
 * @param ranges the least and the greatest key of each
 */
record Doubt(IntSortedSet docs, LongArrayList ranges) {
  Doubt() {
    this(new IntAVLTreeSet(), new LongArrayList());
  }

  void addRange(long least, long most) {
    ranges.add(least);
    ranges.add(most);
  }

  /** Takes in that of an earlier segment, whose docs now have other numbers, or -1. */
  void inherit(Doubt old, IntUnaryOperator numbers) {
    int[] kept = old.docs.intStream().map(numbers).filter(doc -> doc >= 0).toArray();
    for (int doc : kept) {
      docs.add(doc);
    }
    if (kept.length > 0) {
      ranges.addAll(old.ranges);
    }
  }

  /** Whether its docs may have a key from one to another. */
  boolean meets(long least, long most) {
    for (int i = 0; i < ranges.size(); i += 2) {
      if (ranges.getLong(i) <= most && least <= ranges.getLong(i + 1)) {
        return true;
      }
    }
    return false;
  }

  long least() {
    return ranges.longStream().min().orElseThrow();
  }

  long most() {
    return ranges.longStream().max().orElseThrow();
  }

  void write(WireWriter out) {
    out.list(docs, (doc, _) -> out.varint(doc));
    out.longs(ranges.elements(), docs.isEmpty() ? 0 : ranges.size());
  }

  static Doubt read(WireReader in) {
    return new Doubt(new IntAVLTreeSet(in.list(WireReader::varint)), new LongArrayList(in.longs()));
  }
}
