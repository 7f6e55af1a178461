package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

class KeepingTest {
  private static final int RETENTION_BYTES = 64 << 10;

  private final SimWorld world = new SimWorld(3);
  private final SimLog log =
      new SimLog(
          world,
          Settings.DEFAULTS
              .with(Setting.RETENTION_BYTES, RETENTION_BYTES)
              .with(Setting.RETRY_WINDOW_POSITIONS, 5000));
  private final NodeSpec victim = log.awaitReady();
  private final SimNode machine = world.node(victim.address());
  private final Env client = world.node(new Address("client", 1)).boot();
  private int batches;
  private long durablePosition;

  private int[] liveGroups = {1, 2};

  @Test
  void theDiskFollowsTheRetentionAndNotTheLengthOfTheFeed() {
    write(10_000);
    long early = machine.disk().usedBytes();
    long end = write(40_000);

    assertThat(machine.disk().usedBytes()).isLessThan(early + early / 5);
    Tail tooOld = read(0, end);
    assertThat(tooOld.trimmedTo).isPositive();
    assertThat(read(tooOld.trimmedTo, end).ticks.stream().mapToInt(tick -> tick.length()).sum())
        .isGreaterThan(RETENTION_BYTES * 9 / 10);
  }

  @Test
  void nothingIsTrimmedThatAHolderMightNeed() {
    log.propose(Samples.firstPlan());
    write(10_000);
    assertThat(log.node(victim).oldestPosition()).as("a holder never heard from").isZero();

    liveGroups = new int[] {1};
    durablePosition = 3000;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    write(1000);
    assertThat(log.node(victim).oldestPosition()).as("a copy that is not live").isZero();

    liveGroups = new int[] {1, 2};
    write(1000);
    assertThat(log.node(victim).oldestPosition()).isBetween(2500L, 3000L);
  }

  @Test
  void aSplitGroupThatTheFeedCanRebuildHoldsAllOfItHoweverLongThatTakes() {
    Branch halves = new Branch.Fork(new Split.Hash(1), new Branch.Leaf(3), new Branch.Leaf(4));
    log.propose(Samples.firstPlan());
    log.propose(new PlanChange(1, List.of(new Step.SplitGroup(2, halves, "to give it parents"))));
    report(Samples.MATCHER, status -> status.durablePosition(9000).liveGroups(new int[] {1, 3}));
    write(10_000);
    world.runFor(120_000);
    write(100);

    assertThat(log.figure(victim, "feed_lost_groups")).isZero();
    assertThat(log.node(victim).oldestPosition()).isZero();
  }

  @Test
  void aLostGroupHoldsTheFeedUntilItIsGivenUpHoweverTightTheDisk() {
    Branch halves = new Branch.Fork(new Split.Hash(1), new Branch.Leaf(3), new Branch.Leaf(4));
    log.propose(Samples.firstPlan());
    log.propose(new PlanChange(1, List.of(new Step.SplitGroup(2, halves, "to give it parents"))));
    liveGroups = new int[] {1, 3, 4};
    durablePosition = 1500;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    write(10_000);
    long oldest = log.node(victim).oldestPosition();
    assertThat(oldest).as("so that the feed cannot rebuild the group").isPositive();

    liveGroups = new int[] {1, 3};
    durablePosition = 9000;
    machine.disk().setCapacityBytes(Settings.DEFAULTS.get(Setting.DISK_RESERVE_BYTES));
    write(100);
    world.runFor(180_000);
    assertThat(log.figure(victim, "feed_lost_groups")).isOne();
    assertThat(log.node(victim).oldestPosition()).isEqualTo(oldest);

    log.propose(new PlanChange(2, List.of(new Step.GiveUp(4, 5, Rescue.NONE))));
    liveGroups = new int[] {1, 3, 5};
    write(100);
    assertThat(log.node(victim).oldestPosition()).isGreaterThan(6000L);
  }

  @Test
  void aSlowDiskKeepsNeitherAnswersNorReadersWaiting() {
    long end = write(100);
    Tail tail = read(end - 1, end);
    machine.disk().setSlowestMillis(5000);
    long before = machine.disk().usedBytes();
    long slowEnd = log.append(posts("slow", 100)).getLast().position();

    world.await("the tick", 50, () -> tail.position == slowEnd);
    assertThat(machine.disk().usedBytes()).as("bytes written by the loop").isEqualTo(before);
  }

  @Test
  void anEmptyDiskIsRefilledAfterTrimmingRetryKeysIncluded() {
    write(2400);
    long end = write(2400);
    machine.kill();
    machine.replaceDisk(new SimDisk());
    log.start(victim);
    log.awaitReady();

    assertThat(log.figure(victim, "feed_copies_total")).isOne();
    assertThat(log.node(victim).oldestPosition()).isPositive();
    assertThat(log.append(List.of(post("0 0"), post("new"))))
        .extracting(Outcome::position)
        .containsExactly(1L, end + 1);
    assertThat(read(end, end + 1).records.keySet()).containsExactly(end + 1);
  }

  @Test
  void aNodeThatReturnsAfterTheFeedHasRolledOverNeedsNoRoomForTwo() {
    write(10_000);
    machine.disk().setCapacityBytes(machine.disk().usedBytes() * 3 / 2);
    machine.kill();
    long end = write(10_000);
    log.start(victim);
    log.awaitReady();

    assertThat(read(end - 1, end).records.keySet()).containsExactly(end);
  }

  @Test
  void aNodeThatRejoinsNeedsNoRoomForTwoFeeds() {
    // Entries are released only up to a checkpoint that many follow. Or it would fetch nothing.
    write(5000);
    long end = write(5000);
    machine.disk().setCapacityBytes(machine.disk().usedBytes() * 3 / 2);
    machine.kill();
    log.consensus().rejoin(victim.address());
    log.start(victim);
    log.awaitReady();

    assertThat(log.figure(victim, "feed_copies_total")).isOne();
    assertThat(read(end - 1, end).records.keySet()).containsExactly(end);
  }

  @Test
  void aNodeWhoseOwnFeedHasFilledItsDiskTrimsItOnceItMay() {
    log.propose(Samples.firstPlan());
    write(10_000);
    machine.disk().setCapacityBytes(machine.disk().usedBytes());
    write(100);
    durablePosition = 10_000;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    world.await("room", 30_000, () -> log.node(victim).oldestPosition() > 0);
    long end = write(100);
    log.awaitReady();

    assertThat(read(end - 1, end).records.keySet()).containsExactly(end);
    assertThat(log.figure(victim, "feed_copies_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodesThatAreStartedOnDisksWhichTheirFeedHasFilledTrimIt(int count) {
    List<NodeSpec> full = log.specs().subList(0, count);
    log.propose(Samples.firstPlan());
    write(10_000);
    for (NodeSpec node : full) {
      SimNode stopped = world.node(node.address());
      stopped.kill();
      stopped.disk().setCapacityBytes(stopped.disk().usedBytes());
      log.consensus().holdBack(node.address());
      world.runFor(11_000);
    }
    durablePosition = 10_000;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    full.forEach(log::start);

    world.await(
        "room",
        30_000,
        () ->
            full.stream()
                .allMatch(node -> world.node(node.address()).disk().freeBytes() > RETENTION_BYTES));
  }

  @Test
  void nodesThatTrimmedDisksWhichStayedFullStartAgain() {
    log.propose(Samples.firstPlan());
    long end = write(10_000);
    List<SimNode> machines = log.specs().stream().map(spec -> world.node(spec.address())).toList();
    world.runFor(2000);
    machines.forEach(each -> each.disk().setCapacityBytes(0));
    durablePosition = 10_000;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    world.await(
        "all to trim",
        30_000,
        () -> log.specs().stream().allMatch(spec -> log.node(spec).oldestPosition() > 0));
    world.runFor(1000);

    machines.forEach(SimNode::cutPower);
    machines.forEach(each -> each.disk().setCapacityBytes(SimDisk.AMPLE_BYTES));
    log.specs().forEach(log::start);
    log.awaitReady();

    assertThat(read(end - 1, end).records.keySet()).containsExactly(end);
    assertThat(log.figure(victim, "feed_damaged_files_total")).isZero();
  }

  @Test
  void aNodeThatIsCatchingUpTrimsWhatTheOthersHave() {
    NodeSpec behind = log.specs().stream().filter(node -> !node.equals(victim)).findFirst().get();
    SimNode slow = world.node(behind.address());
    log.propose(Samples.firstPlan());
    write(10_000);
    slow.kill();
    durablePosition = 5000;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    write(100);
    world.runFor(30_000);
    slow.disk().setCapacityBytes(2 * slow.disk().usedBytes());
    log.consensus().holdBack(behind.address());
    log.start(behind);
    world.await("room", 10_000, () -> log.node(behind).oldestPosition() > 0);

    assertThat(log.node(behind).position()).as("what is vouched for").isZero();
    assertThat(log.node(behind).oldestPosition()).isEqualTo(log.node(victim).oldestPosition());
  }

  /** It is the last to have the feed that an old checkpoint of the lost group goes on from. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotWhileAGroupIsLost(boolean tight) {
    NodeSpec behind = log.specs().stream().filter(node -> !node.equals(victim)).findFirst().get();
    SimNode slow = world.node(behind.address());
    log.propose(Samples.firstPlan());
    write(10_000);
    slow.kill();
    durablePosition = 5000;
    report(
        Samples.MATCHER, status -> status.durablePosition(durablePosition).liveGroups(liveGroups));
    write(100);
    liveGroups = new int[] {1};
    world.runFor(30_000);
    assertThat(log.figure(victim, "feed_lost_groups")).isOne();

    if (tight) {
      slow.disk().setCapacityBytes(2 * slow.disk().usedBytes());
      log.consensus().holdBack(behind.address());
      log.start(behind);
    } else {
      log.start(behind);
      log.awaitReady();
      world.runFor(2000);
      log.addresses().forEach(log.consensus()::holdBack);
    }
    world.runFor(15_000);

    assertThat(log.node(behind).oldestPosition()).isZero();
  }

  @Test
  void rotInAnyFileIsMendedAtStartOrWhenFirstRead() {
    long end = write(4000);
    for (String prefix : List.of(LogCheckpoint.FILE, LogCheckpoint.KEYS, LogCheckpoint.TICKS)) {
      machine.kill();
      machine.disk().flipBit(firstFile(prefix), 50, 3);
      log.start(victim);
      log.awaitReady();

      long oldest = log.node(victim).oldestPosition();
      assertThat(read(oldest, end).records).hasSize((int) (end - oldest));
      assertThat(log.node(victim).position()).isEqualTo(end);
      // The next round must damage a file that a checkpoint lists.
      world.runFor(1500);
    }
  }

  @Test
  void rotThatNobodyReadsIsFoundAndMendedWhileRunning() throws IOException {
    write(4000);
    String name = firstFile(LogCheckpoint.KEYS);
    byte[] sound = machine.disk().readAll(name);
    machine.disk().flipBit(name, 50, 3);
    world.runFor(30_000);

    assertThat(machine.disk().readAll(name)).isEqualTo(sound);
    assertThat(log.node(victim).isReady()).isTrue();
  }

  @Test
  void aStartDoesNotWaitForOldTicksAndFindsTheirRotSoonAfter() throws IOException {
    write(4000);
    machine.kill();
    String name =
        machine.disk().list().stream().filter(LogCheckpoint::isSegment).toList().reversed().get(3);
    byte[] sound = machine.disk().readAll(name);
    machine.disk().flipBit(name, 50, 3);
    log.start(victim);
    log.awaitReady();
    assertThat(log.figure(victim, "feed_damaged_files_total")).isZero();

    world.runFor(30_000);
    assertThat(name).startsWith(LogCheckpoint.TICKS);
    assertThat(machine.disk().readAll(name)).isEqualTo(sound);
    assertThat(log.node(victim).isReady()).isTrue();
  }

  @Test
  void aCheckpointOfALaterVersionStopsTheNodeAndIsLeftAlone() throws IOException {
    machine.kill();
    WireWriter later = new Format("feed-checkpoint", 4).write(new WireWriter());
    later.i32(Bytes.checksum(later.array(), 0, later.size()));
    machine.disk().writeAtomically(LogCheckpoint.FILE, later.array(), later.size());
    log.start(victim);

    assertThatThrownBy(() -> world.runFor(1000)).hasMessageContaining("feed-checkpoint version 4");
    assertThat(machine.disk().readAll(LogCheckpoint.FILE)).isEqualTo(later.toBytes());
  }

  @Test
  void retryKeysAndReadersCrossALeap() {
    log.append(posts("p", 3));
    log.consensus().leap();
    long after = log.append(posts("q", 1)).getFirst().position();

    assertThat(after).isGreaterThan(1L << 40);
    assertThat(log.append(List.of(post("p2"), post("q0"))))
        .extracting(Outcome::position)
        .containsExactly(3L, after);
    assertThat(read(3, after).records.keySet()).containsExactly(after - 1, after);
    assertThat(read(4, after).trimmedTo).isZero();
  }

  private void report(NodeSpec matcher, Node node) {
    PresenceReporter.start(world.node(matcher.address()).boot(), log.spec(), matcher, node);
  }

  /** Writes posts, leaves time for a checkpoint, and returns the end of the feed. */
  private long write(int count) {
    for (int left = count; left > 0; left -= 100) {
      log.append(posts(batches++ + " ", 100));
    }
    world.runFor(1500);
    log.append(List.of(new Write(Samples.postRecord("last"), null)));
    world.runFor(1500);
    return log.writer().position();
  }

  private Tail read(long after, long through) {
    Tail tail = new Tail(client, List.of(victim.address()), after);
    world.await("the feed", 5000, () -> tail.position >= through || tail.trimmedTo >= 0);
    return tail;
  }

  private String firstFile(String prefix) {
    return machine.disk().list().stream().filter(name -> name.startsWith(prefix)).findFirst().get();
  }
}
