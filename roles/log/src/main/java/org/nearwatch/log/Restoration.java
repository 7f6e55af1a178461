package org.nearwatch.log;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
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

  private Restoration() {}

  /**
   * Takes all addresses out of the plan, since the cluster that was backed up may still run there.
   * The planner admits the new nodes as they report. Matchers and store nodes keep their names,
   * which hold copies.
   */
  static List<Step> steps(Plan plan) {
    List<Step> steps = new ArrayList<>();
    for (Member member : plan.members().values()) {
      NodeSpec node = member.node();
      steps.add(
          node.role() == Role.MATCHER || node.role() == Role.STORE
              ? new Step.PutMember(Member.unplaced(node))
              : new Step.RemoveMember(node.name()));
    }
    return steps;
  }
}
