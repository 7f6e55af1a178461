package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.log.Forks;
import org.nearwatch.log.Samples;
import org.nearwatch.testkit.KnownBug;

/** The log nodes that are left have all that was acknowledged between them. */
class SurvivorsTest {
  private static final String TICKS = "files/ticks-" + "0".repeat(16);

  @TempDir Path root;

  @Test
  @KnownBug(
      value =
          "a log node of three that starts waits for both others, so a restart beside a dead one"
              + " stops writes",
      failsWith = "[the write after the restart]")
  void aRestartBesideADeadNodeStopsNoWrites() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.write(10);
      log.stop(0, 1);
      log.start(1);

      assertThat(log.tryWrite(Samples.posts("after", 1)))
          .as("the write after the restart")
          .allMatch(Outcome::isInFeed);
    }
  }

  @Test
  void aRejoinKeepsAFrameThatIsDamagedOnTheSurvivor() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      long end = log.write(100);
      log.await("checkpoints", () -> checkpointed(log, 0) >= end && checkpointed(log, 1) >= end);
      log.stop(0, 1, 2);
      for (Path segment : log.segments(0)) {
        Files.delete(segment);
      }
      log.startWithout(0, Set.of("log-1", "log-2"));
      log.awaitReady(0);
      long later = log.write(1);
      log.await("a checkpoint", () -> checkpointed(log, 0) >= later);
      Path damaged = log.folder(0).resolve(TICKS);

      byte original = Files.readAllBytes(damaged)[50];
      flip(damaged, 50);

      log.start(1);
      log.await("the rejoin", () -> checkpointed(log, 1) >= later);
      log.awaitReady(0, 1);

      log.assertNothingLost(0, 0, 1);
      assertThat(Files.readAllBytes(damaged)[50]).isEqualTo(original);
    }
  }

  @Test
  void aNodeWhoseLastEntriesAreOnlyRetriesRejoinsALogThatLacksThem() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      List<Write> posts = Samples.posts("twice", 10);
      log.await("a write", () -> log.tryWrite(posts).stream().allMatch(Outcome::isInFeed));
      log.read(0, 0, 10);
      log.stop(0);
      log.await("a retry", () -> log.tryWrite(posts).stream().allMatch(Outcome::isInFeed));
      log.stop(1, 2);

      assertThat(troublesOnRejoining(log)).isEmpty();
      log.assertNothingLost(0, 0, 1);
    }
  }

  @Test
  @KnownBug(
      value = "a log node keeps a write that was never committed, and waits for an operator",
      failsWith = "writes in its Raft log")
  void soDoesOneWhoseLastWriteWasNeverCommitted() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1);
      log.stop(0, 1, 2);
      DeposedLeaderTest.appendUnheardWrite(log, 1);

      assertThat(troublesOnRejoining(log)).isEmpty();
    }
  }

  /** Recovers from node 0 alone, and waits until node 1 is ready or says why it is not. */
  private static List<String> troublesOnRejoining(RealLog log) throws IOException {
    log.startWithout(0, Set.of("log-1", "log-2"));
    log.awaitReady(0);
    log.start(1);
    Supplier<List<String>> keeping =
        () -> log.troubles(1).stream().filter(each -> each.contains("keeps them")).toList();
    log.await(
        "the gate's verdict",
        () ->
            log.figure(1, "raft_starts_total") > 0
                || (log.figure(1, "raft_at_gate") == 1 && !keeping.get().isEmpty()));
    return keeping.get();
  }

  @Test
  void rotInAllPeerFilesStopsNoWrites() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.write(10);
      log.stop(0, 1, 2);
      for (int node : List.of(0, 1, 2)) {
        Path file = log.folder(node).resolve("files/" + PeerFile.NAME);
        flip(file, Files.size(file) / 2);
      }
      log.start(0, 1, 2);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aSurvivorWhoseFeedIsAheadOfItsRaftLogCountsForItsFeed() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.stop(1);
      long end = log.write(100);
      log.await("a checkpoint", () -> checkpointed(log, 0) >= end);
      log.stop(0, 2);
      for (Path segment : log.segments(0)) {
        Files.delete(segment);
      }
      // Of two with the order, the one that has more goes on.
      log.startWithout(0, Set.of("log-2"));
      log.startWithout(1, Set.of("log-2"));
      log.await("a leader", () -> log.leads(0) || log.leads(1));

      log.assertNothingLost(0, log.leads(0) ? 0 : 1);
    }
  }

  private static void flip(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int sound = file.read();
      file.seek(offset);
      file.write(sound ^ 8);
    }
  }

  private static long checkpointed(RealLog log, int node) {
    return Forks.checkpointedPosition(log.folder(node).resolve("files/feed.checkpoint"));
  }
}
