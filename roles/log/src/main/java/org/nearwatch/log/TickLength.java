package org.nearwatch.log;

/**
 * How long the leader gathers writes into one entry. A write waits for half a tick on average, and
 * every log node, router and matcher pays for each tick, however little it holds. So ticks are
 * short only while the cluster can spare that work and gains by it. See
 * journal/ticks-follow-load.md.
 */
final class TickLength {
  /** Shorter ticks would save less than a commit takes on a good disk. */
  private static final long SHORTEST_MILLIS = 5;

  /** The windows and rings that are counted in ticks must do for both ends of this range. */
  private static final long RANGE = 4;

  /** From about 20,000 short posts a second on, ticks have their full length. */
  private static final double BUSY_BYTES_A_MILLI = 3000;

  /** The feed's rate is a mean over about this long, so a surge is met within a few ticks. */
  private static final double RATE_MILLIS = 200;

  /** The time of a commit is a mean of about so many. */
  private static final int COMMITS = 16;

  /** Writes come in clumps, and so many short ticks that went unused may be spent on one. */
  private static final int MOST_SAVED = 2;

  private final long longest;
  private final long shortest;
  private double recentBytes;
  private long weighedAtMillis;
  private double commitMillis;

  /** When the last tick would end, had none been cut short. */
  private long spentThroughMillis;

  private long nextMillis;

  TickLength(long longestMillis, long nowMillis) {
    longest = longestMillis;
    shortest = Math.min(longest, Math.max(SHORTEST_MILLIS, Math.ceilDiv(longest, RANGE)));
    weighedAtMillis = nowMillis;
    spentThroughMillis = nowMillis;
    nextMillis = nowMillis;
  }

  /** The earliest time for the next tick. */
  long nextMillis() {
    return nextMillis;
  }

  /** Call it once a tick's entries have been proposed. Ticks of full length are never cut short. */
  void ticked(double strain, long nowMillis) {
    long length = millis(strain);
    long saved = Math.min(MOST_SAVED * length, longest - length);
    spentThroughMillis = Math.clamp(spentThroughMillis, nowMillis, nowMillis + saved) + length;
    nextMillis = spentThroughMillis - saved;
  }

  void proposed(int bytes, long nowMillis) {
    recentBytes = recentBytes * StrictMath.exp((weighedAtMillis - nowMillis) / RATE_MILLIS) + bytes;
    weighedAtMillis = nowMillis;
  }

  /** A single stall counts for no more than a full tick. */
  void committed(long tookMillis) {
    commitMillis += (Math.min(tookMillis, longest) - commitMillis) / COMMITS;
  }

  /**
   * The mean length of a tick, which is no less than a commit takes. So slow disks, far zones and
   * machines that are short of cores all get long ticks.
   *
   * @param strain the readers' {@link TickStrain}
   */
  long millis(double strain) {
    double load = Math.max(recentBytes / RATE_MILLIS / BUSY_BYTES_A_MILLI, strain);
    return Math.clamp((long) Math.max(load * longest, commitMillis + 0.5), shortest, longest);
  }
}
