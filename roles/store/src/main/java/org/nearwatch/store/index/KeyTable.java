package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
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

  /** Receives entries. */
  interface Visitor {
    void visit(long key, int value);
  }

  /** Takes entries in order, while nothing else is written. */
  static final class Writer {
    private final BlockWriter out;
    private final long start;
    private final LongArrayList fences = new LongArrayList();
    private int size;

    Writer(BlockWriter out) {
      this.out = out;
      start = out.length();
    }

    void add(long key, int value) throws IOException {
      if (size++ % ENTRIES_A_FENCE == 0) {
        fences.add(key);
      }
      out.next().i64(key).i32(value);
    }

    void finish(WireWriter footer) {
      footer.varint(start).varint(size).longs(fences.elements(), fences.size());
    }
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

  /** The keys of so many values from one on, or 0 for any in a bad block. It reads all entries. */
  long[] keysOf(BlockInput in, int firstValue, int count) {
    long[] keys = new long[count];
    for (int entry = 0; entry < size; entry++) {
      try {
        int index = value(in, entry) - firstValue;
        if (index >= 0 && index < count) {
          keys[index] = key(in, entry);
        }
      } catch (IOException _) {
        // The others may be in sound blocks.
      }
    }
    return keys;
  }

  /** Gives the entries that are not spoilt, and adds the ranges in which the others lie. */
  void salvage(BlockInput in, Visitor visitor, Doubt lost) throws IOException {
    long least = Long.MIN_VALUE;
    boolean lacks = false;
    for (int entry = 0; entry < size; entry++) {
      try {
        long key = key(in, entry);
        visitor.visit(key, value(in, entry));
        if (lacks) {
          lost.addRange(least, key);
        }
        least = key;
        lacks = false;
      } catch (DamageException e) {
        SpoiltDoc.requireSpoilt(e);
        lacks = true;
      }
    }
    if (lacks) {
      lost.addRange(least, Long.MAX_VALUE);
    }
  }

  /** The first entry whose key is no less than this, or the size. */
  int first(BlockInput in, long least) throws IOException {
    if (size == 0) {
      return 0;
    }
    int last = fences.length - 1;
    int below = Interpolation.first(i -> fences[i], least, 0, last + 1, fence(0), fence(last));
    if (below == 0) {
      return 0;
    }
    return Interpolation.first(
        entry -> key(in, entry),
        least,
        (below - 1) * ENTRIES_A_FENCE + 1,
        Math.min(size, below * ENTRIES_A_FENCE),
        fence(below - 1),
        below <= last ? fence(below) : 2 * fence(last) - fence(Math.max(0, last - 1)));
  }

  private double fence(int number) {
    return (double) fences[number];
  }

  /** All entries, with their values as the docs. */
  Sorted entries(BlockInput in) {
    in.at(start);
    return new Sorted() {
      private int left = size;

      @Override
      boolean next() throws IOException {
        return left-- > 0 && take(in.readLong(), in.readInt());
      }
    };
  }
}
