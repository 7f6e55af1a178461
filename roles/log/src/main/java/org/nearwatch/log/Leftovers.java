package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.log.Checkpoint.Listed;

/** The segments of a node that has been away, which the others have trimmed meanwhile. */
final class Leftovers {
  private Leftovers() {}

  /**
   * Deletes as few of them as leaves that many bytes free, the oldest ticks first. The disk's own
   * checkpoint stays good for as long as its newest ticks and its keys can be spared. Blocks.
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
      names.stream()
          .filter(name -> name.startsWith(series) && name.compareTo(first) < 0)
          .forEach(found::add);
    }
    return found;
  }
}
