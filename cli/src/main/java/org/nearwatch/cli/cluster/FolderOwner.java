package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps a node out of another's folder, whose data it would replace with its own. The owner is in
 * the name of an empty file, which cannot be torn and needs no room.
 */
final class FolderOwner {
  private static final String PREFIX = "owner-";

  private FolderOwner() {}

  /** Marks the folder as this node's, or throws if it is another's. */
  static void claim(Path folder, String node) throws IOException {
    Path own = folder.resolve(PREFIX + node);
    if (Files.exists(own)) {
      return;
    }
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(folder, PREFIX + "*")) {
      var found = marks.iterator();
      if (found.hasNext()) {
        String owner = found.next().getFileName().toString().substring(PREFIX.length());
        throw new IOException(
            "%s holds the data of %s; give %s a --dir of its own".formatted(folder, owner, node));
      }
    }
    Files.createFile(own);
  }
}
