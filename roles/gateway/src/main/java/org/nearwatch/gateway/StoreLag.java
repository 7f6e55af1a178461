package org.nearwatch.gateway;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
 * with it every edit and fill would. A shard with no copy that follows the feed holds nothing back,
 * nor does one that stands still, since no refusal would help it.
 */
final class StoreLag {
  /** Well before a copy is so far behind that it stops answering. */
  private static final long SLOW_MILLIS = 2000;

  private static final long RELIEF_MILLIS = 1000;

  /** A copy that is late by fewer is cold, or has dear posts, whose writer alone is held. */
  private static final long FEW_POSITIONS = 2500;

  /** Longer than a roster may be old, and a copy behind. */
  private static final long REMEMBERED_MILLIS = 10_000;

  /** The log refuses an answer that is a whole retry window old. */
  private final long mostPositions;

  /** Where the feed ended at each recent review, by the time of that. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  /** The sum of a shard's copies' positions, and when that last changed. */
  private record Motion(long sum, long atMillis) {}

  private Map<Integer, Motion> motions = Map.of();
  private List<Integer> slow = List.of();
  private @Nullable Integer overloaded;

  StoreLag(Settings settings) {
    mostPositions = settings.get(Setting.RETRY_WINDOW_POSITIONS) / 4;
  }

  void review(Plan plan, Roster roster, long end, long nowMillis) {
    ends.put(nowMillis, end);
    ends.headMap(nowMillis - REMEMBERED_MILLIS).clear();
    var copies = new ShardCopies(plan, roster);
    slow =
        plan.shards().stream()
            .filter(shard -> isSlow(shard, copies, nowMillis))
            .map(Shard::number)
            .toList();
    motions =
        plan.shards().stream()
            .collect(Collectors.toMap(Shard::number, shard -> motionOf(shard, copies, nowMillis)));
    overloaded =
        slow.stream()
            .filter(
                shard ->
                    nowMillis - Objects.requireNonNull(motions.get(shard)).atMillis()
                        <= RELIEF_MILLIS)
            .findFirst()
            .orElse(null);
  }

  private Motion motionOf(Shard shard, ShardCopies copies, long nowMillis) {
    long sum =
        shard.holders().stream()
            .map(holder -> copies.state(shard, holder))
            .mapToLong(copy -> copy == null ? 0 : copy.position())
            .sum();
    Motion last = motions.get(shard.number());
    return last != null && last.sum() == sum ? last : new Motion(sum, nowMillis);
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
      long behind = endAt(saidAtMillis) - copy.position();
      counts |= wasSlow || (copy.live() && behind > FEW_POSITIONS) || behind > mostPositions;
    }
    return counts;
  }

  private long endAt(long millis) {
    Map.Entry<Long, Long> known = ends.floorEntry(millis);
    return known == null ? 0 : known.getValue();
  }

  /** Why a request with posts is refused, or null if it is not. */
  @Nullable Problem refusal() {
    return overloaded == null
        ? null
        : Problem.busy(
            "posts are coming faster than the store's shard %d can take them; nothing was stored"
                .formatted(overloaded));
  }
}
