package org.nearwatch.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Lanes 0 to 2 begin as groups 1 to 3. Every change is checked to leave each key in its group or an
 * heir of it, and to give the same plan after the last one was written and read.
 */
class AnnexTest {
  private final List<SubscriptionKey> keys = new ArrayList<>();
  private Plan plan;

  AnnexTest() throws Plan.RejectedException {
    NodeSpec matcher = new NodeSpec("m", Role.MATCHER, "m", new Address("m", 1), 0);
    List<Step> steps = new ArrayList<>(List.of(new Step.PutMember(new Member(matcher, false))));
    for (int group = 1; group <= 3; group++) {
      steps.add(new Step.AddLane(new Branch.Leaf(group), List.of(List.of("m"))));
    }
    plan = Plan.EMPTY.apply(new PlanChange(0, steps), 1);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      keys.add(key(random.nextInt(1000), random.nextInt(-9, 9), random.nextInt(3)));
    }
  }

  private static SubscriptionKey key(long position, int lonE7, int lane) {
    return new SubscriptionKey(position, 0, lonE7, lonE7, lane);
  }

  private static Step split(int group, Split split, int low) {
    Branch into = new Branch.Fork(split, new Branch.Leaf(low), new Branch.Leaf(low + 1));
    return new Step.SplitGroup(group, into, "test");
  }

  private static Step merge(int low, int high, int merged) {
    return new Step.MergeGroups(low, high, merged, "test");
  }

  /** Leaves groups 4 and 6 in the annex, and 5 and 7 in the lanes. */
  private void closeAt100() throws Plan.RejectedException {
    Split since = new Split.Since(100);
    change(150, split(2, since, 4), split(3, since, 6), new Step.CloseLanes(100));
  }

  private void change(long position, Step... steps) throws Plan.RejectedException {
    byte[] record = new PlanChange(plan.version(), List.of(steps)).toRecord();
    Plan next = plan.apply(PlanChange.fromRecord(record, 0, record.length), position);
    Plan restored = Plan.read(new WireReader(bytesOf(plan)));
    assertThat(bytesOf(restored.apply(PlanChange.fromRecord(record, 0, record.length), position)))
        .isEqualTo(bytesOf(next));
    for (SubscriptionKey key : keys) {
      int was = plan.locate(key).id();
      Group now = next.locate(key);
      assertThat(now.id() == was || now.parents().contains(was) || steps[0] instanceof Step.GiveUp)
          .as("%s stays with group %d", key, was)
          .isTrue();
    }
    plan = next;
  }

  private static byte[] bytesOf(Plan plan) {
    WireWriter out = new WireWriter();
    plan.write(out);
    return out.toBytes();
  }

  @Test
  void lanesThatAreCutAlikeAndMergedLeaveNoSplitByLane() throws Exception {
    closeAt100();
    assertThat(plan.lanes())
        .extracting(Branch::groups)
        .containsExactly(List.of(1), List.of(5), List.of(7));

    Split keyword = new Split.Keyword(new int[] {1}, new int[] {2}, 128, 7);
    change(200, split(4, keyword, 8));
    change(210, split(6, keyword, 10));
    change(220, merge(8, 10, 12));
    assertThat(plan.annex().tree().groups()).containsExactly(12, 9, 12, 11);
    change(230, split(12, new Split.Longitude(0), 13));
    change(240, merge(9, 11, 15));

    assertThat(plan.annex().tree().groups()).containsExactly(13, 14, 15);
  }

  @Test
  void aSecondSurgeJoinsTheFirst() throws Exception {
    closeAt100();
    change(200, merge(4, 6, 8));
    Split since = new Split.Since(500);
    change(600, split(5, since, 9), split(7, since, 11), new Step.CloseLanes(500));
    change(610, merge(9, 11, 13));
    change(620, merge(8, 13, 14));

    assertThat(plan.annex()).isEqualTo(new Annex(500, new Branch.Leaf(14)));
  }

  @Test
  void aLaneIsNotClosedUnlessItsGroupsAreSplitThere() {
    assertThatThrownBy(
            () -> change(150, split(2, new Split.Since(100), 4), new Step.CloseLanes(100)))
        .hasMessageContaining("not split where it closes");
  }

  @Test
  void aGroupInTheAnnexMergesWithNoneOutside() throws Exception {
    closeAt100();

    assertThatThrownBy(() -> change(200, merge(4, 5, 8))).hasMessageContaining("only sibling");
    assertThatThrownBy(() -> change(200, merge(1, 4, 8))).hasMessageContaining("only sibling");
  }

  @Test
  void aLossCoversJustTheKeysOfItsGroupOnEitherSideOfTheClosing() throws Exception {
    closeAt100();
    change(200, merge(4, 6, 8));
    change(300, split(8, new Split.Longitude(0), 9));
    Plan before = plan;

    change(2000, new Step.GiveUp(9, 11, Rescue.NONE), new Step.GiveUp(7, 12, Rescue.NONE));

    assertThat(keys)
        .allMatch(
            key ->
                (plan.losses().lostAt(key) > 0) == List.of(9, 7).contains(before.locate(key).id()));
  }
}
