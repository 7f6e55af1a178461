package org.nearwatch.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/** Decides, from the plan and the matchers' reports, how much of the feed nobody can need. */
final class Trimming {
  /*
   * A holder needs the feed from its durable position. It may not know of a new copy yet, so a copy
   * that is not live holds the feed from the record that added it.
   *
   * A group with no live copy may have its last state on any disk, at any position, and its recent
   * subscriptions are in the feed alone. So it stops all trimming until it is back or given up.
   *
   * A holder that has stood still for long may never move on, and it can fetch the group again from
   * a live one. So the feed is kept for it only while there is room. Any other is always waited for:
   * its checkpoint is all that is left if the other machine is lost.
   */

  /** A log node's figure of the position through which it has trimmed the feed. */
  static final String TRIMMED_FIGURE = "feed_trimmed_position";

  /** Its figure of {@link #lostGroups}. */
  static final String LOST_FIGURE = "feed_lost_groups";

  /** For a restart, before which a matcher makes no checkpoint. */
  private static final long START_MILLIS = 30_000;

  /**
   * A matcher's durable position, the furthest that it has been, and when it last moved on or
   * needed no feed. One that restarts over and over goes back and forth, and does not move on.
   */
  private record Stand(long position, long furthest, long sinceMillis) {}

  private final Loop loop;
  private final PresenceBoard board;

  /** A matcher that follows the feed checkpoints every copy once in a period. */
  private final long stillMillis;

  private Map<String, Stand> stands = Map.of();
  private int lostGroups;

  Trimming(Loop loop, Settings settings, PresenceBoard board) {
    this.loop = loop;
    this.board = board;
    stillMillis = 2 * settings.get(Setting.CHECKPOINT_MILLIS) + START_MILLIS;
  }

  /** How many groups have no live copy, and cannot be rebuilt from the feed alone. */
  int lostGroups() {
    return lostGroups;
  }

  /**
   * The position at and before which no matcher needs the feed.
   *
   * @param oldest the position after which this node has the feed
   * @param tight whether this node is running out of room
   */
  long unneededPosition(Plan plan, long oldest, long end, boolean tight) {
    noteStands(plan, end);
    Map<String, @Nullable NodeStatus> statuses = new HashMap<>();
    long least = end;
    lostGroups = 0;
    for (Group group : plan.groups().values()) {
      long needed = end;
      boolean held = false;
      for (Group.Holder holder : group.holders()) {
        NodeStatus status = statuses.computeIfAbsent(holder.matcher(), board::last);
        needed = Math.min(needed, status == null ? 0 : status.durablePosition());
        if (status != null && isLive(status, group.id())) {
          held = true;
        } else if (status != null) {
          needed = Math.min(needed, holder.since());
          held = held || group.parents().stream().anyMatch(parent -> isLive(status, parent));
        }
      }
      if (held) {
        least = Math.min(least, tight ? neededByMovingHolders(group).orElse(needed) : needed);
      } else {
        least = 0;
        lostGroups += plan.origin(group) < oldest ? 1 : 0;
      }
    }
    return least;
  }

  private void noteStands(Plan plan, long end) {
    Map<String, Stand> noted = new HashMap<>();
    for (Member matcher : plan.withRole(Role.MATCHER)) {
      String name = matcher.node().name();
      NodeStatus status = board.last(name);
      long position = status == null ? 0 : status.durablePosition();
      Stand before = stands.get(name);
      if (before != null && position <= before.furthest() && position < end) {
        noted.put(name, new Stand(position, before.furthest(), before.sinceMillis()));
      } else {
        noted.put(name, new Stand(position, Math.min(position, end), loop.nowMillis()));
      }
    }
    stands = noted;
  }

  /** The best live copy counts even if it stands still. Empty if no live copy is up. */
  private OptionalLong neededByMovingHolders(Group group) {
    OptionalLong best =
        group.matchers().stream()
            .map(board::current)
            .filter(Objects::nonNull)
            .filter(status -> isLive(status, group.id()))
            .mapToLong(NodeStatus::durablePosition)
            .max();
    LongStream moving =
        group.matchers().stream()
            .map(stands::get)
            .filter(Objects::nonNull)
            .filter(stand -> loop.nowMillis() - stand.sinceMillis() < stillMillis)
            .mapToLong(Stand::position);
    return best.isEmpty() ? best : LongStream.concat(best.stream(), moving).min();
  }

  /**
   * How far all of these log nodes that are up have trimmed. A node that is catching up and needs
   * room goes by that, since its own plan is old and nobody has vouched for its feed yet.
   */
  long trimmedBy(List<String> logs) {
    return logs.stream()
        .map(board::current)
        .filter(Objects::nonNull)
        .mapToLong(Trimming::unneededBy)
        .min()
        .orElse(0);
  }

  /**
   * What another node has trimmed may be just what a group that was lost since then needs. Only a
   * log that runs is believed: without one no copy is live, and it may need the room to start.
   */
  private static long unneededBy(NodeStatus log) {
    boolean keeping = log.ready() && log.figures().getOrDefault(LOST_FIGURE, 0.0) > 0;
    return keeping ? 0 : log.figures().getOrDefault(TRIMMED_FIGURE, 0.0).longValue();
  }

  private static boolean isLive(NodeStatus status, int group) {
    for (int live : status.liveGroups()) {
      if (live == group) {
        return true;
      }
    }
    return false;
  }
}
