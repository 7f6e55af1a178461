package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;

/**
 * A cluster with a store is finalized under load, and rewords its posts amid storms. {@code
 * -Dsim.first} and {@code -Dsim.seeds} choose other seeds.
 */
class RewordingsTest {
  private static final int NEW = PostFacts.ORIGIN_LEVEL;
  private static final long LIMIT_MILLIS = 60_000;

  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyOldPostGetsTodaysWordsAndAllPromisesHold(long seed) {
    var simulation =
        new Simulation(
            seed,
            Offering.STORE,
            settings -> settings.with(Setting.ALERT_RETENTION_SECONDS, AlertRun.RETENTION_SECONDS));
    Feed feed = simulation.feed;
    restartAll(simulation.cluster, NEW - 1);
    simulation.calm();
    simulation.world.runFor(5000);
    restartAll(simulation.cluster, NEW);
    simulation.calm();
    assertThat(feed.plan().level()).isEqualTo(NEW - 1);
    var dice = new Dice(new SplittableRandom(~seed));
    var _ = new Notifier(simulation.cluster, feed, simulation.trace, dice.split(), Part.WHOLE);

    long lastOld = finalizeNow(simulation);
    simulation.writers.traffic().beginAlerts();
    var _ = new AlertReader(simulation, dice.split(), Part.WHOLE);
    simulation.storm();
    simulation.calm();
    simulation.world.await("the warning to end", LIMIT_MILLIS, () -> !feed.plan().oldSpellings());

    List<Listing> left =
        LongStream.rangeClosed(1, lastOld)
            .mapToObj(feed::post)
            .filter(Objects::nonNull)
            .filter(post -> post.isLiveAt(feed.end()))
            .toList();
    assertThat(left)
        .allMatch(post -> Arrays.equals(Traffic.respell(post.record, NEW), post.record));
    assertThat(simulation.trace.counts()).containsKey("reworded");
    simulation.storm();
    simulation.calm();
  }

  private static void restartAll(Cluster cluster, int level) {
    for (NodeSpec node : cluster.all()) {
      cluster.machine(node).kill();
      cluster.machine(node).install(level, why -> fail(why));
    }
    cluster.all().forEach(cluster::start);
  }

  /** Gives its position. The posts that follow are as gateways have split them. */
  private static long finalizeNow(Simulation simulation) {
    simulation.cluster.call(
        simulation.cluster.all(Role.GATEWAY).getFirst(),
        gateway -> gateway.finalizeUpgrade((_, _) -> {}, problem -> fail(problem.getMessage())));
    simulation.world.await(
        "the finalize", LIMIT_MILLIS, () -> simulation.feed.plan().oldSpellings());
    return simulation.feed.plan().position();
  }
}
