package org.nearwatch.lab.placement;

/**
 * What the routers of a simulated cluster would have to do, and how late that makes them. Boxes are
 * later by as much, so a lag feeds itself as it does on real machines. The prices are measured; see
 * journal/routing-sets.md.
 */
final class RouterLoad {
  private static final double BOX_SECONDS = 0.4e-6;

  /**
   * Looking up a post in the whole table. In a part of it, that falls by this power of the part.
   */
  private static final double POST_SECONDS = 16e-6;

  private static final double POST_POWER = 0.73;

  /** Writing a post for one matcher, encrypting it and sending it. */
  private static final double DELIVERY_SECONDS = 0.93e-6;

  /** Gateways refuse writes from here on, so a real lag grows no further. */
  private static final double MOST_LAG_SECONDS = 10;

  final int routers;
  final int sets;
  private final int boxMillis;
  private double busySeconds;
  private double lagSeconds;

  RouterLoad(int routers, int sets, int boxMillis) {
    this.routers = routers;
    this.sets = sets;
    this.boxMillis = boxMillis;
  }

  /** In how many sets a group has copies, each with a source of its own, on average. */
  double sourcesAGroup() {
    return 2 - 1.0 / sets;
  }

  /** {@code boxes} counts each once, and {@code deliveries} each matcher that gets a post. */
  void tick(long millis, long posts, long deliveries, long boxes) {
    double part = sourcesAGroup() / sets;
    double seconds =
        boxes * part * BOX_SECONDS
            + posts * POST_SECONDS * Math.pow(part, POST_POWER) * sets / routers
            + deliveries * DELIVERY_SECONDS / routers;
    busySeconds += seconds;
    lagSeconds = Math.clamp(lagSeconds + seconds - millis / 1e3, 0, MOST_LAG_SECONDS);
  }

  /** The time that each router has worked so far. */
  double busySeconds() {
    return busySeconds;
  }

  /** How long a narrower box now takes to count. */
  long delayMillis() {
    return boxMillis + Math.round(1e3 * lagSeconds);
  }
}
