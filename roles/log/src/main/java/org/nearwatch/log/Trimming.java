package org.nearwatch.log;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;

/**
 * Decides, from the plan and the reports of matchers and store nodes, how much of the feed nobody
 * can need.
 */
final class Trimming {
  /*
   * A holder needs the feed from its durable position. It may not know of a new copy yet, so a copy
   * that is not live holds the feed from the record that added it.
   *
   * That is so however long it has been down, and however full the log's disks: its checkpoint is
   * all that is left if the other holder's disk is lost. Only the plan ends the wait. The planner
   * drops a copy once a full set of others is durable, and an operator may do so sooner.
   *
   * A group with no live copy may have its last state on any disk, at any position, and its recent
   * subscriptions are in the feed alone. So it stops all trimming until it is back or given up.
   *
   * With a store, all that only saves time, so it holds only while this node has room, and
   * until the removed posts in that feed must be erased.
   */

  /**
   * The oldest need of the feed.
   *
   * @param position nobody needs the feed at or before this
   * @param cause who needs the rest and how to end that, for an operator; null if nobody does
   * @param lasting whether it will stand until somebody acts
   */
  record Hold(long position, @Nullable String cause, boolean lasting) {}

  private static final Hold NO_LIVE_COPY =
      new Hold(
          0,
          "the log keeps all its feed while a group has no live copy: start the group's matchers,"
              + " or run `nearwatch give-up` if it is lost",
          true);

  private final PresenceBoard board;

  /** Posts are taken before the first plan, and a store must have those too. */
  private final boolean listsStores;

  private int lostGroups;

  Trimming(PresenceBoard board, ClusterSpec cluster) {
    listsStores = !cluster.withRole(Role.STORE).isEmpty();
    this.board = board;
  }

  /** How many groups have no live copy, and cannot be rebuilt from the feed alone. */
  int lostGroups() {
    return lostGroups;
  }

  /** {@code oldest} is the position after which this node has the feed. */
  Hold hold(Plan plan, long oldest, long end, boolean hasRoom) {
    if (plan.hasStore() && !hasRoom) {
      return holdForStore(plan, new Hold(end, null, false));
    }
    List<Group> unheld =
        plan.hasStore()
            ? List.of()
            : plan.groups().values().stream().filter(this::hasNoLiveCopy).toList();
    lostGroups = (int) unheld.stream().filter(group -> plan.origin(group) < oldest).count();
    if (!unheld.isEmpty()) {
      return NO_LIVE_COPY;
    }
    long least = end;
    String slowest = null;
    for (Group group : plan.groups().values()) {
      for (Group.Holder holder : group.holders()) {
        long needed = neededBy(holder, group);
        if (needed < least) {
          least = needed;
          slowest = holder.matcher();
        }
      }
    }
    Hold hold = slowest == null ? new Hold(end, null, false) : holdFor(slowest, least);
    return holdForStore(plan, hold);
  }

  /**
   * The older of a hold and the store's. A copy with no sound checkpoint may need any of the feed.
   */
  private Hold holdForStore(Plan plan, Hold other) {
    if (listsStores && plan.lanes().isEmpty()) {
      return new Hold(0, "the log keeps all its feed for a store that has yet to start", true);
    }
    Hold oldest = other;
    for (Shard shard : plan.shards()) {
      for (Shard.Holder holder : shard.holders()) {
        long durable = neededBy(holder, shard);
        if (durable < oldest.position()) {
          oldest = holdForStore(holder.store(), durable);
        }
      }
    }
    return oldest;
  }

  /**
   * The oldest need in a cluster with a store, but for those of the holders that are absent. They
   * can be made anew from the store, so long as that has two other copies of every shard.
   */
  long neededDespite(Predicate<String> isAbsent, Plan plan) {
    long least = Long.MAX_VALUE;
    for (Group group : plan.groups().values()) {
      for (Group.Holder holder : group.holders()) {
        least = isAbsent.test(holder.matcher()) ? least : Math.min(least, neededBy(holder, group));
      }
    }
    for (Shard shard : plan.shards()) {
      long up =
          shard.holders().stream().filter(each -> board.current(each.store()) != null).count();
      for (Shard.Holder holder : shard.holders()) {
        if (up < 2 || !isAbsent.test(holder.store())) {
          least = Math.min(least, neededBy(holder, shard));
        }
      }
    }
    return least;
  }

  private long neededBy(Shard.Holder holder, Shard shard) {
    NodeStatus status = board.last(holder.store());
    ShardState copy = status == null ? null : status.shard(shard.number(), holder.since());
    return copy == null ? 0 : copy.durablePosition();
  }

  private Hold holdForStore(String store, long position) {
    boolean down = board.current(store) == null;
    String cause =
        down
            ? "the log keeps the feed for %1$s, which is down: start it, on an empty folder if need"
                + " be, add a store node to take its copies, or go on with fewer copies by"
                + " `nearwatch release %1$s`"
            : "the log keeps the feed for the oldest checkpoint of %s: if that lasts, free its"
                + " disk, or add a store node and drain it";
    return new Hold(position, cause.formatted(store), down);
  }

  private boolean hasNoLiveCopy(Group group) {
    return group.matchers().stream()
        .map(board::last)
        .filter(Objects::nonNull)
        .noneMatch(
            status ->
                isLive(status, group.id())
                    || group.parents().stream().anyMatch(parent -> isLive(status, parent)));
  }

  private long neededBy(Group.Holder holder, Group group) {
    NodeStatus status = board.last(holder.matcher());
    if (status == null) {
      return 0;
    }
    long durable = status.durablePosition();
    return isLive(status, group.id()) ? durable : Math.min(durable, holder.since());
  }

  private Hold holdFor(String matcher, long position) {
    boolean down = board.current(matcher) == null;
    String cause =
        down
            ? "the log keeps the feed for %1$s, which is down: start it, add a matcher to take its"
                + " copies, or go on with fewer copies by `nearwatch release %1$s`"
            : "the log keeps the feed for the oldest checkpoint of %1$s: if that lasts, drain it,"
                + " or stop it and go on with fewer copies by `nearwatch release %1$s`";
    return new Hold(position, cause.formatted(matcher), down);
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
    boolean keeping = log.ready() && log.get(Signal.FEED_LOST_GROUPS) > 0;
    return keeping ? 0 : (long) log.get(Signal.FEED_TRIMMED_POSITION);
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
