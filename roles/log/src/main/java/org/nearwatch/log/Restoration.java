package org.nearwatch.log;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;

/**
 * What the first entry does to a feed that was restored from a backup. Nothing is served before it.
 * This is part of the {@link Rules}. See journal/log-backup.md.
 */
public final class Restoration {
  /** Where a backup's state stands in its new consensus log. No other log has such an entry. */
  public static final LogPoint POINT = new LogPoint(1 << 20, 1);

  /** Twice the most that a log has been seen to take, and little enough to last for 139 years. */
  private static final long POSITIONS_A_MILLI = 2048;

  private static final long EPOCH_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  private Restoration() {}

  /**
   * The position to leap to. Restores know nothing of each other, so only the time of day can set
   * them apart: this rises faster than any feed does, and so lies past every history before it. The
   * second term counts for a feed that a forced recovery has taken ahead of the clock.
   */
  static long target(long position, long backedUpAtMillis, long nowMillis) {
    return Math.max(
        POSITIONS_A_MILLI * (nowMillis - EPOCH_MILLIS),
        position + POSITIONS_A_MILLI * Math.max(1, nowMillis - backedUpAtMillis));
  }

  /**
   * Takes all addresses out of the plan, since the cluster that was backed up may still run there.
   * The planner admits the new nodes as they report. Matchers keep their names, which hold copies.
   */
  static List<Step> steps(Plan plan) {
    List<Step> steps = new ArrayList<>();
    for (Member member : plan.members().values()) {
      NodeSpec node = member.node();
      NodeSpec unplaced = new NodeSpec(node.name(), node.role(), node.host(), Address.NOWHERE, 0);
      steps.add(
          node.role() == Role.MATCHER
              ? new Step.PutMember(new Member(unplaced, false))
              : new Step.RemoveMember(node.name()));
    }
    return steps;
  }
}
