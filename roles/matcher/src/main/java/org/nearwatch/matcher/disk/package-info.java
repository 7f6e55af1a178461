/**
 * What a matcher keeps on its disk: a {@link org.nearwatch.matcher.disk.GroupCheckpoint} for each
 * copy, and one {@link org.nearwatch.matcher.disk.BodyStore} for the records that their results
 * name. Start with {@link org.nearwatch.matcher.disk.Storage}.
 *
 * <p>Every file is written once, whole, under a new name, and is checksummed. A checkpoint is
 * written only after the bodies that it names are synced, so a crash at any moment leaves a state
 * from which the feed can be replayed. Damage is reported, and never returned as data.
 */
@NullMarked
package org.nearwatch.matcher.disk;

import org.jspecify.annotations.NullMarked;
