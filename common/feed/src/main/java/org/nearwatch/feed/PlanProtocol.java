package org.nearwatch.feed;

import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/**
 * The messages for a {@link PlanFollower}: the whole plan once, then each change.
 *
 * <pre>
 *   to the server  the version that the follower has, plus 1 (0 if it has none)
 *   every reply    after its tag, the gaps of the sender's plan
 *   WHOLE          the {@link ClusterKey}, the plan, its checksum
 *   CHANGE         the plan record's tick, the checksum of the plan that it extends
 *   SAME           there is nothing to send yet, and this node still hears a leader; the
 *                  cluster's key, the plan's version, its checksum, where the feed ends,
 *                  the feed's checksum there
 *   RUNS           the {@link Runs}, before a link's first SAME and the first after they change
 * </pre>
 *
 * <p>A plan's checksum is that of the feed after the record that made it.
 */
public final class PlanProtocol {
  public static final Format SERVICE = new Format("plan", 7);

  public enum Reply {
    WHOLE,
    CHANGE,
    SAME,
    RUNS;

    /** Writes what opens this reply. */
    public WireWriter begin(WireWriter out, Plan plan) {
      return out.u8(ordinal()).list(plan.losses().gaps(), Losses.Gap::write);
    }
  }

  private PlanProtocol() {}
}
