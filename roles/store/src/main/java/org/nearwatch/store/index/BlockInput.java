package org.nearwatch.store.index;

import java.io.EOFException;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.ReadAhead;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;

/**
 * A cursor in a {@link SegmentFile}'s content, for one thread. The system's cache is the only one,
 * and a block is checked each time that a cursor comes to it.
 */
final class BlockInput {
  /** What {@link #readSpan} needs. */
  static final int SPAN_BYTES = 2 * SegmentFile.STRIDE;

  private static final int MASK = SegmentFile.BLOCK_BYTES - 1;
  private static final int BULK_BLOCKS = 128;

  /** As {@link DiskFile#readChecked}. */
  interface Reader {
    boolean read(long offset, byte[] into, int length, BooleanSupplier isSound) throws IOException;
  }

  private final SegmentFile segment;
  private final Reader reader;
  private final DiskFile file;
  private final byte[] stored;
  private final BooleanSupplier isSound = this::isSound;
  private long at;

  /** The blocks that have been read, from the first to before the last. */
  private int first;

  private int end;

  /** The one that has been checked, or is being, and where it lies in the array. */
  private int number = -1;

  private int base;

  private BlockInput(SegmentFile segment, DiskFile file, Reader reader, int blocks) {
    this.reader = reader;
    this.segment = segment;
    this.file = file;
    stored = new byte[blocks * SegmentFile.STRIDE];
  }

  static BlockInput atRandom(SegmentFile segment, DiskFile file) {
    return new BlockInput(segment, file, file::readChecked, 1);
  }

  /** The same, with {@link BitCorrection}. */
  static BlockInput correcting(SegmentFile segment, DiskFile file) {
    return new BlockInput(segment, file, new BitCorrection(file), 1);
  }

  /** For a pass from front to back. */
  static BlockInput inBulk(SegmentFile segment, DiskFile file) {
    return new BlockInput(segment, file, file::readChecked, BULK_BLOCKS);
  }

  /** Moves to an offset, for a read that follows. */
  BlockInput at(long offset) {
    at = offset;
    return this;
  }

  /** Asks for the blocks that some bytes lie in. The cursor stays where it is. */
  void warm(long offset, int length, ReadAhead ahead) {
    int from = (int) (offset >> SegmentFile.BLOCK_BITS);
    int last = (int) ((offset + length - 1) >> SegmentFile.BLOCK_BITS);
    ahead.add(file, (long) from * SegmentFile.STRIDE, segment.storedBytes(from, last + 1 - from));
  }

  ReadAhead readAhead() {
    return file.readAhead();
  }

  /** Loads the block at the cursor, and gives the cursor's offset in it. */
  private int load(int wanted) throws IOException {
    requireWithin(at, wanted);
    int needed = (int) (at >> SegmentFile.BLOCK_BITS);
    if (needed != number) {
      fetch(needed);
    }
    return (int) at & MASK;
  }

  private void requireWithin(long offset, int length) throws EOFException {
    if (length > segment.length() - offset) {
      throw new EOFException("a read runs past the end of " + segment.name());
    }
  }

  private void fetch(int needed) throws DamageException {
    number = needed;
    long offset = (long) needed * SegmentFile.STRIDE;
    try {
      boolean sound =
          stored.length == SegmentFile.STRIDE
              ? reader.read(offset, stored, segment.storedBytes(needed, 1), isSound)
              : fetchInBulk(offset);
      if (!sound) {
        throw SegmentFile.mismatch(needed);
      }
    } catch (IOException | MalformedException e) {
      number = -1;
      end = 0;
      throw new DamageException(segment.name(), needed, 1, e);
    }
  }

  private boolean fetchInBulk(long offset) throws IOException {
    if (number < first || number >= end) {
      file.read(offset, stored, 0, segment.storedBytes(number, BULK_BLOCKS));
      first = number;
      end = number + BULK_BLOCKS;
    }
    base = (number - first) * SegmentFile.STRIDE;
    return isSound();
  }

  private boolean isSound() {
    return segment.isSound(number, stored, base, segment.storedBytes(number, 1));
  }

  /**
   * Reads up to a block's worth of bytes, with one copy from the file, and gives where they begin
   * in the array. It is only for a cursor that reads {@link #atRandom}.
   */
  int readSpan(long offset, int length, byte[] into) throws IOException {
    requireWithin(offset, length);
    int block = (int) (offset >> SegmentFile.BLOCK_BITS);
    int from = (int) offset & MASK;
    int beyond = from + length - SegmentFile.BLOCK_BYTES;
    int count = beyond > 0 ? 2 : 1;
    int bytes = segment.storedBytes(block, count);
    try {
      if (reader.read(
          (long) block * SegmentFile.STRIDE, into, bytes, () -> areSound(block, into, bytes))) {
        if (beyond > 0) {
          System.arraycopy(into, SegmentFile.STRIDE, into, SegmentFile.BLOCK_BYTES, beyond);
        }
        return from;
      }
    } catch (IOException _) {
      // The plain read names the bad block.
    }
    var _ = at(offset).read(into, length);
    return 0;
  }

  private boolean areSound(int block, byte[] two, int bytes) {
    int stride = SegmentFile.STRIDE;
    return segment.isSound(block, two, 0, Math.min(stride, bytes))
        && (bytes <= stride || segment.isSound(block + 1, two, stride, bytes - stride));
  }

  int readInt() throws IOException {
    int offset = load(Integer.BYTES);
    if (offset + Integer.BYTES > SegmentFile.BLOCK_BYTES) {
      return Bytes.getInt(readBytes(Integer.BYTES), 0);
    }
    at += Integer.BYTES;
    return Bytes.getInt(stored, base + offset);
  }

  long readLong() throws IOException {
    int offset = load(Long.BYTES);
    if (offset + Long.BYTES > SegmentFile.BLOCK_BYTES) {
      return Bytes.getLong(readBytes(Long.BYTES), 0);
    }
    at += Long.BYTES;
    return Bytes.getLong(stored, base + offset);
  }

  byte[] readBytes(int length) throws IOException {
    return read(new byte[length], length);
  }

  /** Fills the start of an array, and gives that. */
  byte[] read(byte[] bytes, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int offset = load(length - done);
      int part = Math.min(length - done, SegmentFile.BLOCK_BYTES - offset);
      System.arraycopy(stored, base + offset, bytes, done, part);
      done += part;
      at += part;
    }
    return bytes;
  }
}
