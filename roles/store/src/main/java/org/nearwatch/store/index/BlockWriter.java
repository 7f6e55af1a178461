package org.nearwatch.store.index;

import java.io.IOException;
import java.util.BitSet;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.WireWriter;

/** Appends content to a new file, in the layout of a {@link SegmentFile}. It blocks. */
final class BlockWriter {
  private static final int CHUNK_BYTES = SegmentFile.CHUNK_BLOCKS * SegmentFile.BLOCK_BYTES;

  private final DiskFile file;
  private final long salt;
  private final WireWriter content = new WireWriter();
  private final WireWriter stored = new WireWriter();
  private final BitSet spoilt = new BitSet();
  private long written;

  BlockWriter(DiskFile file, long salt) {
    this.file = file;
    this.salt = salt;
  }

  long length() {
    return written + content.size();
  }

  /** Where the next item is to be written. */
  WireWriter next() throws IOException {
    if (content.size() >= CHUNK_BYTES) {
      flush(content.size() / CHUNK_BYTES * CHUNK_BYTES);
    }
    return content;
  }

  /** Fills this block with zeros. */
  void endBlock() throws IOException {
    int zeros = Math.floorMod(-length(), SegmentFile.BLOCK_BYTES);
    next().raw(new byte[zeros], 0, zeros);
  }

  /** The same, and adds one that does not match its checksum. */
  void addBadBlock() throws IOException {
    endBlock();
    next().raw(new byte[SegmentFile.BLOCK_BYTES], 0, SegmentFile.BLOCK_BYTES);
    spoilt.set(Math.toIntExact(length() >> SegmentFile.BLOCK_BITS) - 1);
  }

  /** Makes the file's bytes durable. */
  void finish() throws IOException {
    flush(content.size());
    file.append(stored.array(), 0, stored.size());
    file.sync();
  }

  private void flush(int bytes) throws IOException {
    byte[] data = content.array();
    for (int at = 0; at < bytes; ) {
      int size = Math.min(SegmentFile.BLOCK_BYTES, bytes - at);
      long block = written >> SegmentFile.BLOCK_BITS;
      int checksum = SegmentFile.checksum(salt, block, data, at, size);
      // Three bits are wrong, which no BitCorrection takes for one.
      stored.raw(data, at, size).i32(spoilt.get((int) block) ? checksum ^ 7 : checksum);
      at += size;
      written += size;
      if (stored.size() >= DiskFile.HUGE_PAGE_BYTES) {
        appendPage();
      }
    }
    int rest = content.size() - bytes;
    content.clear().raw(data, bytes, rest);
  }

  private void appendPage() throws IOException {
    byte[] data = stored.array();
    int rest = stored.size() - DiskFile.HUGE_PAGE_BYTES;
    file.append(data, 0, DiskFile.HUGE_PAGE_BYTES);
    stored.clear().raw(data, DiskFile.HUGE_PAGE_BYTES, rest);
    // A log node on the same disk waits behind all that one sync writes.
    file.sync();
  }
}
