package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Roll;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** Subscriptions keep falling asleep and waking. It takes the properties of {@link SeedsTest}. */
class SleepTest {
  private static final int AWAKE_SECONDS = 2;
  private static final long DAY_MILLIS = 86_400_000;

  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseHoldsThroughStorms(long seed) {
    Simulation simulation = sleepy(seed);
    if (seed % 2 == 0) {
      new Reviser(simulation, new Dice(new SplittableRandom(seed)));
    }

    simulation.run();

    assertThat(simulation.cluster.total("sleeps_total")).isGreaterThan(20);
    assertThat(simulation.cluster.total("wakes_total")).isPositive();
  }

  /** No copy sees all watchers, and a matcher may be wrong about the readers of changes. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void trapASleepIsHarmlessUnderAWatchUnderAReaderOfChangesAndAmidAWiden(long seed) {
    Simulation simulation = sleepy(seed);
    Dice dice = new Dice(new SplittableRandom(seed));
    Env env = simulation.world.node(new Address("sandman", 7000)).boot();
    var writer = new FeedWriter(env, simulation.cluster.spec.logAddresses());
    Consumer<Subscription> lull =
        subscription -> {
          int group = simulation.feed.plan().locate(subscription.key).id();
          Roll roll = Roll.sleep(group, Reach.LAST_POSITION, subscription.key.position());
          var _ = writer.append(List.of(new Write(roll.toRecord(), null)), _ -> {});
        };
    List<Subscription> known = simulation.writers.known();
    env.loop()
        .every(
            150,
            () -> known.stream().limit(1).forEach(_ -> lull.accept(Readers.recent(known, dice))));
    simulation.feed.onWiden(
        widen -> {
          Subscription widened =
              simulation.feed.subscription(dice.any(widen.entries()).subscription());
          if (dice.oneIn(8)) {
            env.loop().execute(() -> lull.accept(widened));
          }
        });

    assertThat(ChangesTest.follow(simulation, seed, simulation::run))
        .containsKey("changes: old match after a sleep");
  }

  @Test
  void trapAFirstReaderOfChangesWakesAllAndThePlanKeepsThemAwakeForADay() {
    Simulation simulation = sleepy(1);
    var reader =
        new Notifier(simulation, new Dice(new SplittableRandom(1)), Part.WHOLE, /* waits= */ true);
    simulation.writers.keepAll();
    simulation.calm();
    simulation.world.await("sleepers", Recovery.HEAL_MILLIS, () -> asleep(simulation) > 10);
    long end = simulation.feed.end();

    reader.setFickle(false);
    reader.begin();
    simulation.world.await(
        "all to wake",
        Recovery.HEAL_MILLIS,
        () ->
            reader.progress() > end
                && asleep(simulation) == 0
                && simulation.feed.plan().awakeUntilMillis() > 0);
    reader.leave();
    long sleeps = simulation.feed.sleeps();
    loseAllMatchers(simulation);
    simulation.world.runFor(3000 * AWAKE_SECONDS);

    assertThat(simulation.feed.plan().awakeUntilMillis())
        .isGreaterThan(simulation.world.wallMillis() + DAY_MILLIS);
    assertThat(simulation.feed.sleeps()).isEqualTo(sleeps);
    assertThat(asleep(simulation)).isZero();
  }

  @Test
  void whatIsWatchedOnEitherCopyStaysAwakeAndARebuildFillsOnlyThat() {
    Simulation simulation = sleepy(2);
    simulation.calm();
    simulation.readers.stop();
    simulation.writers.keepAll();
    simulation.writers.setResting(true);
    simulation.world.runFor(2000);
    List<Subscription> standing = simulation.feed.standing();
    List<Subscription> watched = standing.subList(0, standing.size() / 2);
    simulation.watchers.forEach(watcher -> watcher.turnTo(watched));
    simulation.world.runFor(2000);
    long from = simulation.feed.end();
    simulation.world.runFor(5000 * AWAKE_SECONDS);

    assertThat(standing)
        .allSatisfy(
            each ->
                assertThat(
                        each.naps.beganBetween(0, simulation.feed.end()) || watched.contains(each))
                    .isTrue());
    assertThat(watched).noneMatch(each -> each.naps.beganBetween(from, simulation.feed.end()));

    long lost = simulation.feed.end();
    loseAllMatchers(simulation);

    assertThat(standing)
        .filteredOn(each -> each.wasFilledBetween(lost, simulation.feed.end()))
        .containsExactlyElementsOf(watched);
  }

  private static void loseAllMatchers(Simulation simulation) {
    Cluster cluster = simulation.cluster;
    for (NodeSpec node : cluster.all(Role.MATCHER)) {
      cluster.machine(node).kill();
      cluster.machine(node).replaceDisk(new SimDisk());
      cluster.start(node);
    }
    simulation.world.runFor(2000);
    simulation.recovery.awaitHealth();
  }

  private static double asleep(Simulation simulation) {
    return simulation.cluster.all(Role.MATCHER).stream()
        .mapToDouble(
            node ->
                simulation.cluster.status(node).figures().getOrDefault("subscriptions_asleep", 0.0))
        .sum();
  }

  private static Simulation sleepy(long seed) {
    return new Simulation(
        seed, Offering.STORE, drawn -> drawn.with(Setting.AWAKE_SECONDS, AWAKE_SECONDS));
  }
}
