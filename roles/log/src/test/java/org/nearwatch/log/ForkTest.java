package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** A log node that makes something else of the log than the others do, or whose sync fails. */
class ForkTest {
  private static final String TICKS = LogCheckpoint.TICKS + "0".repeat(16);

  private final SimWorld world = new SimWorld(5);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(node -> !node.equals(leader)).toList();
  private final Env client = world.node(new Address("client", 1)).boot();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatMissesAnEntryMisleadsNobodyAndIsMended(boolean leads) throws IOException {
    NodeSpec victim = leads ? leader : followers.getFirst();
    Tail tail = tail(victim);
    log.append(posts("a", 3));
    world.await("the reader", 1000, () -> tail.position == 3);
    log.consensus().hideNextWrites(victim.address());
    log.writer().append(posts("b", 3), _ -> {});
    world.runFor(30);

    assertThat(log.append(posts("c", 1)).getFirst().position()).isEqualTo(7);
    world.await("the reader", 5000, () -> tail.position == 7);
    assertThat(tail.records.get(4L)).isEqualTo(post("b0").record());
    assertMended(victim);
  }

  @Test
  void aPlanThatOnlyAForkedNodeTookReachesNoFollower() {
    NodeSpec victim = followers.getFirst();
    List<Plan> plans = new ArrayList<>();
    var _ = new PlanFollower(client, List.of(victim.address()), plans::add);
    world.await("the empty plan", 1000, () -> plans.size() == 1);
    log.consensus().hideNextWrites(victim.address());
    log.writer().propose(Samples.firstPlan(), _ -> {});
    world.runFor(11);
    log.propose(new PlanChange(0, List.of(new Step.SetPaused(true))));
    world.await("a plan", 5000, () -> plans.size() == 2);

    assertThat(plans.getLast().paused()).isFalse();
    assertThat(plans.getLast().groups()).hasSize(2);
  }

  @Test
  void twoThatDifferServeNothingThroughRestartsUntilTheThirdDecides() throws IOException {
    NodeSpec victim = followers.getFirst();
    NodeSpec third = followers.getLast();
    log.append(posts("a", 3));
    world.runFor(1500);
    Forks.awaitCheckpointsPastTheAudit(world, log, List.of(victim));
    machine(third).kill();
    machine(victim).kill();
    Forks.forgetRetryKeys(machine(victim).disk());
    log.start(victim);
    Tail tail = tail(victim);
    world.await("the reader", 5000, () -> tail.position == 3);

    assertThat(log.append(List.of(post("a0"), post("b"))))
        .extracting(Outcome::status)
        .containsOnly(Outcome.Status.UNKNOWN);
    machine(victim).kill();
    log.start(victim);
    world.runFor(3000);
    for (NodeSpec node : List.of(leader, victim)) {
      assertThat(log.node(node).isReady()).isFalse();
      assertThat(log.figure(node, "feed_differs")).isOne();
      assertThat(log.status(node).troubles()).singleElement().asString().contains("NO_WRITES");
    }
    assertThat(tail.position).isEqualTo(3);

    log.start(third);
    world.await("the reader", 10_000, () -> tail.position == 4);
    assertThat(tail.records.get(4L)).isEqualTo(post("b").record());
    assertMended(victim);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThirdThatNeedsACopyGetsOneFromBeforeTheDisputeAndDecides(boolean leads) throws IOException {
    NodeSpec victim = leads ? leader : followers.getFirst();
    NodeSpec third = followers.getLast();
    log.append(posts("a", 3));
    world.runFor(125_000);
    machine(third).kill();
    machine(third).replaceDisk(new SimDisk());
    log.consensus().hideNextWrites(victim.address());
    assertThat(log.append(posts("b", 3)).getFirst().status()).isEqualTo(Outcome.Status.UNKNOWN);
    world.runFor(30_000);

    log.start(third);
    assertMended(victim);
    assertThat(log.figure(third, "feed_copies_total")).isOne();
    assertThat(log.append(List.of(post("b0"))).getFirst().position()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThirdWhoseFilesAreDamagedGoesBackToBeforeTheDisputeAndDecides(boolean leads)
      throws IOException {
    NodeSpec victim = leads ? leader : followers.getFirst();
    NodeSpec third = followers.getLast();
    log.append(posts("a", 3));
    world.runFor(3000);
    machine(third).disk().flipBit(TICKS, 50, 3);
    Tail tail = tail(third);
    world.await("the damage", 1000, () -> log.figure(third, "feed_damaged_files_total") > 0);
    machine(third).setPaused(true);
    log.consensus().hideNextWrites(victim.address());
    assertThat(log.append(posts("b", 3)).getFirst().status()).isEqualTo(Outcome.Status.UNKNOWN);

    machine(third).setPaused(false);
    assertMended(victim);
    assertThat(log.figure(third, "feed_copies_total")).isOne();
    world.await("the reader", 5000, () -> tail.position == 6);
    assertThat(tail.records.get(4L)).isEqualTo(post("b0").record());
  }

  @Test
  void aCopyKeepsNothingOfAForkThatWasNeverNoticed() throws IOException {
    SimWorld elsewhere = new SimWorld(6);
    SimLog forked = new SimLog(elsewhere, Settings.DEFAULTS);
    NodeSpec source = forked.awaitReady();
    forked.append(posts("other", 2));
    elsewhere.runFor(1500);
    SimDisk disk = elsewhere.node(source.address()).disk().copy();

    NodeSpec victim = followers.getFirst();
    machine(victim).kill();
    for (int batch = 0; batch < 3; batch++) {
      log.append(posts(batch + " ", 20));
      world.runFor(125_000);
    }
    machine(victim).replaceDisk(disk);
    log.start(victim);
    log.awaitReady();

    assertThat(log.figure(victim, "feed_forks_total"))
        .as("states that had to be outvoted")
        .isZero();
    assertSameTicks();
  }

  @Test
  void aFailedSyncIsDamageAndIsMendedFromAnotherNode() throws IOException {
    NodeSpec victim = followers.getFirst();
    log.append(posts("a", 3));
    world.runFor(1500);
    machine(victim).disk().failNextSync(LogCheckpoint.TICKS);
    log.append(posts("b", 3));
    world.runFor(1500);
    log.append(posts("c", 3));
    log.awaitReady();

    assertThat(log.figure(victim, "feed_damaged_files_total")).isOne();
    assertThat(log.figure(victim, "feed_copies_total")).isOne();
    assertSameTicks();
  }

  @Test
  void theLeadersRetryWindowHoldsOnEveryNodeAndNoWiderOneBringsAKeyBack() throws IOException {
    log.append(posts("a", 100));
    world.runFor(1500);
    restart(followers.getFirst(), 10);
    assertThat(log.append(List.of(post("a0"))).getFirst().position()).isEqualTo(1);

    log.specs().forEach(node -> restart(node, 10));
    assertThat(log.append(List.of(post("a90"), post("a0"))))
        .extracting(Outcome::position)
        .containsExactly(91L, 101L);

    log.specs().forEach(node -> restart(node, 1000));
    log.append(posts("b", 100));
    world.runFor(1500);
    restart(followers.getLast(), 1000);
    assertThat(log.append(List.of(post("a91"), post("a90"))))
        .extracting(Outcome::position)
        .containsExactly(92L, 202L);
    log.specs().forEach(node -> assertThat(log.figure(node, "feed_forks_total")).isZero());
    assertThat(log.figure(followers.getLast(), "feed_copies_total")).isZero();
  }

  private void restart(NodeSpec node, int window) {
    machine(node).kill();
    log.start(node, Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, window));
    log.awaitReady();
  }

  private void assertMended(NodeSpec victim) throws IOException {
    log.awaitReady();
    for (NodeSpec node : log.specs()) {
      assertThat(log.figure(node, "feed_forks_total")).isEqualTo(node.equals(victim) ? 1 : 0);
      assertThat(log.figure(node, "feed_last_fork_seconds") > 0).isEqualTo(node.equals(victim));
    }
    assertSameTicks();
    log.specs().forEach(node -> assertThat(log.status(node).troubles()).isEmpty());
  }

  private void assertSameTicks() throws IOException {
    world.runFor(1500);
    for (NodeSpec follower : followers) {
      assertThat(machine(follower).disk().readAll(TICKS))
          .isNotEmpty()
          .isEqualTo(machine(leader).disk().readAll(TICKS));
    }
  }

  private Tail tail(NodeSpec source) {
    return new Tail(client, List.of(source.address()), 0);
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }
}
