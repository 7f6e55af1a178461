package org.nearwatch.raft;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.runtime.ProcessFigures;
import org.slf4j.LoggerFactory;

/** One real log node, in the test's process or in one of its own. It tells its status on demand. */
final class LogHost implements Closeable {
  static final Format STATUS = new Format("test-status", 1);

  final Mishaps mishaps = new Mishaps();

  private final NodeRuntime runtime;
  private final RaftLogNode node;
  private final AtomicBoolean refusesAppends = new AtomicBoolean();
  private final AtomicLong mostFreeBytes = new AtomicLong(Long.MAX_VALUE);

  LogHost(ClusterSpec spec, NodeSpec self, Path folder, Keys keys, Consumer<Throwable> fatal)
      throws IOException {
    runtime = new NodeRuntime(folder, keys, fatal);
    node =
        runtime.start(
            env -> {
              RaftLogNode started =
                  RaftLogNode.start(withFaults(mishaps.wrap(env)), spec, self, folder, keys);
              Node timed = new ProcessFigures(started, env.loop(), folder, true);
              env.network().serve(STATUS, _ -> (link, _) -> tell(link, self, timed));
              PresenceReporter.start(env, spec, self, started);
              return started;
            });
    runtime.listen(new InetSocketAddress(self.address().host(), self.address().port()));
  }

  /** Makes the feed's files, though not Ratis's, fail as on a full disk. */
  void setRefusesAppends(boolean refuses) {
    refusesAppends.set(refuses);
  }

  /** Has the disk claim no more room than this, though it takes all writes. */
  void setFreeBytes(long bytes) {
    mostFreeBytes.set(bytes);
  }

  private Env withFaults(Env env) {
    return env.with(new RefusingDisk(env.disk(), refusesAppends::get, mostFreeBytes::get));
  }

  private static void tell(Link link, NodeSpec self, Node node) {
    NodeStatus.Builder status = new NodeStatus.Builder(self);
    node.report(status);
    WireWriter out = new WireWriter();
    status.build().write(out);
    link.send(out);
  }

  static ClusterSpec spec(int firstPort, long retentionBytes, long tickMillis) {
    return spec(3, firstPort, retentionBytes, tickMillis);
  }

  static ClusterSpec spec(int count, int firstPort, long retentionBytes, long tickMillis) {
    List<NodeSpec> nodes =
        IntStream.range(0, count)
            .mapToObj(
                i -> {
                  Address address = new Address("127.0.0.1", firstPort + i * NodeSpec.LOG_PORTS);
                  return new NodeSpec("log-" + i, Role.LOG, "here", address, 0);
                })
            .toList();
    return new ClusterSpec(
        nodes,
        Settings.DEFAULTS
            .with(Setting.RETENTION_BYTES, retentionBytes)
            .with(Setting.TICK_MILLIS, tickMillis));
  }

  @Override
  public void close() throws IOException {
    try (runtime) {
      node.close();
    }
  }

  /** Takes the first port, the retention, the tick, the node's number, its folder and any keys. */
  public static void main(String[] args) throws IOException {
    ClusterSpec spec =
        spec(Integer.parseInt(args[0]), Long.parseLong(args[1]), Long.parseLong(args[2]));
    NodeSpec self = spec.nodes().get(Integer.parseInt(args[3]));
    Keys keys = args.length > 5 ? new Keys(Path.of(args[5])) : null;
    var _ = new LogHost(spec, self, Path.of(args[4]), keys, LogHost::die);
    // The pipe ends when the test's process does, however that happens.
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  private static void die(Throwable cause) {
    LoggerFactory.getLogger(LogHost.class).error("the node has failed", cause);
    Runtime.getRuntime().halt(1);
  }
}
