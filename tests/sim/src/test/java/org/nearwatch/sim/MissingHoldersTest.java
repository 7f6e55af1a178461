package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;
import org.nearwatch.log.Samples;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** What a gateway's users get while matchers are dead, empty, full or unknown to it. */
class MissingHoldersTest extends FourMatchers {
  @Test
  void aSubscribeJustAfterItsGroupIsLostIsServedOnceThatIsGivenUp() {
    beginWithATrimmedFeed();
    wipeHolders();
    List<Outcome> outcomes = new ArrayList<>();
    Problem refusal = gateway.write(SUBSCRIBE, outcomes::addAll);
    for (int i = 0; i < 180; i++) {
      log.append(Samples.posts("later " + i, 20));
      world.runFor(500);
    }
    giveUp();

    assertThat(refusal).isNull();
    assertThat(read(outcomes.getFirst().key())).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void givingUpSparesASubscriptionThatIsStillInTheFeed() {
    beginWithATrimmedFeed();
    SubscriptionKey recent = log.append(SUBSCRIBE).getFirst().key();
    SubscriptionKey ended = log.append(SUBSCRIBE).getFirst().key();
    log.append(List.of(new Write(Records.unsubscribe(ended), null)));
    wipeHolders();
    world.runFor(20_000);
    giveUp();
    assertThat(log.specs()).allMatch(node -> log.node(node).oldestPosition() < recent.position());

    assertThat(read(recent)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(read(ended)).isInstanceOf(ReadOutcome.Gone.class);
    assertThat(read(first)).isInstanceOf(ReadOutcome.Lost.class);
  }

  @Test
  void anOldIdWhoseUnsubscribeIsInTheFeedStaysUnsubscribed() {
    beginWithATrimmedFeed();
    log.append(List.of(new Write(Records.unsubscribe(first), null)));
    wipeHolders();
    world.runFor(20_000);
    giveUp();

    assertThat(read(first)).isInstanceOf(ReadOutcome.Gone.class);
  }

  @Test
  void anOldIdWhoseUnsubscribeIsTrimmedIsLostAndNeverComesBack() {
    beginWithATrimmedFeed();
    Write unsubscribe = new Write(Records.unsubscribe(first), null);
    awaitTrimmed(log.append(List.of(unsubscribe)).getFirst().position());
    wipeHolders();
    world.runFor(20_000);
    giveUp();
    assertThat(read(first)).isInstanceOf(ReadOutcome.Lost.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logDisksThatALostGroupHasFilledAreFreedOnceItIsBackOrGivenUp(boolean diskTurnsUp) {
    beginWithATrimmedFeed();
    String holder = holders().getFirst();
    machine(holder).kill();
    SimDisk late = machine(holder).disk();
    wipeHolders();
    fillLogDisks();
    assertThat(takesPosts()).isFalse();
    assertThat(gateway.view().problems().getFirst()).contains("are lost", "the log trims nothing");

    if (diskTurnsUp) {
      machine(holder).kill();
      machine(holder).replaceDisk(late);
      others.stream().filter(node -> node.name().equals(holder)).forEach(this::start);
    } else {
      giveUp();
    }
    world.runFor(30_000);
    assertThat(takesPosts()).isTrue();
    assertThat(read(first))
        .isInstanceOf(diskTurnsUp ? ReadOutcome.Found.class : ReadOutcome.Lost.class);
  }

  @Test
  @KnownBug(
      value =
          "the log keeps all its feed for a lost group, and refuses writes once its disks are full",
      failsWith = "[takes posts on full disks]")
  void aLostGroupThatNobodyAttendsToStopsNoPosts() {
    beginWithATrimmedFeed();
    wipeHolders();
    fillLogDisks();
    assertThat(takesPosts()).as("takes posts on full disks").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatWaitsAtAHoleInTheFeedCanBeGivenUp(boolean wiped) {
    begin(Settings.DEFAULTS.with(Setting.RETENTION_BYTES, 64 << 10));
    MATCHERS.forEach(name -> machine(name).kill());
    for (int batch = 0; batch < 8; batch++) {
      log.append(Samples.posts(batch + " ", 1000));
    }
    SubscriptionKey later = log.append(SUBSCRIBE).getFirst().key();
    world.runFor(135_000);
    for (NodeSpec node : log.specs()) {
      world.node(node.address()).cutPower();
    }
    for (NodeSpec node : log.specs()) {
      SimDisk disk = world.node(node.address()).disk();
      List<String> files = disk.list().stream().filter(name -> name.startsWith("ticks-")).toList();
      disk.flipBit(files.get(1), 50, 3);
      log.start(node);
    }
    log.restartWriter();
    for (NodeSpec node : others) {
      machine(node.name()).kill();
      if (wiped) {
        machine(node.name()).replaceDisk(new SimDisk());
      }
      start(node);
    }
    world.runFor(30_000);
    List<Problem> refusals = new ArrayList<>();
    gateway.feed(
        (long) log.figure(log.specs().getFirst(), "feed_oldest_position") - 1,
        1,
        _ -> {},
        refusals::add);
    world.await("the feed's answer", LIMIT_MILLIS, () -> !refusals.isEmpty());
    assertThat(refusals.getFirst()).hasMessageContaining("damaged on every log node");
    giveUp();
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
    world.runFor(30_000);
    awaitTrimmed(later.position());
    world.await("health", LIMIT_MILLIS, () -> gateway.view().problems().isEmpty());
  }

  @Test
  void aGroupWhoseHoldersAreDownIsRebuiltFromAWholeFeed() {
    begin(Settings.DEFAULTS);
    holders().forEach(name -> machine(name).kill());
    world.runFor(120_000);

    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void aFullMatcherStopsNoSubscribeToAGroupOfOthers() {
    begin(Settings.DEFAULTS);
    machine("planner").kill();
    assertThat(gateway.write(SUBSCRIBE, _ -> {})).isNull();
    String other = MATCHERS.stream().filter(m -> !holders().contains(m)).findFirst().orElseThrow();
    int elsewhere =
        plan().groups().keySet().stream()
            .filter(id -> id != plan().locate(first).id())
            .findFirst()
            .orElseThrow();
    if (!plan().groups().get(elsewhere).matchers().contains(other)) {
      Step copy = new Step.AddCopy(elsewhere, other, "test");
      assertThat(log.propose(new PlanChange(plan().version(), List.of(copy))).isInFeed()).isTrue();
      world.runFor(5000);
    }
    machine(other).kill();
    heap = new HeapShares(1, heap.unwrittenBytes(), heap.requests());
    others.stream().filter(node -> node.name().equals(other)).forEach(this::start);
    world.runFor(10_000);

    List<Outcome> outcomes = new ArrayList<>();
    assertThat(gateway.write(SUBSCRIBE, outcomes::addAll)).isNull();
    world.runFor(1000);
    assertThat(read(outcomes.getFirst().key())).isInstanceOf(ReadOutcome.Found.class);

    Step copy = new Step.AddCopy(plan().locate(first).id(), other, "test");
    assertThat(log.propose(new PlanChange(plan().version(), List.of(copy))).isInFeed()).isTrue();
    world.runFor(2000);
    assertThat(gateway.write(SUBSCRIBE, outcomes::addAll)).isNull();
    world.runFor(1000);
    assertThat(outcomes.getLast().status()).isEqualTo(Outcome.Status.REFUSED);
    assertThat(outcomes.getLast().reason()).contains("the heap of " + other + " is full");
  }

  @Test
  void aGatewayCutFromTheLogReadsAtAPositionAfterASplit() {
    begin(Settings.DEFAULTS);
    machine("planner").kill();
    world.runFor(1000);
    log.addresses().forEach(each -> world.network().cut(each, address("gateway")));
    world.runFor(3000);
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    int child = plan().nextGroupId();
    Branch halves =
        new Branch.Fork(new Split.Hash(1), new Branch.Leaf(child), new Branch.Leaf(child + 1));
    Step split = new Step.SplitGroup(plan().locate(first).id(), halves, "test");
    assertThat(log.propose(new PlanChange(plan().version(), List.of(split))).isInFeed()).isTrue();
    world.runFor(10_000);

    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void anOldSubscriptionOutlivesAForcedRecoveryUnlessALostPostWasInItsResult() {
    beginWithATrimmedFeed();
    SubscriptionKey touched = subscribe("lamp");
    SubscriptionKey spared = subscribe("sofa");
    long kept = post("sofa", 900);
    post("lamp", 900);
    awaitTrimmed(post("lamp", 800));
    loseALampAndGiveUp();

    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(read(touched)).isInstanceOf(ReadOutcome.Lost.class);
    assertThat(matches(spared)).containsExactly(kept);
    long nearer = post("sofa", 500);
    world.runFor(1000);
    assertThat(matches(spared)).containsExactly(nearer);
  }

  @Test
  void anIdThatWasRescuedAndThenUnsubscribedStaysSoThroughASecondLoss() {
    beginWithATrimmedFeed();
    loseALampAndGiveUp();
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    world.runFor(20_000);
    awaitTrimmed(post("sofa", 900));
    log.append(List.of(new Write(Records.unsubscribe(first), null)));
    int group = plan().locate(first).id();
    wipeHolders();
    world.runFor(20_000);
    giveUp();
    world.await("the loss", LIMIT_MILLIS, () -> plan().locate(first).id() != group);

    assertThat(read(first)).isInstanceOf(ReadOutcome.Gone.class);
  }

  private List<Long> matches(SubscriptionKey key) {
    ReadOutcome outcome = read(key);
    assertThat(outcome).isInstanceOf(ReadOutcome.Found.class);
    return ((ReadOutcome.Found) outcome).matches().stream().map(SharedPost::position).toList();
  }

  /** The log is forced on from before a post that all checkpoints have seen. */
  private void loseALampAndGiveUp() {
    world.runFor(5000);
    var entries = log.consensus().image();
    List<SimDisk> old = log.addresses().stream().map(at -> world.node(at).disk().copy()).toList();
    log.append(SUBSCRIBE);
    post("lamp", 700);
    world.runFor(3000);
    cluster.nodes().forEach(node -> world.node(node.address()).kill());
    for (int i = 0; i < old.size(); i++) {
      world.node(log.addresses().get(i)).replaceDisk(old.get(i));
    }
    log.consensus().goBackTo(entries);
    log.consensus().leap();
    log.specs().forEach(log::start);
    log.awaitReady();
    others.forEach(this::start);
    world.runFor(20_000);
    giveUp();
  }
}
