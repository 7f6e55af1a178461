package org.nearwatch.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

class ShardsTest {
  private static final Step LANE = new Step.AddLane(new Branch.Leaf(1), List.of(List.of("m")));
  private static final Step STORE = new Step.FoundStore(List.of(List.of("a"), List.of("a", "b")));

  @Test
  void theFirstPlanMakesTheStoreAndItsHoldersChangeLater() throws Exception {
    Plan plan = founded();
    plan = apply(plan, new Step.AddShardCopy(0, "b", "why"), new Step.DropShardCopy(1, "a"));
    WireWriter out = new WireWriter();
    plan.write(out);

    assertThat(Plan.read(new WireReader(out.toBytes()))).isEqualTo(plan);
    assertThat(plan.shards())
        .containsExactly(
            new Shard(0, List.of(new Shard.Holder("a", 1), new Shard.Holder("b", 2))),
            new Shard(1, List.of(new Shard.Holder("b", 1))));
  }

  @Test
  void aClusterWithNoStoreNeverGetsOne() throws Exception {
    Plan plan = apply(Plan.EMPTY, member("m", Role.MATCHER), LANE);

    assertThat(plan.barsStores()).isTrue();
    assertThatThrownBy(() -> apply(plan, member("a", Role.STORE))).hasMessageContaining("no store");
    assertThatThrownBy(() -> apply(plan, member("a", Role.STORE), member("b", Role.STORE), STORE))
        .hasMessageContaining("only the first plan");
  }

  @Test
  void aShardKeepsAHolder() throws Exception {
    Plan plan = founded();

    assertThatThrownBy(() -> apply(plan, new Step.DropShardCopy(0, "a")))
        .hasMessageContaining("no copy");
    assertThatThrownBy(() -> apply(plan, new Step.RemoveMember("b")))
        .hasMessageContaining("still holds");
    assertThatThrownBy(() -> apply(plan, new Step.AddShardCopy(0, "m", "why")))
        .hasMessageContaining("no store node");
  }

  @Test
  void anUpgradeKeepsAllAwakeAndAStoredPlanSaysUntilWhen() throws Exception {
    Plan old = apply(founded(), new Step.SetLevel(2));
    assertThatThrownBy(() -> apply(old, new Step.KeepAwake(5))).hasMessageContaining("level");

    Plan upgraded = apply(old, new Step.SetLevel(3));
    WireWriter out = new WireWriter();
    apply(upgraded, new Step.KeepAwake(5)).write(out);

    assertThat(upgraded.awakeUntilMillis()).isEqualTo(Plan.UNDATED);
    assertThat(Plan.read(new WireReader(out.toBytes())).awakeUntilMillis()).isEqualTo(5);
  }

  private static Plan founded() throws Plan.RejectedException {
    return apply(
        Plan.EMPTY,
        member("m", Role.MATCHER),
        member("a", Role.STORE),
        member("b", Role.STORE),
        STORE,
        LANE);
  }

  private static Step member(String name, Role role) {
    return new Step.PutMember(
        new Member(new NodeSpec(name, role, name, new Address(name, 1), 0), false));
  }

  private static Plan apply(Plan plan, Step... steps) throws Plan.RejectedException {
    byte[] record = new PlanChange(plan.version(), List.of(steps)).toRecord();
    return plan.apply(PlanChange.fromRecord(record, 0, record.length), plan.position() + 1);
  }
}
