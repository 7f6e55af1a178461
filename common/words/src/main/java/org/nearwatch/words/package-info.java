/**
 * Turns text into the folded words that matching compares.
 *
 * <p>Start at {@link org.nearwatch.words.Words}. A gateway runs it once for each write and the feed
 * stores its output, so no replay depends on a Unicode version. Posts and keywords go through the
 * same code, and then through {@link org.nearwatch.words.Spellings} or {@link
 * org.nearwatch.words.KeywordSpellings}. The rule is written out in {@code
 * docs/reference/words.md}.
 */
@NullMarked
package org.nearwatch.words;

import org.jspecify.annotations.NullMarked;
