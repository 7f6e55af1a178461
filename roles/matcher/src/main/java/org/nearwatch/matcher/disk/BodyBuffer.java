package org.nearwatch.matcher.disk;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * Bodies in memory, laid out as in a {@link BodySegment}. Once its writer has stopped adding, any
 * thread may read.
 *
 * <p>They may come in any order, but unless a copy is replaying they rise. Then nothing is hashed
 * or sorted, and the bytes go to the file as they are.
 */
public final class BodyBuffer implements BodySource {
  /** Each body is followed by its checksum. */
  private final WireWriter data;

  private final LongArrayList positions = new LongArrayList();

  /** Where each body starts, and lastly where the next will. */
  private final IntArrayList offsets = IntArrayList.of(0);

  /** The index of each position. Null while they rise. */
  private @Nullable Long2IntMap indexes;

  private long least = Long.MAX_VALUE;
  private long greatest;

  public BodyBuffer() {
    this(4096);
  }

  BodyBuffer(int expectedBytes) {
    data = new WireWriter(expectedBytes);
  }

  /** Adds a record, unless it is already here. */
  public void put(long position, byte[] source, int from, int length) {
    if (position <= greatest && indexOf(position) >= 0) {
      return;
    }
    if (position < greatest && indexes == null) {
      indexes = new Long2IntOpenHashMap(positions.size());
      indexes.defaultReturnValue(-1);
      for (int i = 0; i < positions.size(); i++) {
        indexes.put(positions.getLong(i), i);
      }
    }
    if (indexes != null) {
      indexes.put(position, positions.size());
    }
    data.raw(source, from, length).i32(Bytes.checksum(source, from, length));
    positions.add(position);
    offsets.add(data.size());
    least = Math.min(least, position);
    greatest = Math.max(greatest, position);
  }

  public boolean isEmpty() {
    return positions.isEmpty();
  }

  int bytes() {
    return data.size();
  }

  /** With its spare room, and its lists. */
  long heapBytes() {
    return data.array().length + (long) (Long.BYTES + Integer.BYTES) * positions.elements().length;
  }

  boolean has(long position) {
    return overlaps(position, position) && indexOf(position) >= 0;
  }

  long lastPosition() {
    return greatest;
  }

  /** Itself, or a copy whose positions rise. */
  BodyBuffer sorted() {
    if (indexes == null) {
      return this;
    }
    BodyBuffer sorted = new BodyBuffer(bytes());
    for (long position : PositionList.of(positions()).toArray()) {
      int i = requireNonNull(indexes).get(position);
      sorted.put(position, data.array(), offsets.getInt(i), length(i));
    }
    return sorted;
  }

  /** In the order in which they came, as are {@link #length} and {@link #data}. */
  long[] positions() {
    return positions.toLongArray();
  }

  int length(int i) {
    return offsets.getInt(i + 1) - offsets.getInt(i) - Integer.BYTES;
  }

  /** Valid up to {@link #bytes}. */
  byte[] data() {
    return data.array();
  }

  @Override
  public boolean overlaps(long first, long last) {
    return first <= greatest && last >= least;
  }

  @Override
  public byte @Nullable [] read(long position) {
    int i = overlaps(position, position) ? indexOf(position) : -1;
    return i < 0
        ? null
        : Arrays.copyOfRange(data.array(), offsets.getInt(i), offsets.getInt(i) + length(i));
  }

  /** Negative if it is not here. */
  private int indexOf(long position) {
    return indexes != null
        ? indexes.get(position)
        : Arrays.binarySearch(positions.elements(), 0, positions.size(), position);
  }
}
