package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.log.Checkpoint.Listed;

/** Deletes segments that a checkpoint would trim, for a node that has no room to wait for one. */
final class Leftovers {
  private Leftovers() {}

  /**
   * Of the segments that another node has trimmed, deletes as few as leave that many bytes free,
   * the oldest ticks first. The disk's own checkpoint stays good for as long as its newest ticks
   * and its keys can be spared. Blocks.
   */
  static void makeRoom(Disk disk, Checkpoint described, long bytes) throws IOException {
    long lacking = bytes - disk.freeBytes();
    List<String> deleted = new ArrayList<>();
    for (String name : find(disk, described)) {
      if (lacking > 0) {
        try (DiskFile file = disk.open(name)) {
          lacking -= file.size();
        }
        disk.delete(name);
        deleted.add(name);
      }
    }
    if (!deleted.isEmpty() && deleted.getLast().startsWith(Checkpoint.TICKS)) {
      unlist(disk, deleted);
    }
  }

  /** Deletes the segments of ticks before this one, and then takes them off the checkpoint. */
  static void deleteTicksBefore(Disk disk, String first) throws IOException {
    List<String> old = before(disk.list(), Checkpoint.TICKS, first);
    for (String name : old) {
      disk.delete(name);
    }
    if (!old.isEmpty()) {
      unlist(disk, old);
    }
  }

  private static List<String> before(List<String> names, String series, String first) {
    return names.stream()
        .filter(name -> name.startsWith(series) && name.compareTo(first) < 0)
        .toList();
  }

  private static void unlist(Disk disk, List<String> ticks) throws IOException {
    Checkpoint own;
    try {
      own = Checkpoint.readOwn(disk);
    } catch (Ledger.FlawedException e) {
      return; // The copy brings another.
    }
    List<Listed> left = own.files().stream().filter(file -> !ticks.contains(file.name())).toList();
    if (left.stream().anyMatch(file -> file.name().startsWith(Checkpoint.TICKS))) {
      byte[] trimmed = new Checkpoint(own.version(), left, own.state()).encode();
      disk.writeAtomically(Checkpoint.FILE, trimmed, trimmed.length);
    }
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
