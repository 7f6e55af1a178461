/**
 * The gateway's end of delivery, in two layers. {@code Directory}, {@code Source} and {@code
 * MatcherLink} find a copy for each {@code Interest}, and know nothing of streams. {@code
 * WatchState} holds what that copy has said, and {@code WatchStream} decides what a reader may be
 * told. {@code Trunks} carries the links of all a gateway's threads.
 */
@NullMarked
package org.nearwatch.delivery.client;

import org.jspecify.annotations.NullMarked;
