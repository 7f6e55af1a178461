package org.nearwatch.storage;

/**
 * How far the sweeps have come.
 *
 * @param millis every post that expires by this time of day, as last renewed, had been removed. One
 *     that cannot be read does not count
 * @param byPosition the furthest of the copies that said so stood here
 */
public record Swept(long millis, long byPosition) {}
