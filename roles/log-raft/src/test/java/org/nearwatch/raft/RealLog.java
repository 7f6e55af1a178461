package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.Samples;
import org.nearwatch.log.Tail;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.testkit.Freezer;

/** Log nodes on Ratis and loopback, numbered from 0, and a record of all they acknowledged. */
final class RealLog implements Closeable {
  private static final int FIRST_PORT = Integer.getInteger("raft.port", 21_500);
  private static final int BLOCKS = Integer.getInteger("raft.blocks", 8);
  private static final int PORTS = 5 * NodeSpec.LOG_PORTS;
  private static final AtomicInteger NEXT_BLOCK = new AtomicInteger();

  /** The first ports of the blocks in use, which look free while all their nodes are stopped. */
  private static final Set<Integer> TAKEN = ConcurrentHashMap.newKeySet();

  private static final long PATIENCE_SECONDS = 90;
  private static final int PROBE_MILLIS = Integer.getInteger("raft.probe", 20);

  final ClusterSpec spec;
  volatile FeedWriter writer;
  final Map<Long, byte[]> acknowledged = new TreeMap<>();
  private final Path root;
  private final Keys keys;
  private final NodeRuntime client;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();
  private final Map<Integer, LogHost> hosts = new ConcurrentHashMap<>();
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final Map<Integer, NodeStatus> statuses = new ConcurrentHashMap<>();
  private final Map<Integer, Redial> probes = new ConcurrentHashMap<>();
  private int batches;

  RealLog(Path root, long retentionBytes, long tickMillis, Keys keys) throws IOException {
    this(root, LogHost.spec(freePorts(), retentionBytes, tickMillis), keys);
  }

  /** The other logs have three nodes. These cannot be spawned. */
  static RealLog ofFive(Path root) throws IOException {
    long tickMillis = Setting.TICK_MILLIS.defaultValue();
    return new RealLog(root, LogHost.spec(5, freePorts(), 1 << 30, tickMillis), null);
  }

  /** The nodes have these host labels, unless they are spawned. */
  static RealLog onHosts(Path root, String... hosts) throws IOException {
    ClusterSpec plain = LogHost.spec(freePorts(), 1 << 30, Setting.TICK_MILLIS.defaultValue());
    List<NodeSpec> nodes = new ArrayList<>();
    for (NodeSpec node : plain.nodes()) {
      nodes.add(new NodeSpec(node.name(), node.role(), hosts[nodes.size()], node.address(), 0));
    }
    return new RealLog(root, new ClusterSpec(nodes, plain.settings()), null);
  }

  private RealLog(Path root, ClusterSpec spec, Keys keys) throws IOException {
    this.root = root;
    this.keys = keys;
    this.spec = spec;
    client = new NodeRuntime(root.resolve("client"), keys, failures::add);
    writer = client.start(env -> new FeedWriter(env, spec.logAddresses()));
    client.start(env -> env.loop().every(PROBE_MILLIS, this::probe));
  }

  RealLog(Path root) throws IOException {
    this(root, Setting.RETENTION_BYTES.defaultValue(), Setting.TICK_MILLIS.defaultValue(), null);
  }

  /** A block below the range from which the system deals out ports. */
  private static int freePorts() throws IOException {
    for (int tries = 0; tries < BLOCKS; tries++) {
      int first = FIRST_PORT + PORTS * (NEXT_BLOCK.getAndIncrement() % BLOCKS);
      if (TAKEN.add(first)) {
        if (IntStream.range(first, first + PORTS).allMatch(RealLog::isFree)) {
          return first;
        }
        TAKEN.remove(first);
      }
    }
    throw new IOException("no block of " + PORTS + " ports is free");
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  <T> T onClient(Function<Env, T> work) {
    return client.start(work);
  }

  Path folder(int node) {
    return root.resolve("log-" + node);
  }

  Path ratisFolder(int node) {
    return folder(node).resolve("raft/" + RatisSettings.GROUP.getUuid() + "/current");
  }

  /** The files of a node's Raft log, the oldest first. */
  List<Path> segments(int node) {
    try (Stream<Path> files = Files.list(ratisFolder(node))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("log_"))
          .sorted(Comparator.comparingLong(RealLog::firstIndex))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long firstIndex(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replaceFirst("^\\D+(\\d+).*", "$1"));
  }

  LogHost host(int node) {
    return hosts.get(node);
  }

  Process process(int node) {
    return processes.get(node);
  }

  void start(int... nodes) throws IOException {
    start(spec, nodes);
  }

  /** Starts nodes with the cluster file from before the log grew. */
  void startListingThree(int... nodes) throws IOException {
    start(new ClusterSpec(spec.nodes().subList(0, 3), spec.settings()), nodes);
  }

  private void start(ClusterSpec file, int... nodes) throws IOException {
    for (int node : nodes) {
      hosts.put(node, new LogHost(file, spec.nodes().get(node), folder(node), keys, this::fail));
      watch(node);
    }
  }

  /** What {@code nearwatch recover} does to a stopped node's folder. */
  void recover(int node, Set<String> gone) throws IOException {
    try (NodeRuntime runtime = new NodeRuntime(folder(node), null, this::fail)) {
      ForcedRecovery.order(
          spec, spec.nodes().get(node), runtime.start(Env::disk), folder(node), gone);
    }
  }

  void startWithout(int node, Set<String> gone) throws IOException {
    recover(node, gone);
    start(node);
  }

  /** Starts a node as a process of its own, so that it can be frozen and killed. */
  void spawn(int node, List<String> prefix, List<String> javaOptions) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(javaOptions);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-Dorg.slf4j.simpleLogger.log.org.apache.ratis=warn");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), LogHost.class.getName()));
    Stream.of(
            spec.logAddresses().getFirst().port(),
            spec.settings().get(Setting.RETENTION_BYTES),
            spec.settings().get(Setting.TICK_MILLIS),
            node,
            folder(node))
        .forEach(argument -> command.add(argument.toString()));
    if (keys != null) {
      command.add(keys.folder().toString());
    }
    var output = ProcessBuilder.Redirect.appendTo(root.resolve("log-" + node + ".txt").toFile());
    processes.put(
        node, new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output).start());
    watch(node);
  }

  void freeze(int node) throws IOException, InterruptedException {
    Freezer.freeze(processes.get(node).pid());
    watch(node);
  }

  void thaw(int node) throws IOException, InterruptedException {
    Freezer.thaw(processes.get(node).pid());
    watch(node);
  }

  /** Stops nodes side by side. */
  void stop(int... nodes) {
    List<CompletableFuture<Void>> stopping = new ArrayList<>();
    for (int node : nodes) {
      stopping.add(CompletableFuture.runAsync(() -> stopOne(node), Thread::startVirtualThread));
    }
    stopping.forEach(CompletableFuture::join);
  }

  private void stopOne(int node) {
    Process process = processes.remove(node);
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
    try (var _ = hosts.remove(node)) {
      onClient(_ -> forget(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies the disk of a node that is stopped or frozen. */
  Path copyDisk(int node) throws IOException {
    Path copy = Files.createTempDirectory(root, "copy").resolve("disk");
    try (Stream<Path> files = Files.walk(folder(node))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(folder(node).relativize(file)));
      }
    }
    return copy;
  }

  void wipe(int node) throws IOException {
    FileUtils.deleteFully(folder(node));
  }

  void restore(int node, Path copy) throws IOException {
    wipe(node);
    Files.move(copy, folder(node));
  }

  /** A figure of a node's latest status, or -1. */
  long figure(int node, String name) {
    return (long) exactFigure(node, name);
  }

  double exactFigure(int node, String name) {
    NodeStatus status = statuses.get(node);
    return status == null ? -1 : status.figures().get(name);
  }

  boolean isReady(int node) {
    NodeStatus status = statuses.get(node);
    return status != null && status.ready();
  }

  boolean leads(int node) {
    NodeStatus status = statuses.get(node);
    return status != null && status.leader();
  }

  /** Waits for such an answer from a node, as one that is starting would. Once for each log. */
  Answer ask(int node, Predicate<Answer> wanted) {
    CompletableFuture<Answer> first = new CompletableFuture<>();
    NodeSpec asked = spec.nodes().get(node);
    Members.Listener listener =
        new Members.Listener() {
          @Override
          public void asked(Members.Question question, Consumer<Answer> reply) {}

          @Override
          public void answered(Answer answer, Answer before, long silenceMillis) {
            if (wanted.test(answer)) {
              first.complete(answer);
            }
          }
        };
    var question = new Members.Question(Standing.EMPTY, LogPoint.NONE, false, asked.address());
    onClient(
        env -> {
          Members members = new Members(env, List.of(asked), listener);
          return env.loop().every(PROBE_MILLIS, () -> members.ask(question));
        });
    await("an answer", first::isDone);
    return first.join();
  }

  /** What a node says is wrong with it. */
  List<String> troubles(int node) {
    return statuses.get(node).troubles().stream().map(Trouble::words).toList();
  }

  /** Waits until a node reports a trouble with these words, and returns it. */
  String awaitTrouble(int node, String words) {
    String[] found = new String[1];
    await(
        "a trouble with " + words,
        () -> {
          List<String> all = statuses.containsKey(node) ? troubles(node) : List.of();
          found[0] = all.stream().filter(each -> each.contains(words)).findAny().orElse(null);
          return found[0] != null;
        });
    return found[0];
  }

  /** Waits until these nodes are ready and just one of them leads, and returns that one. */
  int awaitReady(int... nodes) {
    int[] leader = new int[1];
    await(
        "nodes to be ready",
        () -> {
          Map<Integer, NodeStatus> now = Map.copyOf(statuses);
          if (!IntStream.of(nodes).allMatch(n -> now.containsKey(n) && now.get(n).ready())) {
            return false;
          }
          int[] leaders = IntStream.of(nodes).filter(n -> now.get(n).leader()).toArray();
          leader[0] = leaders.length == 1 ? leaders[0] : -1;
          return leader[0] >= 0;
        });
    return leader[0];
  }

  /**
   * Waits for the leader of three, and stops the election timers, which a busy machine would set
   * off. The lead then moves only if it is handed over or given up.
   */
  int pinLeader() {
    int[] leader = new int[1];
    await(
        "the timers to stop",
        () -> {
          leader[0] = awaitReady(0, 1, 2);
          try {
            long term = new Innards(host(leader[0])).term();
            boolean pinned = true;
            for (int after = 2; after >= 0; after--) {
              pinned &= new Innards(host((leader[0] + after) % 3)).ignoreSilence(after == 0, term);
            }
            return pinned;
          } catch (ReflectiveOperationException e) {
            throw RatisInternals.changed(e);
          }
        });
    return leader[0];
  }

  void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(failures).isEmpty();
      if (System.nanoTime() > deadline) {
        throw new AssertionError("waited in vain for " + what + ": " + statuses);
      }
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** Done once a node has failed. */
  CompletableFuture<Throwable> whenFailed() {
    return firstFailure.copy();
  }

  /** Waits for a failure, which would end a node's process, and stops the given node. */
  Throwable awaitFailureOf(int node) {
    firstFailure.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    stop(node);
    assertThat(failures)
        .extracting(Throwable::getMessage)
        .containsOnly(firstFailure.join().getMessage());
    failures.clear();
    return firstFailure.join();
  }

  private void fail(Throwable cause) {
    failures.add(cause);
    firstFailure.complete(cause);
  }

  /** For a new cluster at the same addresses, whose positions the old writer would not take. */
  void startAfresh() {
    acknowledged.clear();
    writer =
        onClient(
            env -> {
              writer.close();
              return new FeedWriter(env, spec.logAddresses());
            });
  }

  /** Tries once, and notes what is acknowledged. */
  List<Outcome> tryWrite(List<Write> writes) {
    CompletableFuture<List<Outcome>> answer = new CompletableFuture<>();
    onClient(_ -> writer.append(writes, answer::complete));
    await("an answer", answer::isDone);
    List<Outcome> outcomes = answer.join();
    for (int i = 0; i < writes.size(); i++) {
      if (outcomes.get(i).isInFeed()) {
        byte[] record = writes.get(i).record();
        byte[] earlier = acknowledged.put(outcomes.get(i).position(), record);
        assertThat(earlier).as("what had this position").isIn(null, record);
      }
    }
    return outcomes;
  }

  /** Writes new posts until they are acknowledged, and returns the last position. */
  long write(int count) {
    List<Write> writes = Samples.posts("batch " + batches++ + " post ", count);
    await("a write", () -> tryWrite(writes).stream().allMatch(Outcome::isInFeed));
    return tryWrite(writes.subList(count - 1, count)).getFirst().position();
  }

  /** The same without a retry after them, so that they are the log's last entry with writes. */
  long writeOnce(int count) {
    List<Write> writes = Samples.posts("batch " + batches++ + " post ", count);
    await("a write", () -> tryWrite(writes).stream().allMatch(Outcome::isInFeed));
    return Collections.max(acknowledged.keySet());
  }

  /** What one node has from {@code after} through {@code through}. */
  Tail read(int node, long after, long through) {
    Tail tail = onClient(env -> new Tail(env, List.of(spec.logAddresses().get(node)), after));
    await("the feed", () -> tail.position >= through || tail.trimmedTo >= 0);
    onClient(
        _ -> {
          tail.reader.close();
          return tail;
        });
    return tail;
  }

  /** Each node must have every acknowledged write past {@code after}, where it was promised. */
  void assertNothingLost(long after, int... nodes) {
    long end = write(1);
    for (int node : nodes) {
      Map<Long, byte[]> found = read(node, after, end).records;
      List<Long> lost =
          acknowledged.keySet().stream()
              .filter(at -> at > after && !Arrays.equals(found.get(at), acknowledged.get(at)))
              .toList();
      assertThat(lost.size()).as("acknowledged writes that node %d lacks", node).isZero();
    }
  }

  @Override
  public void close() throws IOException {
    List<Throwable> before = List.copyOf(failures);
    try {
      stop(IntStream.range(0, spec.nodes().size()).toArray());
      client.close();
    } finally {
      TAKEN.remove(spec.logAddresses().getFirst().port());
    }
    assertThat(before).isEmpty();
  }

  private void watch(int node) {
    onClient(
        env -> {
          forget(node);
          return probes.put(
              node,
              new Redial(
                  env,
                  () -> spec.logAddresses().get(node),
                  LogHost.STATUS,
                  (_, message) -> statuses.put(node, NodeStatus.read(message))));
        });
  }

  private NodeStatus forget(int node) {
    Redial probe = probes.remove(node);
    if (probe != null) {
      probe.close();
    }
    return statuses.remove(node);
  }

  private void probe() {
    probes.values().forEach(probe -> probe.send(new WireWriter().u8(0)));
  }
}
