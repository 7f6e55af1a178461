package org.nearwatch.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Lane 0 has group 1 in the west and 2 in the east, and lane 1 has group 3. */
class LossesTest {
  private static final List<String> HOLDERS = List.of("m");

  private Plan plan = Plan.EMPTY;

  LossesTest() throws Plan.RejectedException {
    NodeSpec matcher = new NodeSpec("m", Role.MATCHER, "m", new Address("m", 1), 0);
    change(
        1,
        new Step.PutMember(new Member(matcher, false)),
        new Step.AddLane(fork(new Split.Longitude(0), 1, 2), List.of(HOLDERS, HOLDERS)),
        new Step.AddLane(new Branch.Leaf(3), List.of(HOLDERS)));
  }

  @Test
  void aLossCoversJustItsGroupsEarlierKeysWhateverThePlanBecomes() throws Exception {
    change(100, new Step.GiveUp(1, 4, Rescue.NONE));
    assertThat(plan.lanes().getFirst().groups()).containsExactly(4, 2);
    change(200, new Step.MergeGroups(4, 2, 5, "test"));
    change(300, new Step.SplitGroup(5, fork(new Split.Hash(1), 6, 7), "test"));

    assertThat(lostAt(99, -1, 0)).isEqualTo(100);
    assertThat(lostAt(101, -1, 0)).as("a later key").isZero();
    assertThat(lostAt(99, 1, 0)).as("the sibling's").isZero();
    assertThat(lostAt(99, -1, 1)).as("another lane's").isZero();

    change(400, new Step.GiveUp(6, 8, Rescue.NONE), new Step.GiveUp(7, 9, Rescue.NONE));
    assertThat(lostAt(99, -1, 0)).isEqualTo(100);
    assertThat(lostAt(101, -1, 0)).isEqualTo(400);
    assertThat(plan.losses().areas().getLast().tree()).isInstanceOf(Branch.Leaf.class);
  }

  @Test
  void aGroupsOriginIsWhereAllItsAncestorsWereLastEmpty() throws Exception {
    change(100, new Step.GiveUp(1, 4, Rescue.NONE));
    change(200, new Step.SplitGroup(4, fork(new Split.Hash(1), 5, 6), "test"));
    change(300, new Step.GiveUp(6, 7, Rescue.NONE));
    assertThat(List.of(origin(2), origin(5), origin(7))).containsExactly(1L, 100L, 300L);

    change(400, new Step.MergeGroups(5, 7, 8, "test"));
    assertThat(origin(8)).isEqualTo(100);
    change(500, new Step.MergeGroups(8, 2, 9, "test"));
    assertThat(origin(9)).isZero();
    assertThat(plan.losses().emptyAt()).isEmpty();
  }

  @Test
  void aGroupCannotBeGivenUpTwiceOrForAnOldId() throws Exception {
    change(100, new Step.GiveUp(1, 4, Rescue.NONE));

    assertThatThrownBy(() -> change(200, new Step.GiveUp(1, 5, Rescue.NONE)))
        .hasMessage("there is no group 1");
    assertThatThrownBy(() -> change(200, new Step.GiveUp(2, 1, Rescue.NONE)))
        .hasMessage("group id 1 is not new");
  }

  @Test
  void aRescueSparesTheLaterKeysAndSaysWhenceTheNewGroupIsRebuilt() throws Exception {
    Rescue seeded = new Rescue(70, List.of(new Remnant(2, 9, 80)));
    change(100, new Step.GiveUp(1, 4, new Rescue(60, List.of())), new Step.GiveUp(2, 5, seeded));

    assertThat(List.of(lostAt(60, -1, 0), lostAt(70, 1, 0))).containsOnly(100L);
    assertThat(List.of(lostAt(61, -1, 0), lostAt(71, 1, 0))).containsOnly(0L);
    assertThat(origin(4)).isEqualTo(60);
    assertThat(origin(5)).as("the feed alone lacks what the remnant has").isZero();
    assertThat(plan.losses().rescues()).containsOnly(Map.entry(5, seeded));

    change(200, new Step.MergeGroups(4, 5, 6, ""));
    assertThat(origin(6)).isZero();
    assertThat(plan.losses().rescues()).isEmpty();
    assertThat(lostAt(61, -1, 0)).isZero();
  }

  /** Both the change and the plan pass through their bytes. */
  private void change(long at, Step... steps) throws Plan.RejectedException {
    byte[] record = new PlanChange(plan.version(), List.of(steps)).toRecord();
    WireWriter out = new WireWriter();
    plan.apply(PlanChange.fromRecord(record, 0, record.length), at).write(out);
    plan = Plan.read(new WireReader(out.toBytes()));
  }

  private long lostAt(long position, int lonE7, int lane) {
    return plan.losses().lostAt(new SubscriptionKey(position, 0, lonE7, 1, lane));
  }

  private long origin(int group) {
    return plan.origin(plan.groups().get(group));
  }

  private static Branch fork(Split split, int low, int high) {
    return new Branch.Fork(split, new Branch.Leaf(low), new Branch.Leaf(high));
  }
}
