package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;

/** The feed grows by one position a millisecond, and one shard has two copies. */
class StoreLagTest {
  private static final int GONE = -1;

  private final StoreLag lag =
      new StoreLag(Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 40_000));
  private final Plan plan;
  private long now = 100_000;

  StoreLagTest() throws Plan.RejectedException {
    List<Step> steps =
        List.of(
            new Step.PutMember(new Member(node("a"), false)),
            new Step.PutMember(new Member(node("b"), false)),
            new Step.FoundStore(List.of(List.of("a", "b"))));
    plan = Plan.EMPTY.apply(new PlanChange(0, steps), 1);
  }

  @Test
  void postsWaitForTheBestCopyUntilItHasNearlyCaughtUp() {
    assertThat(refusal(100, 4000, /* live= */ true)).isNull();
    assertThat(refusal(3000, 4000, /* live= */ true)).hasMessageContaining("shard 0");
    assertThat(refusal(6000, 7000, /* live= */ false)).isNotNull();
    assertThat(refusal(1500, 7000, /* live= */ true)).isNotNull();
    assertThat(refusal(500, 7000, /* live= */ true)).isNull();
  }

  @Test
  void withNoLiveCopyPostsGoOnUnlessOneIsAQuarterOfAWindowBehind() {
    assertThat(refusal(GONE, GONE, /* live= */ false)).isNull();
    assertThat(refusal(8000, GONE, /* live= */ false)).isNull();
    assertThat(refusal(12_000, GONE, /* live= */ false)).isNotNull();
    assertThat(refusal(GONE, GONE, /* live= */ false)).isNull();
  }

  @Test
  void aStoreThatStandsStillRefusesNoPost() {
    assertThat(refusal(0, 0, /* live= */ true)).isNull();
    for (int behind = 250; behind < 30_000; behind += 250, now += 250) {
      Roster roster = Roster.empty();
      hear(roster, "a", behind, behind < 5000);
      hear(roster, "b", behind, behind < 5000);
      lag.review(plan, roster, now, now);
      assertThat(lag.refusal()).as("after %d ms", behind).isNull();
    }
    assertThat(refusal(12_000, GONE, /* live= */ false)).as("once it moves").isNotNull();
  }

  /** As when one copy is still cold, and the other restarts. The feed is a tenth as fast. */
  @Test
  void aCopyThatIsSecondsLateWithFewWritesRefusesNoPost() {
    for (int review = 0; review < 40; review++, now += 25) {
      Roster roster = Roster.empty();
      hear(roster, "a", 100, /* live= */ true);
      lag.review(plan, roster, now, 10 * now);
      assertThat(lag.refusal()).isNull();
    }
  }

  /** What holds after five seconds in which the copies are so far behind. */
  private Problem refusal(int behindA, int behindB, boolean live) {
    for (int review = 0; review < 20; review++, now += 250) {
      Roster roster = Roster.empty();
      hear(roster, "a", behindA, live);
      hear(roster, "b", behindB, live);
      lag.review(plan, roster, now, now);
    }
    return lag.refusal();
  }

  private void hear(Roster roster, String name, int behind, boolean live) {
    long age = behind == GONE ? 5000 : 900;
    var copy = new ShardState(0, 1, live, now - age - behind, 1);
    NodeStatus status = new NodeStatus.Builder(node(name)).shards(List.of(copy)).build();
    roster.sightings().put(name, new Roster.Sighting(status, age));
  }

  private static NodeSpec node(String name) {
    return new NodeSpec(name, Role.STORE, name, new Address(name, 7000), 0);
  }
}
