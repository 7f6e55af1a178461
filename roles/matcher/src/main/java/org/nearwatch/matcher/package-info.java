/**
 * The matcher: it holds copies of groups, and keeps each exact as of a feed position. Start with
 * {@link org.nearwatch.matcher.MatcherNode}, which wires the parts together.
 *
 * <p>A copy is a state at some position and the feed after it. The state may come from this disk,
 * from another matcher, from the group's parents, or from a rebuild; whichever it is, the copy is
 * right. So the plan only decides which copies are worth having ({@code Reconciler}), while splits
 * and merges follow the feed itself. {@code Matching} runs the copies. Each other job has a package
 * below this one.
 */
@NullMarked
package org.nearwatch.matcher;

import org.jspecify.annotations.NullMarked;
