package org.nearwatch.core.cluster;

import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.PostFacts;

/**
 * The clock of a node that follows no roster. It fetches one only when the time of day is about to
 * matter, so that a fast clock misleads it for a second at most. A slow one is made up for by the
 * feed's time. Confined to the loop.
 */
public final class CheckedClock {
  /** For a {@link RosterClient} to ask twice. */
  private static final long ANSWER_MILLIS = 1200;

  /** The faults that make the time matter may still be changing clocks. */
  private static final long FIRST_PAUSE_MILLIS = 1000;

  /** A roster is large, and many nodes may want one at once. So each pause is four times longer. */
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  /**
   * If sweeps stop, no post is overdue for this long. So a suspicion after such a rest is a new
   * one, and its cause may be that clocks have changed since the last answer.
   */
  private static final long REST_MILLIS = PostFacts.OVERDUE_MILLIS;

  private final Env env;
  private final ClusterSpec cluster;
  private final TimeOfDay hosts;
  private long checkAtMillis = Long.MIN_VALUE / 2;
  private long pauseMillis;

  /** When it last said that a time had passed. */
  private long agreedAtMillis = Long.MIN_VALUE / 2;

  /** The feed's time of day at the steady clock's zero, by its newest tick. */
  private long feedOrigin = Clocks.LONG_AGO;

  public CheckedClock(Env env, ClusterSpec cluster) {
    this.env = env;
    this.cluster = cluster;
    hosts = new TimeOfDay(env.loop());
  }

  /** Takes the time of day of a tick that is newer than all before. */
  public void saw(long tickMillis) {
    feedOrigin = tickMillis - env.loop().nowMillis();
  }

  /** The later of this node's time and the feed's. It may be fast. */
  public long millis() {
    return Math.max(env.loop().wallMillis(), feedOrigin + env.loop().nowMillis());
  }

  /** Whether that has passed a time of day, and no other hosts are known to deny it. */
  public boolean hasPassed(long millis) {
    if (millis() < millis) {
      return false;
    }
    long now = env.loop().nowMillis();
    boolean agrees = !hosts.isKnown() || hosts.presumedMillis() >= millis;
    if (now >= checkAtMillis) {
      check(/* isAfresh= */ now - checkAtMillis >= LONGEST_PAUSE_MILLIS);
    } else if (agrees && now - agreedAtMillis >= REST_MILLIS && checkAtMillis != Long.MAX_VALUE) {
      check(/* isAfresh= */ true);
    }
    if (agrees) {
      agreedAtMillis = now;
    }
    return agrees;
  }

  private void check(boolean isAfresh) {
    pauseMillis = isAfresh ? FIRST_PAUSE_MILLIS : Math.min(4 * pauseMillis, LONGEST_PAUSE_MILLIS);
    checkAtMillis = Long.MAX_VALUE;
    var rosters = new RosterClient(env, cluster);
    env.loop()
        .schedule(
            ANSWER_MILLIS,
            () -> {
              hosts.review(rosters.roster().clocks(), cluster.nodes());
              rosters.close();
              checkAtMillis = env.loop().nowMillis() + (hosts.isKnown() ? pauseMillis : 0);
            });
  }
}
