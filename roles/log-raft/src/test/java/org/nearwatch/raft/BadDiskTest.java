package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.feed.Outcome;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.Samples;

/** The leader's disk goes bad in one way or another, and the two sound nodes must go on. */
@Execution(ExecutionMode.CONCURRENT)
class BadDiskTest {
  @TempDir Path root;
  private RealLog log;
  private int bad;
  private int[] sound;
  private int posts;

  @BeforeEach
  void start() throws Exception {
    log = new RealLog(root);
    log.start(0, 1, 2);
    log.write(100);
    bad = log.awaitReady(0, 1, 2);
    sound = new int[] {(bad + 1) % 3, (bad + 2) % 3};
  }

  @AfterEach
  void stop() throws Exception {
    log.close();
  }

  @Test
  void aLeaderThatIsNearlyFullHandsOverAndRefusesNothing() {
    log.host(bad).setFreeBytes(Setting.DISK_RESERVE_BYTES.defaultValue() - 1);
    writeUntil("the node to notice", () -> !log.troubles(bad).isEmpty());
    writeUntil("another leader", () -> log.leads(sound[0]) || log.leads(sound[1]));

    assertThat(log.troubles(bad)).singleElement().asString().contains("disk_reserve_bytes");
    log.assertNothingLost(0, 0, 1, 2);
  }

  @Test
  void aLeaderThatLosesItsFolderLeavesTheLogAndSaysSo() throws Exception {
    Files.move(log.folder(bad), root.resolve("lost"));

    awaitOthersGoingOn();
    log.assertNothingLost(0, sound);
  }

  @Test
  void aLeaderWhoseSyncsHangHandsOverAndSaysSo() throws Exception {
    try (var _ = new HeldSyncs(new Innards(log.host(bad)))) {
      awaitOthersGoingOn();
    }
    log.await("the node to be well", () -> log.troubles(bad).isEmpty());
    log.assertNothingLost(0, 0, 1, 2);
  }

  @Test
  void aFullNodeKeepsNoOtherFromStarting() throws Exception {
    log.host(bad).setFreeBytes(0);
    new Innards(log.host(bad)).failNextSync();
    awaitOthersGoingOn();
    log.stop(sound[0]);
    log.start(sound[0]);

    log.awaitReady(sound);
    log.assertNothingLost(0, sound);
    assertThat(log.figure(bad, "raft_at_gate")).isEqualTo(1);
  }

  @Test
  void aNodeWhoseSyncsHangKeepsNoOtherFromStarting() throws Exception {
    try (var _ = new HeldSyncs(new Innards(log.host(bad)))) {
      awaitOthersGoingOn();
      log.stop(sound[0]);
      log.start(sound[0]);

      log.awaitReady(sound);
      log.assertNothingLost(0, sound);
    }
  }

  @Test
  void aNodeWhoseFolderIsGoneKeepsNoOtherFromStarting() throws Exception {
    Files.move(log.folder(bad), root.resolve("lost"));
    awaitOthersGoingOn();
    log.ask(bad, answer -> answer.standing().isBlank());
    log.stop(sound[0]);
    log.start(sound[0]);

    log.awaitReady(sound);
    log.assertNothingLost(0, sound);
  }

  /** That end would be the floor of a node that starts, and only the hung one could meet it. */
  @Test
  void aFollowerWhoseSyncsHangNamesNoEntryThatItHasNotSynced() throws Exception {
    int hung = sound[0];
    Innards innards = new Innards(log.host(hung));
    try (var held = new HeldSyncs(innards)) {
      log.await("a sync to hang", held::isHolding);
      LogPoint unsynced = innards.end();
      log.await("the node to say so", () -> log.figure(hung, "disk_failing") == 1);

      assertThat(log.ask(hung, _ -> true).standing().end())
          .isLessThan(unsynced)
          .isNotEqualTo(LogPoint.NONE);
    }
  }

  /** What a failed sync leaves in a file may be only in memory, and later syncs will not say so. */
  @Test
  void trapNothingRestsOnAFileWhoseSyncFailed() throws Exception {
    Path doubtful = Files.createLink(root.resolve("doubtful"), log.segments(bad).getLast());
    new Innards(log.host(bad)).failNextSync();
    log.await("a new run", () -> log.figure(bad, "raft_starts_total") == 2);
    log.awaitReady(0, 1, 2);

    for (Path segment : log.segments(bad)) {
      assertThat(Files.isSameFile(segment, doubtful)).as("%s is that file", segment).isFalse();
    }
    log.assertNothingLost(0, 0, 1, 2);
  }

  private void awaitOthersGoingOn() {
    log.awaitReady(sound);
    log.write(100);
    log.await("the node to say so", () -> log.figure(bad, "disk_failing") == 1);
    assertThat(log.troubles(bad)).anyMatch(words -> words.contains("its disk fails or stalls"));
  }

  private void writeUntil(String what, BooleanSupplier condition) {
    log.await(
        what,
        () -> {
          Outcome outcome = log.tryWrite(List.of(Samples.post("post " + posts++))).getFirst();
          assertThat(outcome.status()).isNotEqualTo(Outcome.Status.DISK_FULL);
          return condition.getAsBoolean();
        });
  }
}
