/**
 * Converts what an older release stored. {@link org.nearwatch.upgrade.StoreFounding} makes a store
 * of a backup that has none, and {@link org.nearwatch.upgrade.TodaysWords} splits an old post
 * again. No role depends on this.
 *
 * <p>A role's own files of an older version are read beside their writer, since only that package
 * knows the layout, and a node opens them as it starts. See journal/upgrade-module.md.
 */
@NullMarked
package org.nearwatch.upgrade;

import org.jspecify.annotations.NullMarked;
