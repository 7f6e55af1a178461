package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.log.Samples;

/** The log goes back, and cannot know of what only a gateway has seen. */
class ReturningWitnessTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final Histories run = new Histories(1);
  private final Cluster cluster = run.cluster;
  private final NodeSpec witness = cluster.all(Role.GATEWAY).getFirst();
  private final List<NodeSpec> logs = cluster.all(Role.LOG);

  @Test
  void aGatewayThatSleptWhileItsPositionsWereUsedAgainStopsAndSaysWhy() {
    run.write(20);
    run.runFor(5000);
    run.write(1);
    Histories.Image old = run.imageOfLog();
    cluster.log.append(Samples.posts("lost", 10));
    run.runFor(1000);
    cluster.all().stream()
        .filter(node -> !node.equals(witness))
        .forEach(node -> cluster.machine(node).kill());
    cluster.machine(witness).setPaused(true);
    run.goBack(old, logs);
    logs.forEach(cluster::start);
    cluster.log.restartWriter();
    cluster.log.append(Samples.posts("new", 20));
    cluster.machine(witness).setPaused(false);

    assertThatThrownBy(() -> run.runFor(10_000)).hasMessageContaining("lost acknowledged writes");
  }

  @ParameterizedTest(name = "on every node: {0}")
  @ValueSource(booleans = {false, true})
  void aLeapByAClockThatIsSetBackLandsPastWhatRunningNodesHaveSeen(boolean everywhere) {
    run.write(20);
    run.watch();
    Histories.Image old = run.imageOfLog();
    run.goBack(old, logs);
    run.forceOn();
    run.audit();
    run.write(20);

    run.goBack(old, logs);
    List<NodeSpec> slow = everywhere ? cluster.all() : logs;
    slow.forEach(node -> cluster.machine(node).jumpWallClock(-HOUR_MILLIS));
    logs.forEach(cluster::start);
    run.runFor(3000);
    run.forceOn();
    if (!everywhere) {
      // A cluster whose clocks differ is not healthy.
      slow.forEach(node -> cluster.machine(node).setWallClockRight());
    }

    run.audit();
  }
}
