package org.nearwatch.raft;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLeaderTest {
  @TempDir Path root;

  /** Its disk is sound and its heartbeats go on, so nothing else would replace it. */
  @Test
  void aLeaderThatHasSlowedHandsOver() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(100);
      int leader = log.awaitReady(0, 1, 2);
      Innards innards = new Innards(log.host(leader));
      innards.rememberBetterTimes();
      innards.delayProposals(Duration.ofMillis(300));

      log.await("another leader", () -> log.leads((leader + 1) % 3) || log.leads((leader + 2) % 3));
      log.write(100);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }
}
