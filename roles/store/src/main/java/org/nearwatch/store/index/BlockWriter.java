package org.nearwatch.store.index;

import java.io.IOException;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.WireWriter;

/** Appends content to a new file, in the layout of a {@link SegmentFile}. It blocks. */
final class BlockWriter {
  private final DiskFile file;
  private final long salt;
  private final WireWriter chunk = new WireWriter();
  private long length;

  BlockWriter(DiskFile file, long salt) {
    this.file = file;
    this.salt = salt;
  }

  long length() {
    return length;
  }

  /** Writes what is in the buffer, and clears it. */
  void drain(WireWriter content) throws IOException {
    write(content.array(), content.size());
    content.clear();
  }

  void write(byte[] data, int size) throws IOException {
    for (int at = 0; at < size; ) {
      int part = Math.min(size - at, SegmentFile.BLOCK_BYTES - inBlock());
      chunk.raw(data, at, part);
      at += part;
      length += part;
      if (inBlock() == 0) {
        endBlock(SegmentFile.BLOCK_BYTES);
      }
      if (chunk.size() >= SegmentFile.CHUNK_BLOCKS * SegmentFile.STRIDE) {
        flush();
      }
    }
  }

  /** Makes the file's bytes durable. */
  void finish() throws IOException {
    if (inBlock() > 0) {
      endBlock(inBlock());
    }
    flush();
    file.sync();
  }

  private int inBlock() {
    return (int) (length % SegmentFile.BLOCK_BYTES);
  }

  private void endBlock(int size) {
    long block = (length - 1) >> SegmentFile.BLOCK_BITS;
    chunk.i32(SegmentFile.checksum(salt, block, chunk.array(), chunk.size() - size, size));
  }

  private void flush() throws IOException {
    file.append(chunk.array(), 0, chunk.size());
    chunk.clear();
  }
}
