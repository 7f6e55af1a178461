package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.feed.Outcome;
import org.nearwatch.log.Forks;
import org.nearwatch.log.Samples;

/** The histories in which plain Raft loses acknowledged writes. */
@Execution(ExecutionMode.CONCURRENT)
class ForgetfulDiskTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  @TempDir Path root;

  @Test
  void trapAnOldDiskAndALaggardElectNobody() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.restore(B, leaveWritesOnAAndB(log));
      assertWaitsForA(log);
    }
  }

  @Test
  void trapAnEmptyDiskAndALaggardElectNobody() throws IOException {
    try (RealLog log = new RealLog(root)) {
      leaveWritesOnAAndB(log);
      log.wipe(B);
      assertWaitsForA(log);
    }
  }

  @Test
  void trapAnOldDiskDoesNotFollowADeposedLeader() throws Exception {
    try (RealLog log = new RealLog(root)) {
      for (int node = 0; node < 3; node++) {
        log.spawn(node, List.of(), List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
      }
      log.write(100);
      int deposed = log.awaitReady(0, 1, 2);
      int forgetful = (deposed + 1) % 3;
      int witness = (deposed + 2) % 3;
      log.freeze(deposed);
      log.freeze(forgetful);
      Path old = log.copyDisk(forgetful);
      log.thaw(forgetful);
      log.write(100);

      log.freeze(witness);
      log.stop(forgetful);
      log.restore(forgetful, old);
      log.start(forgetful);
      log.thaw(deposed);
      assertNoWriteIsTaken(log);
      assertThat(log.figure(forgetful, "raft_at_gate")).isOne();

      log.thaw(witness);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void anOperatorGoesOnWithoutALostNodeAndNoPositionIsUsedTwice() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.restore(B, leaveWritesOnAAndB(log));
      log.start(B);
      log.startWithout(C, Set.of("log-0"));
      log.awaitReady(B, C);
      long end = log.write(10);

      assertThat(end).isGreaterThan(1L << 40);
      assertThat(log.read(B, 0, end).records.headMap(1L << 40)).hasSize(200);
      assertThat(log.read(B, 300, end).trimmedTo).as("one who saw lost writes").isZero();

      // If the lost node turns up after all, it keeps what only it has, and holds up nobody.
      log.stop(C);
      log.start(C, A);
      log.awaitReady(B, C);
      assertThat(log.awaitTrouble(A, "so it keeps them")).contains("after position 200");
      log.stop(A);
      log.wipe(A);
      log.start(A);
      log.awaitReady(A, B, C);
      assertThat(log.write(1)).isEqualTo(end + 1);
      assertThat(log.read(A, 0, end).records.headMap(1L << 40)).hasSize(200);
    }
  }

  @Test
  void aSurvivorWhoseRaftLogEndsBeforeItsFeedLeapsAllTheSame() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(A, B, C);
      log.awaitReady(A, B, C);
      long kept = log.write(100);
      Path checkpoint = log.folder(C).resolve("files/feed.checkpoint");
      log.await("a checkpoint", () -> Files.exists(checkpoint));
      log.stop(A, B, C);
      for (Path segment : log.segments(C)) {
        Files.delete(segment);
      }
      log.startWithout(C, Set.of("log-0", "log-1"));
      log.awaitReady(C);

      assertThat(log.write(1)).isGreaterThan(kept + (1L << 40));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anImageOfASoleSurvivorDoesNotElectItself(int replacements) throws Exception {
    try (RealLog log = new RealLog(root)) {
      Path image = imageAAlone(log);
      int[] members = IntStream.rangeClosed(A, replacements).toArray();
      log.start(IntStream.rangeClosed(B, replacements).toArray());
      log.awaitReady(members);
      log.write(100);
      log.stop(members);
      log.restore(A, image);
      log.start(members);

      log.awaitReady(members);
      log.assertNothingLost(0, members);
    }
  }

  @Test
  void norBesideTheSecondReplacementWhileTheFirstIsDown() throws Exception {
    try (RealLog log = new RealLog(root)) {
      Path image = imageAAlone(log);
      log.start(B);
      log.awaitReady(A, B);
      log.write(100);
      log.stop(A, B);
      log.restore(A, image);
      log.start(A, C);
      assertNoWriteIsTaken(log);
      assertThat(log.figure(A, "raft_starts_total")).isZero();

      log.start(B);
      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  /** As a power cut can leave a folder of 0.1.0, which synced no names in Ratis's folder. */
  @Test
  void aSurvivorThatLostItsLastSegmentAndItsRecordOfTheMembersStillLeadsAlone() throws IOException {
    try (RealLog log = new RealLog(root)) {
      byte[] oldMembers = loseBAndC(log);
      log.startWithout(A, Set.of("log-1", "log-2"));
      log.awaitReady(A);
      long end = log.write(10);
      Path checkpoint = log.folder(A).resolve("files/feed.checkpoint");
      log.await(
          "a checkpoint",
          () -> Files.exists(checkpoint) && Forks.checkpointedPosition(checkpoint) >= end);
      log.stop(A);
      Files.delete(log.segments(A).getLast());
      Files.delete(log.ratisFolder(A).resolve("members"));
      Files.write(log.ratisFolder(A).resolve("raft-meta.conf"), oldMembers);
      log.start(A, B, C);

      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  /** Returns an image of A as the only member, and leaves it running so. */
  private static Path imageAAlone(RealLog log) throws Exception {
    loseBAndC(log);
    log.recover(A, Set.of("log-1", "log-2"));
    log.spawn(A, List.of(), List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    log.awaitReady(A);
    log.freeze(A);
    Path image = log.copyDisk(A);
    log.thaw(A);
    return image;
  }

  /** Empties the other two, and returns A's record of the members from before. */
  private static byte[] loseBAndC(RealLog log) throws IOException {
    log.start(A, B, C);
    log.awaitReady(A, B, C);
    log.write(10);
    log.assertNothingLost(0, A);
    log.stop(A, B, C);
    byte[] members = Files.readAllBytes(log.ratisFolder(A).resolve("raft-meta.conf"));
    log.wipe(B);
    log.wipe(C);
    return members;
  }

  /** Stops all with 200 writes on C and 300 on A and B. Returns B's disk as it was at 100. */
  private static Path leaveWritesOnAAndB(RealLog log) throws IOException {
    log.start(A, B, C);
    log.awaitReady(A, B, C);
    log.write(100);
    log.stop(B);
    Path old = log.copyDisk(B);
    log.write(100);
    log.start(B);
    log.awaitReady(A, B, C);
    log.stop(C);
    log.write(100);
    log.stop(A, B);
    return old;
  }

  private static void assertWaitsForA(RealLog log) throws IOException {
    log.start(B, C);
    assertNoWriteIsTaken(log);
    log.start(A);
    log.awaitReady(A, B, C);
    log.assertNothingLost(0, A, B, C);
  }

  private static void assertNoWriteIsTaken(RealLog log) {
    assertThat(log.tryWrite(List.of(Samples.post("too soon"))))
        .extracting(Outcome::status)
        .containsExactly(Outcome.Status.UNKNOWN);
  }
}
