package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;

/** The folders of nodes that {@code up} finds in its own, by the nodes' names. */
record NodeFolders(Path dir, List<String> names) {
  /** Throws if a restore into any of them was cut short. */
  static NodeFolders in(Path dir) throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> entries = Files.notExists(dir) ? Stream.empty() : Files.list(dir)) {
      for (Path folder : entries.sorted().toList()) {
        RestoreCommand.requireFinished(folder);
        if (Files.isDirectory(folder.resolve(BackupManifest.FILES))
            && !Files.exists(folder.resolve(BackupManifest.FILE))) {
          names.add(folder.getFileName().toString());
        }
      }
    }
    return new NodeFolders(dir, names);
  }

  boolean hasAnyOf(List<NodeSpec> nodes) {
    return nodes.stream().anyMatch(node -> names.contains(node.name()));
  }

  /** A cluster that starts beside data which it leaves out would look sound, and be empty. */
  void requireAllIn(ClusterSpec cluster) throws IOException {
    List<String> strays = new ArrayList<>(names);
    cluster.nodes().forEach(node -> strays.remove(node.name()));
    if (!strays.isEmpty()) {
      throw new IOException(
          ("%s has the data of %s, which this cluster would leave out. Give options or a --cluster"
                  + " file that include them, move their folders away, or use another --dir")
              .formatted(dir, String.join(", ", strays)));
    }
  }
}
