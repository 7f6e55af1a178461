package org.nearwatch.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** An open file. One thread at a time may append or truncate; any may read or sync meanwhile. */
public interface DiskFile extends Closeable {
  /**
   * If a file is appended in pieces of just this size, Linux can cache and map it in huge pages.
   * That makes random reads of it far cheaper. See journal/store-floor.md.
   */
  int HUGE_PAGE_BYTES = 2 << 20;

  /** The least that a disk fails to read. */
  int SECTOR_BYTES = 512;

  long size();

  /** Adds bytes at the end. If it fails, as on a full disk, the size stays as it was. */
  void append(byte[] data, int from, int length) throws IOException;

  /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
  void read(long offset, byte[] into, int from, int length) throws IOException;

  /**
   * For bytes that have checksums. It gives zeros for each sector that cannot be read, so that
   * those look like any other damage, and cost no more than themselves.
   */
  default byte[] readOrZeros(long offset, int length) {
    byte[] data = new byte[length];
    readWhatCanBe(offset, data, 0, length);
    return data;
  }

  private void readWhatCanBe(long offset, byte[] into, int from, int length) {
    try {
      read(offset, into, from, length);
    } catch (IOException e) {
      long first = offset / SECTOR_BYTES;
      long last = (offset + length - 1) / SECTOR_BYTES;
      if (first < last) {
        int head = (int) ((first + last + 1) / 2 * SECTOR_BYTES - offset);
        readWhatCanBe(offset, into, from, head);
        readWhatCanBe(offset + head, into, from + head, length - head);
      }
    }
  }

  /**
   * A small read, with no system call, of a file that no longer changes. It says whether the bytes
   * passed the caller's check, which must fail for any bytes but the right ones.
   */
  default boolean readChecked(long offset, byte[] into, int length, BooleanSupplier isSound)
      throws IOException {
    read(offset, into, 0, length);
    return isSound.getAsBoolean();
  }

  /**
   * Asks that a file which no longer changes stay in memory while it is open, as far as there is
   * room, even if nobody reads it for long. It does not block, and changes no outcome.
   */
  default void keepCached() {}

  /**
   * Blocks. Brings a long range into memory in order, for {@link #readChecked reads} that would
   * each wait for a page. It leaves any error to those.
   */
  default void load(long offset, long length) {}

  /** Blocks. Prepares a file that no longer changes for {@link #readIfCached}. */
  default void keepAtHand() throws IOException {}

  /**
   * The same as {@link #readChecked}, but it never waits for the disk, so a loop may call it. It is
   * also false unless the system has the bytes in memory.
   */
  default boolean readIfCached(long offset, byte[] into, int length, BooleanSupplier isSound)
      throws IOException {
    return false;
  }

  /** A new one, for this file and the others of its disk. */
  default ReadAhead readAhead() {
    return ReadAhead.NONE;
  }

  void truncate(long size) throws IOException;

  /**
   * Makes all that was appended before this call durable. Sync what you append before you close the
   * file, or cut it off when you open the file again.
   *
   * @throws java.io.SyncFailedException if the disk may have lost some of it. That part has then
   *     been cut off and the file closed, since a second try could succeed and save nothing.
   */
  void sync() throws IOException;
}
