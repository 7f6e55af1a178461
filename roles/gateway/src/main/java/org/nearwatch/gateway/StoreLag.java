package org.nearwatch.gateway;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.plan.ShardCopies;

/**
 * Refuses posts while the best copy of some shard cannot keep up. It would soon stop answering, and
 * with it every edit and fill would. A shard with no copy that follows the feed holds nothing back.
 */
final class StoreLag {
  /** Well before a copy is so far behind that it stops answering. */
  private static final long SLOW_MILLIS = 2000;

  private static final long RELIEF_MILLIS = 1000;

  /** Longer than a roster may be old, and a copy behind. */
  private static final long REMEMBERED_MILLIS = 10_000;

  /** The log refuses an answer that is a whole retry window old. */
  private final long mostPositions;

  /** Where the feed ended at each recent review, by the time of that. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  private List<Integer> slow = List.of();

  StoreLag(Settings settings) {
    mostPositions = settings.get(Setting.RETRY_WINDOW_POSITIONS) / 4;
  }

  void review(Plan plan, Roster roster, long end, long nowMillis) {
    ends.put(nowMillis, end);
    ends.headMap(nowMillis - REMEMBERED_MILLIS).clear();
    slow =
        plan.shards().stream()
            .filter(shard -> isSlow(shard, new ShardCopies(plan, roster), nowMillis))
            .map(Shard::number)
            .toList();
  }

  /** A copy that is still catching up counts only once it is far enough behind to be of no use. */
  private boolean isSlow(Shard shard, ShardCopies copies, long nowMillis) {
    boolean wasSlow = slow.contains(shard.number());
    boolean counts = false;
    for (Shard.Holder holder : shard.holders()) {
      ShardState copy = copies.state(shard, holder);
      if (copy == null || copy.position() == 0) {
        continue;
      }
      long saidAtMillis =
          nowMillis - Objects.requireNonNull(copies.roster().get(holder.store())).ageMillis();
      if (copy.position() >= endAt(saidAtMillis - (wasSlow ? RELIEF_MILLIS : SLOW_MILLIS))) {
        return false;
      }
      counts |= wasSlow || copy.live() || endAt(saidAtMillis) - copy.position() > mostPositions;
    }
    return counts;
  }

  private long endAt(long millis) {
    Map.Entry<Long, Long> known = ends.floorEntry(millis);
    return known == null ? 0 : known.getValue();
  }

  /** Why a request with posts is refused, or null if it is not. */
  @Nullable Problem refusal() {
    return slow.isEmpty()
        ? null
        : Problem.busy(
            "posts are coming faster than the store's shard %d can take them; nothing was stored"
                .formatted(slow.getFirst()));
  }
}
