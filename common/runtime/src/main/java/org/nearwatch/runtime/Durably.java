package org.nearwatch.runtime;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/** Work on files outside a node's {@code Disk} that a power cut must not undo. */
public final class Durably {
  private Durably() {}

  /** Syncs a file's bytes, or a folder's names. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }

  /** Makes a folder, and those above it that are missing. */
  public static Path createDirectories(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createDirectories(parent(folder));
      try {
        Files.createDirectories(folder);
      } catch (FileAlreadyExistsException e) {
        // It says so too of a folder at which the disk fails to look. This names that failure.
        if (!Files.readAttributes(folder, BasicFileAttributes.class).isDirectory()) {
          throw e;
        }
      }
      sync(parent(folder));
    }
    return folder;
  }

  /** Replaces a file in one step, so that neither a reader nor a power cut finds half of it. */
  public static void replace(Path file, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".tmp");
    sync(Files.writeString(draft, text));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(parent(file));
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
