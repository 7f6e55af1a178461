package org.nearwatch.engine;

/**
 * A post in a result.
 *
 * @param post its position
 * @param entered its own position if it entered the result in its own tick, and otherwise the end
 *     of the tick in which it last did. It may be later than the truth, but never earlier
 * @param waited whether it entered when a fill ended a wait, or came back within a tick, so that it
 *     may have been there when it was posted
 * @param shard the store's shard that has its body, if it came by a fill or was left to the store
 */
public record RankedMatch(long post, double rank, long entered, boolean waited, int shard) {
  /** The shard of a post whose body was kept. */
  public static final int NO_SHARD = -1;

  /** The entry of a record that has so many nearer ones, with a {@link Spares} stamp. */
  static RankedMatch of(byte[] page, int at, int nearer, long stamp) {
    return new RankedMatch(
        Subscriptions.post(page, at, nearer),
        ResultSlots.rank(Subscriptions.keyOf(page, at, nearer)),
        stamp & ~Spares.WAITED,
        (stamp & Spares.WAITED) != 0,
        Subscriptions.shard(page, at, nearer));
  }
}
