/**
 * Makes a group of which no matcher has any state, from the store or from the feed. Start with
 * {@link org.nearwatch.matcher.rebuild.Rebuilder}.
 */
@NullMarked
package org.nearwatch.matcher.rebuild;

import org.jspecify.annotations.NullMarked;
