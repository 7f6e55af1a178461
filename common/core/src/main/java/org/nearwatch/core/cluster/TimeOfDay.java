package org.nearwatch.core.cluster;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;

/**
 * A node's clock, as most hosts correct it. What it last heard of them runs on by its steady clock,
 * so neither a jump nor a lost link misleads it. Any thread may read it.
 */
public final class TimeOfDay implements InstantSource {
  /** Log nodes that wake from a pause take old reports for new, for under half as many reviews. */
  private static final int REVIEWS_KEPT = 20;

  private final Loop loop;
  private final ArrayDeque<Long> latestOrigins = new ArrayDeque<>();

  /** The hosts' time at the steady clock's zero. */
  private volatile Clocks.@Nullable Time origin;

  public TimeOfDay(Loop loop) {
    this.loop = loop;
  }

  /** Takes the hosts' present time, if any is known. Call it on the loop. */
  public void review(Clocks.@Nullable Time hosts) {
    if (hosts != null) {
      long now = loop.nowMillis();
      latestOrigins.addLast(hosts.latestMillis() - now);
      if (latestOrigins.size() > REVIEWS_KEPT) {
        latestOrigins.removeFirst();
      }
      origin = new Clocks.Time(hosts.earliestMillis() - now, Collections.max(latestOrigins));
    }
  }

  /** Until it is, the node's own clock is all that there is. */
  public boolean isKnown() {
    return origin != null;
  }

  @Override
  public Instant instant() {
    Clocks.Time known = origin;
    long own = loop.wallMillis();
    long now = loop.nowMillis();
    return Instant.ofEpochMilli(known == null ? own : now + known.correct(own - now));
  }

  /** It is no earlier than this. */
  public long earliestMillis() {
    Clocks.Time known = origin;
    return known == null ? Long.MIN_VALUE : loop.nowMillis() + known.earliestMillis();
  }

  /** It is no later than this. */
  public long latestMillis() {
    Clocks.Time known = origin;
    return known == null ? millis() : Math.max(millis(), loop.nowMillis() + known.latestMillis());
  }
}
