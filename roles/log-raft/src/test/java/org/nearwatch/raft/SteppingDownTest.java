package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis stores a newer term before it changes its role, and the node's loop may look between. */
class SteppingDownTest {
  @TempDir Path root;

  @Test
  void aLeaderThatIsAskedJustThenVouchesForNoFollower() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(10);
      var _ = log.awaitReady(0, 1, 2);
      List<Peer> peers = log.spec.nodes().stream().map(Peer::founder).toList();
      List<Innards> nodes =
          List.of(new Innards(log.host(0)), new Innards(log.host(1)), new Innards(log.host(2)));

      log.await(
          "a leader",
          () -> nodes.stream().anyMatch(node -> node.whileBeingDeposed(run -> ask(run, peers))));
    }
  }

  private static void ask(RatisRun run, List<Peer> peers) {
    assertThat(peers).map(run::acknowledgedBy).containsOnly(-1L);
    assertThat(peers).noneMatch(run::isAnsweredBy);
    assertThat(run.progress()).contains("its followers []");
  }
}
