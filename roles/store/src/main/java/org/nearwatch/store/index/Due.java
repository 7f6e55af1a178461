package org.nearwatch.store.index;

import org.nearwatch.storage.Stored;

/**
 * A post or a search that has expired. All copies of a shard have these in the same order: by
 * expiry, and then by where that was written.
 *
 * @param writtenAt the position of its record, or of its last renewal or revision
 */
public record Due(long expiryMillis, long writtenAt, Stored stored) {}
