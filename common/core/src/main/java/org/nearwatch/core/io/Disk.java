package org.nearwatch.core.io;

import java.io.IOException;
import java.util.List;

/**
 * A node's folder of files. Any thread may call. A crash keeps a file's bytes up to its last {@link
 * DiskFile#sync}, and the names as of the last {@link #syncNames}; of the rest it may keep some.
 */
public interface Disk {
  /** The names of all files, sorted. */
  List<String> list() throws IOException;

  /** Opens a file, and creates it if it is missing. */
  DiskFile open(String name) throws IOException;

  /** Replaces {@code to} in one step. */
  void rename(String from, String to) throws IOException;

  /** Gives a file a second name, which must be free. Its space is freed when the last name goes. */
  void link(String existing, String added) throws IOException;

  /**
   * Deletes the file if it exists. Those who have it open can still read it. After a failure it may
   * go at any later time, unless its name is used again.
   */
  void delete(String name) throws IOException;

  /**
   * Makes earlier creations, links, renames and deletions durable. If the sync fails, the node
   * stops.
   */
  void syncNames() throws IOException;

  long freeBytes() throws IOException;

  default byte[] readAll(String name) throws IOException {
    try (DiskFile file = open(name)) {
      byte[] data = new byte[Math.toIntExact(file.size())];
      file.read(0, data, 0, data.length);
      return data;
    }
  }

  /** Replaces a file durably, whole or not at all. A crash may leave {@code name.tmp} behind. */
  default void writeAtomically(String name, byte[] data, int length) throws IOException {
    writeAtomically(name, new byte[0], data, length, new byte[0]);
  }

  /** The same, for a file that has a head before its data, and a tail after it. */
  default void writeAtomically(String name, byte[] head, byte[] data, int length, byte[] tail)
      throws IOException {
    String draft = name + ".tmp";
    try (DiskFile file = open(draft)) {
      file.truncate(0);
      if (head.length > 0) {
        file.append(head, 0, head.length);
      }
      file.append(data, 0, length);
      if (tail.length > 0) {
        file.append(tail, 0, tail.length);
      }
      file.sync();
    } catch (IOException e) {
      delete(draft);
      throw e;
    }
    rename(draft, name);
    syncNames();
  }
}
