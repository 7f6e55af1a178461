package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.Outcome;

class DrainTest {
  @TempDir Path root;

  @Test
  void theLeadGoesToTheOneNodeThatIsNotDraining() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int heir = (log.awaitReady(0, 1, 2) + 1) % 3;
      log.write(100);
      drainAllBut(log, heir);

      log.await("the heir to lead", () -> log.awaitReady(0, 1, 2) == heir);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  /** The heir's Raft log is whole, so Ratis would let it lead. */
  @Test
  void aDrainedLeaderKeepsTheLeadUntilItsHeirHasAppliedTheLog() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(100);
      int leader = log.pinLeader();
      int heir = (leader + 1) % 3;
      log.host(heir).setRefusesAppends(true);
      log.await("the heir to fall behind", () -> lagAfterWrite(log, leader, heir) > 100);
      long term = log.figure(leader, "raft_term");

      drainAllBut(log, heir);
      log.await(
          "more writes",
          () -> lagAfterWrite(log, leader, heir) > 500 || log.figure(heir, "raft_term") > term);
      assertThat(log.figure(heir, "raft_term")).as("the term").isEqualTo(term);

      log.host(heir).setRefusesAppends(false);
      log.await("the heir to lead", () -> log.awaitReady(0, 1, 2) == heir);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aDrainedLeaderKeepsTheLeadWhileItsHeirIsNearlyFull() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.pinLeader();
      int heir = (leader + 1) % 3;
      log.host(heir).setFreeBytes(Setting.DISK_RESERVE_BYTES.defaultValue() - 1);
      log.await("the heir to notice", () -> log.figure(heir, "feed_disk_short") == 1);
      long term = log.figure(leader, "raft_term");

      drainAllBut(log, heir);
      // An idle log takes 3 s over these, and a hand-over would come after 1 s.
      long entries = log.figure(heir, "feed_entries_total") + 40;
      log.await("more entries", () -> log.figure(heir, "feed_entries_total") > entries);
      assertThat(log.figure(heir, "raft_term")).as("the term").isEqualTo(term);

      log.host(heir).setFreeBytes(Long.MAX_VALUE);
      log.await("the heir to lead", () -> log.awaitReady(0, 1, 2) == heir);
    }
  }

  private static long lagAfterWrite(RealLog log, int leader, int heir) {
    log.write(10);
    return log.figure(leader, "feed_entries_total") - log.figure(heir, "feed_entries_total");
  }

  private static void drainAllBut(RealLog log, int heir) {
    List<Step> steps = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      steps.add(new Step.PutMember(new Member(log.spec.nodes().get(node), node != heir)));
    }
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    log.onClient(
        _ -> {
          log.writer.propose(new PlanChange(0, steps), outcome::complete);
          return outcome;
        });
    assertThat(outcome.join().isInFeed()).isTrue();
  }
}
