package org.nearwatch.store.index;

import java.io.IOException;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;

/**
 * Names a segment's file, and knows its layout: blocks, each followed by its checksum. Only the
 * last is short. A checksum also covers the salt and the block's number, so a misplaced block fails
 * it.
 *
 * @param salt the same for all copies of the file, whatever they are called
 * @param length of the content, without the checksums
 */
public record SegmentFile(String name, long salt, long length) {
  static final int BLOCK_BITS = 8;
  static final int BLOCK_BYTES = 1 << BLOCK_BITS;
  static final int STRIDE = BLOCK_BYTES + Integer.BYTES;

  /** The unit of reading and sending in bulk: about 256 KiB. */
  public static final int CHUNK_BLOCKS = 1000;

  public int blocks() {
    return Math.toIntExact(Math.ceilDiv(length, BLOCK_BYTES));
  }

  public long diskBytes() {
    return length + (long) Integer.BYTES * blocks();
  }

  public SegmentFile named(String other) {
    return new SegmentFile(other, salt, length);
  }

  /** Up to {@code count} blocks with their checksums, which have been checked. It blocks. */
  public byte[] read(DiskFile file, int first, int count) throws DamageException {
    try {
      byte[] stored = new byte[storedBytes(first, count)];
      file.read((long) first * STRIDE, stored, 0, stored.length);
      check(first, count, stored);
      return stored;
    } catch (IOException | MalformedException e) {
      throw new DamageException(name, first, count, e);
    }
  }

  /** A chunk, through a handle of its own. It blocks. */
  public byte[] readChunk(Disk disk, int first) throws IOException {
    try (DiskFile file = disk.open(name)) {
      return read(file, first, CHUNK_BLOCKS);
    }
  }

  /** Throws {@link MalformedException} unless these are the bytes that {@link #read} gives. */
  public void check(int first, int count, byte[] stored) {
    int bad = firstBadBlock(first, count, stored);
    if (bad >= 0) {
      throw mismatch(bad);
    }
  }

  /** Of such bytes, or -1. It throws {@link MalformedException} if their length is wrong. */
  public int firstBadBlock(int first, int count, byte[] stored) {
    if (stored.length != storedBytes(first, count)) {
      throw new MalformedException("block " + first + " begins a run of the wrong length");
    }
    for (int at = 0, block = first; at < stored.length; at += STRIDE, block++) {
      if (!isSound(block, stored, at, Math.min(STRIDE, stored.length - at))) {
        return block;
      }
    }
    return -1;
  }

  boolean isSound(int block, byte[] stored, int at, int storedBytes) {
    int size = storedBytes - Integer.BYTES;
    return checksum(salt, block, stored, at, size) == Bytes.getInt(stored, at + size);
  }

  static MalformedException mismatch(int block) {
    return new MalformedException("block " + block + " does not match its checksum");
  }

  int storedBytes(int first, int count) {
    return (int) Math.min((long) count * STRIDE, diskBytes() - (long) first * STRIDE);
  }

  static int checksum(long salt, long block, byte[] data, int from, int length) {
    return Bytes.checksum(data, from, length) ^ (int) Terms.mix(salt + block);
  }
}
