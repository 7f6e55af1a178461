package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Loop;
import org.nearwatch.log.LogCheckpoint.Listed;

/** Deletes segments that a checkpoint would trim, for a node that has no room to wait for one. */
final class Leftovers {
  private static final String MARK = "trimmed-";

  private Leftovers() {}

  /**
   * Of the segments that another node has trimmed, deletes as few as leave that many bytes free,
   * the oldest ticks first. The disk's own checkpoint stays good for as long as its newest ticks
   * and its keys can be spared. Blocks.
   */
  static void makeRoom(Disk disk, LogCheckpoint described, long bytes) throws IOException {
    long lacking = bytes - disk.freeBytes();
    if (lacking <= 0) {
      return;
    }
    List<String> ticks = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    for (String name : find(disk, described)) {
      if (lacking > 0) {
        try (DiskFile file = disk.open(name)) {
          lacking -= file.size();
        }
        (name.startsWith(LogCheckpoint.TICKS) ? ticks : keys).add(name);
      }
    }
    deleteOldest(disk, ticks);
    for (String name : keys) {
      disk.delete(name);
    }
  }

  /**
   * The blocking work that deletes the ticks through a position, spares too.
   *
   * @param open the disk's ledger, if it could be opened, since an open file keeps its room
   */
  static Loop.Work<Disk> trim(Disk disk, @Nullable Ledger open, long position) {
    Loop.Work<Ledger> own = open == null ? null : open.trim(position, 0);
    return () -> {
      if (own != null) {
        var _ = own.call();
      } else {
        deleteOldest(disk, endingBy(disk.list(), LogCheckpoint.TICKS, position));
      }
      for (String mark : FormerSegments.marks(disk)) {
        for (String spare : endingBy(disk.list(), mark + LogCheckpoint.TICKS, position)) {
          disk.delete(spare);
        }
      }
      return disk;
    };
  }

  /** The segments of a series that another follows by this position. */
  private static List<String> endingBy(List<String> names, String series, long position) {
    List<String> begun = before(names, series, series + LogCheckpoint.digits(position + 1));
    return begun.subList(0, Math.max(0, begun.size() - 1));
  }

  /** Deletes the segments of ticks before this one. */
  static void deleteTicksBefore(Disk disk, String first) throws IOException {
    deleteOldest(disk, before(disk.list(), LogCheckpoint.TICKS, first));
  }

  /**
   * The checkpoint still lists them, and there may be no room to write another. So the last is
   * first renamed, which takes none, and stays as an empty mark that all up to it were trimmed.
   */
  private static void deleteOldest(Disk disk, List<String> ticks) throws IOException {
    if (ticks.isEmpty()) {
      return;
    }
    String mark = MARK + ticks.getLast();
    disk.rename(ticks.getLast(), mark);
    disk.syncNames();
    for (String name : ticks) {
      disk.delete(name);
    }
    for (String older : before(disk.list(), MARK, mark)) {
      disk.delete(older);
    }
    try (DiskFile file = disk.open(mark)) {
      file.truncate(0);
    }
  }

  /** Durably, once the disk's checkpoint lists no file that they stand for. */
  static void deleteMarks(Disk disk) throws IOException {
    for (String name : disk.list()) {
      if (isMark(name)) {
        disk.delete(name);
        disk.syncNames();
      }
    }
  }

  static boolean isMark(String name) {
    return name.startsWith(MARK);
  }

  /** A disk's checkpoint without the ticks that were trimmed after it was written. */
  static LogCheckpoint unlist(LogCheckpoint own, List<String> names) {
    String through =
        names.stream()
            .filter(Leftovers::isMark)
            .map(mark -> mark.substring(MARK.length()))
            .max(Comparator.naturalOrder())
            .orElse("");
    List<Listed> left =
        own.files().stream()
            .filter(
                file ->
                    !file.name().startsWith(LogCheckpoint.TICKS)
                        || file.name().compareTo(through) > 0)
            .toList();
    return left.stream().anyMatch(file -> file.name().startsWith(LogCheckpoint.TICKS))
        ? new LogCheckpoint(own.version(), left, own.state())
        : own;
  }

  private static List<String> before(List<String> names, String series, String first) {
    return names.stream()
        .filter(name -> name.startsWith(series) && name.compareTo(first) < 0)
        .toList();
  }

  private static List<String> find(Disk disk, LogCheckpoint described) throws IOException {
    List<String> names = disk.list();
    List<String> found = new ArrayList<>();
    for (String series : List.of(LogCheckpoint.TICKS, LogCheckpoint.KEYS)) {
      String first =
          described.files().stream()
              .map(Listed::name)
              .filter(name -> name.startsWith(series))
              .findFirst()
              .orElse(series);
      found.addAll(before(names, series, first));
    }
    return found;
  }
}
