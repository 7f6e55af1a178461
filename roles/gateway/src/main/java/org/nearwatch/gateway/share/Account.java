package org.nearwatch.gateway.share;

import org.jspecify.annotations.Nullable;

/** What one caller has under way, and what its writes cost. Amounts are in milliseconds. */
final class Account {
  /** A price rests on the usual one until about so much is known, so one pause proves little. */
  private static final double DOUBT_MILLIS = 10;

  static final double MEMORY_MILLIS = 2000;

  /**
   * What a caller may add in place of a refusal, once in the time that a request may wait: 3% of a
   * node. So a cluster that is slow for all for a while refuses no small request. A pool's
   * connections share it.
   */
  private static final double OVERDRAFT_MILLIS = 120;

  /** So it outlasts a refusal, the caller's rest and its next request. */
  private static final long GREED_LASTS_MILLIS = 2 * FairShare.PATIENCE_MILLIS;

  /** For a connection, the account of all that count as one {@link WriterCount writer} with it. */
  private final @Nullable Account pool;

  /** The {@link Estimate} of what it has sent, and is not matched yet. */
  double unmatched;

  /** In a pool, the greedy connections' part of that. */
  private double unmatchedOfGreedy;

  private boolean isGreedy;
  private long greedyUntilMillis;
  private long refusedUntilMillis = Long.MIN_VALUE;

  /** That of what it has lately sent, fading. */
  double sent;

  /** The same for what it has asked to send. */
  double offered;

  /** The same for what went whole and at once. */
  double sentFreely;

  /** The most that this part has been, fading slowly. */
  double usuallySent;

  long unmatchedWrites;
  long unansweredBytes;
  long seenAtMillis;
  private double overdrawn;
  private long overdrawnUntilMillis = Long.MIN_VALUE;

  /** The estimate of what has just been matched, fading from {@link #matchedAtMillis} on. */
  private double matched;

  private long matchedAtMillis;

  /** Of the writes that the bills have come to, and for which more may come. */
  private double openEstimate;

  private double openBilled;

  /** Of the others, fading. */
  private double estimate;

  private double billed;
  private double price;

  Account(double usualPrice, @Nullable Account pool) {
    price = usualPrice;
    this.pool = pool;
  }

  /** Its pool, or itself. */
  Account writer() {
    return pool == null ? this : pool;
  }

  /** Takes the estimate and the writes of a piece that is sent, or less those of a matched one. */
  void owe(double estimateMillis, int writes) {
    sent += Math.max(0, estimateMillis);
    unmatchedWrites += writes;
    unmatched = unmatchedWrites == 0 ? 0 : unmatched + estimateMillis;
    if (pool != null) {
      pool.owe(estimateMillis, writes);
      pool.oweForGreedy(isGreedy ? estimateMillis : 0);
    }
  }

  private void oweForGreedy(double estimateMillis) {
    unmatchedOfGreedy = unmatchedWrites == 0 ? 0 : unmatchedOfGreedy + estimateMillis;
  }

  /** Whether it is a connection that wants more than there is. The rest of its pool go first. */
  boolean isGreedy() {
    return isGreedy;
  }

  /** Whether it is not greedy, and others in its pool are. */
  boolean goesFirst() {
    return !isGreedy && writer().unmatchedOfGreedy >= Estimate.WRITE_MILLIS;
  }

  void markGreedy(long nowMillis) {
    if (pool != null) {
      greedyUntilMillis = nowMillis + GREED_LASTS_MILLIS;
      setGreedy(true);
    }
  }

  private void setGreedy(boolean value) {
    if (pool != null && value != isGreedy) {
      isGreedy = value;
      pool.oweForGreedy(value ? unmatched : -unmatched);
    }
  }

  void markRefused(long nowMillis) {
    writer().refusedUntilMillis = nowMillis + FairShare.PATIENCE_MILLIS;
  }

  /** Whether it has just been refused: a token or a pool itself, or its pool if it is greedy. */
  boolean isBeingRefused(long nowMillis) {
    return answersForWriter() && nowMillis < writer().refusedUntilMillis;
  }

  /** A connection that is not greedy is not to blame for the rest of its pool. */
  boolean answersForWriter() {
    return pool == null || isGreedy;
  }

  /** What it may add if its writer may owe so much. Half of that is sure for those not greedy. */
  double roomWithin(double level) {
    double left = level - writer().debt();
    return isGreedy
        ? left
        : left + Math.max(0, writer().price * writer().unmatchedOfGreedy - level / 2);
  }

  /** What its writes cost, over their estimate. */
  double price() {
    return price;
  }

  /** The most that its own bills allow for that, whatever other callers' writes cost. */
  double highestPrice() {
    return (billed + DOUBT_MILLIS) / estimate;
  }

  /** The time that its unmatched writes will take. */
  double debt() {
    return unmatched * price;
  }

  /** The estimate of what is matched and billed in a millisecond. */
  double billedRate() {
    return estimate / MEMORY_MILLIS;
  }

  void onMatched(double estimateMillis, double withinMillis, long nowMillis) {
    matched = matchedWithin(withinMillis, nowMillis) + estimateMillis;
    matchedAtMillis = nowMillis;
    if (pool != null) {
      pool.onMatched(estimateMillis, withinMillis, nowMillis);
    }
  }

  double matchedWithin(double millis, long nowMillis) {
    return matched == 0
        ? 0
        : matched * StrictMath.exp((double) (matchedAtMillis - nowMillis) / millis);
  }

  /** One who is being refused anyway gets none. */
  boolean takeOverdraft(double millis, long nowMillis) {
    return nowMillis >= overdrawnUntilMillis
        && !isBeingRefused(nowMillis)
        && (pool == null || pool.overdraw(millis, nowMillis))
        && overdraw(millis, nowMillis);
  }

  private boolean overdraw(double millis, long nowMillis) {
    boolean isFirst = nowMillis >= overdrawnUntilMillis;
    double sum = millis + (isFirst ? 0 : overdrawn);
    if (sum <= OVERDRAFT_MILLIS) {
      overdrawn = sum;
      overdrawnUntilMillis = isFirst ? nowMillis + FairShare.PATIENCE_MILLIS : overdrawnUntilMillis;
    }
    return sum <= OVERDRAFT_MILLIS;
  }

  void open(double estimateMillis) {
    openEstimate += estimateMillis;
    if (pool != null) {
      pool.open(estimateMillis);
    }
  }

  void charge(double millis) {
    openBilled += millis;
    if (pool != null) {
      pool.charge(millis);
    }
  }

  /** Writes that are not {@code complete} may have missed a bill, and say nothing of the price. */
  void close(double estimateMillis, double billedMillis, boolean complete) {
    openEstimate -= estimateMillis;
    openBilled -= billedMillis;
    if (complete) {
      estimate += estimateMillis;
      billed += billedMillis;
    }
    if (pool != null) {
      pool.close(estimateMillis, billedMillis, complete);
    }
  }

  /** Notes that some time has passed. */
  void age(double millis, long nowMillis) {
    usuallySent =
        Math.max(
            sentFreely,
            usuallySent * ShareLedger.FORGET_MILLIS / (ShareLedger.FORGET_MILLIS + millis));
    double kept = ShareLedger.RATE_MEMORY_MILLIS / (ShareLedger.RATE_MEMORY_MILLIS + millis);
    sent *= kept;
    offered *= kept;
    sentFreely *= kept;
    setGreedy(isGreedy && nowMillis < greedyUntilMillis);
  }

  /** A price rises with the first bill that shows it, and falls only once all are in. */
  void reprice(double usualPrice, double kept) {
    estimate *= kept;
    billed *= kept;
    double expected = pool == null ? usualPrice : pool.price;
    double settled = (billed + DOUBT_MILLIS * expected) / (estimate + DOUBT_MILLIS);
    price =
        Math.max(settled, (openBilled + DOUBT_MILLIS * settled) / (openEstimate + DOUBT_MILLIS));
  }
}
