package org.nearwatch.log;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.log.LogCheckpoint.Listed;

/**
 * What a log of one node has in place of other nodes: a second file with the bytes of each that the
 * server cannot start without. Those are the checkpoint, the retry keys, and the ticks that a
 * holder would replay. Every call blocks. See journal/bug-flipped-tick-stops-single.md.
 */
final class SecondCopies {
  /** An earlier release would never erase them. */
  static final int LEVEL = 4;

  static final String PREFIX = "second-";
  static final String CHECKPOINT = PREFIX + LogCheckpoint.FILE;

  private static final int PIECE_BYTES = 256 << 10;

  private SecondCopies() {}

  /**
   * Copies what segments have gained since a checkpoint, and syncs those bytes. They can still be
   * made again from entries, so damage to them throws, while older damage is copied.
   */
  static void extend(Disk disk, LogCheckpoint last, List<Listed> files) throws IOException {
    Map<String, Long> saved =
        last.files().stream().collect(Collectors.toMap(Listed::name, Listed::length));
    for (Listed file : files) {
      long savedBytes = saved.getOrDefault(file.name(), 0L);
      if (savedBytes < file.length()) {
        extend(disk, file, savedBytes);
      }
    }
  }

  private static void extend(Disk disk, Listed file, long savedBytes) throws IOException {
    long sound = FrameSegment.soundThrough(disk, file.name(), savedBytes, file.length());
    if (sound < file.length()) {
      throw new FrameSegment.DamagedException(file.name(), sound);
    }
    try (DiskFile first = disk.open(file.name());
        DiskFile second = disk.open(PREFIX + file.name())) {
      second.truncate(savedBytes);
      while (second.size() < file.length()) {
        byte[] piece =
            first.readOrZeros(
                second.size(), (int) Math.min(PIECE_BYTES, file.length() - second.size()));
        second.append(piece, 0, piece.length);
      }
      second.sync();
    }
  }

  /** Deletes the copies of all other segments. It needs no room. */
  static void keepOnly(Disk disk, List<Listed> files) throws IOException {
    Set<String> kept = files.stream().map(Listed::name).collect(Collectors.toSet());
    for (String name : disk.list()) {
      if (name.startsWith(PREFIX)
          && !name.equals(CHECKPOINT)
          && !kept.contains(name.substring(PREFIX.length()))) {
        disk.delete(name);
      }
    }
  }

  /** Drops whatever a crash has left that does not go with the checkpoint that was opened. */
  static void fit(Disk disk, LogCheckpoint opened) throws IOException {
    keepOnly(disk, opened.files());
    Set<String> names = Set.copyOf(disk.list());
    if (names.contains(CHECKPOINT) && !LogCheckpoint.isIn(disk, CHECKPOINT, opened.encode())) {
      disk.delete(CHECKPOINT);
    }
    for (Listed file : opened.files()) {
      if (names.contains(PREFIX + file.name())) {
        try (DiskFile second = disk.open(PREFIX + file.name())) {
          second.truncate(file.length());
        }
      }
    }
  }
}
