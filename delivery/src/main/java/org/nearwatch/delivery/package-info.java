/**
 * Carries results from matchers to readers: {@link org.nearwatch.delivery.DeliveryServer} on each
 * matcher, {@link org.nearwatch.delivery.DeliveryClient} on each gateway.
 *
 * <p>One fact does most of the work. A post that has left a result never returns, so the result at
 * a later position is a prefix of an earlier one, merged with posts that came since. A gateway
 * therefore only ever says "watch this subscription; I know it as of p", and any copy of the group
 * can answer. Starting, failing over, moving, splitting, merging and resuming a slow reader are all
 * that one request.
 *
 * <p>A gateway knows each watched result over intervals of the feed, with <em>gaps</em> between
 * them where the matcher took several ticks at once, held a change back, or went away. A stream
 * sends a result without waiting for the other groups on it, unless one has long been behind, and
 * names in {@code progress} only a position that lies in no gap.
 *
 * <p>Read {@code Protocol} first, then {@code ServedCopy} for the matcher's side, and {@code
 * Watch}, {@code Backlog} and {@code Source} for the gateway's.
 */
@NullMarked
package org.nearwatch.delivery;

import org.jspecify.annotations.NullMarked;
