package org.nearwatch.matcher.disk;

import java.util.Arrays;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.RadixSort;

/** An immutable set of feed positions, held as the varint gaps between them: 1 to 3 bytes each. */
public final class PositionList {
  /** Past every position. */
  static final long END = Long.MAX_VALUE;

  /** No position reaches it, so a larger one is damage. */
  private static final long LIMIT = 1L << 53;

  private final byte[] gaps;
  private final int size;

  private PositionList(byte[] gaps, int size) {
    this.gaps = gaps;
    this.size = size;
  }

  /** Takes positions in any order and with repeats. It may reorder the array. */
  public static PositionList of(long... positions) {
    return ofRising(sorted(positions));
  }

  /** Takes positions that never fall. */
  static PositionList ofRising(long[] positions) {
    Builder list = new Builder(2 * positions.length);
    for (long position : positions) {
      list.add(position);
    }
    return list.build();
  }

  /**
   * A radix sort, since sorting is the largest cost of a checkpoint: four times the JDK's speed.
   */
  private static long[] sorted(long[] positions) {
    long greatest = Arrays.stream(positions).max().orElse(0);
    return RadixSort.byBits(positions, 0, Long.SIZE - Long.numberOfLeadingZeros(greatest));
  }

  public int size() {
    return size;
  }

  /** The positions, rising. */
  public long[] toArray() {
    Cursor cursor = cursor();
    long[] positions = new long[size];
    Arrays.setAll(positions, _ -> cursor.take());
    return positions;
  }

  Cursor cursor() {
    return new Cursor(this);
  }

  /** The positions that are in both. */
  public PositionList within(PositionList other) {
    Builder both = new Builder(0);
    Cursor a = new Cursor(this);
    Cursor b = new Cursor(other);
    while (a.position != END && b.position != END) {
      if (a.position == b.position) {
        both.add(a.position);
      }
      (a.position < b.position ? a : b).advance();
    }
    return both.build();
  }

  void write(WireWriter out) {
    out.bytes(gaps);
  }

  static PositionList read(WireReader in) {
    byte[] gaps = in.bytes();
    int size = 0;
    long position = 0;
    for (WireReader each = new WireReader(gaps); each.hasMore(); size++) {
      long gap = each.varlong();
      if (gap <= 0 || gap >= LIMIT - position) {
        throw new MalformedException("positions must rise, and stay below 2^53");
      }
      position += gap;
    }
    return new PositionList(gaps, size);
  }

  /** Goes through the positions, rising, and then stays at {@link #END}. */
  static final class Cursor {
    private final WireReader gaps;
    private long position;

    Cursor(PositionList list) {
      gaps = new WireReader(list.gaps);
      advance();
    }

    long take() {
      long taken = position;
      advance();
      return taken;
    }

    long peek() {
      return position;
    }

    private void advance() {
      position = gaps.hasMore() ? position + gaps.varlong() : END;
    }
  }

  /** Takes positions that never fall. */
  static final class Builder {
    private final WireWriter gaps;
    private long last;
    private int size;

    Builder(int capacity) {
      gaps = new WireWriter(capacity + 16);
    }

    void add(long position) {
      if (position > last) {
        gaps.varint(position - last);
        last = position;
        size++;
      }
    }

    PositionList build() {
      return new PositionList(gaps.toBytes(), size);
    }
  }
}
