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

  /**
   * Silence cannot tell dead from cut off, so both sides take writes until they hear each other.
   */
  @Test
  void twoThatWentOnByThemselvesStopOnceTheyHearOfTheRecoveryAndKeepTheirWrites() throws Exception {
    try (RealLog log = new RealLog(root)) {
      forceOnBesideTwoThatRun(log);
      long last = log.write(10);

      log.start(0);
      for (int node : List.of(1, 2)) {
        assertThat(log.awaitTrouble(node, "so it keeps them"))
            .contains("after position 10", "log-0 leads");
        assertThat(log.figure(node, "raft_at_gate")).isOne();
      }
      log.awaitReady(0);
      assertThat(log.read(0, last, Long.MAX_VALUE).trimmedTo).isZero();

      log.stop(0, 1, 2);
      log.wipe(0);
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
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
    log.freeze(1);
    log.freeze(2);
    log.startWithout(0, Set.of("log-1", "log-2"));
    log.awaitReady(0);
    log.stop(0);
    log.startAfresh();
    log.thaw(1);
    log.thaw(2);
  }
}
