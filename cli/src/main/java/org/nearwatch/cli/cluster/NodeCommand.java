package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.runtime.NodeRuntime;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code nearwatch node}. */
@Command(
    name = "node",
    sortOptions = false,
    description = {
      "Run one node, described by a cluster file or by options.",
      "A node that is not in the file joins with --role and --address."
    })
public final class NodeCommand implements Callable<Integer> {
  /** The usual status for an internal error, {@code EX_SOFTWARE}. */
  private static final int BROKEN_INVARIANT = 70;

  @Option(names = "--name", required = true, description = "This node's name.")
  String name;

  @Option(names = "--dir", required = true, description = "The folder for its data.")
  Path dir;

  @Option(names = "--cluster", paramLabel = "FILE", description = "The cluster's description.")
  @Nullable Path clusterFile;

  @Option(names = "--keys", paramLabel = "DIR", description = "From `keys`; needed off loopback.")
  @Nullable Path keysDir;

  @Option(names = "--role", description = "log, gateway, router, matcher, planner or store.")
  @Nullable String role;

  @Option(names = "--address", paramLabel = "HOST:PORT", description = "Where others reach it.")
  @Nullable String address;

  @Option(names = "--zone", description = "A label shared by hosts that may fail together.")
  @Nullable String zone;

  @Option(names = "--host", description = "A label shared by the nodes of one machine.")
  @Nullable String host;

  @Option(
      names = "--http-port",
      description = "A gateway's API port (7700), or another's for probes.")
  @Nullable Integer httpPort;

  @Option(
      names = "--await-address",
      paramLabel = "SECONDS",
      description = "Wait so long for its host name to mean this machine (0).")
  int awaitAddressSeconds;

  @Option(
      names = "--log",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "All the log nodes, if there is no file. It then takes their settings.")
  Map<String, String> logs = new LinkedHashMap<>();

  /**
   * {@code up} gives it to the gateways of a cluster that has no file of the user's, and no keys.
   */
  @Option(names = "--trial", hidden = true)
  boolean isTrial;

  @Option(names = "--without", hidden = true, arity = "0..1")
  @Nullable String without;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (without != null) {
      throw new IllegalArgumentException(
          "`node` takes no --without: remove it. To go on without log nodes that are gone for good,"
              + " run `nearwatch recover` once on this node's folder");
    }
    NodeRuntime.forgetAddressesSoon();
    ClusterFile file = describe();
    ClusterSpec cluster = file.toSpec();
    NodeSpec self =
        cluster.nodes().stream()
            .filter(node -> node.name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the cluster has no node \"%s\"; give --role and --address to join"
                            .formatted(name)));
    if (awaitAddressSeconds > 0) {
      OwnAddress.HERE.await(self, Duration.ofSeconds(awaitAddressSeconds));
    }
    OwnAddress.HERE.check(self, cluster.nodes());
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> stop(cause));
    Keys keys = keys(keysDir, self);
    if (clusterFile == null) {
      cluster = new ClusterSpec(cluster.nodes(), LogSettings.await(cluster, self, dir, keys));
    }
    new Wiring(cluster, self, dir, keys, file.allowedOrigins(), isTrial, null)
        .start(NodeCommand::stop, null);
    // Every other end halts, and has given its reason.
    Runtime.getRuntime().addShutdownHook(new Thread(NodeCommand::saySignalled));
    new CountDownLatch(1).await();
    return 0;
  }

  private ClusterFile describe() throws IOException {
    if ((clusterFile == null) == logs.isEmpty()) {
      throw new IllegalArgumentException("give either --cluster or --log");
    }
    ClusterFile file =
        clusterFile == null
            ? new ClusterFile(List.of(), Map.of(), List.of())
            : ClusterFile.read(clusterFile);
    List<ClusterFile.Entry> nodes = new ArrayList<>(file.entries());
    logs.forEach((log, at) -> nodes.add(new ClusterFile.Entry(log, "log", at, null, null, null)));
    if (role != null || address != null) {
      nodes.removeIf(entry -> name.equals(entry.name()));
      nodes.add(new ClusterFile.Entry(name, role, address, null, null, null));
    }
    nodes.replaceAll(entry -> name.equals(entry.name()) ? withOptions(entry) : entry);
    ClusterFile whole = new ClusterFile(nodes, file.givenSettings(), file.allowedOrigins());
    whole.check();
    return whole;
  }

  private ClusterFile.Entry withOptions(ClusterFile.Entry listed) {
    return new ClusterFile.Entry(
        name,
        listed.role(),
        listed.address(),
        zone == null ? listed.zone() : zone,
        host == null ? listed.host() : host,
        httpPort == null ? listed.httpPort() : httpPort);
  }

  /** The keys for a node, which it may lack only on loopback. */
  static @Nullable Keys keys(@Nullable Path folder, NodeSpec node) throws IOException {
    if (folder != null) {
      Keys keys = new Keys(folder);
      var needed =
          new ArrayList<>(List.of(keys.authority(), keys.nodeCertificate(), keys.nodeKey()));
      if (node.role() == Role.GATEWAY) {
        needed.addAll(List.of(keys.apiCertificate(), keys.apiKey()));
      }
      for (Path file : needed) {
        if (!Files.isReadable(file)) {
          throw new IOException(
              Files.notExists(file)
                  ? file + " does not exist; `nearwatch keys` makes such a folder"
                  : "no permission for " + file + "; the folder must belong to the node's user");
        }
      }
      return keys;
    }
    if (!InetAddress.getByName(node.address().host()).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "%s will not listen on %s without --keys; make them with `nearwatch keys`"
              .formatted(node.name(), node.address().host()));
    }
    return null;
  }

  private static void saySignalled() {
    LoggerFactory.getLogger(NodeCommand.class).info("stopping: the process got TERM, INT or HUP");
  }

  /** Late results are allowed and wrong ones are not, so nothing runs on after a surprise. */
  static void stop(Throwable cause) {
    LoggerFactory.getLogger(NodeCommand.class).error("stopping: {}", cause.getMessage(), cause);
    Runtime.getRuntime().halt(BROKEN_INVARIANT);
  }
}
