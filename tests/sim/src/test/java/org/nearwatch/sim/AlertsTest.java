package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.alerts.protocol.AlertProtocol;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.SimNetwork;

/** The seeds of an {@link AlertRun}. {@code -Dsim.first} and {@code -Dsim.seeds} choose others. */
class AlertsTest {
  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noAlertIsMissedFalseOrRepeatedThroughStorms(long seed) {
    var run = new AlertRun(seed);
    Simulation simulation = run.simulation;
    simulation.run();
    run.settle();
    run.requireFresh();
    assertThat(simulation.trace.counts())
        .containsKeys("alert: NEW", "alert: ENTERED", "alert: DROP");
  }

  @Test
  void aReaderStaysFreshWhileEachStoreNodeFreezesInTurn() {
    var run = new AlertRun(1);
    Simulation simulation = run.simulation;
    simulation.calm();
    run.settle();
    for (NodeSpec store : simulation.cluster.all(Role.STORE)) {
      simulation.cluster.machine(store).setPaused(true);
      run.requireFresh();
      simulation.cluster.machine(store).setPaused(false);
      simulation.calm();
    }
  }

  /** As if a store node's index lacked searches: now and then a frame has only its place. */
  @Test
  void aFrameThatLacksItsAlertsIsCaught() {
    var run = new AlertRun(1);
    Simulation simulation = run.simulation;
    SimNetwork.Tap tap =
        (from, _, message) -> {
          if (!from.host().startsWith(Role.STORE.label())
              || message[0] != AlertProtocol.Kind.FRAME.ordinal()) {
            return message;
          }
          WireReader in = new WireReader(message);
          WireWriter out = new WireWriter().u8(in.u8());
          long post = in.varlong();
          return post % 50 == 0 ? out.varint(post).varint(in.varlong()).toBytes() : message;
        };
    simulation.world.network().tap(AlertProtocol.SERVICE.name(), () -> tap);
    assertThat(catchThrowableOfType(Promise.Broken.class, simulation::run).promise)
        .isEqualTo(Promise.NO_ALERT_IS_MISSED);
  }
}
