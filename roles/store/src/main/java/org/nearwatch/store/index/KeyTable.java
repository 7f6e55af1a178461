package org.nearwatch.store.index;

import java.io.IOException;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Entries in a segment's file, in the order of their keys. Some keys are also on the heap, as
 * <em>fences</em>, so that a search reads one block, or seldom two.
 *
 * <pre>
 *   each entry:  key:8  value:4
 *   in the segment's last line:  where they begin  how many  the fences
 * </pre>
 */
record KeyTable(long start, int size, long[] fences) {
  private static final int ENTRY_BYTES = 12;
  private static final int ENTRIES_A_FENCE = 64;

  static void write(
      int size, IntToLongFunction keys, IntUnaryOperator values, BlockWriter out, WireWriter footer)
      throws IOException {
    footer.varint(out.length()).varint(size);
    long[] fences = new long[Math.ceilDiv(size, ENTRIES_A_FENCE)];
    WireWriter entries = new WireWriter();
    for (int entry = 0; entry < size; entry++) {
      if (entry % ENTRIES_A_FENCE == 0) {
        fences[entry / ENTRIES_A_FENCE] = keys.applyAsLong(entry);
        out.drain(entries);
      }
      entries.i64(keys.applyAsLong(entry)).i32(values.applyAsInt(entry));
    }
    out.drain(entries);
    footer.longs(fences, fences.length);
  }

  static KeyTable read(WireReader footer) {
    return new KeyTable(footer.varlong(), footer.varint(), footer.longs());
  }

  long key(BlockInput in, int entry) throws IOException {
    return in.at(start + (long) ENTRY_BYTES * entry).readLong();
  }

  int value(BlockInput in, int entry) throws IOException {
    return in.at(start + (long) ENTRY_BYTES * entry + Long.BYTES).readInt();
  }

  /** The first entry whose key is no less than this, or the size. */
  int first(BlockInput in, long least) throws IOException {
    int below = 0;
    for (int end = fences.length; below < end; ) {
      int middle = (below + end) >>> 1;
      if (fences[middle] < least) {
        below = middle + 1;
      } else {
        end = middle;
      }
    }
    int low = Math.max(0, below - 1) * ENTRIES_A_FENCE;
    for (int high = Math.min(size, below * ENTRIES_A_FENCE); low < high; ) {
      int middle = (low + high) >>> 1;
      if (key(in, middle) < least) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
