package org.nearwatch.matcher.disk;

import org.jspecify.annotations.Nullable;

/**
 * A copy's state, taken on the loop and finished on another thread.
 *
 * @param exactAt its results may lack posts until it has come this far
 * @param point the feed's checksum at its position, or for a half at its merge, if that is known
 * @param state the engine's bytes, valid up to {@code length}
 * @param bodies the positions that it names, in any order and perhaps repeated
 */
public record CopySnapshot(
    int group,
    long position,
    long exactAt,
    FeedMark.@Nullable Point point,
    byte[] state,
    int length,
    long[] bodies) {}
