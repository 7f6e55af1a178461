package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.Bazaar.each;
import static org.nearwatch.sim.Bazaar.lamp;
import static org.nearwatch.sim.Bazaar.search;
import static org.nearwatch.sim.Bazaar.withdrawal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.EventSink.Ending;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.store.StoreSizes;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** How a group comes back from the store when no matcher has it. */
class RebuildsTest {
  private final List<Step.Rebuild> rebuilds = new ArrayList<>();
  private Bazaar bazaar;
  private Cluster cluster;
  private Subscription nearest;

  /** The second to the fifth. The first is older than the subscription. */
  private List<Long> lamps;

  private void begin() {
    begin(UnaryOperator.identity());
  }

  /** Only then are results filled with nobody watching. */
  private void beginAllAwake() {
    begin(settings -> settings.with(Setting.AWAKE_SECONDS, 0));
  }

  /** One subscription and its lamps, which the log has trimmed. */
  private void begin(UnaryOperator<Settings> changed) {
    begin(changed, _ -> {});
  }

  private void begin(UnaryOperator<Settings> changed, Consumer<Cluster> first) {
    bazaar =
        new Bazaar(1, settings -> changed.apply(settings.with(Setting.RETENTION_BYTES, 0)), first);
    cluster = bazaar.cluster;
    bazaar.feed.onStep(
        step -> {
          if (step instanceof Step.Rebuild rebuild) {
            rebuilds.add(rebuild);
          }
        });
    bazaar.write(lamp(1));
    nearest = bazaar.subscribe(false);
    lamps = bazaar.write(each(2, 5, Bazaar::lamp));
    bazaar.awaitTrimmed(lamps.getLast());
  }

  private Group group() {
    return bazaar.feed.plan().locate(nearest.key);
  }

  private List<NodeSpec> matchers() {
    return cluster.all(Role.MATCHER);
  }

  /** The sum of a figure over the matchers as they run now. */
  private double held(String figure) {
    return matchers().stream()
        .mapToDouble(each -> cluster.status(each).figures().get(figure))
        .sum();
  }

  private void kill(List<NodeSpec> nodes) {
    nodes.forEach(node -> cluster.machine(node).kill());
  }

  private void wipe(List<NodeSpec> nodes) {
    kill(nodes);
    nodes.forEach(node -> cluster.machine(node).replaceDisk(new SimDisk()));
    nodes.forEach(cluster::start);
  }

  private void awaitRebuild() {
    int before = group().id();
    bazaar.await("a rebuild", () -> group().id() != before);
    assertThat(group().rebuilt()).isTrue();
  }

  /** Leaves the group just born, on matchers that cannot reach the store. */
  private void rebuildWithoutTheStore() {
    bazaar.cut(matchers(), Role.STORE);
    wipe(matchers());
    awaitRebuild();
  }

  private long unsubscribe(Subscription subscription) {
    return bazaar.write(new Write(Records.unsubscribe(subscription.key), null));
  }

  /** Reads the subscription's deltas up to the end of the feed, and hangs up. */
  private void catchUp(CheckedStream sink) {
    long end = bazaar.feed.end();
    var request = new Watching(List.of(nearest.key), end, sink.knownAt(), /* delta= */ true, 50);
    List<WatchStream> open = new ArrayList<>();
    cluster.watch(cluster.all(Role.GATEWAY).getFirst(), request, sink, open::add);
    bazaar.await("progress", () -> sink.progress() >= end);
    open.getFirst().close();
  }

  @Test
  void aGroupWhoseHoldersNeverReturnComesBackElsewhere() {
    begin();
    Subscription existing = bazaar.subscribe(true);
    Subscription ended = bazaar.subscribe(false);
    unsubscribe(ended);

    kill(bazaar.holders(nearest));
    bazaar.world.runFor(10_000);
    Subscription meanwhile = bazaar.subscribe(true);
    bazaar.write(withdrawal(2));
    bazaar.await("a rebuild", () -> group().rebuilt());
    bazaar.world.runFor(Recovery.FRESH_MILLIS);

    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(1));
    assertThat(bazaar.result(existing)).hasSize(1).isEqualTo(bazaar.result(meanwhile));
    assertThat(bazaar.read(ended, bazaar.feed.end())).isInstanceOf(ReadOutcome.Gone.class);
  }

  @Test
  void aWatchedResultIsBackWithinThreeSecondsOfTheEndOfBothItsHolders() {
    begin();
    var sink =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), List.of(nearest), /* delta= */ true, 0);
    var request = new Watching(List.of(nearest.key), bazaar.feed.end(), 0, /* delta= */ true, 50);
    cluster.watch(bazaar.gateway, request, sink, _ -> {});
    // A matcher counts as a survivor only once it has been ready for a while.
    bazaar.world.runFor(20_000);
    long began = bazaar.world.nowMillis();

    kill(bazaar.holders(nearest));
    long end = bazaar.write(withdrawal(2));

    bazaar.await("the result", () -> sink.progress() >= end);
    assertThat(bazaar.world.nowMillis() - began).isLessThan(3000);
  }

  @Test
  void aGroupJoinsAtThePresentAndDrawsNoPostsUntilItIsWatched() {
    begin(settings -> settings.with(Setting.AWAKE_SECONDS, 600));
    rebuildWithoutTheStore();
    Subscription meanwhile = bazaar.subscribe(false);
    long near = bazaar.write(each(6, 50, Bazaar::lamp)).getFirst();
    bazaar.write(each(2, 5, Bazaar::withdrawal));

    bazaar.heal();

    assertThat(held("subscriptions_asleep")).isEqualTo(held("subscriptions"));
    assertThat(held("candidates_total")).isZero();
    assertThat(bazaar.result(nearest)).containsExactly(near);
    assertThat(bazaar.result(meanwhile)).containsExactly(near);
  }

  /** The first is in the store's checkpoints, and the second expires while no matcher has it. */
  @Test
  void aStreamIsToldWhichSearchesExpiredBeforeTheirGroupWasBack() {
    begin();
    Subscription early = expiringIn(1000);
    Subscription late = expiringIn(30_000);
    Subscription leaver = expiringIn(30_000);
    unsubscribe(leaver);
    bazaar.world.runFor(5000);
    bazaar.awaitTrimmed(bazaar.feed.end());
    kill(cluster.all(Role.STORE));
    bazaar.heal();
    rebuildWithoutTheStore();
    bazaar.await("the expiry", () -> !bazaar.feed.standing().contains(late));
    bazaar.heal();

    List<Ending> endings = new ArrayList<>();
    for (Subscription each : List.of(early, late, leaver)) {
      var sink = new CheckedStream(bazaar.feed, new Trace(bazaar.world), List.of(each), false, 0);
      var request = new Watching(List.of(each.key), bazaar.feed.end(), 0, /* delta= */ false, 50);
      cluster.watch(bazaar.gateway, request, sink, _ -> {});
      bazaar.await("the end", () -> !sink.endings().isEmpty());
      endings.addAll(sink.endings());
    }

    assertThat(endings).containsExactly(Ending.EXPIRED, Ending.EXPIRED, Ending.UNSUBSCRIBED);
  }

  private Subscription expiringIn(long millis) {
    byte[] record =
        SubscribeFacts.expiring(search(0, true).record(), bazaar.world.wallMillis() + millis);
    return bazaar.feed.subscription(bazaar.write(new Write(record, null)));
  }

  /** The older release cannot read a sleep of all. */
  @Test
  void aGroupComesBackBeforeAnUpgradeIsFinalized() {
    begin(
        UnaryOperator.identity(),
        fresh -> {
          NodeSpec older = fresh.all(Role.ROUTER).getFirst();
          fresh.machine(older).kill();
          fresh.machine(older).install(Roll.ALL_LEVEL - 1, Assertions::fail);
          fresh.start(older);
        });
    assertThat(bazaar.feed.plan().level()).isLessThan(Roll.ALL_LEVEL);
    Subscription leaver = bazaar.subscribe(true);
    rebuildWithoutTheStore();
    unsubscribe(leaver);

    bazaar.heal();

    assertThat(held("subscriptions")).isEqualTo(bazaar.holders(nearest).size());
    assertThat(bazaar.result(nearest)).containsExactly(lamps.getFirst());
  }

  @Test
  void aFirstDeltaAfterARebuildLeavesOutAMatchThatNeverLeft() {
    resumeAfterARebuild(() -> {});
  }

  @Test
  @KnownBug(
      value = "a first delta repeats matches if both a rebuild and the store have lost their dates",
      failsWith = "[matches sent again] expected: 0 but was: 1")
  void soItDoesIfTheStoreHasForgottenThatTime() {
    resumeAfterARebuild(
        () -> {
          cluster.restartStores(new StoreSizes(16 << 10, 1 << 20, 0));
          bazaar.heal();
          bazaar.write(withdrawal(5));
        });
  }

  private void resumeAfterARebuild(Runnable meanwhile) {
    begin();
    var before =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), List.of(nearest), /* delta= */ true, 0);
    catchUp(before);
    assertThat(before.matchesSent()).isOne();
    meanwhile.run();

    wipe(matchers());
    awaitRebuild();
    CheckedStream after = before.resumed();
    catchUp(after);

    assertThat(bazaar.result(nearest)).containsExactly(lamps.getFirst());
    assertThat(after.matchesSent()).as("matches sent again").isZero();
  }

  @Test
  void noGroupIsRebuiltWhileADiskHasIt() {
    begin();

    wipe(bazaar.holders(nearest).subList(0, 1));
    bazaar.heal();
    cluster.all().forEach(node -> cluster.machine(node).cutPower());
    List<NodeSpec> late = bazaar.holders(nearest);
    cluster.all().stream().filter(node -> !late.contains(node)).forEach(cluster::start);
    bazaar.world.runFor(15_000);
    bazaar.heal();

    assertThat(rebuilds).isEmpty();
  }

  /** Its reaches differ from the rebuilt ones, so the two must never share a summary. */
  @Test
  void trapACopyThatReturnsEndsAtTheRebuild() {
    begin(settings -> settings.with(Setting.RETENTION_BYTES, 64 << 10));
    List<NodeSpec> holders = bazaar.holders(nearest);
    int old = group().id();

    kill(holders);
    awaitRebuild();
    bazaar.write(each(2, 3, Bazaar::withdrawal));
    bazaar.heal();

    holders.forEach(each -> assertThat(cluster.status(each).liveGroups()).doesNotContain(old));
    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(2));
  }

  /** The log stamped them with groups that are long gone, and a split by hash cuts no area. */
  @Test
  void trapAGroupPicksItsSubscribesByTheirOwnFacts() {
    begin(settings -> settings.with(Setting.GROUP_SUBSCRIPTIONS, 6));
    bazaar.write(each(1, 20, north -> search(north * 1_000_000, true)));
    long end = bazaar.write(each(1, 20, _ -> search(0, true))).getLast();
    bazaar.world.runFor(20_000);
    assertThat(group().bornAt()).isGreaterThan(end);

    wipe(matchers());
    bazaar.heal();

    bazaar.feed.standing().forEach(each -> assertThat(bazaar.result(each)).hasSize(1));
    assertThat(held("subscriptions"))
        .isEqualTo(
            bazaar.feed.standing().stream().mapToInt(each -> bazaar.holders(each).size()).sum());
  }

  @Test
  void trapTheStoreIsReadAtOrPastTheRebuild() {
    begin();
    wipe(matchers());
    bazaar.world.runFor(3000);

    bazaar.delay(Role.LOG, Role.STORE, 3000);
    Subscription last = bazaar.subscribe(true);
    awaitRebuild();
    bazaar.world.runFor(3000);
    bazaar.delay(Role.LOG, Role.STORE, 0);
    bazaar.heal();

    assertThat(bazaar.result(last)).hasSize(1);
  }

  /** The store no longer has it, so a copy must not stand at any position at which it was live. */
  @Test
  void trapOneThatEndsBeforeTheStoreIsReadIsNotCalledGoneEarlier() {
    begin();
    Subscription leaver = bazaar.subscribe(true);
    rebuildWithoutTheStore();
    bazaar.world.runFor(500);
    bazaar.delay(Role.LOG, Role.ROUTER, 3000);
    Subscription newcomer = bazaar.subscribe(true);
    unsubscribe(leaver);

    bazaar.join(matchers(), Role.STORE);

    // Each answer is held to the brute force.
    bazaar.read(leaver, 0);
    bazaar.delay(Role.LOG, Role.ROUTER, 0);
    bazaar.heal();
    assertThat(bazaar.read(leaver, 0)).isInstanceOf(ReadOutcome.Gone.class);
    assertThat(bazaar.result(newcomer)).hasSize(1);
  }

  /** The second reads the store much later, and costs the group one more wake. */
  @Test
  void trapCopiesThatReadTheStoreAtDifferentTimesAgree() {
    beginAllAwake();
    Subscription leaver = bazaar.subscribe(true);
    rebuildWithoutTheStore();
    List<NodeSpec> holders = bazaar.holders(nearest);
    bazaar.world.network().cut(holders.getFirst().address(), holders.getLast().address());
    bazaar.join(holders.subList(0, 1), Role.STORE);
    bazaar.await(
        "fills", () -> cluster.status(holders.getFirst()).figures().get("fills_total") > 1);
    bazaar.write(each(2, 3, Bazaar::withdrawal));
    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(2));
    unsubscribe(leaver);
    bazaar.world.runFor(1000);
    long fills = cluster.total("fills_total");
    int id = group().id();

    kill(holders.subList(0, 1));
    bazaar.join(matchers(), Role.STORE);
    bazaar.world.runFor(15_000);

    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(2));
    assertThat(cluster.total("fills_total")).isEqualTo(fills + 1);
    assertThat(group().id()).isEqualTo(id);
  }

  /** The group's birth is no start for a reader, and its subscriptions are no newcomers. */
  @Test
  void trapAllChangesPassNoMatchThatCameWhileTheGroupWasAway() {
    Simulation simulation = new Simulation(1, Offering.STORE);
    Notifier notifier = new Notifier(simulation, new Dice(new SplittableRandom(1)), Part.WHOLE);
    notifier.setFickle(false);
    cluster = simulation.cluster;
    simulation.calm();
    simulation.world.runFor(5000);

    wipe(matchers());
    simulation.calm();
    long end = simulation.feed.end();
    simulation.world.await("progress", Recovery.HEAL_MILLIS, () -> notifier.progress() >= end);

    assertThat(simulation.trace.counts()).containsKey("plan: Rebuild");
  }

  /** Near pins share their questions, and a narrow link is full all the time. */
  @ParameterizedTest(name = "pins {0} cm apart, links of {1} bytes")
  @CsvSource({"100, 512", "10000, 512", "140000, 512", "140000, " + Link.WRITABLE_BYTES})
  void aResultThatIsWaitedForIsFilledBeforeTheRest(int apart, int linkBytes) {
    beginABacklogOfFills(apart, linkBytes);

    List<ReadOutcome> reads = new ArrayList<>();
    for (int i = 0; i < 6000; i += 300) {
      Subscription each = bazaar.feed.standing().get(i);
      bazaar.readers.read(bazaar.gateway, each, GatewayNode.NEWEST, reads::add);
    }
    // One trip for the fill, and one for its post.
    bazaar.world.runFor(2 * 400 + 150);

    assertThat(reads).hasSize(20).hasOnlyElementsOfType(ReadOutcome.Found.class);
    if (apart == 140_000) {
      assertThat(cluster.total("subscriptions_short")).isPositive();
    }
    bazaar.world.runFor(10_000);
    assertThat(cluster.total("subscriptions_short")).isZero();
  }

  /** Rebuilds 6,000 subscriptions from a store that is 400 ms away. */
  private void beginABacklogOfFills(int apart, int linkBytes) {
    beginAllAwake();
    for (int first = 0; first < 6000; first += 150) {
      bazaar.write(each(first, first + 149, north -> search(north * apart, true)));
      bazaar.world.runFor(200);
    }
    bazaar.awaitTrimmed(bazaar.feed.end());
    rebuildWithoutTheStore();
    long before = cluster.total("fills_total");
    bazaar.cut(matchers(), Role.ROUTER);
    bazaar.join(matchers(), Role.STORE);
    bazaar.await(
        "copies",
        () ->
            matchers().stream()
                .allMatch(each -> cluster.status(each).figures().get("copies_lacking") == 0));
    bazaar.world.network().setWritableBytes(linkBytes);
    bazaar.delay(Role.STORE, Role.MATCHER, 400);

    bazaar.join(matchers(), Role.ROUTER);
    bazaar.await("the first fills", () -> cluster.total("fills_total") > before);
  }

  @Test
  void aGroupThatWaitsForTheStoreIsNotRebuiltAgain() {
    begin();
    rebuildWithoutTheStore();
    int id = group().id();

    bazaar.world.runFor(40_000);
    bazaar.heal();

    assertThat(group().id()).isEqualTo(id);
    assertThat(bazaar.result(nearest)).containsExactly(lamps.getFirst());
  }

  @Test
  void checkpointsThatCannotBeReadAreNotWaitedFor() {
    begin();
    List<NodeSpec> holders = bazaar.holders(nearest);

    kill(holders);
    holders.forEach(cluster::start);
    holders.forEach(each -> cluster.machine(each).disk().failReads("checkpoint"));
    awaitRebuild();
    bazaar.heal();

    assertThat(bazaar.result(nearest)).containsExactly(lamps.getFirst());
  }

  @Test
  void theLogKeepsTheFeedForAMatcherOnlyWhileItHasRoom() {
    begin();
    kill(matchers());
    long held = bazaar.write(withdrawal(2));
    for (int first = 5000; first < 8000; first += 100) {
      bazaar.write(each(first, first + 99, Bazaar::lamp));
      bazaar.world.runFor(500);
    }
    assertThat(cluster.all(Role.LOG))
        .allMatch(log -> cluster.log.node(log).oldestPosition() < held);

    for (NodeSpec log : cluster.all(Role.LOG)) {
      SimDisk disk = cluster.machine(log).disk();
      disk.setCapacityBytes(disk.usedBytes() + 2 * Cluster.DISK_RESERVE_BYTES - 1);
    }
    bazaar.world.runFor(15_000);
    bazaar.awaitTrimmed(held);
    bazaar.heal();

    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(1));
  }

  /** Only the checkpoints saw the withdrawal. They name no lost post, and still lack one. */
  @Test
  void trapAForcedRecoveryRebuildsEveryGroup() {
    begin(settings -> settings.with(Setting.RETENTION_BYTES, 64 << 10));
    Map<NodeSpec, SimDisk> disks = new HashMap<>();
    cluster.all(Role.LOG).forEach(log -> disks.put(log, cluster.machine(log).disk().copy()));
    ModelConsensus.Image entries = cluster.log.consensus().image();
    int groups = bazaar.feed.plan().groups().size();
    bazaar.delay(Role.LOG, Role.STORE, 60_000);
    bazaar.write(withdrawal(2));
    bazaar.awaitCheckpoints(nearest);

    cluster.log.witness((_, _) -> {});
    kill(cluster.all());
    bazaar.delay(Role.LOG, Role.STORE, 0);
    disks.forEach((log, disk) -> cluster.machine(log).replaceDisk(disk));
    cluster.log.consensus().goBackTo(entries);
    cluster.all(Role.LOG).forEach(cluster::start);
    cluster.log.consensus().leapAt(cluster.log.addresses().getFirst());
    bazaar.heal();

    GatewayNode gateway = cluster.gateway(cluster.all(Role.GATEWAY).getFirst());
    assertThat(gateway.view().plan().groups().values())
        .hasSize(groups)
        .allMatch(
            group -> group.rebuilt() && group.bornAt() == gateway.view().plan().losses().leaptTo());
    List<ReadOutcome> read = new ArrayList<>();
    gateway.loop().execute(() -> gateway.read(nearest.key, GatewayNode.NEWEST, read::add));
    bazaar.await("a read", () -> !read.isEmpty());
    assertThat(((ReadOutcome.Found) read.getFirst()).matches())
        .map(post -> post.position())
        .containsExactly(lamps.getFirst());
  }
}
