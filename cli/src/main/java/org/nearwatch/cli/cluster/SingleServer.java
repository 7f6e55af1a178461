package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.FolderDisk;
import org.nearwatch.runtime.FolderSockets;

/** One node of each role, all in this process. See journal/single-server.md. */
final class SingleServer {
  /** A cluster's defaults would grow to 1.5 GB of heap. These are not carried to a cluster. */
  static final Settings DEFAULTS =
      Settings.DEFAULTS
          .with(Setting.RETRY_WINDOW_POSITIONS, 2_000_000)
          .with(Setting.ROUTER_RING_BYTES, 16 << 20);

  private static final String HOST = "this-machine";

  private SingleServer() {}

  static List<NodeSpec> nodes(int apiPort) {
    return Stream.of(Role.values())
        .map(
            role -> {
              String name = role.label() + "-1";
              int port = role == Role.GATEWAY ? apiPort : 0;
              return new NodeSpec(name, role, HOST, Address.ofSocket(name), port);
            })
        .toList();
  }

  /** Starts it, and returns its URL once it serves. */
  static String start(Path dir, LocalLayout layout, @Nullable String listen, @Nullable Path keysDir)
      throws IOException, InterruptedException {
    RoleHeap.share();
    ClusterFile file = describe(dir, layout, listen);
    ClusterSpec cluster = file.toSpec();
    Address api = Address.parse(Objects.requireNonNull(file.single()));
    NodeSpec front = new NodeSpec("the server", Role.GATEWAY, HOST, api, api.port());
    Keys keys = NodeCommand.keys(keysDir, front);
    FolderSockets sockets = new FolderSockets(dir);
    cluster.nodes().forEach(node -> sockets.requireShort(node.address()));
    // Before anything is written, so that a running server is left alone.
    Machine.check(List.of(front), keysDir);
    Durably.createPrivate(dir);
    try (var _ = new FolderDisk(dir.resolve(cluster.withRole(Role.GATEWAY).getFirst().name()))) {
      ClusterFile.writeJson(dir.resolve(LocalLayout.DESCRIPTION), file);
      Files.deleteIfExists(dir.resolve(CarriedSettings.RESTORED));
    }
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> NodeCommand.stop(cause));
    var home = new Wiring.Home(sockets, api.host());
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    for (NodeSpec node : cluster.nodes()) {
      Path folder = dir.resolve(node.name());
      var wiring =
          new Wiring(cluster, node, folder, keys, file.allowedOrigins(), keys == null, home);
      starts.add(wiring.startAside(NodeCommand::stop));
    }
    starts.forEach(CompletableFuture::join);
    String url = (keys == null ? "http://" : "https://") + reachable(api).authority();
    Machine.awaitHealthy(
        url, keysDir, Set.copyOf(cluster.nodes().stream().map(NodeSpec::name).toList()), () -> {});
    return url;
  }

  private static Address reachable(Address api) {
    return api.host().matches("0\\.0\\.0\\.0|::") ? new Address("127.0.0.1", api.port()) : api;
  }

  /** What no option gives is as in the last run, or else as in the backup that was restored. */
  private static ClusterFile describe(Path dir, LocalLayout layout, @Nullable String listen)
      throws IOException {
    Path description = dir.resolve(LocalLayout.DESCRIPTION);
    ClusterFile last = Files.exists(description) ? ClusterFile.readEither(description) : null;
    NodeFolders found = NodeFolders.in(dir);
    if (last == null ? found.names().contains("log-2") : last.single() == null) {
      throw new IOException(
          dir + " holds a cluster; start it without --single, or use another --dir");
    }
    Address before =
        last == null || last.single() == null
            ? new Address("127.0.0.1", ClusterFile.DEFAULT_HTTP_PORT)
            : Address.parse(last.single());
    Address api =
        new Address(
            listen == null ? before.host() : Address.bare(listen),
            Objects.requireNonNullElse(layout.port, before.port()));
    Path restored = dir.resolve(CarriedSettings.RESTORED);
    if (Files.exists(restored)) {
      layout.inherit(CarriedSettings.read(restored));
    }
    if (last != null) {
      layout.inherit(CarriedSettings.of(last));
    }
    ClusterFile file = ClusterFile.ofSingle(api, layout.settings, layout.origins);
    file.check();
    found.requireAllIn(file.toSpec());
    return file;
  }
}
