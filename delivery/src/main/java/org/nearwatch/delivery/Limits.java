package org.nearwatch.delivery;

/**
 * What one {@link DeliveryClient} may hold. Bodies are counted once for each result that refers to
 * them, so the byte figures are upper bounds on the records held.
 *
 * @param watches subscriptions on all streams, at about 350 bytes each; more are refused
 * @param reads reads in progress; more are unavailable
 * @param unsentBytes bodies in results not yet sent; beyond it, streams stop waiting for lagging
 *     groups, those whose readers have stalled drop theirs and fetch the newest when they move
 *     again, and new streams start in smaller steps. Beyond twice as much, any stream that waits
 *     drops them
 * @param keptBytes bodies kept so that streams without deltas can repeat them; beyond it, a watch
 *     has the matcher send all its bodies each time
 * @param resultRate results a second from matchers, beyond which crowds get longer rounds
 */
public record Limits(int watches, int reads, long unsentBytes, long keptBytes, int resultRate) {
  /** Rendering and writing so many a second takes about half a core. */
  private static final int RESULTS_A_CORE = 45_000;

  /** With more cores than this, the one loop is the limit. */
  private static final int USEFUL_CORES = 3;

  public static final Limits DEFAULT = new Limits(1_000_000, 50_000, 256L << 20, 128L << 20);

  /** For one core. */
  public Limits(int watches, int reads, long unsentBytes, long keptBytes) {
    this(watches, reads, unsentBytes, keptBytes, RESULTS_A_CORE);
  }

  public Limits onCores(int cores) {
    return new Limits(
        watches, reads, unsentBytes, keptBytes, RESULTS_A_CORE * Math.min(cores, USEFUL_CORES));
  }

  /** The share of memory of each of several clients in one process. */
  public Limits dividedBy(int clients) {
    return new Limits(
        watches / clients, reads / clients, unsentBytes / clients, keptBytes / clients, resultRate);
  }
}
