package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Roster;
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
    hear(status("m1").figure(Room.SHEDDING, 1));
    hear(status("m2"));
    disks.review(plan, roster);
    assertThat(disks.refusal()).isNull();

    hear(status("m2").figure(Room.SHEDDING, 1));
    disks.review(plan, roster);
    assertThat(disks.refusal()).hasMessageContaining("no disk for more posts on m1, m2");

    hear(status("m1"));
    disks.review(plan, roster);
    assertThat(disks.refusal()).isNull();
  }

  @Test
  void aGroupIsGivenUpForItsBodiesOnlyByNumberAndIfAllHoldersLackSome() {
    LostGroups groups = new LostGroups();
    hear(status("m1").damagedGroups(new int[] {1}));
    hear(status("m2"));
    groups.reviewDamage(plan, roster);
    assertThatThrownBy(() -> groups.choose(plan, List.of(1))).hasMessageContaining("not lost");

    hear(status("m2").damagedGroups(new int[] {1}));
    groups.reviewDamage(plan, roster);
    assertThat(groups.choose(plan, List.of(1))).containsExactly(1);
    assertThatThrownBy(() -> groups.choose(plan, List.of())).hasMessageContaining("no group");
  }

  @Test
  void givingUpNamesOnlyTheBodiesThatNoHolderHasAndThatTheLogHasTrimmed() {
    LostGroups groups = new LostGroups();
    hearOfTheLog();
    hear(status("m1").damagedGroups(new int[] {1}).missingBodies(List.of(5L, 101L)));
    hear(status("m2").damagedGroups(new int[] {1}).missingBodies(List.of(6L, 101L)));
    groups.reviewDamage(plan, roster);
    assertThatThrownBy(() -> groups.giveUp(plan, roster, 1, 2)).hasMessageContaining("not lost");

    hear(status("m1").damagedGroups(new int[] {1}).missingBodies(List.of(5L, 6L, 101L)));
    assertThat(groups.giveUp(plan, roster, 1, 2))
        .containsExactly(new Step.GiveUp(1, 2, new Rescue(100, null, List.of(6L))));
  }

  @Test
  void theMatcherWithTheEarliestUsableRemnantBecomesAHolder() throws Plan.RejectedException {
    Plan wider =
        plan.apply(
            new PlanChange(1, List.of(new Step.PutMember(new Member(node("m3"), false)))), 2);
    hearOfTheLog();
    hear(status("m1").remnants(List.of(new Remnant(1, 1, 99))));
    hear(status("m2").remnants(List.of(new Remnant(1, 1, 300))));
    hear(status("m3").remnants(List.of(new Remnant(1, 1, 200))));

    List<Step> steps = new LostGroups().giveUp(wider, roster, 1, 2);
    Plan after = wider.apply(new PlanChange(2, steps), 400);
    assertThat(after.groups().get(2).matchers()).contains("m3");
    assertThat(after.losses().rescues()).containsValue(new Rescue(100, new Remnant(1, 1, 200)));
  }

  private void hearOfTheLog() {
    NodeSpec log = new NodeSpec("log", Role.LOG, "log", new Address("log", 7000), 0);
    hear(new NodeStatus.Builder(log).ready(true).figure("feed_oldest_position", 100));
  }

  private void hear(NodeStatus.Builder builder) {
    NodeStatus status = builder.build();
    roster.sightings().put(status.node().name(), new Roster.Sighting(status, 0));
  }

  private static NodeStatus.Builder status(String name) {
    return new NodeStatus.Builder(node(name)).liveGroups(new int[] {1});
  }

  private static NodeSpec node(String name) {
    return new NodeSpec(name, Role.MATCHER, name, new Address(name, 7000), 0);
  }
}
