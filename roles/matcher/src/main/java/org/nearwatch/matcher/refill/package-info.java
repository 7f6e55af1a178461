/**
 * What a matcher asks of the store. Start with {@link org.nearwatch.matcher.refill.Refiller}, which
 * writes the widens and fills that engines want. {@link org.nearwatch.matcher.refill.Borrower} gets
 * the bodies of the posts that fills name.
 *
 * <p>Nothing here changes an engine. The store's answer takes effect only when it comes back in the
 * feed, so any copy may ask, however late and however often.
 */
@NullMarked
package org.nearwatch.matcher.refill;

import org.jspecify.annotations.NullMarked;
