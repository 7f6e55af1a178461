package org.nearwatch.gateway;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.gateway.RoomSurvey.Limit;

/**
 * The store nodes' room for searches that alert, and what this gateway has given out of it. They
 * may be down or behind while subscribes go on, so a charge stands until they have counted it.
 */
final class StoreRoom {
  /** The part of {@link #charged} that the log has answered, by a position at or after it. */
  private final NavigableMap<Long, Long> answered = new TreeMap<>();

  private long charged;

  /** The last that any gave. */
  private List<Limit> limits = List.of();

  /** Whether they have counted all that this gateway may have admitted before it restarted. */
  private boolean isInformed;

  private boolean areDown;

  /** {@code firstFeedEnd} is where the feed ended when this gateway began. */
  void review(Plan plan, Roster roster, long firstFeedEnd) {
    long counted =
        RoomSurvey.saying(Role.STORE, plan, roster).values().stream()
            .filter(each -> each.ready() && each.get(Signal.SHARDS) > 0)
            .mapToLong(NodeStatus::position)
            .min()
            .orElse(0);
    List<Limit> said = RoomSurvey.stores(plan, roster);
    limits = said.isEmpty() ? limits : said;
    isInformed |= counted >= firstFeedEnd;
    areDown =
        !said.isEmpty()
            && plan.withRole(Role.STORE).stream().noneMatch(each -> roster.isUp(each.name()));
    var seen = answered.headMap(counted, true).values();
    charged -= seen.stream().mapToLong(each -> each).sum();
    seen.clear();
  }

  boolean areDown() {
    return areDown;
  }

  /** Whether what is left cannot be told until a store node returns. */
  boolean isUnknown() {
    return areDown && !isInformed;
  }

  List<Limit> limits() {
    return limits;
  }

  long charged() {
    return charged;
  }

  void charge(long bytes) {
    charged += bytes;
  }

  void onAnswered(long bytes, long feedEnd) {
    if (bytes > 0) {
      answered.merge(feedEnd, bytes, Long::sum);
    }
  }
}
