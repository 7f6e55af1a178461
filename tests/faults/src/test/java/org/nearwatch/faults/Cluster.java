package org.nearwatch.faults;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.nearwatch.faults.record.ApiJson;
import org.nearwatch.faults.record.RandomGateways;

/**
 * A cluster of real processes on loopback, started by {@code nearwatch up}. So it has a store,
 * unless its options say {@link #NO_STORE}.
 */
final class Cluster implements AutoCloseable {
  /** The first of the tests' ports. They use 500. */
  static final int PORT = Integer.getInteger("faults.port", 17_000);

  /** Groups so small that load keeps splitting them, and frequent checkpoints. */
  static final String RESTLESS =
      "--matchers 3 --set group_subscriptions=150 --set balance_floor_millicores=0"
          + " --set checkpoint_millis=2000";

  /** So little retention that whatever has been away finds the feed trimmed. */
  static final String FORGETFUL = " --set retention_bytes=200000";

  static final String SMALLEST = "--matchers 1 --routers 1 --gateways 1";

  static final String NO_STORE = " --stores 0";

  final Path dir;
  final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
  final List<URI> urls = new ArrayList<>();
  final RandomGateways gateways;
  private final Path keys;
  private final FileChannel portLock;
  private final Process up;
  private final Thread atExit = new Thread(this::strikeAll);
  private JsonNode lastStatus = MissingNode.getInstance();

  static Cluster start(String name, String options) throws Exception {
    return new Cluster(Programs.freshFolder(name), PORT, options, 256, null);
  }

  /** Starts {@code up --single}, whose nodes have no processes of their own. */
  static Cluster single(Path dir, String options) throws Exception {
    return new Cluster(dir, PORT, "--single " + options, "-Xmx512m", null);
  }

  /** Starts the package in another folder. */
  static Cluster ofRelease(Path release, String name, String options) throws Exception {
    Path dir = Programs.freshFolder(name);
    return new Cluster(
        release, dir, PORT, layout(PORT, options), "ready http", "-Xms64m -Xmx256m", null);
  }

  private static List<String> layout(int port, String options) {
    return List.of(("--port=" + port + " " + options).split(" "));
  }

  /** The cluster file of eight nodes, with no store, on the 80 ports from this one. */
  static String description(int port, String settings) {
    return """
    {"version": 1, "settings": {%s}, "nodes": [
      {"name": "gateway-1", "role": "gateway", "http_port": %d, "address": "127.0.0.1:%d"},
      {"name": "planner-1", "role": "planner", "address": "127.0.0.1:%d"},
      {"name": "router-1", "role": "router", "address": "127.0.0.1:%d"},
      {"name": "matcher-1", "role": "matcher", "address": "127.0.0.1:%d"},
      {"name": "matcher-2", "role": "matcher", "address": "127.0.0.1:%d"},
      {"name": "log-1", "role": "log", "address": "127.0.0.1:%d"},
      {"name": "log-2", "role": "log", "address": "127.0.0.1:%d"},
      {"name": "log-3", "role": "log", "address": "127.0.0.1:%d"}]}
    """
        .formatted(
            settings, port, port + 1, port + 2, port + 3, port + 4, port + 5, port + 20, port + 40,
            port + 60);
  }

  /** The cluster file of ten nodes, with a store, on the 80 ports from {@link #PORT}. */
  static String description() {
    return withStores(description(PORT, ""), PORT + 6);
  }

  /** A file of eight nodes at {@link #PORT}, with two store nodes on the next ports. */
  static String withStores(String description) {
    return withStores(description, PORT + 80);
  }

  /** The same, with the first of them on this port. */
  static String withStores(String description, int port) {
    JsonNode file = ApiJson.parse(description);
    for (int i = 1; i <= 2; i++) {
      file.withArrayProperty("nodes")
          .addObject()
          .put("name", "store-" + i)
          .put("role", "store")
          .put("address", "127.0.0.1:" + (port + i - 1));
    }
    return file.toString();
  }

  /** Starts the nodes of a cluster file, whose first port is given, and does not wait for them. */
  static Cluster described(Path dir, Path file, int port) throws Exception {
    return described(dir, file, port, "-Xms64m -Xmx256m");
  }

  /** The same, with the package in another folder. */
  static Cluster described(Path release, Path dir, Path file, int port) throws Exception {
    List<String> layout = List.of("--cluster=" + file, "--host=127.0.0.1");
    return new Cluster(release, dir, port, layout, "started [", "-Xms64m -Xmx256m", null);
  }

  static Cluster described(Path dir, Path file, int port, String jvm) throws Exception {
    List<String> layout = List.of("--cluster=" + file, "--host=127.0.0.1");
    return new Cluster(dir, port, layout, "started [", jvm, null);
  }

  Cluster(Path dir, int port, String options, int heapMib, Path keys) throws Exception {
    this(dir, port, options, "-Xms64m -Xmx" + heapMib + "m", keys);
  }

  Cluster(Path dir, int port, String options, String jvm, Path keys) throws Exception {
    this(dir, port, layout(port, options), "ready http", jvm, keys);
  }

  private Cluster(Path dir, int port, List<String> layout, String ready, String jvm, Path keys)
      throws Exception {
    this(Programs.HOME, dir, port, layout, ready, jvm, keys);
  }

  /** Waits for any other build on this machine that has the same ports. */
  private Cluster(
      Path release, Path dir, int port, List<String> layout, String ready, String jvm, Path keys)
      throws Exception {
    this.dir = dir;
    this.keys = keys;
    Path lock = Path.of(System.getProperty("java.io.tmpdir"), "nearwatch-faults-" + port + ".lock");
    portLock = FileChannel.open(lock, CREATE, WRITE);
    var _ = portLock.lock();
    // The paths of a single server's sockets must be short.
    boolean isSingle = layout.contains("--single");
    List<String> arguments = new ArrayList<>(List.of("up", "--dir=" + (isSingle ? "." : dir)));
    arguments.addAll(layout);
    if (keys != null) {
      arguments.add("--keys=" + keys);
    }
    Path output = dir.resolve("up.log");
    ProcessBuilder command = Programs.nearwatch(release, arguments).redirectOutput(output.toFile());
    command.environment().put("NEARWATCH_JAVA_OPTS", jvm);
    up = command.directory(isSingle ? dir.toFile() : null).start();
    Runtime.getRuntime().addShutdownHook(atExit);
    try {
      await("up to be ready", () -> !up.isAlive() || Files.readString(output).contains(ready));
      assertThat(output).content().contains(ready);
      if (isSingle) {
        urls.add(URI.create((keys == null ? "http" : "https") + "://127.0.0.1:" + port));
      } else {
        readManifest();
      }
      gateways = connect();
    } catch (Exception | AssertionError e) {
      stop();
      throw e;
    }
  }

  private void readManifest() throws IOException {
    JsonNode manifest = ApiJson.parse(Files.readString(dir.resolve("cluster.json")));
    for (JsonNode listing : manifest.required("nodes")) {
      nodes.add(new NodeProcess(listing));
    }
    manifest.required("gateways").forEach(url -> urls.add(URI.create(url.asText())));
  }

  /** That of {@code up} itself. */
  ProcessHandle process() {
    return up.toHandle();
  }

  RandomGateways connect() throws Exception {
    return keys == null
        ? new RandomGateways(urls, null, null)
        : new RandomGateways(urls, token(keys, "operate"), keys.resolve("ca.crt"));
  }

  static String token(Path keys, String kind) throws IOException {
    return Files.readAllLines(keys.resolve(kind + ".tokens")).getLast();
  }

  List<NodeProcess> withRole(String role) {
    return nodes.stream().filter(node -> node.role.equals(role)).toList();
  }

  NodeProcess node(String name) {
    return nodes.stream().filter(node -> node.name.equals(name)).findAny().orElseThrow();
  }

  /** The node of a role whose loss is felt most: the leader, or the one with most subscriptions. */
  NodeProcess busiest(String role) throws Exception {
    JsonNode busiest = null;
    for (JsonNode node : awaitHealthy().required("nodes")) {
      if (node.path("role").asText().equals(role)
          && (busiest == null
              || node.path("leader").asBoolean()
              || node.path("subscriptions").asLong() > busiest.path("subscriptions").asLong())) {
        busiest = node;
      }
    }
    return node(busiest.path("name").asText());
  }

  /** Repeats a call for as long as it is told to, or gets no answer. */
  HttpResponse<String> answer(String method, String path, String body) throws Exception {
    var last = new AtomicReference<HttpResponse<String>>();
    await(
        () -> "an answer to %s %s other than %s".formatted(method, path, last),
        () -> {
          last.set(gateways.call(method, path, body));
          return last.get().statusCode() != 429 && last.get().statusCode() != 503;
        });
    return last.get();
  }

  /** Repeats a call until it gets a 2xx, which may also take a node's return to the plan. */
  JsonNode insist(String method, String path, String body) throws Exception {
    String[] answer = {"nothing"};
    await(
        () -> method + " " + path + ", which got " + answer[0],
        () -> {
          var response = gateways.call(method, path, body);
          answer[0] = response.body();
          return response.statusCode() / 100 == 2;
        });
    return ApiJson.parse(answer[0]);
  }

  JsonNode awaitStatus(String what, Predicate<JsonNode> condition) throws Exception {
    await(
        () -> what + " in " + lastStatus,
        () -> {
          var answer = gateways.call("GET", "/v1/cluster", "");
          lastStatus = ApiJson.parse(answer.body());
          return answer.statusCode() == 200 && condition.test(lastStatus);
        });
    return lastStatus;
  }

  /** A node that the cluster does not list reads as one whose figures are all zero and false. */
  JsonNode awaitNode(NodeProcess node, String what, Predicate<JsonNode> condition)
      throws Exception {
    return entry(
        awaitStatus(node + " " + what, status -> condition.test(entry(status, node))), node);
  }

  void awaitDown(NodeProcess node) throws Exception {
    List<URI> own = node.role.equals("gateway") ? List.of(url(node)) : List.of();
    own.forEach(gateways::leaveOut);
    awaitNode(node, "to be missed", entry -> !entry.path("up").asBoolean());
    own.forEach(gateways::takeBack);
  }

  URI url(NodeProcess gateway) {
    return urls.get(withRole("gateway").indexOf(gateway));
  }

  /** Fails at once if a node has stopped by itself. */
  JsonNode awaitHealthy() throws Exception {
    return awaitStatus(
        "health",
        status -> {
          assertThat(nodes).as("running, with logs in %s", dir).allMatch(NodeProcess::isAlive);
          return status.path("healthy").asBoolean()
              && nodes.stream().allMatch(node -> entry(status, node).path("up").asBoolean());
        });
  }

  void drain(NodeProcess node) throws Exception {
    insist("POST", "/v1/nodes/" + node + "/drain", "");
  }

  void undrain(NodeProcess node) throws Exception {
    insist("POST", "/v1/nodes/" + node + "/undrain", "");
  }

  static JsonNode entry(JsonNode status, NodeProcess node) {
    return status
        .path("nodes")
        .valueStream()
        .filter(entry -> entry.path("name").asText().equals(node.name))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  /** Kills every node at once, and starts them again. */
  void restartAll() throws Exception {
    nodes.forEach(NodeProcess::strike);
    for (NodeProcess node : nodes) {
      node.kill();
    }
    for (NodeProcess node : nodes) {
      node.start();
    }
  }

  void strikeAll() {
    nodes.forEach(NodeProcess::strike);
    up.descendants().forEach(ProcessHandle::destroyForcibly);
    up.destroy();
  }

  @Override
  public void close() throws IOException {
    gateways.close();
    stop();
  }

  private void stop() throws IOException {
    strikeAll();
    up.onExit().join();
    try {
      for (NodeProcess node : nodes) {
        node.kill();
      }
    } catch (Exception e) {
      throw new IOException("cannot stop the cluster", e);
    }
    Runtime.getRuntime().removeShutdownHook(atExit);
    portLock.close();
  }
}
