package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.Forks;
import org.nearwatch.log.LogPoint;
import org.nearwatch.runtime.NodeRuntime;

/** Forced recoveries that were mistakes, or that meet further faults. No disk gives up a write. */
@Execution(ExecutionMode.CONCURRENT)
class RecoverTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final Set<String> B_AND_C = Set.of("log-1", "log-2");
  private static final Set<String> A_AND_C = Set.of("log-0", "log-2");
  private static final String KEEPS = "so it keeps them";

  @TempDir Path root;

  @Test
  void aRecoveryFromAStaleFolderErasesNothingAndCanBeTakenBack() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A);
      log.write(100);
      log.stop(B, C);
      log.startWithout(A, B_AND_C);
      log.awaitReady(A);
      log.start(B, C);
      for (int node : List.of(B, C)) {
        assertThat(log.awaitTrouble(node, KEEPS)).contains("after position 10");
      }

      log.stop(A, B, C);
      log.wipe(A);
      log.start(A, B, C);
      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  @Test
  void nodesThatHaveOnlyEmptyEntriesMoreRejoinByThemselves() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A);
      long entries = log.figure(B, "feed_entries_total");
      log.await("more entries", () -> log.figure(B, "feed_entries_total") > entries + 10);
      log.stop(B, C);
      log.startWithout(A, B_AND_C);
      log.awaitReady(A);
      log.start(B, C);

      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  @Test
  void aRecoveryThatFindsTheLogAtWorkIsDroppedForGood() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A);
      log.write(10);
      log.startWithout(A, B_AND_C);
      log.awaitReady(A, B, C);

      assertThat(log.write(1)).isEqualTo(21);
      log.stop(A);
      assertThat(peerFile(log, A).without()).isEmpty();
    }
  }

  @Test
  void theShorterOfTwoSurvivorsNamesTheLongerAndThenRejoinsIt() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A);
      log.write(10);
      log.stop(B, C);
      log.start(B);
      log.startWithout(A, Set.of("log-2"));
      log.awaitTrouble(A, "log-1 has more of the log");

      log.stop(B);
      log.startWithout(B, Set.of("log-2"));
      log.awaitReady(A, B);
      log.assertNothingLost(0, A, B);
    }
  }

  @Test
  void aSurvivorThatLacksOnlyEmptyEntriesNamesTheLongerToo() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(B);
      long entries = log.figure(C, "feed_entries_total");
      log.await("more entries", () -> log.figure(C, "feed_entries_total") > entries + 10);
      log.stop(A, C);
      log.start(C);
      log.startWithout(B, Set.of("log-0"));

      log.awaitTrouble(B, "log-2 has more of the log");
    }
  }

  @Test
  void anEarlierSurvivorKeepsItsWritesAndNeverHoldsUpTheLogThatServes() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A, B, C);
      log.startWithout(A, B_AND_C);
      long lost = log.write(10);
      awaitCheckpoint(log, A, lost);
      log.stop(A);
      log.wipe(C);
      log.start(C);
      log.startWithout(B, Set.of("log-0"));
      log.awaitReady(B, C);
      long end = log.write(100);

      log.start(A);
      assertThat(log.awaitTrouble(A, KEEPS)).contains("after position 10, through " + lost);
      assertThat(log.figure(B, "raft_starts_total")).isOne();
      log.stop(A, B, C);
      log.start(A, B, C);
      log.awaitReady(B, C);
      log.awaitTrouble(A, KEEPS);
      log.assertNothingLost(end - 100, B, C);
    }
  }

  @Test
  void anImageFromBeforeTheRecoveryWasCarriedOutBeginsAnotherLogAndErasesNothing()
      throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A, B, C);
      log.recover(A, B_AND_C);
      Path armed = log.copyDisk(A);
      log.start(A);
      log.awaitReady(A);
      log.start(B, C);
      log.awaitReady(A, B, C);
      log.write(100);
      log.stop(A, B, C);

      log.restore(A, armed);
      log.start(A);
      log.awaitReady(A);
      log.start(B, C);
      log.awaitTrouble(A, KEEPS);
      log.awaitReady(B, C);

      // The writer may have seen the image's later leap, which only another can pass.
      log.stop(A, B, C);
      // The leader adds an empty entry if it stops last, and a shorter log drops its order.
      int longer = endOf(log, B).isBefore(endOf(log, C)) ? C : B;
      log.startWithout(longer, Set.of("log-0"));
      log.start(B + C - longer);
      log.awaitReady(B, C);
      log.assertNothingLost(0, B, C);
    }
  }

  @Test
  void aDiskKeepsItsWritesThoughOldImagesHaveGivenOutAllItsPositionsAgain() throws IOException {
    try (RealLog log = startWithWrites()) {
      Path right = overtakeADisk(log);
      log.startWithout(B, A_AND_C);
      log.awaitReady(B);

      log.restore(A, right);
      log.start(A);
      assertThat(log.awaitTrouble(A, KEEPS)).contains("after position 10, through 20");
    }
  }

  @Test
  void disksOfTwoHistoriesOfOneLogStartNoRaftUntilOneIsChosen() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.restore(A, overtakeADisk(log));
      log.start(A, B, C);
      for (int node : List.of(A, B, C)) {
        log.awaitTrouble(node, "two histories");
        assertThat(log.figure(node, "raft_starts_total")).isZero();
      }

      log.stop(A);
      log.wipe(A);
      log.start(A);
      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  /** Returns A's disk at position 20, and leaves all stopped on old images that have passed it. */
  private static Path overtakeADisk(RealLog log) throws IOException {
    log.stop(A, B, C);
    List<Path> images = List.of(log.copyDisk(A), log.copyDisk(B), log.copyDisk(C));
    log.start(A, B, C);
    awaitCheckpoint(log, A, log.writeOnce(10));
    log.stop(A, B, C);
    Path right = log.copyDisk(A);
    for (int node : List.of(A, B, C)) {
      log.restore(node, images.get(node));
    }
    log.startAfresh();
    log.start(A, B, C);
    long end = log.write(100);
    List.of(B, C).forEach(node -> awaitCheckpoint(log, node, end));
    log.stop(A, B, C);
    return right;
  }

  @Test
  void aCrashBetweenTheRecoverysEntriesAndItsPeerFileFinishesIt() throws IOException {
    try (RealLog log = startWithWrites()) {
      log.stop(A, B, C);
      log.recover(A, B_AND_C);
      Path armed = log.copyDisk(A);
      log.start(A);
      log.awaitReady(A);
      log.stop(A);
      Descent descent = peerFile(log, A).descent();
      long kept = descent.recoveries().getFirst().kept().index();
      Path current = armed.resolve(log.folder(A).relativize(log.ratisFolder(A)));
      try (var files = Files.newDirectoryStream(current, "log_*")) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      for (Path segment : log.segments(A)) {
        if (RealLog.firstIndex(segment) <= kept + 1) {
          Files.copy(segment, current.resolve(segment.getFileName()));
        }
      }
      log.restore(A, armed);

      log.start(A, B, C);
      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
      log.stop(A);
      assertThat(peerFile(log, A).descent()).isEqualTo(descent);
    }
  }

  @Test
  void aFeedThatIsNoMembersIsKeptWhenTheLastMemberIsLostAndCanBeGoneOnFrom() throws IOException {
    try (RealLog log = startWithWrites()) {
      awaitCheckpoint(log, B, 10);
      log.stop(A, B, C);
      log.wipe(A);
      log.wipe(C);
      Files.delete(log.folder(B).resolve("files/" + PeerFile.NAME));
      log.start(A, B, C);
      log.awaitTrouble(B, "no log node's folder is a member");

      log.stop(B);
      log.startWithout(B, A_AND_C);
      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  @Test
  void aNodeWhoseSourceIsLostWhileItIsFilledGoesOnFromTheFeedThatItHadGivenUp() throws IOException {
    try (RealLog log = startWithWrites()) {
      awaitCheckpoint(log, B, 10);
      log.stop(A, B, C);
      log.wipe(A);
      log.wipe(C);
      // What a rejoin does before the first entry comes.
      try (NodeRuntime runtime = new NodeRuntime(log.folder(B), null, _ -> {})) {
        Disk disk = runtime.start(Env::disk);
        PeerFile before = PeerFile.read(disk);
        PeerStore store = new PeerStore("log-1", disk, log.folder(B), List.of());
        store.forget();
        Forks.giveUpFeed(disk);
        store.become(
            Peer.successor(log.spec.nodes().get(B), List.of(before.peer()), 7),
            before.cluster(),
            Descent.FIRST);
      }
      log.start(A, B, C);
      log.awaitTrouble(B, "no log node's folder is a member");

      log.stop(B);
      log.startWithout(B, A_AND_C);
      log.awaitReady(A, B, C);
      log.assertNothingLost(0, A, B, C);
    }
  }

  @Test
  void theFolderOfARunningNodeOrAnEmptyOneIsRefused() throws IOException {
    try (RealLog log = new RealLog(root)) {
      assertThatIOException()
          .isThrownBy(() -> log.recover(A, B_AND_C))
          .withMessageContaining("no log");
      log.spawn(A, List.of(), List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
      log.await("the node", () -> log.figure(A, "raft_at_gate") == 1);
      assertThatIOException()
          .isThrownBy(() -> log.recover(A, B_AND_C))
          .withMessageContaining("is running");
    }
  }

  /** All three nodes have ten writes. */
  private RealLog startWithWrites() throws IOException {
    RealLog log = new RealLog(root);
    log.start(A, B, C);
    log.awaitReady(A, B, C);
    long end = log.writeOnce(10);
    List.of(A, B, C).forEach(node -> log.read(node, 0, end));
    return log;
  }

  private static void awaitCheckpoint(RealLog log, int node, long position) {
    Path checkpoint = log.folder(node).resolve("files/feed.checkpoint");
    log.await("a checkpoint", () -> Forks.checkpointedPosition(checkpoint) >= position);
  }

  /** Where the Raft log of a stopped node ends. */
  private static LogPoint endOf(RealLog log, int node) throws IOException {
    try (NodeRuntime runtime = new NodeRuntime(log.folder(node), null, _ -> {})) {
      Disk disk = runtime.start(Env::disk);
      return new PeerStore("log-" + node, disk, log.folder(node), List.of()).inspect().end();
    }
  }

  private static PeerFile peerFile(RealLog log, int node) throws IOException {
    try (NodeRuntime runtime = new NodeRuntime(log.folder(node), null, _ -> {})) {
      return PeerFile.read(runtime.start(Env::disk));
    }
  }
}
