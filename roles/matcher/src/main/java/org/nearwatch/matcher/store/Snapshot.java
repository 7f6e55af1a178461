package org.nearwatch.matcher.store;

/**
 * A copy's state, taken on the loop and finished on another thread.
 *
 * @param exactAt its results may lack posts until it has come this far
 * @param state the engine's bytes, valid up to {@code length}
 * @param bodies the positions that it names, in any order and perhaps repeated
 */
public record Snapshot(
    int group, long position, long exactAt, byte[] state, int length, long[] bodies) {}
