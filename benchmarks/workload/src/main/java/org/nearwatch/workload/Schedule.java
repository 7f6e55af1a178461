package org.nearwatch.workload;

/**
 * When each item is due, in seconds since loading ended, and how items are numbered.
 *
 * <pre>
 * posts          0, 1, ...                           after loading
 *                FIRST_LOAD_POST, +1, ...            while loading
 *                FIRST_FLOOD_POST, +1, ...           the flood
 *                higher ones                         the stock and the heaps of {@link Lives}
 * subscriptions  0 to subscriptions - 1              loaded
 *                subscriptions, +1, ...              newcomers
 *                FIRST_SURGE_SUBSCRIPTION, +1, ...   the surge, its crowds taking turns
 * </pre>
 *
 * <p>Churn drops the oldest subscription for each newcomer: the j-th unsubscribe is for number j.
 * Each {@code ...Before} method counts what is due strictly before a time, so two calls bound the
 * numbers of an interval.
 */
public final class Schedule {
  /** The number of the first post sent while loading. */
  public static final long FIRST_LOAD_POST = 1_000_000_000_000L;

  /** The number of the flood's first post. */
  public static final long FIRST_FLOOD_POST = 3 * FIRST_LOAD_POST / 2;

  /** The number of the surge's first subscription. */
  public static final long FIRST_SURGE_SUBSCRIPTION = 1_000_000_000_000L;

  /** Keeps 0.07 * 100, which is a little over 7, from counting eight items. */
  private static final double ROUNDING_SLACK = 1e-6;

  private final WorkloadOptions options;
  private final double burstSeconds;

  private final Lives lives;

  /** The subscriptions that, at the rate of churn, are older than every live post. */
  private final double elders;

  private final double stockBeginsAt;
  private final double stockSeconds;

  Schedule(WorkloadOptions options, Lives lives) {
    this.options = options;
    this.lives = lives;
    burstSeconds = options.burstRate > 0 ? options.burstSeconds : 0;
    elders = Math.max(0, options.subscriptions - options.churn * lives.termSeconds());
    stockBeginsAt = elders / options.loadRate + options.loadRamp / 2.0;
    stockSeconds =
        Math.max(
            (double) options.market.stock / options.market.stockRate,
            (options.subscriptions - elders) / options.loadRate);
  }

  /** Counts the posts due from the end of loading until a time. */
  public long postsBefore(double seconds) {
    double bursting = Math.clamp(seconds - options.burstAt, 0, burstSeconds);
    return count((seconds - bursting) * options.postRate + bursting * options.burstRate);
  }

  /** Returns when a post is due; 0 for those sent while loading, and less for the stock. */
  public double secondsOfPost(long number) {
    if (Lives.inStock(number)) {
      return (double) Lives.signed(number) / options.postRate;
    }
    if (number >= FIRST_LOAD_POST) {
      return 0;
    }
    double sinceBurst = number - options.burstAt * options.postRate;
    if (burstSeconds == 0 || sinceBurst < 0) {
      return (double) number / options.postRate;
    }
    double inBurst = Math.min(sinceBurst, burstSeconds * options.burstRate);
    return options.burstAt
        + inBurst / options.burstRate
        + (sinceBurst - inBurst) / options.postRate;
  }

  /** Tells whether a number is that of a post of the flood. No other write has such a number. */
  public static boolean inFlood(long number) {
    return number >= FIRST_FLOOD_POST && number < 2 * FIRST_LOAD_POST;
  }

  /** Tells whether a time is in the burst. */
  public boolean inBurst(double seconds) {
    return seconds >= options.burstAt && seconds < options.burstAt + burstSeconds;
  }

  /** Counts the newcomers due before a time, which is also the count of churn's unsubscribes. */
  public long newcomersBefore(double seconds) {
    return count(seconds * options.churn);
  }

  /** Returns when a loaded subscription or a newcomer is due; 0 for the loaded. */
  public double secondsOfSubscription(long number) {
    return Math.max(0, number - options.subscriptions) / (double) Math.max(1, options.churn);
  }

  /** Returns the size of the surge, all crowds together. */
  public long surgeSize() {
    return (long) options.surge * options.surgeCrowds;
  }

  /** Counts the surge's subscribes due before a time. */
  public long surgeArrivalsBefore(double seconds) {
    return count(
        surgeSize() * Math.clamp((seconds - options.surgeAt) / options.surgeSeconds, 0, 1));
  }

  /** Counts the surge's unsubscribes due before a time. They go in order of arrival. */
  public long surgeDeparturesBefore(double seconds) {
    double leavesAt = options.surgeAt + options.surgeSeconds + options.surgeStays;
    return options.surgeStays == 0 ? 0 : count(surgeSize() * Math.clamp(seconds - leavesAt, 0, 1));
  }

  /** Counts the posts due in the first {@code seconds} of loading. */
  public long loadPostsBefore(double seconds) {
    return count(seconds * options.loadPostRate);
  }

  /** Counts the subscriptions offered in the first {@code seconds} of loading. */
  public long loadedBefore(double seconds) {
    double ramp = options.loadRamp;
    double atFullRate = seconds >= ramp ? seconds - ramp / 2 : seconds * seconds / (2 * ramp);
    double inTurn =
        options.subscriptions - (options.subscriptions - elders) * (1 - stockShareBefore(seconds));
    return Math.min(count(inTurn), count(atFullRate * options.loadRate));
  }

  /** Counts the pieces of the stock offered in the first {@code seconds} of loading. */
  public long stockPiecesBefore(double seconds) {
    return count(lives.stockPieces() * stockShareBefore(seconds));
  }

  /** Subscriptions and stock are loaded in the order in which they would have come. */
  private double stockShareBefore(double seconds) {
    return lives.postsLeave() ? Math.clamp((seconds - stockBeginsAt) / stockSeconds, 0, 1) : 1;
  }

  /** Returns how long the loading of a workload with a stock takes if the cluster keeps up. */
  public double plannedLoadSeconds() {
    return stockBeginsAt + stockSeconds;
  }

  /**
   * Returns when a listing expires, in milliseconds since loading began, or {@link Lives#NEVER}.
   * The stock is sent before anyone knows when the run will begin, so it goes by the plan.
   *
   * @param runMillis when the run began
   */
  public long expiryMillis(long listing, int runMillis) {
    double seconds =
        lives.postsLeave() && Lives.hasRound(listing)
            ? secondsOfPost(listing) + lives.termSeconds()
            : lives.heapExpiresAt(listing);
    double origin = Lives.inStock(listing) ? 1e3 * plannedLoadSeconds() : runMillis;
    return Double.isInfinite(seconds) ? Lives.NEVER : Math.round(origin + 1e3 * seconds);
  }

  static long count(double items) {
    return Math.max(0, (long) Math.ceil(items - ROUNDING_SLACK));
  }
}
