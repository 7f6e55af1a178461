package org.nearwatch.sim;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work takes no simulated time, so all that a restart takes here is waiting for timers. */
class RestartOfAllTest {
  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"1, PLAIN", "2, STORE", "3, STORE"})
  void streamsGoOnWithinSecondsOfTheStart(long seed, Offering offering) {
    Simulation simulation = new Simulation(seed, offering);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    cluster.all().forEach(node -> cluster.machine(node).cutPower());
    simulation.world.runFor(10_000);
    long end = simulation.feed.end();

    cluster.all().forEach(cluster::start);

    simulation.world.await(
        "every stream to pass the old end of the feed",
        4000,
        () -> simulation.watchers.stream().allMatch(watcher -> watcher.progress() > end));
    simulation.calm();
  }
}
