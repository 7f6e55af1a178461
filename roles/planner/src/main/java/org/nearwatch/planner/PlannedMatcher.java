package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Spread;

/** A matcher in a {@link Layout}. Loads and bytes are those after the moves under way. */
final class PlannedMatcher {
  static final Comparator<PlannedMatcher> LIGHTEST_FIRST =
      Comparator.<PlannedMatcher>comparingDouble(PlannedMatcher::excess)
          .thenComparingInt(matcher -> matcher.index);

  /**
   * The move budget: how much may be on its way to or from one matcher, in the units of {@link
   * PlannedGroup#bulk}. Some 30 MB of state and its post bodies: a few seconds of a small machine's
   * link.
   */
  private static final int INCOMING_BULK = 100_000;

  /** A busy matcher also pays for sending its groups, so only a few leave at a time. */
  private static final int OUTGOING_BULK = 150_000;

  final int index;
  final Member member;
  final String name;
  final boolean draining;

  /** It runs, but its copies are of no use to most gateways. */
  final boolean unreached;

  /**
   * It is draining or unreached, and enough zones and hosts have other matchers for its copies to
   * go.
   */
  final boolean leaving;

  /** It can run two engines at once. */
  final boolean hasCrew;

  final List<PlannedGroup> groups = new ArrayList<>();

  boolean reporting;
  boolean up;
  boolean dead;

  /** It can give copies away, but could store none. */
  boolean diskFailing;

  /** Some copy here is behind the feed. */
  boolean behind;

  /** Most of the cluster is behind the feed, so no one matcher is the cause. */
  boolean congested;

  /** It is seconds further behind than most matchers. */
  boolean drowning;

  double sharing = 1;

  /** How much longer work takes here than on the others: about 1. */
  double slowness = 1;

  /** The part of a core that its loop gets while it has work. */
  double core = 1;

  long roomBytes = Long.MAX_VALUE;

  /** See {@link LeastRoom}. */
  long leastRoomBytes = Long.MAX_VALUE;

  double load;

  /** The load at which its machine would be as busy as the others. */
  double share;

  double variance;
  long bytes;
  int laneCopies;
  int incoming;
  int outgoing;

  /** Its balance of {@link SpareTime}. */
  double spareSeconds = Double.POSITIVE_INFINITY;

  /** It is overloaded, and none of its groups fits anywhere. */
  boolean stuck;

  PlannedMatcher(int index, Member member, Plan plan, Liveness liveness) {
    this.index = index;
    this.member = member;
    name = member.name();
    draining = member.draining();
    unreached = liveness.isUnreached(name);
    hasCrew = liveness.hasCrew(name);
    leaving = isShunned() && Spread.needing(plan, member).isEmpty();
  }

  static List<NodeSpec> nodes(List<PlannedMatcher> matchers) {
    return matchers.stream().map(matcher -> matcher.member.node()).toList();
  }

  boolean isShunned() {
    return draining || unreached;
  }

  boolean isWorking() {
    return !dead && !isShunned();
  }

  /** Whether it may be given copies. */
  boolean isUsable() {
    return reporting && !isShunned();
  }

  boolean canReceive() {
    return isUsable() && !diskFailing && incoming < INCOMING_BULK && spareSeconds > 0;
  }

  /** Whether it and the cluster keep up, so that nothing is lost by giving them more to do. */
  boolean isCalm() {
    return !behind && !congested;
  }

  /** Whether it may be given a copy that could stay where it is. */
  boolean welcomes() {
    return canReceive() && isCalm();
  }

  /** The same for a sender in distress, which cannot wait for the cluster to catch up. */
  boolean tolerates() {
    return welcomes() || (canReceive() && incoming == 0);
  }

  void expect(PlannedGroup group) {
    incoming += group.bulk();
  }

  boolean canSend() {
    return outgoing < OUTGOING_BULK;
  }

  double excess() {
    return load - share;
  }

  /** The share of its room that it would use with more bytes. */
  double fullness(long moreBytes) {
    return (bytes + moreBytes) / (double) Math.max(1, roomBytes);
  }

  /** How likely it is to fail with those of these that are not itself; 0 if it shares nothing. */
  int conflictWith(List<PlannedMatcher> others) {
    int sum = 0;
    for (PlannedMatcher other : others) {
      sum += conflictWith(other);
    }
    return sum;
  }

  int conflictWith(PlannedMatcher other) {
    return other == this ? 0 : Domain.conflict(member.node(), other.member.node());
  }
}
