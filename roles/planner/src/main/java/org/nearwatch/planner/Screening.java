package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tries a round's steps on the plan before they are proposed. The log takes a change whole or not
 * at all, so one step that it rejects, such as a split that is too deep, would stop every repair.
 */
final class Screening {
  private static final Logger LOG = LoggerFactory.getLogger(Screening.class);

  /** A change is recorded at some position past all that its steps name. */
  private static final long LATER = Long.MAX_VALUE;

  private String lastReason = "";

  /** The steps that the log will take. The others are told to {@code dropped}. */
  List<Step> pass(Plan plan, List<Step> steps, Consumer<Step> dropped) {
    if (steps.isEmpty() || objection(plan, steps) == null) {
      return steps;
    }
    List<Step> kept = new ArrayList<>();
    for (Step step : steps) {
      kept.add(step);
      String reason = objection(plan, kept);
      if (reason != null) {
        dropped.accept(kept.removeLast());
        if (!reason.equals(lastReason)) {
          LOG.warn("leaving out steps such as {}: {}", step, reason);
        }
        lastReason = reason;
      }
    }
    return kept;
  }

  private static @Nullable String objection(Plan plan, List<Step> steps) {
    try {
      var _ = plan.apply(new PlanChange(plan.version(), steps), LATER);
      return null;
    } catch (Plan.RejectedException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
