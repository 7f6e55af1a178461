package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.LevelMark;
import org.nearwatch.runtime.OwnerOnly;

/**
 * What a restore puts into one node's folder.
 *
 * @param source where each file to be copied is
 * @param copied their checksums, by name
 * @param made the other files, by name
 * @param level the format level of the backup
 */
record RestoredFolder(
    Path folder,
    Function<String, Path> source,
    Map<String, Long> copied,
    Map<String, byte[]> made,
    int level) {
  /** The files get their real folders only once all nodes' are there. */
  private static final String DRAFT = "restoring";

  static boolean isUnfinished(Path folder) {
    return Files.exists(folder.resolve(DRAFT));
  }

  static void requireEmpty(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> present = Files.list(folder)) {
        if (present.anyMatch(
            entry ->
                !entry.endsWith(DRAFT)
                    && !entry.endsWith("lost+found")
                    && !(isUnfinished(folder) && LevelMark.isMark(entry)))) {
          throw new IOException(folder + " is not empty; move it aside, or give another --dir");
        }
      }
    }
  }

  /** From now on no node starts on the folder, until it is finished. */
  static void begin(Path folder) throws IOException {
    OwnerOnly.folder(Durably.createPrivate(folder).resolve(DRAFT));
  }

  /** Whether a run that was cut short has finished this folder, and no node has changed it. */
  boolean isUntouched() throws IOException {
    Path files = folder.resolve(BackupManifest.FILES);
    String[] present = files.toFile().list();
    if (present == null || present.length != copied.size() + made.size()) {
      return false;
    }
    for (String name : present) {
      Path file = files.resolve(name);
      boolean same =
          copied.containsKey(name)
              ? Objects.equals(copied.get(name), BackupManifest.checksum(file))
              : Arrays.equals(made.get(name), Files.readAllBytes(file));
      if (!same) {
        return false;
      }
    }
    return true;
  }

  void fill() throws IOException {
    Path draft = folder.resolve(DRAFT);
    FileUtils.cleanDirectory(draft.toFile());
    for (var each : copied.entrySet()) {
      Path from = source.apply(each.getKey());
      Path to = draft.resolve(each.getKey());
      try (OutputStream out = Files.newOutputStream(to)) {
        if (each.getValue() != BackupManifest.copy(from, out)) {
          throw BackupManifest.damaged(from);
        }
      }
      Durably.sync(to);
    }
    for (var each : made.entrySet()) {
      Durably.sync(Files.write(draft.resolve(each.getKey()), each.getValue()));
    }
    Durably.sync(draft);
  }

  void finish() throws IOException {
    LevelMark.write(folder, level);
    Files.move(
        folder.resolve(DRAFT),
        folder.resolve(BackupManifest.FILES),
        StandardCopyOption.ATOMIC_MOVE);
    FolderOwner.claim(folder, folder.getFileName().toString());
    Durably.sync(folder);
  }
}
