/**
 * Sends each copy of a group the part of the feed that can change its results.
 *
 * <p>A copy opens a <em>route</em> with a position and a summary that is valid there: for each
 * term, a box round the circles of its subscriptions. It then receives every later post that the
 * summary lets through, its own subscribes and unsubscribes, the step that retires it, and the end
 * of every tick. No post that would enter a result is ever withheld.
 *
 * <p>Read {@link org.nearwatch.routing.SummaryTable} first: it decides who gets a post, and has no
 * I/O. {@link org.nearwatch.routing.RouterNode} serves routes from it, and {@link
 * org.nearwatch.routing.RouteClient} is the matcher's end. {@code RouteProtocol} lists the messages
 * between them.
 */
@NullMarked
package org.nearwatch.routing;

import org.jspecify.annotations.NullMarked;
