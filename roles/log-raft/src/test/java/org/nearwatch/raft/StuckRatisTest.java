package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Ways in which Ratis 3.3.0 stops for good, or crawls, while its process is well. */
@Execution(ExecutionMode.CONCURRENT)
class StuckRatisTest {
  @TempDir Path root;

  /** Ratis ends an election whose vote cannot be stored, and never starts another. */
  @Test
  void candidatesWhoseVotesTheDiskRefusedStandAgain() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int last = log.awaitReady(0, 1, 2);
      log.write(100);
      log.awaitReady(0, 1, 2);
      List<Integer> others = List.of((last + 1) % 3, (last + 2) % 3);
      for (int node : others) {
        Files.createDirectories(log.ratisFolder(node).resolve("raft-meta.tmp/in the way"));
      }
      log.stop(last);
      log.await(
          "a server to stop for its vote",
          () -> others.stream().anyMatch(node -> log.figure(node, "raft_at_gate") == 1));
      for (int node : others) {
        FileUtils.deleteFully(log.ratisFolder(node).resolve("raft-meta.tmp"));
      }
      // With an empty disk the third node cannot lead them either.
      log.wipe(last);
      log.start(last);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aNodeResumesWhoseLogClosedJustAsASegmentBegan() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      log.write(100);
      long starts = log.figure(leader, "raft_starts_total");
      new Innards(log.host(leader)).closeLogWhileEvictorWaits();

      log.await("a new run", () -> log.figure(leader, "raft_starts_total") > starts);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aNodeWhoseServerNeverStopsSaysSoAndThenEnds() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int stuck = (log.awaitReady(0, 1, 2) + 1) % 3;
      log.write(100);
      new Innards(log.host(stuck)).hangNextStop(log.whenFailed());

      log.awaitTrouble(stuck, "stopping its Raft server");
      assertThat(log.awaitFailureOf(stuck)).hasMessageContaining("stopping its Raft server");
      log.start(stuck);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aMemberThatTheLeaderHasNoSenderForCatchesUp() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      long term = log.figure(leader, "raft_term");
      new Innards(log.host(leader)).dropSender((leader + 1) % 3);
      log.await("another term", () -> log.figure(leader, "raft_term") > term);
      log.awaitReady(0, 1, 2);
      assertThat(log.write(100)).isGreaterThanOrEqualTo(100);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aLeaderWithASlowDiskHandsOverAndThenShedsItsReaders() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int slow = log.awaitReady(0, 1, 2);
      new Innards(log.host(slow)).slowSyncs(Duration.ofMillis(450));

      log.awaitReady((slow + 1) % 3, (slow + 2) % 3);
      log.await("readers to be shed", () -> log.figure(slow, "feed_shedding_readers") == 1);
      log.assertNothingLost(0, (slow + 1) % 3, (slow + 2) % 3);
    }
  }
}
