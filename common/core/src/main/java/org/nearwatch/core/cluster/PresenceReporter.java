package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Sends a node's status to every log node, twice a second, and hears which of them are up. */
public final class PresenceReporter {
  /**
   * Several reports fit in the silence that marks a node as down, so one late report is harmless.
   */
  private static final long PERIOD_MILLIS = 500;

  private PresenceReporter() {}

  /** How many log nodes a node's cluster file has, or the greatest number if it does not say. */
  public static int logNodesListed(NodeStatus status) {
    return (int) status.get(Signal.LOG_NODES_LISTED, Double.MAX_VALUE);
  }

  public static void start(Env env, ClusterSpec cluster, NodeSpec self, Node node) {
    start(env, cluster, self, node, _ -> {}, _ -> {});
  }

  /** {@code hungUp} hears of each log node that takes a link and soon closes it. */
  static void start(
      Env env,
      ClusterSpec cluster,
      NodeSpec self,
      Node node,
      Consumer<List<NodeSpec>> logsUp,
      Consumer<Address> hungUp) {
    List<Redial> boards = new ArrayList<>();
    for (Address log : cluster.logAddresses()) {
      Line line = new Line(env.loop(), logsUp, () -> hungUp.accept(log));
      boards.add(new Redial(env, () -> log, PresenceBoard.REPORTS, line));
    }
    env.loop().every(PERIOD_MILLIS, () -> send(env, self, node, boards));
  }

  private static void send(Env env, NodeSpec self, Node node, List<Redial> boards) {
    NodeStatus.Builder status = new NodeStatus.Builder(self).newestLevel(env.level().newest());
    node.report(
        status
            .figure(Signal.CLOCK_MILLIS, env.loop().wallMillis())
            .figure(Signal.LOG_NODES_LISTED, boards.size()));
    WireWriter message = new WireWriter(512);
    status.build().write(message);
    boards.stream().filter(Redial::isWritable).forEach(board -> board.send(message));
  }

  /** A link that lasted was merely lost, and a whole cluster must not ask why at once. */
  private static final class Line implements LinkHandler {
    private final Loop loop;
    private final Consumer<List<NodeSpec>> logsUp;
    private final Runnable hungUp;
    private long youngUntilMillis = Long.MIN_VALUE;

    Line(Loop loop, Consumer<List<NodeSpec>> logsUp, Runnable hungUp) {
      this.logsUp = logsUp;
      this.loop = loop;
      this.hungUp = hungUp;
    }

    @Override
    public void onOpen(Link link) {
      youngUntilMillis = loop.nowMillis() + Link.SILENCE_MILLIS;
    }

    @Override
    public void onMessage(Link link, WireReader message) {
      logsUp.accept(message.list(NodeSpec::read));
    }

    @Override
    public void onClosed(Link link) {
      if (loop.nowMillis() < youngUntilMillis) {
        hungUp.run();
      }
      youngUntilMillis = Long.MIN_VALUE;
    }
  }
}
