package org.nearwatch.delivery;

/**
 * What one {@link DeliveryClient} may hold. Bodies are counted once for each result that refers to
 * them, so the byte figures are upper bounds on the records held.
 *
 * @param watches subscriptions on all streams, at about 350 bytes each; more are refused
 * @param reads reads in progress; more are unavailable
 * @param unsentBytes bodies in results not yet sent; beyond it, streams that have stalled drop
 *     theirs and fetch the newest when they move again, and new streams start in smaller steps
 * @param keptBytes bodies kept so that streams without deltas can repeat them; beyond it, a watch
 *     has the matcher send all its bodies each time
 */
public record Limits(int watches, int reads, long unsentBytes, long keptBytes) {
  public static final Limits DEFAULT = new Limits(1_000_000, 50_000, 256L << 20, 128L << 20);

  /** The share of each of several clients in one process. */
  public Limits dividedBy(int clients) {
    return new Limits(
        watches / clients, reads / clients, unsentBytes / clients, keptBytes / clients);
  }
}
