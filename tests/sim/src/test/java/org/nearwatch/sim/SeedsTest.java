package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A quick share of the seeds, or with {@code -Dsim.first} and {@code -Dsim.seeds} any range. */
class SeedsTest {
  private static final long QUICK_SHARE = 60;

  @Test
  void everyPromiseHoldsOnEverySeed() {
    long count = Long.getLong("sim.seeds", QUICK_SHARE);
    int threads = Integer.getInteger("sim.threads", 2);
    Seeds seeds = new Seeds(Long.getLong("sim.first", 1), count, threads);

    seeds.counts().forEach((kind, times) -> System.out.printf("%,12d  %s%n", times, kind));
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.counts()).containsEntry("seeds passed", count);
    if (count >= QUICK_SHARE) {
      assertThat(seeds.counts().keySet()).containsAll(mustHappen());
    }
  }

  /** So that the seeds cannot pass by doing too little. */
  private static List<String> mustHappen() {
    List<String> kinds = new ArrayList<>(Seeds.FIGURES);
    Arrays.stream(Faults.Kind.values()).forEach(kind -> kinds.add("fault: " + kind));
    for (AimedFaults.Victim victim : AimedFaults.Victim.values()) {
      Stream.of("move", "split").forEach(when -> kinds.add("aimed: " + victim + " in " + when));
    }
    kinds.addAll(
        List.of(
            "a finished drain",
            PlantedFork.MENDED,
            "crashes in mid-write",
            "disaster",
            "no room in DISK",
            "no room in HEAP",
            "plan: GiveUp",
            "plan: MergeGroups",
            "read: Gone",
            "read: Lost",
            "read: Unavailable",
            "rescued from the feed",
            "stream: end",
            "stream: lost",
            "subscriptions dealt into lanes",
            "write: CONFLICT",
            "write: DISK_FULL",
            "write: DUPLICATE",
            "write: UNKNOWN",
            "write: UNSERVED"));
    return kinds;
  }
}
