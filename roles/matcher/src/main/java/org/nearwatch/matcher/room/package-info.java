/**
 * Counts what the copies need of the heap and the disk, and keeps them within the heap. Start with
 * {@link org.nearwatch.matcher.room.RoomMeter}.
 */
@NullMarked
package org.nearwatch.matcher.room;

import org.jspecify.annotations.NullMarked;
