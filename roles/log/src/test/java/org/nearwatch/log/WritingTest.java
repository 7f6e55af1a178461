package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.feed.Outcome.Status.CONFLICT;
import static org.nearwatch.feed.Outcome.Status.DISK_FULL;
import static org.nearwatch.feed.Outcome.Status.DUPLICATE;
import static org.nearwatch.feed.Outcome.Status.REJECTED;
import static org.nearwatch.feed.Outcome.Status.STORED;
import static org.nearwatch.feed.Outcome.Status.UNKNOWN;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;
import static org.nearwatch.log.Samples.subscribe;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimWorld;

class WritingTest {
  private final SimWorld world = new SimWorld(1);
  private final SimLog log =
      new SimLog(world, Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 1000));
  private final NodeSpec leader = log.awaitReady();
  private final Env client = world.node(new Address("client", 1)).boot();

  @Test
  void trapReadersSeeOnlyTheFilteredFeed() {
    Write other = new Write(Samples.postRecord("other"), "a".getBytes(UTF_8));
    List<Outcome> outcomes = log.append(List.of(post("a"), post("a"), other, post("b")));

    assertThat(outcomes)
        .containsExactly(
            new Outcome(STORED, 1, null),
            new Outcome(DUPLICATE, 1, null),
            new Outcome(CONFLICT, 1, null),
            new Outcome(STORED, 2, null));
    assertThat(readAll(2).records.values()).containsExactly(post("a").record(), post("b").record());
  }

  @Test
  void trapRetryKeysExpireByPositionAlone() {
    log.append(posts("p", 1000));
    world.node(leader.address()).jumpWallClock(400L * 86_400_000);
    world.runFor(20_000);

    assertThat(log.append(List.of(post("p0"), post("new"), post("p1"), post("p0"))))
        .extracting(Outcome::status)
        .containsExactly(DUPLICATE, STORED, DUPLICATE, STORED);
  }

  @Test
  void subscribesAndUnsubscribesAreStampedWithTheirGroup() {
    assertThat(log.append(List.of(subscribe("s", 5))).getFirst().status()).isEqualTo(REJECTED);
    log.propose(Samples.firstPlan());
    List<Outcome> made = log.append(List.of(subscribe("s", 5), subscribe("t", -5), post("s")));
    log.append(List.of(new Write(Records.unsubscribe(made.get(1).key()), null)));

    Tail tail = readAll(5);
    assertThat(made).extracting(Outcome::status).containsOnly(STORED);
    assertThat(Records.key(tail.records.get(2L), 0, 2)).isEqualTo(made.get(0).key());
    assertThat(List.of(2L, 3L, 5L).stream().map(at -> Records.group(tail.records.get(at), 0)))
        .containsExactly(2, 1, 1);
    assertThat(log.append(List.of(subscribe("s", 5))))
        .containsExactly(new Outcome(DUPLICATE, 2, made.get(0).key()));
  }

  @Test
  void aRefusalStopsNewSubscribesAndNothingElse() {
    log.propose(Samples.firstPlan());
    Outcome made = log.append(List.of(subscribe("s", 5))).getFirst();
    Write leave = new Write(Records.unsubscribe(made.key()), null);
    List<Outcome> outcomes = new ArrayList<>();
    log.writer()
        .appendAdmitted(
            List.of(subscribe("s", 5), subscribe("t", 5), post("p"), leave),
            "no room",
            outcomes::addAll);
    world.await("the answers", 1000, () -> !outcomes.isEmpty());

    assertThat(outcomes)
        .containsExactly(
            new Outcome(DUPLICATE, 2, made.key()),
            new Outcome(Outcome.Status.REFUSED, 0, null, "no room"),
            new Outcome(STORED, 3, null),
            new Outcome(STORED, 4, null));
    assertThat(log.append(List.of(subscribe("t", 5))).getFirst().status()).isEqualTo(STORED);
  }

  @Test
  void ofTwoChangesToOnePlanOnlyTheFirstIsTakenAndItIsATickOfItsOwn() {
    List<Plan> plans = new ArrayList<>();
    PlanFollower follower = new PlanFollower(client, log.addresses(), plans::add);
    world.await("the empty plan", 1000, follower::isKnown);
    List<Outcome> outcomes = new ArrayList<>();
    log.writer().append(posts("before", 2), _ -> {});
    log.writer().propose(Samples.firstPlan(), outcomes::add);
    log.writer().propose(new PlanChange(0, List.of(new Step.SetPaused(true))), outcomes::add);
    log.append(posts("after", 2));
    world.await("the new plan", 1000, () -> plans.size() == 2);

    assertThat(outcomes).extracting(Outcome::status).containsExactly(STORED, REJECTED);
    assertThat(readAll(5).ticks).extracting(Tick::isPlan).containsExactly(false, true, false);
    assertThat(plans).extracting(Plan::position).containsExactly(0L, 3L);
  }

  @Test
  void theSealKeyOutlivesEveryNode() {
    PlanFollower before = new PlanFollower(client, log.addresses(), _ -> {});
    world.await("the key", 1000, before::isKnown);
    log.specs().forEach(node -> world.node(node.address()).cutPower());
    log.specs().forEach(log::start);
    PlanFollower after = new PlanFollower(client, log.addresses(), _ -> {});
    world.await("the key", 5000, after::isKnown);

    assertThat(after.sealKey()).hasSize(ClusterKey.SECRET_BYTES).isEqualTo(before.sealKey());
  }

  @Test
  void aNodeStopsWhenAllLogNodesHaveStartedAfresh() {
    PlanFollower follower = new PlanFollower(client, log.addresses(), _ -> {});
    world.await("the key", 1000, follower::isKnown);
    for (NodeSpec node : log.specs()) {
      world.node(node.address()).kill();
      world.node(node.address()).replaceDisk(new SimDisk());
    }
    var _ = new SimLog(world, Settings.DEFAULTS);

    assertThatThrownBy(() -> world.runFor(3000)).hasStackTraceContaining("another cluster's feed");
  }

  @Test
  void aLongBatchWithoutKeysIsStoredOnceAndInOrderThroughResends() {
    String filler = "x".repeat(10_000);
    List<Write> batch =
        IntStream.range(0, 400)
            .mapToObj(i -> new Write(Samples.postRecord(i + filler), null))
            .toList();
    List<Outcome> outcomes = new ArrayList<>();
    log.writer().append(batch, outcomes::addAll);
    for (long reached = 0; reached < 300; reached = log.node(leader).position()) {
      long before = reached;
      world.await("a request", 5000, () -> log.node(leader).position() > before);
      world.network().resetLinks(leader.address());
    }
    world.await("the batch", 5000, () -> !outcomes.isEmpty());

    assertThat(outcomes)
        .isEqualTo(
            IntStream.range(0, 400).mapToObj(i -> new Outcome(STORED, i + 1, null)).toList());
    assertThat(log.node(leader).position()).isEqualTo(400);
  }

  @Test
  void aFloorCoversWhatWasCommittedButNotTheWritesOfItsOwnEntry() {
    log.append(posts("earlier", 3));
    List<Long> ends = new ArrayList<>();
    log.writer().append(posts("beside", 2), _ -> {});
    log.writer().floor(/* urgent= */ true, ends::add);
    log.writer().barrier(ends::add);
    world.await("both answers", 1000, () -> ends.size() == 2);

    assertThat(ends).containsExactly(3L, 5L);
  }

  @Test
  void aDeposedLeaderAnswersNoBarrier() {
    FeedWriter nearOld = new FeedWriter(client, List.of(leader.address()));
    world.await("a leader", 1000, nearOld::hasLeader);
    log.addresses().stream()
        .filter(other -> !other.equals(leader.address()))
        .forEach(other -> world.network().cut(other, leader.address()));
    log.append(posts("p", 3));
    assertThat(log.node(leader).isLeader()).isTrue();
    List<Long> ends = new ArrayList<>();
    nearOld.barrier(ends::add);
    log.writer().barrier(ends::add);
    world.await("both barriers", 10_000, () -> ends.size() == 2);

    assertThat(ends).containsExactly(3L, FeedWriter.NO_ANSWER);
  }

  @Test
  void withNoLeaderTheQueueFillsAndThenTimesOut() {
    log.specs().forEach(node -> world.node(node.address()).kill());
    List<Write> big = List.of(new Write(Samples.postRecord("x".repeat(200_000)), null));
    List<Outcome> outcomes = new ArrayList<>();
    int taken = 0;
    while (log.writer().append(big, outcomes::addAll)) {
      taken++;
    }
    world.runFor(FeedWriter.GIVE_UP_MILLIS + 100);

    assertThat(outcomes).hasSize(taken).extracting(Outcome::status).containsOnly(UNKNOWN);
    assertThat(log.writer().queuedBytes()).isZero();
  }

  @Test
  void aFullDiskRefusesWritesLosesNothingAndRecovers() {
    log.append(posts("p", 10));
    log.addresses().forEach(node -> world.node(node).disk().setCapacityBytes(0));
    // These arrive before the leader has noticed, and must wait in memory.
    log.append(posts("q", 10));
    world.runFor(1000);
    assertThat(log.append(posts("r", 1)).getFirst().status()).isEqualTo(DISK_FULL);

    log.addresses().forEach(node -> world.node(node).disk().setCapacityBytes(1L << 40));
    world.runFor(1000);
    assertThat(log.append(posts("r", 1))).containsExactly(new Outcome(STORED, 21, null));
    assertThat(readAll(21).records).hasSize(21);
  }

  @Test
  void aLeaderThatIsShortOfRoomRefusesWritesOnlyWithoutTwoOthersThatHaveSome() {
    world.node(leader.address()).disk().setCapacityBytes(1 << 20);
    world.runFor(2000);
    assertThat(log.append(posts("p", 1)).getFirst().status()).isEqualTo(STORED);
    NodeSpec heir = log.awaitReady();
    assertThat(heir).isNotEqualTo(leader);

    world.node(heir.address()).disk().setCapacityBytes(1 << 20);
    world.runFor(2000);
    Outcome refused = log.append(posts("q", 1)).getFirst();
    assertThat(refused.status()).isEqualTo(DISK_FULL);
    assertThat(refused.reason().replace("the log's disk is nearly full on ", "").split(", "))
        .containsExactlyInAnyOrder(leader.name(), heir.name());
  }

  @Test
  void unsubscribesMayUseHalfOfTheReserveAndPlanRecordsAllOfIt() {
    long reserve = log.spec().settings().get(Setting.DISK_RESERVE_BYTES);
    log.propose(Samples.firstPlan());
    SubscriptionKey key = log.append(List.of(Samples.subscribe("s", 1))).getFirst().key();
    Write unsubscribe = new Write(Records.unsubscribe(Objects.requireNonNull(key)), null);
    log.addresses().forEach(node -> world.node(node).disk().setCapacityBytes(reserve));
    world.runFor(2000);
    assertThat(log.append(List.of(Samples.subscribe("t", 1))).getFirst().status())
        .isEqualTo(DISK_FULL);
    assertThat(log.append(List.of(Samples.post("p"), unsubscribe)))
        .extracting(Outcome::status)
        .containsOnly(DISK_FULL);
    assertThat(log.append(List.of(unsubscribe)).getFirst().status()).isEqualTo(STORED);

    log.addresses().forEach(node -> world.node(node).disk().setCapacityBytes(reserve / 2));
    world.runFor(2000);
    assertThat(log.append(List.of(unsubscribe)).getFirst().status()).isEqualTo(DISK_FULL);
    assertThat(log.propose(new PlanChange(1, List.of(new Step.SetPaused(true)))).status())
        .isEqualTo(STORED);
  }

  @Test
  void contentsThatShareThirtyTwoBitsOfTheirHashAreStillAConflict() {
    Map<Long, Write> byCheck = new HashMap<>();
    Write one = null;
    Write other = null;
    for (int price = 0; one == null; price++) {
      other = new Write(Samples.postRecord("price " + price), "a".getBytes(UTF_8));
      one = byCheck.put(other.check(), other);
    }
    assertThat(log.append(List.of(one, Objects.requireNonNull(other))))
        .extracting(Outcome::status)
        .containsExactly(STORED, CONFLICT);
  }

  @Test
  void aMalformedRecordIsRefusedBeforeItReachesTheLog() {
    LinkHandler sender =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            WireWriter request = new WireWriter().varint(0).varint(1).i64(1).i64(2).i64(3);
            link.send(request.bytes(new byte[] {RecordKind.SUBSCRIBE.code(), 0, 0}));
          }

          @Override
          public void onMessage(Link link, WireReader message) {}
        };
    client.network().connect(leader.address(), WriteProtocol.SERVICE, sender);

    assertThatThrownBy(() -> world.runFor(1000)).isInstanceOf(MalformedException.class);
    assertThat(log.append(posts("p", 1)).getFirst().position()).isEqualTo(1);
  }

  private Tail readAll(long through) {
    Tail tail = new Tail(client, log.addresses(), 0);
    world.await("the feed", 5000, () -> tail.position >= through);
    return tail;
  }
}
