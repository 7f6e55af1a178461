package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.testkit.Damage;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** The feed that only readers of alerts need stays for their retention, whatever befalls a node. */
class OwedFeedTest {
  private static final long RETENTION_MILLIS = 320_000;
  private static final long RESERVE_BYTES = 1 << 20;
  private static final long DAY_MILLIS = 86_400_000;

  private final SimWorld world = new SimWorld(1);
  private final SimLog log =
      new SimLog(
          world,
          Settings.DEFAULTS
              .with(Setting.RETENTION_BYTES, 32 << 10)
              .with(Setting.RETRY_WINDOW_POSITIONS, 500)
              .with(Setting.DISK_RESERVE_BYTES, RESERVE_BYTES)
              .with(Setting.ALERT_RETENTION_SECONDS, RETENTION_MILLIS / 1000));
  private final Env client = world.node(new Address("client", 1)).boot();
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(each -> !each.equals(leader)).toList();
  private final NodeSpec first = followers.getFirst();
  private final NodeSpec second = followers.getLast();
  private final NodeSpec store =
      new NodeSpec("store", Role.STORE, first.host(), new Address("store", 1), 0);
  private long heldAt = Long.MAX_VALUE;
  private long mergeBytes;
  private int batches;

  /** The holders are on a log node's host, and always have a checkpoint at the feed's end. */
  @BeforeEach
  void beginToAlert() {
    log.propose(Samples.firstPlanWithStore());
    var matcher = new NodeSpec("matcher", Role.MATCHER, first.host(), Samples.MATCHER.address(), 0);
    for (NodeSpec holder : List.of(store, matcher)) {
      PresenceReporter.start(
          world.node(holder.address()).boot(),
          log.spec(),
          holder,
          status -> {
            long end = log.writer().position();
            long durable = Math.min(end, heldAt);
            status.durablePosition(durable).liveGroups(new int[] {1, 2}).figure(Signal.ALERTING, 1);
            status.figure(Signal.DISK_MERGE_BYTES, mergeBytes);
            status.shards(List.of(new ShardState(0, 1, true, end, durable)));
          });
    }
    world.runFor(2000);
  }

  @Test
  void aRestartKeepsAFileThatBeganLongBeforeItsLastTicks() {
    world.runFor(RETENTION_MILLIS + 30_000);
    long owed = log.append(posts("owed", 1)).getFirst().position();
    write(20);

    log.specs().forEach(this::restart);
    write(10);

    assertThat(oldestPositions()).allMatch(oldest -> oldest < owed);
    world.runFor(RETENTION_MILLIS + 30_000);
    write(20);
    assertThat(oldestPositions()).allMatch(oldest -> oldest > owed);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3 * DAY_MILLIS, -2 * RETENTION_MILLIS, 3 * DAY_MILLIS})
  void aLeadersWrongClockTrimsNothingThoughTheVoteIsTied(long errorMillis) {
    write(20);
    machine(second).kill();
    world.runFor(15_000);
    machine(leader).jumpWallClock(errorMillis);
    world.runFor(15_000);
    write(20);
    machine(leader).setWallClockRight();
    log.start(second);
    log.awaitReady();
    write(20);
    assertThat(oldestPositions()).containsOnly(0L);

    log.specs().forEach(this::restart);
    long end = write(20);
    assertThat(oldestPositions()).containsOnly(0L);

    world.runFor(RETENTION_MILLIS + 30_000);
    write(20);
    assertThat(oldestPositions()).allMatch(oldest -> oldest > end - 100);
  }

  @Test
  void whatALeaderTakesOnAStaleClockAfterAnOutageIsKept() {
    long owed = writeOnAStaleClock();

    assertThat(log.node(leader).oldestPosition()).isLessThan(owed);
    assertThat(log.node(first).oldestPosition()).isLessThan(owed);
  }

  @Test
  void itIsKeptThroughARestartToo() {
    long owed = writeOnAStaleClock();

    log.start(second);
    log.specs().forEach(this::restart);
    write(20);

    assertThat(log.node(first).oldestPosition()).isLessThan(owed);
    log.specs().forEach(this::restart);
    long end = write(20);
    assertThat(log.node(first).oldestPosition()).isLessThan(owed);
    assertThat(log.node(leader).oldestPosition()).isLessThan(owed);

    world.runFor(RETENTION_MILLIS + 30_000);
    write(20);
    assertThat(oldestPositions()).allMatch(oldest -> oldest > end - 100);
  }

  /** The leader's clock goes on from where it stopped a day ago, so no date runs back. */
  private long writeOnAStaleClock() {
    write(20);
    machine(second).kill();
    world.runFor(15_000);
    List<Address> others =
        List.of(first.address(), second.address(), store.address(), Samples.MATCHER.address());
    others.forEach(each -> world.node(each).jumpWallClock(DAY_MILLIS));
    world.runFor(15_000);
    long owed = write(1);
    write(20);
    machine(leader).jumpWallClock(DAY_MILLIS);
    write(20);
    world.runFor(20_000);
    write(1);
    return owed;
  }

  @Test
  void aNodeThatCopiesAShortFeedKeepsItsOwnOlderTicks() {
    write(20);
    shorten(first);
    heldAt = write(10);
    machine(second).kill();
    write(40);
    assertThat(log.node(first).oldestPosition()).isPositive();

    log.start(second);
    world.await("a copy", 10_000, () -> log.figure(second, "feed_copies_total") == 1);

    assertThat(log.node(second).oldestPosition()).isZero();
    assertHasAll(second, write(1));
  }

  @Test
  void aNodeWhoseDiskWasShortFetchesItsOldFeedBackAndWarnsUntilThen() {
    write(40);
    shorten(first);
    write(5);
    assertThat(log.node(first).oldestPosition()).isPositive();
    assertThat(log.status(first).troubles()).isEmpty();
    // It must do without a checkpoint for a while, and so trim by a mark.
    disk(first).setCapacityBytes(disk(first).usedBytes());
    write(5);

    disk(first).setCapacityBytes(SimDisk.AMPLE_BYTES);
    world.await("a problem", 5000, () -> troubles(first).contains("still fetching"));
    assertThat(log.status(first).get(Signal.ALERT_RETENTION_SHORT)).isOne();
    world.await("the old feed", 30_000, () -> troubles(first).equals("[]"));
    write(1);

    assertThat(log.status(first).get(Signal.ALERT_RETENTION_SHORT)).isZero();
    restart(first);
    assertHasAll(first, write(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10, 25, 60})
  void aNewNodeTakesPartBeforeItHasTheOldFeedAndGetsThatThroughACrash(int changes) {
    long end = write(100);
    machine(first).kill();
    machine(first).replaceDisk(new SimDisk());
    startAndHearTheHolders(first);
    log.awaitReady();
    assertThat(log.node(first).oldestPosition()).isGreaterThan(end / 2);
    world.await("the others' reports", 2000, () -> troubles(first).contains("still fetching"));

    disk(first).setLosesOutOfOrder(true);
    long start = log.node(first).oldestPosition();
    world.await("a file", 30_000, () -> log.node(first).oldestPosition() < start);
    disk(first).crashAfter(changes, machine(first)::cutPower);
    world.await("the cut", 30_000, () -> !machine(first).isRunning());
    disk(first).crashAfter(0, null);
    log.start(first);
    log.awaitReady();
    world.await("the old feed", 60_000, () -> log.node(first).oldestPosition() == 0);

    assertHasAll(first, write(1));
    world.runFor(RETENTION_MILLIS + 30_000);
    write(20);
    assertThat(oldestPositions()).allMatch(oldest -> oldest >= end - 100);
    assertThat(troubles(first)).isEqualTo("[]");
  }

  @ParameterizedTest
  @EnumSource
  void damageToOneFileHasNoOtherOldOneRead(Damage damage) throws IOException {
    long end = write(300);
    String file = disk(first).list().stream().filter(OwedFeedTest::isTicks).toList().get(5);
    byte[] sound = disk(first).readAll(file);
    damage.hit(disk(first), file, 50);
    var _ = new Tail(client, List.of(first.address()), LogCheckpoint.startOf(file));
    world.await("the find", 5000, () -> log.figure(first, "feed_damaged_files_total") == 1);
    long before = disk(first).readBytes();

    world.await("the mending", 10_000, () -> log.figure(first, "feed_copies_total") == 1);

    assertThat(disk(first).readBytes() - before).isLessThan(disk(first).usedBytes() * 3 / 4);
    assertThat(disk(first).readAll(file)).isEqualTo(sound);
    assertHasAll(first, end);
  }

  @Test
  void theOldestPositionStandsForSecondsThoughShortDisksFillAFileInEach() {
    write(40);
    log.specs().forEach(this::shorten);
    List<Long> changes = new ArrayList<>();
    long oldest = 0;
    for (int turn = 0; turn < 300; turn++) {
      log.append(posts(batches++ + " ", 20));
      world.runFor(100);
      long now = oldestPositions().stream().min(Long::compare).get();
      if (now != oldest) {
        oldest = now;
        changes.add(world.nowMillis());
      }
    }

    assertThat(changes).hasSizeGreaterThan(5);
    for (int i = 2; i < changes.size(); i++) {
      assertThat(changes.get(i) - changes.get(i - 1)).isGreaterThan(2500);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 300})
  void aNodeWithASmallerDiskComesBackWithWhatFits(int missed) {
    disk(first).setCapacityBytes(3 * RESERVE_BYTES + 400_000);
    write(500);
    assertThat(log.node(first).oldestPosition()).isPositive();
    machine(first).kill();
    long end = write(missed);

    startAndHearTheHolders(first);
    world.await("a copy", 10_000, () -> log.figure(first, "feed_copies_total") == 1);
    assertThat(disk(first).freeBytes()).isGreaterThan(5 * RESERVE_BYTES / 2);
    log.awaitReady();
    world.await("health", 60_000, () -> troubles(first).equals("[]"));

    assertThat(log.node(first).position()).isEqualTo(end);
  }

  @Test
  void theFeedGivesWayBeforeAStoreOnItsHostLacksRoomToMerge() {
    mergeBytes = 4 * RESERVE_BYTES;
    write(20);
    followers.forEach(each -> disk(each).setCapacityBytes(mergeBytes + 3 * RESERVE_BYTES));

    write(20);

    assertThat(log.node(first).oldestPosition()).isPositive();
    assertThat(log.status(first).get(Signal.ALERT_RETENTION_SHORT)).isOne();
    assertThat(log.node(second).oldestPosition()).as("on another host").isZero();
  }

  @Test
  void aLongFeedHasFewFilesHoweverSmallTheRetentionAndHardlyAnyAreOpen() {
    write(500);
    assertThat(disk(first).list().stream().filter(OwedFeedTest::isTicks)).hasSizeLessThan(200);
    assertThat(disk(first).openFiles()).isLessThan(5);

    restart(first);
    assertHasAll(first, write(1));
    assertThat(disk(first).openFiles()).isLessThan(5);
  }

  private static boolean isTicks(String name) {
    return name.startsWith(LogCheckpoint.TICKS);
  }

  private void shorten(NodeSpec node) {
    disk(node).setCapacityBytes(5 * RESERVE_BYTES / 2);
  }

  /** As at the gate, before it may fetch. */
  private void startAndHearTheHolders(NodeSpec node) {
    List.of(leader, second).forEach(other -> world.network().cut(node.address(), other.address()));
    log.start(node);
    world.runFor(2000);
    world.network().heal();
  }

  private void restart(NodeSpec node) {
    machine(node).kill();
    log.start(node);
    log.awaitReady();
  }

  /** Writes about a file for each batch, and leaves time to trim. */
  private long write(int count) {
    for (int left = 5 * count; left > 0; left--) {
      log.append(posts(batches++ + " ", 20));
    }
    world.runFor(4500);
    log.append(posts(batches++ + " ", 1));
    world.runFor(1500);
    return log.writer().position();
  }

  private void assertHasAll(NodeSpec node, long end) {
    Tail tail = new Tail(client, List.of(node.address()), 0);
    world.await("the feed", 10_000, () -> tail.position >= end || tail.trimmedTo >= 0);
    assertThat(tail.records.headMap(end, true)).hasSize((int) end);
  }

  private List<Long> oldestPositions() {
    return log.specs().stream().map(each -> log.node(each).oldestPosition()).toList();
  }

  private String troubles(NodeSpec node) {
    return log.status(node).troubles().toString();
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }

  private SimDisk disk(NodeSpec node) {
    return machine(node).disk();
  }
}
