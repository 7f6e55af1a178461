package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.runtime.FolderSockets;
import picocli.CommandLine.Option;

/** The options of a command that copies a running cluster from its nodes. */
final class CopyOptions {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster's description (${DEFAULT-VALUE}).")
  Path clusterFile = Path.of(".nearwatch", "description.json");

  @Option(names = "--keys", paramLabel = "DIR", description = "The nodes' keys, if they have any.")
  @Nullable Path keysDir;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Give up after so long without progress (${DEFAULT-VALUE}).")
  int timeoutSeconds = 300;

  @Nullable Keys keys(ClusterSpec cluster) throws IOException {
    return NodeCommand.keys(keysDir, cluster.withRole(Role.LOG).getFirst());
  }

  /** Those of the single server whose folder the description is in. */
  FolderSockets sockets(ClusterSpec server) {
    var sockets = new FolderSockets(clusterFile.resolveSibling(""));
    server.nodes().forEach(node -> sockets.requireShort(node.address()));
    return sockets;
  }

  long timeoutMillis() {
    return timeoutSeconds * 1000L;
  }
}
