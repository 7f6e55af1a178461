package org.nearwatch.delivery;

/**
 * What a gateway's end of delivery may hold. Bodies are counted once for each result that refers to
 * them, so the byte figures are upper bounds on the records held.
 *
 * @param watches subscriptions on all streams, at about 300 bytes each; more are refused
 * @param reads reads in progress; more are unavailable
 * @param unsentBytes bodies in results not yet sent; beyond it, the streams that have waited
 *     longest drop theirs, and fetch the newest when they can go on
 * @param keptBytes bodies kept so that streams without deltas can repeat them; beyond it, a watch
 *     has the matcher send all its bodies each time
 */
public record DeliveryLimits(int watches, int reads, long unsentBytes, long keptBytes) {
  public static final DeliveryLimits DEFAULT =
      new DeliveryLimits(1_000_000, 50_000, 256L << 20, 128L << 20);

  /** The limits for a heap that is so many times smaller. */
  public DeliveryLimits dividedBy(int times) {
    return new DeliveryLimits(
        watches / times, reads / times, unsentBytes / times, keptBytes / times);
  }

  /** The limits of each of several threads. One stream may still have all the watches. */
  public DeliveryLimits sharedBy(int threads) {
    return new DeliveryLimits(watches, reads, unsentBytes / threads, keptBytes / threads);
  }
}
