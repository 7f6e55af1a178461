package org.nearwatch.gateway.share;

/**
 * Limits a rate that is found to be too high only some time later. It is wide open until it is
 * first shut. When it opens again, it begins with the mean rate since just before that, which is
 * what could be coped with, and widens from there. Rates are for a millisecond.
 */
final class Valve {
  private static final double WIDE_OPEN = 1e6;
  private static final double MEMORY_MILLIS = 1000;

  /** Well over the second or two that it takes to learn of a rate that is too high. */
  private static final double DOUBLES_MILLIS = 3000;

  private final int leastBurst;
  private double rate = WIDE_OPEN;
  private double credit = WIDE_OPEN;
  private double reserve;

  /** What has passed. That fades only while it is open. */
  private double passed;

  private double shutMillis;
  private boolean hasHeld;

  /** So many may pass at once after a rest, however low the rate. */
  Valve(int leastBurst) {
    this.leastBurst = leastBurst;
  }

  /** Counts some time in which it is shut, but for a trickle. */
  void shut(double millis, double trickle) {
    shutMillis += millis;
    earn(millis, trickle);
    hasHeld |= credit < reserve + 1 + trickle * millis;
  }

  /** Counts some time in which it is open, and so passes no less than the trickle. */
  void open(double millis, double trickle) {
    if (hasHeld) {
      rate = Math.max(1, passed) / (MEMORY_MILLIS + shutMillis);
    }
    hasHeld = false;
    shutMillis = 0;
    passed *= MEMORY_MILLIS / (MEMORY_MILLIS + millis);
    rate = Math.clamp(rate * StrictMath.pow(2, millis / DOUBLES_MILLIS), trickle, WIDE_OPEN);
    earn(millis, rate);
  }

  private void earn(double millis, double atRate) {
    double before = reserve;
    reserve = atRate * FeedQueue.LONGEST_WAY_MILLIS / 2;
    // Or bulk would stop each time that it opens, until the larger reserve is earned.
    credit += Math.max(0, reserve - before);
    credit = Math.min(credit + atRate * millis, Math.max(leastBurst, 2 + 2 * reserve));
  }

  /** How many may pass now. Bulk leaves some for the single writes that share it. */
  int room(boolean isBulk) {
    return (int) Math.max(0, credit - (isBulk ? reserve : 0));
  }

  void pass(int count) {
    credit -= count;
    passed += count;
  }
}
