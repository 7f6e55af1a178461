package org.nearwatch.importer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.util.zip.CRC32C;
import org.apache.commons.io.IOUtils;

/**
 * The bytes that a file had when they were first read. A later reading fails before it gives any
 * part of a block that has changed, so no row that was not checked is ever sent. What is appended
 * is left out.
 */
final class FixedBytes {
  private static final int BLOCK_BYTES = 1 << 16;

  final long size;
  private final FileChannel file;
  private final IntList checksums = new IntArrayList();

  FixedBytes(FileChannel file) throws IOException {
    this.file = file;
    size = file.size();
  }

  InputStream open() {
    return Channels.newInputStream(new Reading());
  }

  private final class Reading implements ReadableByteChannel {
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
    private int blocks;

    @Override
    public int read(ByteBuffer into) throws IOException {
      if (!block.hasRemaining() && !readBlock()) {
        return -1;
      }
      int count = Math.min(into.remaining(), block.remaining());
      into.put(block.array(), block.position(), count);
      block.position(block.position() + count);
      return count;
    }

    private boolean readBlock() throws IOException {
      long from = (long) blocks * BLOCK_BYTES;
      if (from >= size) {
        return false;
      }
      block.clear().limit((int) Math.min(BLOCK_BYTES, size - from));
      boolean isWhole = IOUtils.read(file.position(from), block) == block.limit();
      var checksum = new CRC32C();
      checksum.update(block.flip());
      if (blocks == checksums.size()) {
        checksums.add((int) checksum.getValue());
      }
      if (!isWhole || checksums.getInt(blocks++) != (int) checksum.getValue()) {
        throw new Refusal("the file was changed while it was being read");
      }
      block.rewind();
      return true;
    }

    @Override
    public boolean isOpen() {
      return file.isOpen();
    }

    /** The file stays open for the next reading. */
    @Override
    public void close() {}
  }
}
