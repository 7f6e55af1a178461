package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.Watching;
import org.nearwatch.gateway.GatewayNode;

/** {@code healthy} turns before a stream is 2 s behind, and does not turn in a sound cluster. */
class LateFeedTest {
  private static final long LOOK_MILLIS = 20;

  static Stream<Arguments> lateLinks() {
    return Stream.of(1L, 2L, 3L)
        .flatMap(
            seed ->
                Stream.of(
                    Arguments.of(seed, Role.LOG, Role.ROUTER),
                    Arguments.of(seed, Role.ROUTER, Role.MATCHER),
                    Arguments.of(seed, Role.MATCHER, Role.GATEWAY)));
  }

  /** The delay grows slowly, so no link falls silent, and no two wall clocks agree. */
  @ParameterizedTest(name = "seed {0}, {1} to {2}")
  @MethodSource("lateLinks")
  void noGatewayIsHealthyWhileItsStreamIsTwoSecondsBehind(long seed, Role from, Role to) {
    Simulation simulation = new Simulation(seed);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    simulation.world.runFor(3000);
    simulation.readers.stop();
    jumpClocks(cluster, new Dice(simulation.world.random().split()));
    List<NodeSpec> gateways = cluster.all(Role.GATEWAY);
    List<CheckedStream> streams = gateways.stream().map(node -> watch(simulation, node)).toList();
    ArrayDeque<Long> ends = new ArrayDeque<>();
    long[] behindMillis = new long[streams.size()];

    for (long delay = 0; delay < 4500; delay += 5) {
      delay(cluster, from, to, delay);
      ends.addLast(simulation.feed.end());
      simulation.world.runFor(LOOK_MILLIS);
      long owed = ends.size() * LOOK_MILLIS < Recovery.FRESH_MILLIS ? 0 : ends.removeFirst();
      for (int i = 0; i < gateways.size(); i++) {
        if (streams.get(i).isBehind(owed)) {
          behindMillis[i] += LOOK_MILLIS;
          assertThat(cluster.gateway(gateways.get(i)).view().problems())
              .as("%s at a delay of %d ms", gateways.get(i).name(), delay)
              .anyMatch(problem -> !Recovery.isOfAClock(problem));
        }
      }
    }

    for (long millis : behindMillis) {
      assertThat(millis).as("the time behind").isGreaterThan(Recovery.FRESH_MILLIS);
    }
    assertThat(streams)
        .as("behind at the longest delay")
        .allMatch(stream -> stream.isBehind(ends.getFirst()));
    delay(cluster, from, to, 0);
    simulation.recovery.awaitHealthButFor(Recovery::isOfAClock);
    cluster.all().forEach(node -> cluster.machine(node).setWallClockRight());
    simulation.recovery.awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void movesJumpsOfClocksAndAFeedThatRestsNeverMakeResultsSeemLate(long seed) {
    Simulation simulation = new Simulation(seed);
    Cluster cluster = simulation.cluster;
    Dice dice = new Dice(simulation.world.random().split());
    simulation.calm();
    simulation.operator.setRestless(true);

    for (int second = 0; second < 60; second++) {
      jumpClocks(cluster, dice);
      simulation.writers.setResting(second % 20 >= 12);
      for (long millis = 0; millis < 1000; millis += LOOK_MILLIS) {
        simulation.world.runFor(LOOK_MILLIS);
        for (NodeSpec node : cluster.all(Role.GATEWAY)) {
          assertThat(cluster.gateway(node).view().problems())
              .as("second %d", second)
              .allMatch(Recovery::isOfAClock);
        }
      }
    }

    assertThat(simulation.feed.plan().moves()).isPositive();
    assertThat(simulation.trace.counts()).containsKeys("plan: SplitGroup", "plan: MergeGroups");
  }

  static void jumpClocks(Cluster cluster, Dice dice) {
    for (NodeSpec node : cluster.all()) {
      cluster.machine(node).jumpWallClock((long) dice.of(-1, 1) * dice.of(300, 9000, 86_400_000));
    }
  }

  private static void delay(Cluster cluster, Role from, Role to, long millis) {
    for (NodeSpec sender : cluster.all(from)) {
      for (NodeSpec receiver : cluster.all(to)) {
        cluster.world.network().delayOneWay(sender.address(), receiver.address(), millis);
      }
    }
  }

  /** Watches every subscription, none of which will end. */
  static CheckedStream watch(Simulation simulation, NodeSpec node) {
    simulation.writers.keepAll();
    List<@Nullable Subscription> watched = new ArrayList<>(simulation.feed.standing());
    List<@Nullable SubscriptionKey> keys = new ArrayList<>();
    simulation.feed.standing().forEach(subscription -> keys.add(subscription.key));
    CheckedStream stream = new CheckedStream(simulation.feed, simulation.trace, watched, true, 0);
    simulation.cluster.watch(
        node, new Watching(keys, GatewayNode.NEWEST, 0, true, 0), stream, _ -> {});
    return stream;
  }
}
