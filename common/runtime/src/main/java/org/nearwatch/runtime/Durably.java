package org.nearwatch.runtime;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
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
      create(folder);
    }
    return folder;
  }

  /** The same, but if the folder itself is new, it is for its owner alone. */
  public static Path createPrivate(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createDirectories(parent(folder));
      create(folder, OwnerOnly.FOLDER);
    }
    return folder;
  }

  private static void create(Path folder, FileAttribute<?>... mode) throws IOException {
    try {
      Files.createDirectories(folder, mode);
    } catch (FileAlreadyExistsException e) {
      // It says so too of a folder at which the disk fails to look. This names that failure.
      if (!Files.readAttributes(folder, BasicFileAttributes.class).isDirectory()) {
        throw e;
      }
    }
    sync(parent(folder));
  }

  /**
   * Replaces a file in one step, so that neither a reader nor a power cut finds half of it. Only
   * its owner can read it.
   */
  public static void replace(Path file, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(draft);
    sync(Files.writeString(Files.createFile(draft, OwnerOnly.FILE), text));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(parent(file));
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
