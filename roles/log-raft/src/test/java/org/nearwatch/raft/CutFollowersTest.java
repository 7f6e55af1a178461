package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpcWithProxy;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.util.PeerProxyMap;
import org.apache.ratis.util.function.CheckedFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.io.Address;

/** A firewall closes Raft's ports between two followers, so they could not replace their leader. */
class CutFollowersTest {
  /** A resting log takes about 7 s for so many, and a cut must be known after 4 s. */
  private static final int HEARTBEATS = 100;

  @TempDir Path root;

  @Test
  void theCutIsReportedWhileTheLeaderStillRuns() throws Exception {
    try (Socket refusing = new Socket();
        RealLog log = new RealLog(root)) {
      refusing.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      log.start(0, 1, 2);
      log.write(10);
      int leader = log.pinLeader();

      divert(log, (leader + 1) % 3, (leader + 2) % 3, refusing);
      divert(log, (leader + 2) % 3, (leader + 1) % 3, refusing);
      long entries = log.figure(leader, "feed_entries_total") + HEARTBEATS;
      log.await("heartbeats", () -> log.figure(leader, "feed_entries_total") > entries);

      List<String> troubles = Stream.of(0, 1, 2).map(log::troubles).flatMap(List::stream).toList();
      assertThat(troubles).as("the troubles of the log").anyMatch(each -> each.contains("reach"));
      String reached = log.spec.nodes().get(leader).name();
      log.await(
          "no word of the leader's port",
          () ->
              Stream.of(0, 1, 2)
                  .map(log::troubles)
                  .flatMap(List::stream)
                  .noneMatch(each -> each.contains(reached)));
    }
  }

  /** Sends one node's Raft calls for another to a socket, and waits until they fail there. */
  @SuppressWarnings("unchecked")
  private static void divert(RealLog log, int from, int to, Socket refusing) {
    Object reached = log.host(from);
    for (String field : List.of("node", "consensus", "running", "ratis")) {
      reached = RatisInternals.get(reached, field);
    }
    RatisRun run = (RatisRun) reached;
    RaftServer server = (RaftServer) RatisInternals.get(run, "server");
    PeerProxyMap<?> proxies = ((RaftServerRpcWithProxy<?, ?>) server.getServerRpc()).getProxies();
    var dial =
        (CheckedFunction<RaftPeer, Object, IOException>) RatisInternals.get(proxies, "createProxy");
    Peer other = Peer.founder(log.spec.nodes().get(to));
    // Under the peer's own id, Whereabouts would put its address right.
    RaftPeer deaf = new Peer("nobody", new Address("127.0.0.1", refusing.getLocalPort())).toRaft();
    CheckedFunction<RaftPeer, Object, IOException> diverted =
        peer -> dial.apply(peer.getId().equals(other.raftId()) ? deaf : peer);
    RatisInternals.set(proxies, "createProxy", diverted);
    proxies.resetProxy(other.raftId());
    log.await("a refused call", () -> isRefused(run, other));
  }

  private static boolean isRefused(RatisRun run, Peer other) {
    try {
      return run.heartbeatChannel(other).getState(/* requestConnection= */ true)
          == ConnectivityState.TRANSIENT_FAILURE;
    } catch (IOException beingReplaced) {
      return false;
    }
  }
}
