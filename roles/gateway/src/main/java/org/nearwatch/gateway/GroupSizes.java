package org.nearwatch.gateway;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;

/**
 * How much heap, or disk, a copy of each group needs. A copy that is down, loading or behind will
 * grow to what the group's largest live copy is now, so a group counts as that, wherever it stands.
 */
final class GroupSizes {
  private record Count(double bytes, long position) {
    Count max(Count other) {
      return new Count(Math.max(bytes, other.bytes), Math.max(position, other.position));
    }
  }

  private final Room room;
  private final Map<Integer, Double> bytes = new HashMap<>();
  private final Set<Integer> uncounted = new HashSet<>();
  private final LongSummaryStatistics positions = new LongSummaryStatistics();
  private double meanBytes;

  /** It knows of no group yet. */
  GroupSizes(Room room) {
    this.room = room;
  }

  /** The sizes by these statuses. A group with no live copy keeps the size that it has here. */
  GroupSizes next(Plan plan, Collection<NodeStatus> matchers) {
    Map<Integer, Count> live = new HashMap<>();
    for (NodeStatus status : matchers) {
      int[] sizes = room == Room.HEAP ? status.liveBytes() : status.liveDiskBytes();
      for (int i = 0; i < status.liveGroups().length; i++) {
        Count count = new Count(sizes[i], status.position());
        live.merge(status.liveGroups()[i], count, Count::max);
      }
    }
    Map<Integer, Integer> heirs = new HashMap<>();
    for (Group group : plan.groups().values()) {
      group.parents().forEach(parent -> heirs.merge(parent, 1, Integer::sum));
    }
    GroupSizes next = new GroupSizes(room);
    for (Group group : plan.groups().values()) {
      Count count = live.get(group.id());
      // A status may be a moment older than the plan, so live parents stand in for their heirs.
      if (count == null
          && !group.parents().isEmpty()
          && live.keySet().containsAll(group.parents())) {
        count = new Count(0, Long.MAX_VALUE);
        for (int parent : group.parents()) {
          Count whole = requireNonNull(live.get(parent));
          count =
              new Count(
                  count.bytes + whole.bytes / heirs.getOrDefault(parent, 1),
                  Math.min(count.position, whole.position));
        }
      }
      if (count != null) {
        next.bytes.put(group.id(), count.bytes);
        next.positions.accept(count.position);
      } else {
        next.uncounted.add(group.id());
        if (bytes.containsKey(group.id())) {
          next.bytes.put(group.id(), bytes.get(group.id()));
        }
      }
    }
    next.meanBytes = next.bytes.values().stream().mapToDouble(each -> each).average().orElse(0);
    return next;
  }

  /** That of a group which this gateway has never seen live is taken to be the mean. */
  double bytes(Group group) {
    return bytes.getOrDefault(group.id(), meanBytes);
  }

  /** What each matcher of some group needs once it has caught up with them all, by name. */
  Map<String, Double> held(Plan plan) {
    Map<String, Double> held = new TreeMap<>();
    for (Group group : plan.groups().values()) {
      group.matchers().forEach(name -> held.merge(name, bytes(group), Double::sum));
    }
    return held;
  }

  /** The groups with no live copy, whose growth nobody counts. */
  Set<Integer> uncounted() {
    return uncounted;
  }

  /** The sizes of all other groups include the feed through here. */
  long position() {
    return positions.getMin();
  }
}
