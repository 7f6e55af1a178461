/**
 * The store role: copies of shards, which follow the feed and answer about their present. Read
 * {@link org.nearwatch.store.StoreNode} first, and then {@code ShardCopy}.
 *
 * <p>There is one recovery. A copy that is in any doubt is fetched from another, or made again from
 * a feed that is still whole, and its files stay until the replacement is durable.
 */
@NullMarked
package org.nearwatch.store;

import org.jspecify.annotations.NullMarked;
