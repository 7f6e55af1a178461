package org.nearwatch.gateway.share;

/** What one caller has under way, and what its writes cost. Amounts are in milliseconds. */
final class Account {
  /** A price rests on the usual one until about so much is known, so one pause proves little. */
  private static final double DOUBT_MILLIS = 10;

  static final double MEMORY_MILLIS = 2000;

  /** The {@link Estimate} of what it has sent, and is not matched yet. */
  double unmatched;

  /** That of what it has lately sent, fading. */
  double sent;

  int unmatchedPieces;
  long unansweredBytes;
  long seenAtMillis;
  long presentUntilMillis;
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

  Account(double usualPrice) {
    price = usualPrice;
  }

  /** What its writes cost, over their estimate. */
  double price() {
    return price;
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
  }

  double matchedWithin(double millis, long nowMillis) {
    return matched == 0
        ? 0
        : matched * StrictMath.exp((double) (matchedAtMillis - nowMillis) / millis);
  }

  boolean takeOverdraft(long nowMillis) {
    if (nowMillis < overdrawnUntilMillis) {
      return false;
    }
    overdrawnUntilMillis = nowMillis + FairShare.PATIENCE_MILLIS;
    return true;
  }

  void open(double estimateMillis) {
    openEstimate += estimateMillis;
  }

  void charge(double millis) {
    openBilled += millis;
  }

  /** Writes that are not {@code complete} may have missed a bill, and say nothing of the price. */
  void close(double estimateMillis, double billedMillis, boolean complete) {
    openEstimate -= estimateMillis;
    openBilled -= billedMillis;
    if (complete) {
      estimate += estimateMillis;
      billed += billedMillis;
    }
  }

  /** A price rises with the first bill that shows it, and falls only once all are in. */
  void reprice(double usualPrice, double kept) {
    estimate *= kept;
    billed *= kept;
    double settled = (billed + DOUBT_MILLIS * usualPrice) / (estimate + DOUBT_MILLIS);
    price =
        Math.max(settled, (openBilled + DOUBT_MILLIS * settled) / (openEstimate + DOUBT_MILLIS));
  }
}
