package org.nearwatch.gateway;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.feed.FeedEnd;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;

/**
 * Refuses a request that may have been held up for so long that its caller has stored it by another
 * way, and the log has forgotten that. Confined to the node's loop.
 */
public final class LateWrites {
  /** In place of a position that the caller has seen, if it names none. */
  public static final long UNDATED = -1;

  static final String PAUSED = "this gateway has just woken from a pause";

  private final FeedWriter writer;
  private final Supplier<Plan> plan;
  private boolean isTrial;

  LateWrites(FeedWriter writer, Supplier<Plan> plan) {
    this.writer = writer;
    this.plan = plan;
  }

  /**
   * Takes undated writes for as long as the log has forgotten nothing. That suits a first try with
   * curl. A program in service would be refused all at once, and long after it was tested.
   */
  public void allowTrial() {
    isTrial = true;
  }

  /** Why writes are refused whose sender has not dated them, or null. */
  public @Nullable Problem refusalOfUndated(List<Write> writes) {
    if (writes.stream().noneMatch(LateWrites::canBeDoubled)) {
      return null;
    } else if (!isTrial) {
      return undated("each write, or a late try could be stored twice");
    } else if (writes.stream().anyMatch(write -> write.isKeyed() && write.draft() != null)) {
      return undated(
          "a put, a withdrawal or a resubscribe that has a key, or a late try could undo a newer"
              + " write");
    } else if (!writer.feedEnd().isKnown()) {
      return noLeader();
    }
    return writer.feedEnd().reachesStart(plan.get().losses().gaps())
        ? null
        : undated("each write now that the feed has filled half the retry window");
  }

  private static Problem noLeader() {
    return Problem.unavailable(GatewayNode.NO_LEADER + "; nothing was stored");
  }

  private Problem undated(String write) {
    long end = writer.feedEnd().position();
    String detail =
        "Nearwatch-Seen must come with "
            + write
            + "; nothing was stored. Send the header `Nearwatch-Seen: "
            + end
            + "` with every try of this request, and with later requests the last position that you"
            + " were told";
    return new Problem(428, detail, end);
  }

  private static boolean canBeDoubled(Write write) {
    return !RecordKind.UNSUBSCRIBE.isAt(write.record(), 0);
  }

  /** Why a write or an order whose request began to arrive so long ago is refused, or null. */
  public @Nullable Problem refusal(long ageMillis) {
    return writer.mayBeAbandoned(ageMillis)
        ? Problem.unavailable(PAUSED + ", in which the request may have waited; nothing was stored")
        : null;
  }

  /** The same, for a write that was sent when the feed had reached {@code seen} at least. */
  public @Nullable Problem refusal(long ageMillis, long seen) {
    FeedEnd end = writer.feedEnd();
    Problem paused = refusal(ageMillis);
    if (paused != null || seen == UNDATED) {
      return paused;
    }
    if (!end.isKnown()) {
      return noLeader();
    }
    String detail =
        "the feed is far past Nearwatch-Seen, so this try may have been held up, and stored"
            + " nothing. If no earlier try can have been stored either, send it again with the"
            + " position given here";
    return end.isLongAfter(seen) ? new Problem(412, detail, end.position()) : null;
  }
}
