package org.nearwatch.storage;

/**
 * How far the sweeps have come.
 *
 * @param millis every post that expires by this time of day, as last renewed, had been removed. One
 *     that cannot be read counts only once no node can read it
 * @param byPosition the furthest of the copies that said so stood here
 */
public record Swept(long millis, long byPosition) {}
