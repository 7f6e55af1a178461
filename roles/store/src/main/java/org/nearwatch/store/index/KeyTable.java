package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import org.nearwatch.core.io.ReadAhead;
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

  /** By so many entries a guess between two fences is off, if the keys are hashes. */
  private static final int USUAL_MISS = 4;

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
    int below = fencesBelow(least);
    if (below == 0) {
      return 0;
    }
    return Interpolation.first(
        entry -> key(in, entry),
        least,
        (below - 1) * ENTRIES_A_FENCE + 1,
        Math.min(size, below * ENTRIES_A_FENCE),
        fence(below - 1),
        fence(below));
  }

  /** Asks for the entries among which {@link #first} will most likely end. */
  void warm(BlockInput in, long least, ReadAhead ahead) {
    int below = fencesBelow(least);
    if (below > 0) {
      int from = (below - 1) * ENTRIES_A_FENCE;
      double share = (least - fence(below - 1)) / (fence(below) - fence(below - 1));
      int guess = from + (int) (share * Math.min(size - from, ENTRIES_A_FENCE));
      long offset = start + (long) ENTRY_BYTES * Math.clamp(guess - USUAL_MISS, from, size - 1);
      in.warm(offset, ENTRY_BYTES * (2 * USUAL_MISS + 2), ahead);
    }
  }

  /** It steps from a guess by ever longer strides, and then halves. */
  private int fencesBelow(long key) {
    int last = fences.length - 1;
    if (size == 0 || key <= fences[0] || key > fences[last]) {
      return size == 0 || key <= fences[0] ? 0 : fences.length;
    }
    double perKey = last / (fence(last) - fence(0));
    int guess = Math.clamp((long) ((key - fence(0)) * perKey), 0, last);
    guess = Math.clamp(guess + (long) ((key - fence(guess)) * perKey), 0, last);
    int low = guess;
    int high = guess;
    for (int stride = 1; fences[low] >= key; stride *= 2) {
      high = low;
      low = Math.max(0, low - stride);
    }
    for (int stride = 1; fences[high] < key; stride *= 2) {
      low = high;
      high = Math.min(last, high + stride);
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      low = fences[middle] < key ? middle : low;
      high = fences[middle] < key ? high : middle;
    }
    return high;
  }

  /** One past the last is a guess. */
  private double fence(int number) {
    return number < fences.length
        ? (double) fences[number]
        : 2 * fence(number - 1) - fence(Math.max(0, number - 2));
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
