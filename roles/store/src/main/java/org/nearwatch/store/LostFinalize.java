package org.nearwatch.store;

import java.util.List;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.FeedWriter;

/**
 * Repeats a finalize that a leap has lost. The store keeps the writes that followed it, and those
 * would be misjudged at the earlier level. See journal/bug-lost-finalize-misjudges-alerts.md.
 */
final class LostFinalize {
  private static final long RETRY_MILLIS = 100;

  private final Env env;
  private final List<Address> logs;
  private final RosterClient rosters;
  private Plan plan = Plan.EMPTY;
  private boolean isRepeating;

  LostFinalize(Env env, List<Address> logs, RosterClient rosters) {
    this.env = env;
    this.logs = logs;
    this.rosters = rosters;
  }

  /** Whether the plan is below a level that this node has been at. No edit may be made then. */
  boolean isLost() {
    return plan.losses().leaptTo() > 0 && plan.level() < env.level().highestMet();
  }

  void follow(Plan next) {
    plan = next;
    if (isLost() && !isRepeating) {
      isRepeating = true;
      repeat(new FeedWriter(env, logs));
    }
  }

  private void repeat(FeedWriter writer) {
    int level = env.level().highestMet();
    Runnable again = () -> env.loop().schedule(RETRY_MILLIS, () -> repeat(writer));
    if (!isLost()) {
      isRepeating = false;
      writer.close();
    } else if (allKnow(level, rosters.roster())) {
      var change = new PlanChange(plan.version(), List.of(new Step.SetLevel(level)));
      writer.propose(change, _ -> again.run());
    } else {
      again.run();
    }
  }

  /** A folder may have been marked in another cluster, and must stop no node of this one. */
  private static boolean allKnow(int level, Roster roster) {
    return !roster.sightings().isEmpty()
        && roster.sightings().values().stream()
            .allMatch(node -> !node.up() || node.status().newestLevel() >= level);
  }
}
