package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.io.Address;
import org.nearwatch.gateway.access.Certificates;
import org.nearwatch.gateway.access.TokenFile;
import org.nearwatch.runtime.Durably;

/** Starts the nodes of one machine, which stop when this process does. */
final class Machine {
  /** Longer than an ordinary start, which should print no complaint. */
  private static final Duration COMPLAIN_AFTER = Duration.ofSeconds(30);

  private static final Pattern MANIFEST = Pattern.compile("\"gateways\"\\s*:");

  /** The content of {@code cluster.json}. */
  record Manifest(List<String> gateways, List<NodeProcesses.Listing> nodes) {}

  private Machine() {}

  /** Starts a whole cluster on loopback, and returns its gateways' URLs once it serves. */
  static List<String> startLocal(Path dir, LocalLayout layout, @Nullable Path keys)
      throws IOException, InterruptedException {
    Path description = dir.resolve(LocalLayout.DESCRIPTION);
    ClusterFile file = layout.describeFor(dir);
    ClusterSpec cluster = file.toSpec();
    check(cluster.nodes(), keys);
    Durably.createPrivate(dir);
    ClusterFile.writeJson(description, file);
    Files.deleteIfExists(dir.resolve(CarriedSettings.RESTORED));
    NodeProcesses processes =
        start(dir, description, cluster, cluster.nodes(), keys, /* isTrial= */ keys == null);
    System.err.println(
        cluster.withRole(Role.MATCHER).size() == 1
            ? "With one matcher, each group has a single copy."
            : "All nodes share this machine, so a group's copies are only in separate processes.");
    List<String> urls = urls(cluster, keys);
    for (String url : urls) {
      awaitHealthy(url, keys, processes);
    }
    return urls;
  }

  /** Starts the nodes that a description puts on a host, and returns their names. */
  static List<String> startShare(Path dir, Path description, String host, @Nullable Path keys)
      throws IOException {
    ClusterSpec cluster = ClusterFile.read(description).toSpec();
    List<NodeSpec> share = cluster.nodes().stream().filter(n -> n.host().equals(host)).toList();
    if (share.isEmpty()) {
      throw new IllegalArgumentException(description + " has no node on the host " + host);
    }
    NodeFolders found = NodeFolders.in(dir);
    if (!found.hasAnyOf(share)) {
      found.requireAllIn(cluster);
    }
    share.forEach(node -> OwnAddress.HERE.check(node, cluster.nodes()));
    check(share, keys);
    start(dir, description, cluster, share, keys, /* isTrial= */ false);
    return share.stream().map(NodeSpec::name).toList();
  }

  /** Fails before anything is written or started, so that a running cluster is left alone. */
  static void check(List<NodeSpec> nodes, @Nullable Path keys) throws IOException {
    for (NodeSpec node : nodes) {
      NodeCommand.keys(keys, node);
      InetAddress host = InetAddress.getByName(node.address().host());
      for (int port : new int[] {node.httpPort(), node.address().port()}) {
        try (var _ = new ServerSocket(port, 1, host)) {
          // It is free. A node without an API has the port 0, which always is.
        } catch (IOException e) {
          throw new IOException(
              "%s cannot listen on %s:%d (%s). Is a cluster running already?"
                  .formatted(node.name(), node.address().host(), port, e.getMessage()),
              e);
        }
      }
    }
  }

  private static NodeProcesses start(
      Path dir,
      Path description,
      ClusterSpec cluster,
      List<NodeSpec> nodes,
      @Nullable Path keys,
      boolean isTrial)
      throws IOException {
    NodeProcesses processes = new NodeProcesses(dir, description, keys, isTrial);
    Runtime.getRuntime().addShutdownHook(new Thread(processes::stop));
    processes.start(nodes);
    list(dir, new Manifest(urls(cluster, keys), processes.listings()));
    return processes;
  }

  /** Operators give their cluster files the same name, so it replaces only a list of its own. */
  static void list(Path dir, Manifest manifest) throws IOException {
    Path file = dir.resolve("cluster.json");
    String old = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    if (old.isBlank() || MANIFEST.matcher(old).find()) {
      ClusterFile.writeJson(file, manifest);
    } else {
      System.err.println(file + " is left as it is, so the nodes' processes are not listed there.");
    }
  }

  private static List<String> urls(ClusterSpec cluster, @Nullable Path keys) {
    String scheme = keys == null ? "http://" : "https://";
    return cluster.withRole(Role.GATEWAY).stream()
        .map(
            gateway ->
                scheme + new Address(gateway.address().host(), gateway.httpPort()).authority())
        .toList();
  }

  static void awaitHealthy(String url, @Nullable Path keysDir, NodeProcesses processes)
      throws IOException, InterruptedException {
    Set<String> own =
        processes.listings().stream().map(NodeProcesses.Listing::name).collect(toSet());
    awaitHealthy(url, keysDir, own, processes::requireAlive);
  }

  /** Throws if a node has ended. */
  interface LifeCheck {
    void run() throws IOException;
  }

  static void awaitHealthy(String url, @Nullable Path keysDir, Set<String> own, LifeCheck life)
      throws IOException, InterruptedException {
    Nearwatch.Builder settings = Nearwatch.at(url).patience(Duration.ZERO);
    boolean mayAsk = true;
    if (keysDir != null) {
      Keys keys = new Keys(keysDir);
      Optional<String> token = TokenFile.read(keys.tokens("operate")).stream().findFirst();
      token.ifPresent(settings::token);
      mayAsk = token.isPresent();
      // It may be from any authority, and need not name this machine's address.
      settings.tls(PinnedCertificate.context(Certificates.read(keys.apiCertificate())));
    }
    try (Nearwatch client = settings.connect()) {
      long complainAt = System.nanoTime() + COMPLAIN_AFTER.toNanos();
      for (String problem = problem(client, own, mayAsk);
          problem != null;
          problem = problem(client, own, mayAsk)) {
        life.run();
        if (System.nanoTime() - complainAt > 0) {
          System.err.println("still waiting: " + problem);
          complainAt += COMPLAIN_AFTER.toNanos();
        }
        Thread.sleep(100);
      }
    }
  }

  /** With no operator's token it may not ask for the status, and goes by the gateway alone. */
  private static @Nullable String problem(Nearwatch client, Set<String> own, boolean mayAsk)
      throws InterruptedException {
    try {
      if (!mayAsk) {
        var _ = client.call("GET", "/readyz");
        return null;
      }
      JsonNode cluster = client.call("GET", "/v1/cluster");
      if (hasOnlyLastingProblems(cluster)) {
        cluster.path("problems").forEach(problem -> System.err.println(problem.asText()));
        return null;
      }
      return cluster.path("healthy").asBoolean() || lacksOnlyOthersNodes(cluster, own)
          ? null
          : String.join(
              "; ", cluster.path("problems").valueStream().map(JsonNode::asText).toList());
    } catch (NearwatchException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** Reads and posts then work, and waiting brings back neither lost history nor room. */
  static boolean hasOnlyLastingProblems(JsonNode cluster) {
    List<JsonNode> nodes = cluster.path("nodes").valueStream().toList();
    JsonNode problems = cluster.path("problems");
    long ofRoom = problems.valueStream().filter(p -> p.asText().contains(Room.NONE_LEFT)).count();
    int ofHistory = nodes.stream().anyMatch(node -> node.path("lost_history").asInt() > 0) ? 1 : 0;
    return !problems.isEmpty()
        && problems.size() == ofRoom + ofHistory
        && nodes.stream().allMatch(node -> node.path("ready").asBoolean());
  }

  /** A node that joined by its own options is not this command's to start, or to wait for. */
  private static boolean lacksOnlyOthersNodes(JsonNode cluster, Set<String> own) {
    List<JsonNode> nodes = cluster.path("nodes").valueStream().toList();
    List<JsonNode> unready =
        nodes.stream().filter(node -> !node.path("ready").asBoolean()).toList();
    return !unready.isEmpty()
        && unready.stream()
            .noneMatch(
                node -> node.path("up").asBoolean() || own.contains(node.path("name").asText()));
  }
}
