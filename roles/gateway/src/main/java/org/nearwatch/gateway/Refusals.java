package org.nearwatch.gateway;

import org.jspecify.annotations.Nullable;

/**
 * What a gateway would refuse just now, for the matchers' lag or the log's, for other threads to
 * read. A batch that is refused at its first line costs next to nothing, so its retries do not feed
 * an overload.
 *
 * @param reserve how many subscribes may come together without being a bulk load
 */
public record Refusals(@Nullable Problem posts, @Nullable Problem bulkLoad, int reserve) {
  static final Refusals NONE = new Refusals(null, null, 0);
}
