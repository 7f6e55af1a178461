package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.feed.Outcome;
import org.nearwatch.log.Samples;

/** A log of five on Ratis. */
class FiveNodesTest {
  private static final int[] ALL = {0, 1, 2, 3, 4};

  @TempDir Path root;

  @Test
  void besideADeadNodeAnotherComesBackOnItsOwnDiskAnOldOneOrAnEmptyOne() throws IOException {
    try (RealLog log = started()) {
      log.stop(0, 1);
      Path old = log.copyDisk(1);
      for (String disk : List.of("own", "old", "empty")) {
        log.write(100);
        if (disk.equals("old")) {
          log.restore(1, old);
        } else if (disk.equals("empty")) {
          log.wipe(1);
        }
        log.start(1);
        log.awaitReady(1, 2, 3, 4);
        log.assertNothingLost(0, 1, 2, 3, 4);
        log.stop(1);
      }
    }
  }

  @Test
  void trapTwoOldDisksAndTwoLaggardsElectNobody() throws IOException {
    try (RealLog log = started()) {
      log.stop(1, 2);
      List<Path> old = List.of(log.copyDisk(1), log.copyDisk(2));
      log.start(1, 2);
      log.awaitReady(ALL);
      log.stop(3, 4);
      log.write(100);
      log.stop(0, 1, 2);
      log.restore(1, old.getFirst());
      log.restore(2, old.getLast());

      log.start(1, 2, 3, 4);
      assertThat(log.tryWrite(List.of(Samples.post("too soon")))).noneMatch(Outcome::isInFeed);
      assertThat(List.of(1, 2, 3, 4)).allMatch(node -> log.figure(node, "raft_starts_total") <= 0);

      log.start(0);
      log.awaitReady(ALL);
      log.assertNothingLost(0, ALL);
    }
  }

  @Test
  void aForcedRecoveryGoesOnFromTwoSurvivorsAndGrowsBackToFive() throws IOException {
    try (RealLog log = started()) {
      log.stop(1);
      log.assertNothingLost(0, 0);
      log.stop(ALL);
      log.start(1);
      log.startWithout(0, Set.of("log-2", "log-3", "log-4"));
      log.awaitReady(0, 1);
      assertThat(log.write(10)).isGreaterThan(1L << 40);

      for (int node : List.of(2, 3, 4)) {
        log.wipe(node);
        log.start(node);
      }
      log.awaitReady(ALL);
      log.stop(0, 1);
      log.assertNothingLost(0, 2, 3, 4);
    }
  }

  @Test
  void aLogGrowsOnlyOnceAllListTheNewNodesAndThenRefusesTheOldFile() throws IOException {
    try (RealLog log = RealLog.ofFive(root)) {
      log.startListingThree(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.start(3, 4);
      for (int node : List.of(0, 1, 2)) {
        log.write(100);
        log.stop(node);
        log.start(node);
        log.awaitReady(node == 2 ? ALL : new int[] {0, 1, 2});
      }

      log.stop(0, 1);
      log.startListingThree(0);
      assertThat(log.awaitTrouble(0, "cluster file lacks")).containsPattern("log-[34] is a member");
      log.assertNothingLost(0, 2, 3, 4);
    }
  }

  private RealLog started() throws IOException {
    RealLog log = RealLog.ofFive(root);
    log.start(ALL);
    log.awaitReady(ALL);
    log.write(100);
    return log;
  }
}
