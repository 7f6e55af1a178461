package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.wire.WireWriter;

/** Gathers the attributes of a segment's posts, and writes them as {@link CodeColumns}. */
final class ColumnWriter {
  /** A name that one doc in so many has gets a column, which then takes at most 32 bytes a use. */
  private static final int COMMON = 8;

  private final IntArrayList names;
  private final IntArrayList docs;
  private final IntArrayList codes;

  ColumnWriter(int size) {
    names = new IntArrayList(2 * size);
    docs = new IntArrayList(2 * size);
    codes = new IntArrayList(2 * size);
  }

  /** What takes the codes of one doc. */
  AttributeCodes.Visitor of(int doc) {
    return (name, code) -> {
      names.add(name);
      docs.add(doc);
      codes.add(code);
    };
  }

  void finish(int size, BlockWriter out, WireWriter footer) throws IOException {
    Int2IntOpenHashMap uses = new Int2IntOpenHashMap();
    names.forEach((int name) -> uses.addTo(name, 1));
    int least = Math.ceilDiv(size, COMMON);
    int[] common =
        uses.keySet().intStream().filter(name -> uses.get(name) >= least).sorted().toArray();
    footer.varint(out.length()).varint(common.length);
    int[][] columns = new int[common.length][size];
    Arrays.stream(columns).forEach(column -> Arrays.fill(column, AttributeCodes.ABSENT));
    for (int use = 0; use < names.size(); use++) {
      int doc = docs.getInt(use);
      int number = Arrays.binarySearch(common, names.getInt(use));
      if (number >= 0) {
        int[] column = columns[number];
        column[doc] = column[doc] == AttributeCodes.ABSENT ? codes.getInt(use) : AttributeCodes.ANY;
      }
    }
    LongArrayList keys = new LongArrayList();
    LongArrayList listed = new LongArrayList();
    for (int use = 0; use < names.size(); use++) {
      int doc = docs.getInt(use);
      int number = Arrays.binarySearch(common, names.getInt(use));
      if (number < 0 || columns[number][doc] == AttributeCodes.ANY) {
        keys.add(CodeColumns.key(names.getInt(use), doc));
        listed.add(codes.getInt(use));
      }
    }
    for (int number = 0; number < common.length; number++) {
      footer.i32(common[number]);
      for (int code : columns[number]) {
        out.next().i32(code);
      }
    }
    footer.varint(writeUses(keys.toLongArray(), listed.toLongArray(), out));
  }

  /** Returns how many it wrote. */
  private static int writeUses(long[] keys, long[] codes, BlockWriter out) throws IOException {
    LongArrays.radixSort(keys, codes);
    int written = keys.length;
    for (int use = 0; use < keys.length; use++) {
      boolean isFirst = use == 0 || keys[use - 1] != keys[use];
      if (isFirst && use + 1 < keys.length && keys[use + 1] == keys[use]) {
        out.next().i64(keys[use]).i32(AttributeCodes.ANY);
        written++;
      }
      out.next().i64(keys[use]).i32((int) codes[use]);
    }
    return written;
  }
}
