package org.nearwatch.routing;

/**
 * How much narrowing a router does for new subscriptions by itself.
 *
 * @param keywords how many newcomers' keywords it follows at once. A further one is let through
 *     everywhere until its matcher narrows it.
 * @param holdPositions for how long after a subscribe it prefers its own circle to the matcher's
 *     box
 */
public record Narrowing(int keywords, int holdPositions) {
  public static final Narrowing MATCHER_ALONE = new Narrowing(0, 0);
  public static final Narrowing ROUTER_TOO = new Narrowing(16_384, 60_000);
}
