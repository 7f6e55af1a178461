package org.nearwatch.core.cluster;

import java.util.List;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.WireWriter;

/** Sends a node's status to every log node, twice a second. */
public final class PresenceReporter {
  private static final long PERIOD_MILLIS = 500;

  private PresenceReporter() {}

  public static void start(Env env, ClusterSpec cluster, NodeSpec self, Node node) {
    List<Redial> boards =
        cluster.logAddresses().stream()
            .map(address -> new Redial(env, () -> address, PresenceBoard.REPORTS, (_, _) -> {}))
            .toList();
    env.loop().every(PERIOD_MILLIS, () -> send(self, node, boards));
  }

  private static void send(NodeSpec self, Node node, List<Redial> boards) {
    NodeStatus.Builder status = new NodeStatus.Builder(self);
    node.report(status);
    WireWriter message = new WireWriter(512);
    status.build().write(message);
    boards.stream().filter(Redial::isWritable).forEach(board -> board.send(message));
  }
}
