package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

/**
 * A seed with a store, in which many searches alert or have no keyword, and backends follow the
 * alerts.
 */
final class AlertRun {
  /** Well within the time in which a healed cluster must have let its feed go. */
  static final int RETENTION_SECONDS = 10;

  /** A reader that is away returns within 3 s, and then has some seconds of feed to read. */
  private static final int RETURN_MILLIS = 5000;

  private static final int FRESH_MILLIS = 2000;

  final Simulation simulation;
  final List<AlertReader> readers;

  AlertRun(long seed) {
    this(seed, settings -> settings.with(Setting.ALERT_RETENTION_SECONDS, RETENTION_SECONDS));
  }

  AlertRun(long seed, UnaryOperator<Settings> fixed) {
    simulation = new Simulation(seed, Offering.STORE, fixed);
    simulation.writers.traffic().beginAlerts();
    Dice dice = new Dice(new SplittableRandom(~seed));
    readers =
        Stream.of(Part.WHOLE, new Part(0, 3), new Part(1, 3), new Part(2, 3))
            .map(part -> new AlertReader(simulation, dice.split(), part))
            .toList();
  }

  void settle() {
    readers.forEach(reader -> reader.setFickle(false));
    simulation.world.runFor(RETURN_MILLIS);
  }

  void requireFresh() {
    long end = simulation.feed.end();
    simulation.world.runFor(FRESH_MILLIS);
    assertThat(readers.stream().map(AlertReader::progress)).allMatch(at -> at >= end, "at " + end);
  }
}
