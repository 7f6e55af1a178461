package org.nearwatch.gateway;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;

/** Proposes an operator's change, again and again while the planner's changes overtake it. */
final class PlanChanger {
  /** A little over a tick, in which the change that came first can arrive. */
  private static final long RETRY_MILLIS = 30;

  private final Loop loop;
  private final PlanFollower plans;
  private final FeedWriter writer;

  PlanChanger(Loop loop, PlanFollower plans, FeedWriter writer) {
    this.loop = loop;
    this.plans = plans;
    this.writer = writer;
  }

  void change(Function<Plan, List<Step>> edit, LongConsumer done, Consumer<Problem> failed) {
    attempt(edit, loop.nowMillis() + GatewayNode.PATIENCE_MILLIS, done, failed);
  }

  private void attempt(
      Function<Plan, List<Step>> edit,
      long deadlineMillis,
      LongConsumer done,
      Consumer<Problem> failed) {
    Plan plan = plans.plan();
    PlanChange change;
    try {
      change = checked(plan, edit);
    } catch (Problem problem) {
      failed.accept(problem);
      return;
    }
    writer.propose(
        change,
        outcome -> {
          if (outcome.isInFeed()) {
            done.accept(outcome.position());
          } else if (outcome.status() == Outcome.Status.REJECTED
              && loop.nowMillis() < deadlineMillis) {
            loop.schedule(RETRY_MILLIS, () -> attempt(edit, deadlineMillis, done, failed));
          } else {
            failed.accept(Problem.unavailable("the log did not confirm the change; try again"));
          }
        });
  }

  private static PlanChange checked(Plan plan, Function<Plan, List<Step>> edit) {
    if (plan.version() == 0) {
      throw Problem.unavailable("the cluster has no plan yet");
    }
    var change = new PlanChange(plan.version(), edit.apply(plan));
    try {
      plan.apply(change, plan.position() + 1);
    } catch (Plan.RejectedException e) {
      throw new Problem(409, String.valueOf(e.getMessage()));
    }
    return change;
  }
}
