/**
 * The matcher's end of the stream of all changes. Start with {@link
 * org.nearwatch.changes.matcher.ChangeServer}. A {@code CopyHistory} lets a {@code PageSearch} see
 * a copy as it was a few seconds ago.
 */
@NullMarked
package org.nearwatch.changes.matcher;

import org.jspecify.annotations.NullMarked;
