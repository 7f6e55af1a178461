/**
 * Makes sure that the feed which this disk has seen is the log's. Start with {@link
 * org.nearwatch.matcher.history.HistoryCheck}, which does so at the start. {@link
 * org.nearwatch.matcher.history.RunCheck} goes on from there.
 */
@NullMarked
package org.nearwatch.matcher.history;

import org.jspecify.annotations.NullMarked;
