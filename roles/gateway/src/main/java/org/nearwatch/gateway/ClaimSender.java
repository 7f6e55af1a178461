package org.nearwatch.gateway;

import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Clocks;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;

/** Takes a {@link SourceClaim} to the log. It costs no matching, so it waits for no share. */
public final class ClaimSender {
  private final FeedWriter writer;
  private final Supplier<Plan> plan;
  private final TimeOfDay time;

  ClaimSender(FeedWriter writer, Supplier<Plan> plan, TimeOfDay time) {
    this.writer = writer;
    this.plan = plan;
    this.time = time;
  }

  /** The hosts' time of day, for jobs to date themselves by. Null unless enough have been heard. */
  public Clocks.@Nullable Time time() {
    long earliest = time.earliestMillis();
    return earliest < 0
        ? null
        : new Clocks.Time(earliest, time.latestMillis() + Clocks.TOLERANCE_MILLIS);
  }

  /**
   * Gives the claim's outcome, and a position that the feed had reached by then, which is past all
   * that was acknowledged before. The end that comes with the outcome may be past later claims.
   * Call it on the node's loop.
   *
   * @throws Problem if it cannot be sent
   */
  public void send(Write claim, ObjLongConsumer<Outcome> done) {
    if (plan.get().version() == 0) {
      throw Problem.unavailable("the cluster has no plan yet; nothing was stored");
    } else if (plan.get().level() < WriteProtocol.FENCE_LEVEL) {
      String detail = "this cluster fences no writer until `nearwatch finalize` ends its upgrade";
      throw new Problem(409, detail).marked("unfinalized");
    } else if (writer.isFull()) {
      throw Problem.busy(GatewayNode.LOG_IS_BEHIND);
    }
    writer.barrier(
        end -> {
          if (end == FeedWriter.NO_ANSWER) {
            done.accept(new Outcome(Outcome.Status.UNKNOWN, 0, null), 0);
          } else {
            writer.appendAdmitted(
                List.of(claim),
                null,
                outcomes ->
                    done.accept(
                        outcomes.getFirst(), Math.max(end, outcomes.getFirst().position())));
          }
        });
  }
}
