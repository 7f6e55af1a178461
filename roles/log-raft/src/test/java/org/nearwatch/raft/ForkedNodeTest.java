package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.log.Forks;
import org.nearwatch.log.Samples;
import org.nearwatch.log.Tail;
import org.nearwatch.runtime.NodeRuntime;

/** A fork and a failed sync on Ratis, while syncs stall and connections are reset. */
class ForkedNodeTest {
  private static final Duration STALL = Duration.ofMillis(150);
  private static final long RESET_EVERY_MILLIS = 300;

  /** Enough for an audit. */
  private static final int EARLY_ENTRIES = 10;

  private static final String CHECKPOINT = "files/feed.checkpoint";
  private static final List<Write> EARLY = List.of(Samples.post("early"));

  @TempDir Path root;

  @Test
  void aForkedNodeServesNothingWrongThroughARestartAndIsMended() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int victim = (log.awaitReady(0, 1, 2) + 1) % 3;
      int other = (victim + 1) % 3;
      log.await("a write", () -> log.tryWrite(EARLY).getFirst().isInFeed());
      forgetRetryKeys(log, victim);
      log.start(victim);
      log.awaitReady(0, 1, 2);
      Tail tail =
          log.onClient(env -> new Tail(env, List.of(log.spec.logAddresses().get(victim)), 0));

      try (var _ = storm(log, victim, other)) {
        // Only the victim takes this for a new post.
        log.await(
            "a retry", () -> log.tryWrite(EARLY).getFirst().status() == Outcome.Status.DUPLICATE);
        log.await(
            "the verdict", () -> log.write(20) > 0 && log.figure(victim, "feed_forks_total") > 0);
      }
      log.stop(victim);
      log.start(victim);
      long end = log.write(20);
      log.awaitReady(0, 1, 2);
      log.await("the reader", () -> tail.position >= end);

      assertThat(tail.records.keySet()).isEqualTo(log.acknowledged.keySet());
      log.acknowledged.forEach((at, record) -> assertThat(tail.records.get(at)).isEqualTo(record));
      assertThat(log.figure(other, "feed_forks_total")).isZero();
      assertThat(log.figure((other + 1) % 3, "feed_forks_total")).isZero();
      // From here on nothing is acknowledged unless the victim vouches for it.
      log.stop(other);
      assertThat(log.write(1)).isEqualTo(end + 1);
      log.await("a retry", () -> log.tryWrite(EARLY).getFirst().position() == 1);
      log.assertNothingLost(0, victim, (other + 1) % 3);
    }
  }

  @Test
  void aLeaderWhoseSyncFailsIsMendedAndNothingIsLost() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int victim = log.awaitReady(0, 1, 2);
      log.write(100);
      try (var _ = storm(log, victim, (victim + 1) % 3)) {
        log.host(victim).mishaps.failNextSync();
        log.await("a copy", () -> log.write(20) > 0 && log.figure(victim, "feed_copies_total") > 0);
      }
      log.awaitReady(0, 1, 2);

      assertThat(log.figure(victim, "feed_damaged_files_total")).isOne();
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aThirdWhoseFilesAreDamagedTakesTheEntriesAgainAndDecides() throws Exception {
    try (RealLog log = new RealLog(root)) {
      startWithEarlyWrites(log);
      log.await("a checkpoint", () -> Forks.listsKeys(log.folder(2).resolve(CHECKPOINT)));
      log.host(2).mishaps.blockCopies(log.spec.logAddresses());
      Path keys = log.folder(2).resolve("files/keys-" + "0".repeat(16));
      Files.write(keys, new byte[8], StandardOpenOption.WRITE);
      log.await("the damage", () -> log.figure(2, "feed_damaged_files_total") > 0);
      awaitDispute(log);

      log.host(2).mishaps.blockCopies(List.of());
      log.await("the verdict", () -> log.figure(1, "feed_forks_total") > 0);
      log.awaitReady(0, 1, 2);
      assertThat(log.write(1)).isEqualTo(2 + EARLY_ENTRIES);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void withNoThirdNodeToDecideAnOperatorChoosesOneFeed() throws Exception {
    try (RealLog log = new RealLog(root)) {
      startWithEarlyWrites(log);
      log.stop(2);
      log.write(20);
      awaitDispute(log);

      log.stop(0, 1);
      log.wipe(1);
      log.wipe(2);
      log.startWithout(0, Set.of("log-1", "log-2"));
      log.write(1);
      log.start(1, 2);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  private static void awaitDispute(RealLog log) throws ReflectiveOperationException {
    new Innards(log.host(1)).fork();
    log.await(
        "the dispute",
        () -> {
          assertThat(log.tryWrite(EARLY).getFirst().status()).isEqualTo(Outcome.Status.UNKNOWN);
          return log.figure(0, "feed_differs") > 0 && log.figure(1, "feed_differs") > 0;
        });
  }

  private static void forgetRetryKeys(RealLog log, int node) throws IOException {
    Path checkpoint = log.folder(node).resolve(CHECKPOINT);
    log.await("a checkpoint", () -> Forks.listsKeys(checkpoint));
    log.stop(node);
    try (NodeRuntime runtime = new NodeRuntime(log.folder(node), null, _ -> {})) {
      long forgotten = runtime.start(env -> Forks.forgetRetryKeys(env.disk()));
      assertThat(forgotten).isOne();
    }
  }

  /** Stalls the syncs of some nodes for good, and resets all connections until it is closed. */
  private static ScheduledExecutorService storm(RealLog log, int... stalled)
      throws ReflectiveOperationException {
    for (int node : stalled) {
      new Innards(log.host(node)).slowSyncs(STALL);
      log.host(node).mishaps.slowSyncs(STALL);
    }
    List<Innards> all =
        List.of(new Innards(log.host(0)), new Innards(log.host(1)), new Innards(log.host(2)));
    ScheduledExecutorService storm = Executors.newSingleThreadScheduledExecutor();
    Runnable reset =
        () -> {
          int node = ThreadLocalRandom.current().nextInt(3);
          log.host(node).mishaps.resetLinks();
          all.get(node).resetConnections();
        };
    var _ = storm.scheduleWithFixedDelay(reset, 0, RESET_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    return storm;
  }

  private static void startWithEarlyWrites(RealLog log) throws Exception {
    log.start(0, 1, 2);
    log.awaitReady(0, 1, 2);
    log.await("a write", () -> log.tryWrite(EARLY).getFirst().isInFeed());
    for (int entry = 0; entry < EARLY_ENTRIES; entry++) {
      log.write(1);
    }
    log.awaitReady(0, 1, 2);
  }
}
