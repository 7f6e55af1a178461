/**
 * Carries results from matchers to readers. This package has the {@link
 * org.nearwatch.delivery.DeliveryProtocol} and what both ends share. Package {@code server} is the
 * matcher's end and {@code client} is the gateway's, and neither uses the other.
 *
 * <p>One fact does most of the work: a copy knows when each match entered a result, and when the
 * result last lost one to a removal. The result has been the same since the latest of those, so it
 * has changed since position p only if that is after p. A gateway only ever says "watch this
 * subscription; I know it as of p", and any copy of the group can answer. Starting, resuming,
 * failing over, moving, splitting and merging are all that one request.
 */
@NullMarked
package org.nearwatch.delivery;

import org.jspecify.annotations.NullMarked;
