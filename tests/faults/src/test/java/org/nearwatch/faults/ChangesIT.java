package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.check.Promises;
import org.nearwatch.faults.check.Verdict;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;

class ChangesIT {
  @Test
  void noMatchIsMissedThroughKillsSplitsMergesAndMoves() throws Exception {
    try (var cluster = Cluster.start("changes", Cluster.RESTLESS + " --set merge_after_millis=0");
        var load = new Load(cluster)) {
      LongSupplier progress = load.changesProgress;
      load.awaitService();
      awaitEvent(cluster, "split");
      int turn = 0;
      for (String role : List.of("matcher", "gateway", "router", "log", "matcher")) {
        NodeProcess victim = cluster.busiest(role);
        NodeProcess source = cluster.withRole("matcher").get(turn++ % 3);
        cluster.drain(source);
        victim.kill();
        awaitProgress(load, progress);
        victim.start();
        cluster.undrain(source);
        cluster.awaitHealthy();
      }
      awaitEvent(cluster, "merge");
      awaitProgress(load, progress);
      assertThat(cluster.awaitHealthy().path("moves").asInt()).as("moves").isPositive();
      load.assertPromisesKept();

      Verdict verdict = judge(load.history);
      assertThat(verdict.broken()).as("%s", verdict).isFalse();
      assertThat(verdict.checked()).isGreaterThan(10_000);

      loseFirstChange(load.history);
      assertThat(judge(load.history).broken()).as("with a change lost").isTrue();
    }
  }

  private static Verdict judge(RunHistory history) {
    return Promises.judge(history, List.of(Promises.ALL_CHANGES_MISS_NOTHING)).getFirst();
  }

  /** The planners run throughout. Their counts last, where the list of events drops old ones. */
  private static void awaitEvent(Cluster cluster, String action) throws Exception {
    JsonNode _ =
        cluster.awaitStatus(
            "a " + action,
            status ->
                status.path("nodes").findValues(action + "s_total").stream()
                    .anyMatch(count -> count.asLong() > 0));
  }

  /** Every part gets past all that has been acknowledged. */
  private static void awaitProgress(Load load, LongSupplier progress) throws Exception {
    load.awaitService();
    long owed = load.history.acks.stream().mapToLong(RunHistory.Ack::position).max().orElseThrow();
    await("all changes to reach " + owed, () -> progress.getAsLong() >= owed);
  }

  /** Of each connection. */
  private static void loseFirstChange(RunHistory history) {
    for (RunHistory.Changes stream : history.changes) {
      List<Event> events = stream.events();
      events.stream().filter(Event.Delta.class::isInstance).findFirst().ifPresent(events::remove);
    }
  }
}
