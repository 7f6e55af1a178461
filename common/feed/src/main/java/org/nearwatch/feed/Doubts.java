package org.nearwatch.feed;

import java.util.List;
import org.nearwatch.feed.Outcome.Status;

/**
 * Tells a writer's answers that come from a log which has lost writes, and has not yet heard so.
 * The positions that it gives out again are remembered, since a retry would come back as a
 * duplicate at one of them.
 */
final class Doubts {
  private long first = Long.MAX_VALUE;
  private long last;

  /**
   * @param seen how far the feed was known to go before the request was first sent
   * @param end of the feed, by the answer
   */
  boolean isContradicted(long seen, long end, List<Outcome> outcomes) {
    boolean contradicted = end < seen;
    for (Outcome each : outcomes) {
      if (each.status() == Status.STORED && each.position() <= seen) {
        contradicted = true;
        first = Math.min(first, each.position());
        last = Math.max(last, each.position());
      } else if (each.status() == Status.DUPLICATE) {
        contradicted |= each.position() >= first && each.position() <= last;
      }
    }
    return contradicted;
  }
}
