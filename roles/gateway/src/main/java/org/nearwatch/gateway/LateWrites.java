package org.nearwatch.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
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
  private final boolean requiresDates;

  LateWrites(FeedWriter writer, boolean requiresDates) {
    this.requiresDates = requiresDates;
    this.writer = writer;
  }

  /** Why writes are refused whose sender has not dated them, or null. */
  public @Nullable Problem refusalOfUndated(List<Write> writes) {
    if (requiresDates && writes.stream().anyMatch(LateWrites::canBeDoubled)) {
      return undated("this write, since the cluster has require_seen");
    }
    return writes.stream().anyMatch(write -> write.isKeyed() && write.draft() != null)
        ? undated("a put or withdrawal that has a key, or a late try could undo a newer write")
        : null;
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
    return Records.kind(write.record(), 0) != Records.UNSUBSCRIBE;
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
      return Problem.unavailable(GatewayNode.NO_LEADER + "; nothing was stored");
    }
    String detail =
        "the feed is far past Nearwatch-Seen, so this try may have been held up, and stored"
            + " nothing. If no earlier try can have been stored either, send it again with the"
            + " position given here";
    return end.isLongAfter(seen) ? new Problem(412, detail, end.position()) : null;
  }
}
