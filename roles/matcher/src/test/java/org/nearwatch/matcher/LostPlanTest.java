package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;

/** A matcher meets a leap while it still has a plan that the leap has lost. */
class LostPlanTest {
  private final BackEnd cluster =
      new BackEnd(1, BackEnd.PATIENT.with(Setting.CHECKPOINT_MILLIS, 500));

  @Test
  void noGroupIsRebuiltFromAFeedThatLeapsOverItsBirth() {
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    cluster.split(1, 2);
    cluster.awaitCopies();
    List.of("m2", "m3").forEach(name -> cluster.node(name).kill());
    cluster.loseAfter(kept, survivor);
    cluster.cutFromLog("m1");
    cluster.leap();
    cluster.world.runFor(10_000);

    cluster.world.network().heal();
    assertThatThrownBy(() -> cluster.world.runFor(10_000))
        .hasMessageContaining("has lost the plan");

    assertThat(cluster.figure("m1", "copies_rebuilt_total")).isZero();
  }

  @Test
  void checkpointsFromPastTheLeapDoNotKeepItFromTakingThePlanThatSurvived() {
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    List<String> routers = List.of("r1", "r2");
    routers.forEach(name -> cluster.node(name).kill());
    for (int i = 0; i < 4; i++) {
      cluster.changeUnseen(new Step.SetPaused(i % 2 == 0));
    }
    cluster.world.runFor(1000);
    List.of("m2", "m3").forEach(name -> cluster.node(name).kill());
    cluster.cutFromLog("m1");
    cluster.loseAfter(kept, survivor);
    long leaptTo = cluster.leap();
    routers.forEach(cluster::start);
    cluster.await("checkpoints", () -> cluster.status("m1").durablePosition() >= leaptTo);

    cluster.node("m1").kill();
    cluster.world.network().heal();
    cluster.start("m1");

    cluster.assertExact();
  }
}
