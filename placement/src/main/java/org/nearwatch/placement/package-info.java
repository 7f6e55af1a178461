/**
 * Decides which matchers hold which subscriptions, so that all do equal work.
 *
 * <p>This package is the I/O: {@link org.nearwatch.placement.LoadMeter} on each matcher, {@link
 * org.nearwatch.placement.PlannerNode} on each planner, and {@code LoadProtocol} between them. The
 * thinking is in {@code cost}, {@code meter} and {@code planner}, which have none. Nothing here is
 * on a request's path, and a wrong estimate can cost time but never a right answer.
 */
@NullMarked
package org.nearwatch.placement;

import org.jspecify.annotations.NullMarked;
