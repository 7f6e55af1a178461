package org.nearwatch.store.index;

import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.store.IndexInput;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;

/** Reads a range of a {@link SegmentFile}'s content, for Lucene and for the segment itself. */
final class BlockInput extends IndexInput {
  /** Gives a checked block, whose content begins its array. */
  interface Source {
    byte[] block(int number) throws DamageException;
  }

  private static final int MASK = SegmentFile.BLOCK_BYTES - 1;

  private final Source source;
  private final long start;
  private final long end;
  private long at;
  private byte[] block = {};
  private int number = -1;

  BlockInput(String name, Source source, long start, long length) {
    super(name);
    this.source = source;
    this.start = start;
    end = start + length;
    at = start;
  }

  /** For one pass from front to back, which should not push other blocks out of the cache. */
  static BlockInput inBulk(SegmentFile segment, DiskFile file) {
    Source chunks =
        new Source() {
          private byte[] chunk = {};
          private int first = -SegmentFile.CHUNK_BLOCKS;

          @Override
          public byte[] block(int number) throws DamageException {
            if (number < first || number >= first + SegmentFile.CHUNK_BLOCKS) {
              chunk = segment.read(file, number, SegmentFile.CHUNK_BLOCKS);
              first = number;
            }
            int from = (number - first) * SegmentFile.STRIDE;
            return Arrays.copyOfRange(chunk, from, from + SegmentFile.BLOCK_BYTES);
          }
        };
    return new BlockInput(segment.name(), chunks, 0, segment.length());
  }

  /** Moves to an offset, for a read that follows. */
  BlockInput at(long offset) {
    seek(offset);
    return this;
  }

  /** Loads the block at the cursor, and gives the cursor's offset in it. */
  private int load(int wanted) throws IOException {
    if (wanted > end - at) {
      throw new EOFException("a read runs past the end of " + this);
    }
    int needed = (int) (at >> SegmentFile.BLOCK_BITS);
    if (needed != number) {
      block = source.block(needed);
      number = needed;
    }
    return (int) at & MASK;
  }

  @Override
  public byte readByte() throws IOException {
    int offset = load(1);
    at++;
    return block[offset];
  }

  @Override
  public int readInt() throws IOException {
    int offset = load(Integer.BYTES);
    if (offset + Integer.BYTES > SegmentFile.BLOCK_BYTES) {
      return super.readInt();
    }
    at += Integer.BYTES;
    return Bytes.getInt(block, offset);
  }

  @Override
  public void readBytes(byte[] into, int from, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int offset = load(length - done);
      int part = Math.min(length - done, SegmentFile.BLOCK_BYTES - offset);
      System.arraycopy(block, offset, into, from + done, part);
      done += part;
      at += part;
    }
  }

  byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    readBytes(bytes, 0, length);
    return bytes;
  }

  @Override
  public long getFilePointer() {
    return at - start;
  }

  @Override
  public void seek(long offset) {
    at = start + offset;
  }

  @Override
  public long length() {
    return end - start;
  }

  @Override
  public BlockInput slice(String name, long offset, long length) {
    Objects.checkFromIndexSize(offset, length, length());
    return new BlockInput(name, source, start + offset, length);
  }

  @Override
  public void close() {}
}
