package org.nearwatch.core.io;

import java.io.Closeable;
import java.io.IOException;

/** An open file. One thread at a time may append or truncate; any may read or sync meanwhile. */
public interface DiskFile extends Closeable {
  long size();

  /** Adds bytes at the end. If it fails, as on a full disk, the size stays as it was. */
  void append(byte[] data, int from, int length) throws IOException;

  /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
  void read(long offset, byte[] into, int from, int length) throws IOException;

  void truncate(long size) throws IOException;

  /** Makes all that was appended before this call durable. */
  void sync() throws IOException;
}
