/**
 * The log's protocols, and the clients that other roles use. {@code FeedWriter} appends, {@code
 * FeedReader} and {@code TickFetcher} read, {@code FeedCheck} compares, and {@code PlanFollower}
 * follows the plan.
 */
@NullMarked
package org.nearwatch.feed;

import org.jspecify.annotations.NullMarked;
