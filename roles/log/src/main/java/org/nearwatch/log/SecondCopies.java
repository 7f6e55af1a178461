package org.nearwatch.log;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.log.LogCheckpoint.Listed;
import org.slf4j.LoggerFactory;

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

  /** The copy that is being made anew. */
  private static final String DRAFT = PREFIX + "copy.tmp";

  /** A full window of retry keys, so that one checkpoint sees to all of those. */
  private static final long REVIEW_BYTES = 64 << 20;

  /** Ten minutes of a busy log's checkpoints. */
  private static final int ROUND_REVIEWS = 600;

  private final Disk disk;
  private final long reserveBytes;

  /** The segments whose copies have been looked at in this round. */
  private final Set<String> reviewed = new HashSet<>();

  private int reviews;

  SecondCopies(Disk disk, long reserveBytes) {
    this.disk = disk;
    this.reserveBytes = reserveBytes;
  }

  /**
   * Reads some of the copies, and makes anew those that are missing or damaged, as after a restore.
   * What fails is tried again in the next round.
   */
  void review(List<Listed> files) {
    if (++reviews % ROUND_REVIEWS == 0) {
      reviewed.clear();
    }
    long bytes = 0;
    for (Listed file : files) {
      if (bytes < REVIEW_BYTES && reviewed.add(file.name())) {
        bytes += file.length();
        try {
          renewIfUnsound(file);
        } catch (IOException e) {
          LoggerFactory.getLogger(SecondCopies.class)
              .warn("cannot make a second copy of {}: {}", file.name(), e.toString());
        }
      }
    }
  }

  /** A copy stays while the first is damaged too, since it may have the frames that that lacks. */
  private void renewIfUnsound(Listed file) throws IOException {
    if (FrameSegment.soundThrough(disk, PREFIX + file.name(), 0, file.length()) == file.length()) {
      return;
    } else if (disk.freeBytes() - file.length() < reserveBytes) {
      throw new IOException("the disk is nearly full");
    }
    disk.delete(DRAFT);
    extend(disk, file, 0, DRAFT);
    disk.rename(DRAFT, PREFIX + file.name());
    disk.syncNames();
  }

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
        extend(disk, file, savedBytes, PREFIX + file.name());
      }
    }
  }

  private static void extend(Disk disk, Listed file, long savedBytes, String copy)
      throws IOException {
    long sound = FrameSegment.soundThrough(disk, file.name(), savedBytes, file.length());
    if (sound < file.length()) {
      throw new FrameSegment.DamagedException(file.name(), sound);
    }
    try (DiskFile first = disk.open(file.name());
        DiskFile second = disk.open(copy)) {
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
