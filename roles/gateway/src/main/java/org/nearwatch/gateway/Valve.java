package org.nearwatch.gateway;

import org.nearwatch.delivery.CopyLag;

/**
 * Paces one kind of write to what a lagging copy gets through.
 *
 * <p>Each gateway keeps the share of the feed that it lately had, and allows itself that share of
 * the copy's speed: more while the backlog is under the target, and less while it is over. So the
 * gateways need not talk, the matchers never run dry, and a copy that is catching up faster than
 * the feed grows causes no refusal.
 *
 * <p>When the lag has gone, the rate rises, the faster the less lag there is, until nothing is
 * refused. Opening at once would let in many seconds of work before the lag showed again.
 */
final class Valve {

  /**
   * A rate that recovered faster overshot, and more than doubled the lag; see
   * journal/gateway-back-pressure.md.
   */
  private static final double MOST_GAIN = 1.25;

  /** What is added to that with no lag at all. */
  private static final double EXTRA_GAIN = 0.25;

  /** The most of a lagging copy's speed that a gateway with no share may take. */
  private static final double LEAST_SHARE = 0.02;

  /** The memory of the rates from which the share is worked out. */
  private static final double SHARE_SECONDS = 1;

  /** How much unused allowance is kept, for writes that come in lumps. */
  private static final double SAVED_SECONDS = 0.5;

  /** It stops judging writes once it has been this long without lag and without running dry. */
  private static final double CALM_SECONDS = 3;

  private final long fromAgeMillis;
  private final double targetSeconds;
  private final double leastGain;
  private final int leastPerSecond;
  private double recentWrites;
  private double recentPositions;
  private double credit;
  private double calmSeconds = CALM_SECONDS;
  private boolean lagging;

  /**
   * Makes a valve that is open.
   *
   * @param fromAgeMillis the lag below which everything passes
   * @param targetSeconds the backlog at which writes come as fast as the copy takes them
   * @param leastGain the part of the copy's speed that passes however long the backlog
   * @param leastPerSecond what passes besides, so that a gateway with no share can gain one
   */
  Valve(long fromAgeMillis, double targetSeconds, double leastGain, int leastPerSecond) {
    this.fromAgeMillis = fromAgeMillis;
    this.targetSeconds = targetSeconds;
    this.leastGain = leastGain;
    this.leastPerSecond = leastPerSecond;
  }

  /** To be called a few times a second, with the time and the feed's growth since the last call. */
  void review(CopyLag lag, double seconds, long positions) {
    recentPositions += (double) positions;
    double share = Math.min(1, recentWrites / Math.max(1, recentPositions));
    double kept = SHARE_SECONDS / (SHARE_SECONDS + seconds);
    recentWrites *= kept;
    recentPositions *= kept;
    lagging = lag.ageMillis() >= fromAgeMillis;
    double perSecond = leastPerSecond;
    if (!lagging) {
      double headroom = 1 - (double) lag.ageMillis() / (double) fromAgeMillis;
      perSecond += (MOST_GAIN + headroom * EXTRA_GAIN) * recentWrites / SHARE_SECONDS;
    } else if (lag.perSecond() == 0) {
      // A copy that is new or stands still has no speed to go by.
      perSecond += leastGain * recentWrites / SHARE_SECONDS;
    } else {
      double gain = Math.clamp(targetSeconds / lag.backlogSeconds(), leastGain, MOST_GAIN);
      // Dear writes can be matched so slowly that the least rate alone would outrun the copy.
      perSecond = Math.min(perSecond, 1 + LEAST_SHARE * (double) lag.perSecond());
      perSecond += gain * share * (double) lag.perSecond();
    }
    double saved = perSecond * SAVED_SECONDS;
    boolean ranDry = !isOpen();
    credit = isPacing() ? Math.min(saved, credit + perSecond * seconds) : saved;
    calmSeconds = lagging || ranDry ? 0 : calmSeconds + seconds;
  }

  /** About how many writes it has passed in the last second. */
  double recentWrites() {
    return recentWrites;
  }

  boolean isLagging() {
    return lagging;
  }

  /** A batch of any size passes while this holds, and is paid for afterwards. */
  boolean isOpen() {
    return !isPacing() || credit > 0;
  }

  /** Writes that were let past it while it was shut run up no debt. */
  void passed(int writes) {
    recentWrites += writes;
    credit -= credit > 0 ? writes : 0;
  }

  /** Whether it is judging writes at all. */
  boolean isPacing() {
    return calmSeconds < CALM_SECONDS;
  }
}
