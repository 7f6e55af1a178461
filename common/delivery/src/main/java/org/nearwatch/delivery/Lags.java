package org.nearwatch.delivery;

/**
 * How many milliseconds ago the feed stood where some copies stand.
 *
 * @param slowestCopy of those whose matchers are neither dead nor frozen
 * @param slowestGroup by its best copy
 * @param medianGroup by its best copy
 */
public record Lags(long slowestCopy, long slowestGroup, long medianGroup) {}
