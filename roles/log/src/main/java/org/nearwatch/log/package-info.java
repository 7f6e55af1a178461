/**
 * The feed: one total order of posts, subscribes, unsubscribes and plan records, kept by three or
 * five log nodes.
 *
 * <p>Other roles use three clients, each on its caller's loop: {@link
 * org.nearwatch.feed.FeedWriter} appends, {@link org.nearwatch.feed.FeedReader} tails, and {@link
 * org.nearwatch.feed.PlanFollower} keeps the latest plan. {@link org.nearwatch.log.FeedServer} lets
 * any node serve readers.
 *
 * <p>For the log itself, read {@link org.nearwatch.log.LogNode} first. Its leader gathers writes
 * into entries, a {@link org.nearwatch.log.Consensus} orders the entries, and every log node turns
 * them into the same ticks. Nothing here starts a thread or knows which consensus is in use.
 */
@NullMarked
package org.nearwatch.log;

import org.jspecify.annotations.NullMarked;
