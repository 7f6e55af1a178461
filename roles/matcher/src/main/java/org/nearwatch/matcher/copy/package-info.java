/**
 * What a matcher has of each group, and how that passes to the group's heirs at a split or a merge.
 * Start with {@link org.nearwatch.matcher.copy.Copy}.
 */
@NullMarked
package org.nearwatch.matcher.copy;

import org.jspecify.annotations.NullMarked;
