package org.nearwatch.gateway.share;

/**
 * Limits a rate that is found to be too high only some time later. It is wide open until it is
 * first shut. When it opens again, it begins with the mean rate since just before that, which is
 * what could be coped with, and widens from there. Rates are for a millisecond.
 *
 * <p>Lateness that comes while the usual rate passes freely has some other cause, such as a pause,
 * and says nothing of how much more could be borne. The valve then opens as wide as it was.
 */
final class Valve {
  private static final double WIDE_OPEN = 1e6;
  private static final double MEMORY_MILLIS = 1000;

  /** Well over the second or two that it takes to learn of a rate that is too high. */
  private static final double DOUBLES_MILLIS = 3000;

  private static final double USUAL_MILLIS = 10 * MEMORY_MILLIS;

  private final int leastBurst;
  private double rate = WIDE_OPEN;
  private double credit = WIDE_OPEN;
  private double reserve;

  /** What has passed. That fades only while it is open. */
  private double passed;

  private double shutMillis;
  private boolean hasHeld;

  /** The same as {@link #passed}, but it fades more slowly. */
  private double passedUsually;

  /** Whether more than usual was passing when it was last open, or over half of its rate. */
  private boolean wasPressed;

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
    if (hasHeld && wasPressed) {
      rate = Math.max(1, passed) / (MEMORY_MILLIS + shutMillis);
    }
    hasHeld = false;
    shutMillis = 0;
    passed *= MEMORY_MILLIS / (MEMORY_MILLIS + millis);
    rate = Math.clamp(rate * StrictMath.pow(2, millis / DOUBLES_MILLIS), trickle, WIDE_OPEN);
    passedUsually *= USUAL_MILLIS / (USUAL_MILLIS + millis);
    earn(millis, rate);
    double usual = Math.min(Allowance.MOST_GROWTH * passedUsually / USUAL_MILLIS, rate / 2);
    wasPressed = passed / MEMORY_MILLIS > usual;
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
    passedUsually += count;
  }
}
