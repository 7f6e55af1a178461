package org.nearwatch.core.cluster;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collection;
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

  /** Some time of day at the steady clock's zero. */
  private static final class Origin {
    private final ArrayDeque<Long> latest = new ArrayDeque<>();
    private long earliest = Clocks.LONG_AGO;

    Clocks.Time review(Clocks.Time heard, long now) {
      latest.addLast(heard.latestMillis() - now);
      if (latest.size() > REVIEWS_KEPT) {
        latest.removeFirst();
      }
      earliest =
          heard.earliestMillis() == Clocks.LONG_AGO ? earliest : heard.earliestMillis() - now;
      return new Clocks.Time(earliest, Collections.max(latest));
    }
  }

  private final Loop loop;
  private final Origin ofMost = new Origin();
  private final Origin ofBounds = new Origin();
  private volatile Clocks.@Nullable Time origin;
  private volatile Clocks.@Nullable Time bounds;

  public TimeOfDay(Loop loop) {
    this.loop = loop;
  }

  /** Takes the hosts' present time, if any is known. Call it on the loop. */
  public void review(Clocks clocks, Collection<NodeSpec> cluster) {
    Clocks.Time hosts = clocks.timeOf(cluster);
    if (hosts != null) {
      long now = loop.nowMillis();
      bounds = ofBounds.review(clocks.bounds(cluster), now);
      origin = ofMost.review(hosts, now);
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

  /** It is no earlier than this, by the {@link Clocks#bounds}. */
  public long earliestMillis() {
    Clocks.Time known = bounds;
    return known == null ? Clocks.LONG_AGO : loop.nowMillis() + known.earliestMillis();
  }

  /** Whether enough hosts have been heard for {@link #earliestMillis} to say anything. */
  public boolean hasEarliest() {
    Clocks.Time known = bounds;
    return known != null && known.earliestMillis() != Clocks.LONG_AGO;
  }

  /** The time for what only delays if it is early. Without a bound, this node's decides. */
  public long presumedMillis() {
    return hasEarliest() ? Math.min(millis(), earliestMillis()) : millis();
  }

  /** It is no later than this. */
  public long latestMillis() {
    Clocks.Time known = bounds;
    return known == null ? millis() : Math.max(millis(), loop.nowMillis() + known.latestMillis());
  }
}
