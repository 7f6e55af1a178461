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
import org.nearwatch.testkit.KnownBug;

/** Forced recoveries without nodes that matter, or that are not gone after all. */
class LeftBehindTest {
  @TempDir Path root;

  @Test
  void twoOnOneHostTakeWritesOnlyWithTheThirdOrOnceTheyAreForcedOnWithoutIt() throws IOException {
    try (RealLog log = RealLog.onHosts(root, "a", "a", "b")) {
      log.start(0, 1, 2);
      log.write(10);
      log.stop(2);
      assertThat(log.tryWrite(Samples.posts("on one host", 1))).noneMatch(Outcome::isInFeed);
      log.start(2);
      log.write(10);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);

      log.stop(0, 1, 2);
      log.wipe(1);
      log.startWithout(0, Set.of("log-1", "log-2"));
      log.awaitReady(0);
      log.start(1);
      log.awaitReady(0, 1);
      log.assertNothingLost(0, 0, 1);
    }
  }

  @Test
  void twoThatWentOnByThemselvesGiveWayAndTheirPositionsCountAsLost() throws Exception {
    try (RealLog log = new RealLog(root)) {
      forceOnBesideTwoThatRun(log);
      long lost = log.write(10);

      log.start(0);
      log.await("both to rejoin", () -> hasFetched(log, 1) && hasFetched(log, 2));
      log.awaitReady(0, 1, 2);

      assertThat(log.write(1)).isGreaterThan(1L << 44);
      assertThat(log.read(1, lost, Long.MAX_VALUE).trimmedTo).isZero();
    }
  }

  @Test
  @KnownBug(
      value = "two log nodes that were out of reach when --without named them still take writes",
      failsWith = "this element did: Outcome[status=STORED")
  void twoThatWereLeftBehindTakeNoWrites() throws Exception {
    try (RealLog log = new RealLog(root)) {
      forceOnBesideTwoThatRun(log);
      log.awaitReady(1, 2);

      // One try may meet the election that follows the pause.
      for (int tries = 0; tries < 5; tries++) {
        assertThat(log.tryWrite(Samples.posts("old side " + tries, 1)))
            .noneMatch(Outcome::isInFeed);
      }
    }
  }

  private static boolean hasFetched(RealLog log, int node) {
    return log.figure(node, "raft_starts_total") > 1;
  }

  /** Leaves the two running, with a writer that has seen nothing of the other side. */
  private static void forceOnBesideTwoThatRun(RealLog log) throws Exception {
    log.start(0);
    for (int node : List.of(1, 2)) {
      log.spawn(node, List.of(), List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    }
    log.write(10);
    log.awaitReady(0, 1, 2);
    log.stop(0);
    log.signal(1, "STOP");
    log.signal(2, "STOP");
    log.startWithout(0, Set.of("log-1", "log-2"));
    log.awaitReady(0);
    log.stop(0);
    log.startAfresh();
    log.signal(1, "CONT");
    log.signal(2, "CONT");
  }
}
