package org.nearwatch.store.index;

import java.io.EOFException;
import java.io.IOException;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;

/** A cursor in a {@link SegmentFile}'s content, for one thread. */
final class BlockInput {
  /** A block, from this offset of an array. */
  record Block(byte[] data, int offset) {}

  /** Gives checked blocks. */
  interface Source {
    Block block(int number) throws DamageException;
  }

  private static final int MASK = SegmentFile.BLOCK_BYTES - 1;
  private static final byte[] NO_BLOCK = {};

  private final String name;
  private final Source source;
  private final long end;
  private long at;
  private byte[] block = NO_BLOCK;
  private int base;
  private int number = -1;

  BlockInput(String name, Source source, long length) {
    this.name = name;
    this.source = source;
    end = length;
  }

  /** Another cursor in the same file. Any thread may call. */
  BlockInput another() {
    return new BlockInput(name, source, end);
  }

  /** For one pass from front to back, which should not push other blocks out of the cache. */
  static BlockInput inBulk(SegmentFile segment, DiskFile file) {
    Source chunks =
        new Source() {
          private byte[] chunk = {};
          private int first = -SegmentFile.CHUNK_BLOCKS;

          @Override
          public Block block(int number) throws DamageException {
            if (number < first || number >= first + SegmentFile.CHUNK_BLOCKS) {
              chunk = segment.read(file, number, SegmentFile.CHUNK_BLOCKS);
              first = number;
            }
            return new Block(chunk, (number - first) * SegmentFile.STRIDE);
          }
        };
    return new BlockInput(segment.name(), chunks, segment.length());
  }

  /** Moves to an offset, for a read that follows. */
  BlockInput at(long offset) {
    at = offset;
    return this;
  }

  /** Loads the block at the cursor, and gives the cursor's offset in it. */
  private int load(int wanted) throws IOException {
    if (wanted > end - at) {
      throw new EOFException("a read runs past the end of " + name);
    }
    int needed = (int) (at >> SegmentFile.BLOCK_BITS);
    if (needed != number) {
      Block found = source.block(needed);
      block = found.data();
      base = found.offset();
      number = needed;
    }
    return (int) at & MASK;
  }

  int readInt() throws IOException {
    int offset = load(Integer.BYTES);
    if (offset + Integer.BYTES > SegmentFile.BLOCK_BYTES) {
      return Bytes.getInt(readBytes(Integer.BYTES), 0);
    }
    at += Integer.BYTES;
    return Bytes.getInt(block, base + offset);
  }

  long readLong() throws IOException {
    int offset = load(Long.BYTES);
    if (offset + Long.BYTES > SegmentFile.BLOCK_BYTES) {
      return Bytes.getLong(readBytes(Long.BYTES), 0);
    }
    at += Long.BYTES;
    return Bytes.getLong(block, base + offset);
  }

  byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      int offset = load(length - done);
      int part = Math.min(length - done, SegmentFile.BLOCK_BYTES - offset);
      System.arraycopy(block, base + offset, bytes, done, part);
      done += part;
      at += part;
    }
    return bytes;
  }
}
