/**
 * How other roles ask the store. Read {@link org.nearwatch.storage.StoreClient} first.
 *
 * <p>The store answers only about its present, and says at which position that was. What it says
 * takes effect only as a record in the feed.
 */
@NullMarked
package org.nearwatch.storage;

import org.jspecify.annotations.NullMarked;
