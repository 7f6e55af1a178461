package org.nearwatch.gateway.share;

import java.util.Locale;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;

/** What a request waits for, and what its caller is told if it waits too long. */
enum WaitCause {
  SHARE("this caller's writes are coming faster than its share of the cluster can match them"),
  LOG("writes are coming faster than the log can store them"),
  COPY("subscribes are coming faster than the slowest copy of some group can take them"),
  POSTS("subscribes are being slowed, since the cluster cannot match its usual posts in time"),
  FILLS("this caller's earlier subscribes still wait for the store to name their existing posts");

  private final String why;
  final String figure = "held_for_" + name().toLowerCase(Locale.ROOT) + "_seconds_total";

  WaitCause(String why) {
    this.why = why;
  }

  Outcome refusal() {
    return new Outcome(Status.OVER_SHARE, 0, null, why + "; nothing was stored");
  }
}
