package org.nearwatch.delivery;

import java.util.Arrays;

/**
 * How hard a gateway is pressed, from 0 to {@link #MOST}. Each degree doubles its crowds' rounds.
 * That saves only a quarter or so of their results and doubles their wait, so it moves one degree
 * at a time.
 */
final class Pressure {
  static final int MOST = 3;

  /*
   * A round's results come in one lump, and a longer round's in a larger one. A lump must not count
   * as pressure, or long rounds would keep themselves going. So the rate is a mean over the longest
   * round, and streams may wait for about as long as the present round lasts.
   */
  private static final int SMOOTHED_REVIEWS = 7;
  private static final int BACKLOG_MILLIS = 100;

  /** A degree is given this many reviews to show its effect, unless the gateway is swamped. */
  private static final int RISING_REVIEWS = SMOOTHED_REVIEWS;

  private static final int FALLING_REVIEWS = 10;

  private final long mostRate;
  private final long[] rates = new long[SMOOTHED_REVIEWS];
  private int oldest;
  private int degree;
  private int reviewsSinceRise = RISING_REVIEWS;
  private int easyReviews;

  /** Takes the results a second that the gateway can bear. */
  Pressure(long mostRate) {
    this.mostRate = mostRate;
  }

  /** Takes the results a second since the last review, and gives the degree. */
  int review(long latestRate, long backlogMillis) {
    rates[oldest] = latestRate;
    oldest = (oldest + 1) % SMOOTHED_REVIEWS;
    long rate = Arrays.stream(rates).sum() / SMOOTHED_REVIEWS;
    long bearableMillis = (long) BACKLOG_MILLIS << degree;
    boolean pressed = rate > mostRate || backlogMillis > bearableMillis;
    boolean swamped = rate > 2 * mostRate || backlogMillis > 2 * bearableMillis;
    boolean easy = !pressed && 5 * rate < 4 * mostRate;
    reviewsSinceRise = Math.min(RISING_REVIEWS, reviewsSinceRise + 1);
    easyReviews = easy ? easyReviews + 1 : 0;
    if (swamped || (pressed && reviewsSinceRise == RISING_REVIEWS)) {
      degree = Math.min(MOST, degree + 1);
      reviewsSinceRise = 0;
    } else if (easyReviews == FALLING_REVIEWS) {
      degree = Math.max(0, degree - 1);
      easyReviews = 0;
    }
    return degree;
  }
}
