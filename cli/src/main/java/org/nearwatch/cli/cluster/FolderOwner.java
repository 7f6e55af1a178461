package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a node out of another's folder, whose data it would replace with its own. The owner is in
 * the name of an empty file, which cannot be torn and needs no room.
 */
final class FolderOwner {
  private static final String PREFIX = "owner-";

  private FolderOwner() {}

  /**
   * Marks the folder as this node's, or throws if it is another's. Says whether it was nobody's.
   */
  static boolean claim(Path folder, String node) throws IOException {
    // Files.exists would take a disk's error for a no.
    List<String> owners = new ArrayList<>();
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(folder, PREFIX + "*")) {
      marks.forEach(mark -> owners.add(mark.getFileName().toString().substring(PREFIX.length())));
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    if (owners.isEmpty()) {
      Files.createFile(folder.resolve(PREFIX + node));
    } else if (!owners.contains(node)) {
      throw new IOException(
          "%s holds the data of %s; give %s a --dir of its own"
              .formatted(folder, owners.getFirst(), node));
    }
    return owners.isEmpty();
  }
}
