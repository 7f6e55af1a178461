package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/** Processes die, freeze and lose their disks under load, while groups split and move. */
final class Crashes {
  enum Fault {
    KILL,
    PAUSE,
    OLD_DISK,
    EMPTY_DISK
  }

  private Crashes() {}

  /** Each fault comes to each role in turn. Then all nodes are killed at once. */
  static void assertPromisesHold(String name, String options, Fault... faults) throws Exception {
    try (var cluster = Cluster.start(name, Cluster.RESTLESS + Cluster.FORGETFUL + options);
        var load = new Load(cluster)) {
      load.awaitService();
      for (NodeProcess node : cluster.nodes) {
        node.backUp();
      }
      List<NodeProcess> matchers = cluster.withRole("matcher");
      List<String> roles =
          Stream.of("log", "matcher", "router", "planner", "gateway", "store")
              .filter(role -> !cluster.withRole(role).isEmpty())
              .toList();
      int turn = 0;
      for (Fault fault : faults) {
        for (String role : roles) {
          NodeProcess victim = cluster.busiest(role);
          // A drain sets groups moving, so that the fault finds some on their way.
          NodeProcess source = matchers.get(turn++ % matchers.size());
          cluster.drain(source);
          inflict(fault, victim, cluster, load);
          cluster.undrain(source);
        }
      }
      cluster.drain(cluster.busiest("matcher"));
      cluster.restartAll();
      load.awaitService();
      JsonNode status = cluster.awaitHealthy();
      load.assertPromisesKept();

      assertThat(status.path("moves").asInt()).as("moves").isPositive();
      assertThat(status.path("groups").asInt()).as("groups").isGreaterThan(matchers.size());
      JsonNode log = Cluster.entry(status, cluster.node("log-1"));
      assertThat(log.path("feed_oldest_position").asLong()).as("trimmed").isGreaterThan(1);
    }
  }

  /** The cluster must go on serving while the victim is away. */
  private static void inflict(Fault fault, NodeProcess victim, Cluster cluster, Load load)
      throws Exception {
    System.out.println(fault + " " + victim);
    if (fault == Fault.PAUSE) {
      victim.pause();
    } else {
      victim.kill();
    }
    load.awaitService();
    cluster.awaitDown(victim);
    switch (fault) {
      case PAUSE -> victim.resume();
      case OLD_DISK -> victim.restoreBackup();
      case EMPTY_DISK -> victim.wipe();
      case KILL -> {}
    }
    if (!victim.isAlive()) {
      victim.start();
    }
    cluster.awaitHealthy();
  }
}
