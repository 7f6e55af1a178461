package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.log.Checkpoint.Listed;

/** Deletes segments that a checkpoint would trim, for a node that has no room to wait for one. */
final class Leftovers {
  private static final String MARK = "trimmed-";

  private Leftovers() {}

  /**
   * Of the segments that another node has trimmed, deletes as few as leave that many bytes free,
   * the oldest ticks first. The disk's own checkpoint stays good for as long as its newest ticks
   * and its keys can be spared. Blocks.
   */
  static void makeRoom(Disk disk, Checkpoint described, long bytes) throws IOException {
    long lacking = bytes - disk.freeBytes();
    List<String> ticks = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    for (String name : find(disk, described)) {
      if (lacking > 0) {
        try (DiskFile file = disk.open(name)) {
          lacking -= file.size();
        }
        (name.startsWith(Checkpoint.TICKS) ? ticks : keys).add(name);
      }
    }
    deleteOldest(disk, ticks);
    for (String name : keys) {
      disk.delete(name);
    }
  }

  /** Deletes the segments of ticks before this one. */
  static void deleteTicksBefore(Disk disk, String first) throws IOException {
    deleteOldest(disk, before(disk.list(), Checkpoint.TICKS, first));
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

  static boolean isMark(String name) {
    return name.startsWith(MARK);
  }

  /** A disk's checkpoint without the ticks that were trimmed after it was written. */
  static Checkpoint unlist(Checkpoint own, List<String> names) {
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
                    !file.name().startsWith(Checkpoint.TICKS) || file.name().compareTo(through) > 0)
            .toList();
    return left.stream().anyMatch(file -> file.name().startsWith(Checkpoint.TICKS))
        ? new Checkpoint(own.version(), left, own.state())
        : own;
  }

  private static List<String> before(List<String> names, String series, String first) {
    return names.stream()
        .filter(name -> name.startsWith(series) && name.compareTo(first) < 0)
        .toList();
  }

  private static List<String> find(Disk disk, Checkpoint described) throws IOException {
    List<String> names = disk.list();
    List<String> found = new ArrayList<>();
    for (String series : List.of(Checkpoint.TICKS, Checkpoint.KEYS)) {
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
