package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;

/** What a gateway makes of a group whose two holders have full or damaged disks. */
class BadHoldersTest {
  private final Roster roster = Roster.empty();
  private final Plan plan;

  BadHoldersTest() throws Plan.RejectedException {
    List<Step> steps =
        List.of(
            new Step.PutMember(new Member(node("m1"), false)),
            new Step.PutMember(new Member(node("m2"), false)),
            new Step.AddLane(new Branch.Leaf(1), List.of(List.of("m1", "m2"))));
    plan = Plan.EMPTY.apply(new PlanChange(0, steps), 1);
  }

  @Test
  void postsAreRefusedOnlyWhileNoHolderHasTheDisk() {
    FullDisks disks = new FullDisks();
    hear(status("m1").figure(Signal.DISK_SHEDDING, 1));
    hear(status("m2"));
    disks.review(plan, roster);
    assertThat(disks.refusal()).isNull();

    hear(status("m2").figure(Signal.DISK_SHEDDING, 1));
    disks.review(plan, roster);
    assertThat(disks.refusal()).hasMessageContaining("no disk for more posts on m1, m2");

    hear(status("m1"));
    disks.review(plan, roster);
    assertThat(disks.refusal()).isNull();
  }

  @Test
  void oneFullHolderOfAShardIsEnoughToRefusePosts() throws Plan.RejectedException {
    List<Step> steps = new ArrayList<>();
    for (String name : List.of("s1", "s2", "idle")) {
      NodeSpec store = new NodeSpec(name, Role.STORE, name, new Address(name, 7000), 0);
      steps.add(new Step.PutMember(new Member(store, false)));
      hear(new NodeStatus.Builder(store).figure(Signal.DISK_SHEDDING, name.equals("s1") ? 0 : 1));
    }
    steps.add(new Step.FoundStore(List.of(List.of("s1", "s2"))));
    FullDisks disks = new FullDisks();

    disks.review(Plan.EMPTY.apply(new PlanChange(0, steps), 1), roster);

    assertThat(disks.refusal()).hasMessageContaining("no disk for more posts on s2;");
  }

  @Test
  void aLiveGroupIsGivenUpOnlyByNumberAndOnlyForBodiesThatNoNodeHas() {
    LostGroups groups = new LostGroups();
    ThrowingCallable order = () -> groups.giveUp(plan, roster, 1, 2);
    hearOfTheLog();
    hear(status("m1").ready(true));
    hear(status("m2").ready(true));
    assertThatThrownBy(order).hasMessageContaining("it has a live copy");

    NodeStatus.Builder damaged = status("m1").ready(true).damagedGroups(new int[] {1});
    hear(damaged);
    assertThatThrownBy(order).hasMessageContaining("still asking");
    hear(damaged.missingBodies(List.of(101L)));
    assertThatThrownBy(order).as("the log has it").hasMessageContaining("still asking");

    hear(damaged.missingBodies(List.of(6L, 101L)));
    hear(status("m2"));
    assertThatThrownBy(order).hasMessageContaining("m2 is not ready");

    hear(status("m2").ready(true));
    assertThat(groups.giveUp(plan, roster, 1, 2))
        .isEqualTo(new Step.GiveUp(1, 2, Rescue.without(List.of(6L))));
    assertThatThrownBy(() -> groups.choose(plan, List.of())).hasMessageContaining("no group");
  }

  @Test
  void theEarliestUsableRemnantOfTheGroupItselfIsEnough() {
    hearOfTheLog();
    hear(empty("m1").remnants(List.of(new Remnant(1, 1, 99), new Remnant(1, 1, 300))));
    hear(empty("m2").remnants(List.of(new Remnant(1, 1, 200), new Remnant(1, 2, 400))));
    assertThat(reviewed(plan).giveUp(plan, roster, 1, 2))
        .isEqualTo(new Step.GiveUp(1, 2, new Rescue(100, List.of(new Remnant(1, 1, 200)))));
  }

  @Test
  void aRescueNamesTheEarliestOfEachOtherSourceOnceAllHaveBeenRead() {
    List<Remnant> earliest = List.of(new Remnant(1, 2, 200), new Remnant(1, 3, 250));
    hearOfTheLog();
    hear(empty("m1").remnants(List.of(new Remnant(1, 2, 300), earliest.getLast())));
    hear(empty("m2").remnants(List.of(new Remnant(Remnant.UNREAD, 2, 200))));
    assertThat(reviewed(plan).lost()).isEmpty();

    hear(empty("m2").remnants(List.of(earliest.getFirst(), new Remnant(7, 4, 200))));
    assertThat(reviewed(plan).giveUp(plan, roster, 1, 2))
        .isEqualTo(new Step.GiveUp(1, 2, new Rescue(100, earliest)));
  }

  @Test
  void aRescuedGroupIsLostAgainOnlyIfARemnantOrTheFeedIsGone() throws Plan.RejectedException {
    hearOfTheLog();
    hear(empty("m1").remnants(List.of(new Remnant(2, 1, 200))));
    hear(empty("m2"));
    assertThat(reviewed(rescuedAfter(100)).lost()).isEmpty();
    assertThat(reviewed(rescuedAfter(99)).lost()).containsExactly(2);
    hear(empty("m1"));
    assertThat(reviewed(rescuedAfter(100)).lost()).containsExactly(2);
  }

  private Plan rescuedAfter(long position) throws Plan.RejectedException {
    Step loss = new Step.GiveUp(1, 2, new Rescue(position, List.of(new Remnant(1, 1, 200))));
    return plan.apply(new PlanChange(1, List.of(loss)), 400);
  }

  private LostGroups reviewed(Plan under) {
    LostGroups groups = new LostGroups();
    groups.review(under, roster, Map.of(), 0);
    groups.review(under, roster, Map.of(), 60_000);
    return groups;
  }

  private void hearOfTheLog() {
    NodeSpec log = new NodeSpec("log", Role.LOG, "log", new Address("log", 7000), 0);
    hear(new NodeStatus.Builder(log).ready(true).figure(Signal.FEED_OLDEST_POSITION, 100));
  }

  private void hear(NodeStatus.Builder builder) {
    NodeStatus status = builder.build();
    roster.sightings().put(status.node().name(), new Roster.Sighting(status, 0));
  }

  private static NodeStatus.Builder empty(String name) {
    return new NodeStatus.Builder(node(name)).ready(true);
  }

  private static NodeStatus.Builder status(String name) {
    return new NodeStatus.Builder(node(name)).liveGroups(new int[] {1});
  }

  private static NodeSpec node(String name) {
    return new NodeSpec(name, Role.MATCHER, name, new Address(name, 7000), 0);
  }
}
