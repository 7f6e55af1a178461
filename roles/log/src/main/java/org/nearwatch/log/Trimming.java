package org.nearwatch.log;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides, from the plan and the matchers' reports, how much of the feed nobody can need. */
final class Trimming {
  /*
   * A holder needs the feed from its durable position. It may not know of a new copy yet, so a copy
   * that is not live holds the feed from the record that added it.
   *
   * A group with no live copy may have its last state on any matcher, at any position, and so stops
   * all trimming. It must not do so for ever. Once the feed alone cannot rebuild it, only a state on
   * some matcher's disk can, and that matcher's durable position covers it. So when every matcher of
   * the plan has been up for a while, the least that any of them has reported in that while is
   * enough. One round of reports would not be: they are of different moments, and a state may have
   * passed from one matcher to another between them. Half of a merge counts in its matcher's
   * durable position only while the other half may be somewhere.
   */

  /** A log node's figure of the position after which it has the feed. */
  static final String OLDEST_FIGURE = "feed_oldest_position";

  /** Time for a matcher that has just started to report all that its disk holds. */
  static final long ALL_HEARD_MILLIS = 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(Trimming.class);

  /** It lasts until an operator comes, and must not flood the output. */
  private static final long COMPLAIN_MILLIS = 60_000;

  private record Round(long atMillis, long leastDurable) {}

  private final Loop loop;
  private final PresenceBoard board;
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private long heldAtMillis;
  private int lostGroups;

  Trimming(Loop loop, PresenceBoard board) {
    this.loop = loop;
    this.board = board;
    heldAtMillis = loop.nowMillis();
  }

  /** How many groups have no live copy, and cannot be rebuilt from the feed alone. */
  int lostGroups() {
    return lostGroups;
  }

  /**
   * The position at and before which no matcher needs the feed.
   *
   * @param oldest the position after which this node has the feed
   */
  long unneededPosition(Plan plan, long oldest, long end) {
    Map<String, @Nullable NodeStatus> statuses = new HashMap<>();
    long least = end;
    lostGroups = 0;
    for (Group group : plan.groups().values()) {
      long needed = end;
      boolean held = false;
      for (Group.Holder holder : group.holders()) {
        NodeStatus status = statuses.computeIfAbsent(holder.matcher(), board::last);
        least = Math.min(least, status == null ? 0 : status.durablePosition());
        if (status != null && isLive(status, group.id())) {
          held = true;
        } else if (status != null) {
          needed = Math.min(needed, holder.since());
          held = held || group.parents().stream().anyMatch(parent -> isLive(status, parent));
        }
      }
      if (held) {
        least = Math.min(least, needed);
      } else if (plan.origin(group) >= oldest) {
        least = 0;
      } else {
        lostGroups++;
      }
    }
    if (lostGroups == 0) {
      rounds.clear();
      heldAtMillis = loop.nowMillis();
      return least;
    }
    return Math.min(least, neededByAnyDisk(plan.withRole(Role.MATCHER)));
  }

  /**
   * How far all of these log nodes that are up have trimmed. A node that is catching up goes by
   * that, since its own plan is old and nobody has vouched for its feed yet.
   */
  long trimmedBy(List<String> logs) {
    return logs.stream()
        .map(board::current)
        .filter(Objects::nonNull)
        .mapToLong(status -> status.figures().getOrDefault(OLDEST_FIGURE, 0.0).longValue())
        .min()
        .orElse(0);
  }

  private static boolean isLive(NodeStatus status, int group) {
    for (int live : status.liveGroups()) {
      if (live == group) {
        return true;
      }
    }
    return false;
  }

  private long neededByAnyDisk(List<Member> matchers) {
    long now = loop.nowMillis();
    long least = Long.MAX_VALUE;
    for (Member matcher : matchers) {
      NodeStatus status = board.current(matcher.name());
      if (status == null) {
        rounds.clear();
        complain(matcher.name());
        return 0;
      }
      least = Math.min(least, status.durablePosition());
    }
    rounds.addLast(new Round(now, least));
    if (now - rounds.getFirst().atMillis() < ALL_HEARD_MILLIS) {
      return 0;
    }
    long needed = rounds.stream().mapToLong(Round::leastDurable).min().orElseThrow();
    Round expired = rounds.removeFirst();
    while (!rounds.isEmpty() && now - rounds.getFirst().atMillis() >= ALL_HEARD_MILLIS) {
      expired = rounds.removeFirst();
    }
    rounds.addFirst(expired);
    return needed;
  }

  private void complain(String silent) {
    if (loop.nowMillis() - heldAtMillis >= COMPLAIN_MILLIS) {
      heldAtMillis = loop.nowMillis();
      LOG.warn(
          "the feed is not being trimmed: {} groups have no live copy, and {} is down and may have"
              + " their state. Start it, on an empty folder if its disk is lost.",
          lostGroups,
          silent);
    }
  }
}
