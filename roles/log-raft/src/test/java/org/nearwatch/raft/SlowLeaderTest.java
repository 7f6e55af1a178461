package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.log.Consensus;

class SlowLeaderTest {
  @TempDir Path root;

  /** It does not look at the lead, which a busy machine may move by itself. */
  @Test
  void aLeadersPaceIsNotJudgedWhileAnotherNodeIsDown() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      log.stop((leader + 1) % 3);
      awaitHeartbeats(log, leader, 30);
      Object consensus =
          RatisInternals.get(RatisInternals.get(log.host(leader), "node"), "consensus");
      Object replica = RatisInternals.get(consensus, "replica");
      Set<String> asked = ConcurrentHashMap.newKeySet();
      RatisInternals.set(
          consensus,
          "replica",
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Consensus.Replica.class},
              (_, method, arguments) -> {
                asked.add(method.getName());
                return method.invoke(replica, arguments);
              }));

      awaitHeartbeats(log, leader, 10);

      assertThat(asked).isNotEmpty().doesNotContain("heirs");
    }
  }

  private static void awaitHeartbeats(RealLog log, int node, int count) {
    long entries = log.figure(node, "feed_entries_total") + count;
    log.await("heartbeats", () -> log.figure(node, "feed_entries_total") > entries);
  }

  /** Its disk is sound and its heartbeats go on, so nothing else would replace it. */
  @Test
  void aLeaderThatWasNeverQuickHandsOver() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(100);
      int leader = log.pinLeader();
      Innards innards = new Innards(log.host(leader));
      innards.seemSlow();
      innards.delayProposals(Duration.ofMillis(300));

      log.await("another leader", () -> log.leads((leader + 1) % 3) || log.leads((leader + 2) % 3));
      log.write(100);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }
}
