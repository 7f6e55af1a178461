package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Env;
import org.nearwatch.testkit.SimWorld;

/** Three nodes that apply an entry every 20 ms, and pass the lead as they are told. */
class SuccessionTest {
  private static final int ENTRY_BYTES = 200_000;
  private static final long LATE = 400;

  private final SimWorld world = new SimWorld(7);
  private final ClusterSpec spec = new ClusterSpec(SimLog.threeNodes(), Settings.DEFAULTS);
  private final List<String> handOvers = new ArrayList<>();
  private String leader = "log-1";
  private long waitMillis;
  private int entryBytes = ENTRY_BYTES;
  private ToDoubleFunction<String> slowness = _ -> 1;
  private ToDoubleFunction<String> syncWait = _ -> 0;

  SuccessionTest() {
    spec.nodes().forEach(this::start);
  }

  @Test
  void aLeaderThatWasSlowBeforeTheLoadCameGivesWayOnceItIsLate() {
    slowness = name -> name.equals("log-3") ? 1 : 2;
    entryBytes = 40;
    world.runFor(20_000);
    assertThat(handOvers).isEmpty();

    entryBytes = ENTRY_BYTES;
    waitMillis = LATE;
    world.runFor(2500);
    assertThat(handOvers).containsExactly("log-3");
    world.runFor(300_000);
    assertThat(handOvers).as("though that is late too").hasSize(1);
  }

  @Test
  void soDoesOneThatHasNeverBeenOnTime() {
    slowness = name -> name.equals("log-1") ? 2 : 1;
    waitMillis = LATE;
    world.runFor(3000);
    assertThat(handOvers).hasSize(1);
  }

  @Test
  void aLeaderThatPausesAndCatchesUpStays() {
    world.runFor(5000);
    for (int pause = 0; pause < 20; pause++) {
      slowness = name -> name.equals(leader) ? 10 : 1;
      waitMillis = 900;
      world.runFor(1500);
      waitMillis = 0;
      world.runFor(300);
    }
    assertThat(handOvers).isEmpty();
  }

  @Test
  void soDoesOneThatPausesOnceInASurge() {
    world.runFor(5000);
    waitMillis = LATE;
    world.runFor(3000);
    slowness = name -> name.equals(leader) ? 20 : 1;
    world.runFor(100);
    slowness = _ -> 1;
    world.runFor(5000);
    assertThat(handOvers).isEmpty();
  }

  /** Its link may be what is slow. */
  @Test
  void aLeaderAmongEqualsStaysThroughASurgeAndThenLetsOneOtherTry() {
    slowness = name -> name.equals(leader) ? 1.1 : 1;
    world.runFor(5000);
    waitMillis = LATE;
    world.runFor(Succession.TRIAL_MILLIS - 500);
    assertThat(handOvers).isEmpty();
    world.runFor(300_000);
    assertThat(handOvers).hasSize(1);
  }

  @Test
  void aNodeWithASlowDiskIsNoHeirHoweverQuicklyItApplies() {
    slowness = name -> name.equals("log-2") ? 1 : name.equals("log-1") ? 2 : 4;
    syncWait = name -> name.equals("log-2") ? 75 : 0;
    world.runFor(5000);
    waitMillis = LATE;
    world.runFor(60_000);
    assertThat(handOvers).isEmpty();
  }

  @Test
  void aLeaderWithASlowDiskGivesWayThoughItHasNeverBeenOnTime() {
    syncWait = name -> name.equals("log-3") ? 0 : 75;
    waitMillis = LATE;
    world.runFor(3000);
    assertThat(handOvers).containsExactly("log-3");
  }

  @Test
  void disksThatAreAllSlowKeepNoSlowLeader() {
    slowness = name -> name.equals("log-1") ? 2 : 1;
    syncWait = _ -> 75;
    waitMillis = LATE;
    world.runFor(3000);
    assertThat(handOvers).hasSize(1);
  }

  @Test
  void theOnlyQuickNodeKeepsTheLeadHoweverLateItIs() {
    slowness = name -> name.equals("log-1") ? 1 : 2;
    world.runFor(5000);
    waitMillis = LATE;
    world.runFor(60_000);
    assertThat(handOvers).isEmpty();
  }

  @Test
  void theLeadDoesNotCircleIfLeadingIsWhatMakesANodeSlow() {
    slowness = name -> name.equals(leader) ? 2 : 1;
    waitMillis = LATE;
    world.runFor(Succession.REMEMBER_MILLIS);
    assertThat(handOvers).containsExactly("log-2", "log-3");
  }

  private void start(NodeSpec node) {
    Env env = world.node(node.address()).boot();
    String name = node.name();
    List<String> others =
        spec.nodes().stream().map(NodeSpec::name).filter(each -> !each.equals(name)).toList();
    var succession =
        new Succession(
            env.loop(),
            new PresenceBoard(env),
            name,
            others,
            () -> leader.equals(name),
            () -> waitMillis);
    PresenceReporter.start(
        env,
        spec,
        node,
        status -> {
          status.ready(true).figure(Signal.FEED_SYNC_WAIT_MILLIS, syncWait.applyAsDouble(name));
          succession.report(status);
        });
    env.loop()
        .every(
            20,
            () -> {
              succession.applied(
                  entryBytes, (long) (10 * entryBytes * slowness.applyAsDouble(name)));
              if (leader.equals(name) && !succession.heirs().isEmpty()) {
                leader = succession.heirs().getFirst();
                handOvers.add(leader);
              }
            });
  }
}
