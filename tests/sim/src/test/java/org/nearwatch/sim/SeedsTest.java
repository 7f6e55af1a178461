package org.nearwatch.sim;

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
    Seeds.require(Offering.PLAIN, QUICK_SHARE, mustHappen());
  }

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
