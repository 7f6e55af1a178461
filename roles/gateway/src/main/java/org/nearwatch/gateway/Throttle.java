package org.nearwatch.gateway;

import org.jspecify.annotations.Nullable;
import org.nearwatch.delivery.CopyLag;

/**
 * Decides which writes to refuse because the matchers cannot keep up. The log would take them all,
 * and results would fall behind without bound.
 *
 * <p>A bulk load gives way first, to the slowest live copy, so that when it is acknowledged it is
 * also matched. Churn and surges are told from it by their size alone: they fit in a
 * <em>reserve</em>. They, and posts, give way only once some group is overloaded in every copy. In
 * a {@link Flood}, bulk loads give way at once, and so do posts if they are most of it.
 * Unsubscribes always pass, since they take work away.
 */
final class Throttle {
  /** One gateway may get the whole of a surge of 300,000, and all the churn of 2,500 a second. */
  private static final int RESERVE = 400_000;

  /** A little over the churn of 2,500 a second, which must never be refused. */
  private static final int RESERVE_A_SECOND = 3000;

  /**
   * A hotspot that jumps can leave a few groups seconds behind until the planner has acted, and
   * refusing posts would make every user wait for them. So a group is overloaded only when it is
   * this far behind, or has for a while had this much work waiting.
   */
  private static final int OVERLOAD_MILLIS = 10_000;

  /** Lag that passes within this time came from a stall, and refuses no write. */
  private static final int OVERLOAD_PROOF_MILLIS = 2000;

  /** An overload is over at this lag. */
  private static final int RELIEF_MILLIS = 3000;

  private final Valve subscribes = new Valve(2000, 2.5, 0.5, 500);
  private final Valve posts = new Valve(RELIEF_MILLIS, 6, 0.75, 1000);
  private final Valve everything = new Valve(200, 0.5, 0.5, 1000);
  private final Flood flood = new Flood();
  private long bearableMillis;
  private double reserve = RESERVE;
  private long reviewedMillis;
  private long reviewedEnd;
  private CopyLag slowestCopy = CopyLag.NONE;
  private CopyLag slowestGroup = CopyLag.NONE;
  private CopyLag medianGroup = CopyLag.NONE;
  private volatile Refusals refusals = Refusals.NONE;

  Throttle(long nowMillis) {
    reviewedMillis = nowMillis;
    bearableMillis = nowMillis;
  }

  /** To be called a few times a second, with the end of the feed. */
  void review(
      CopyLag slowestCopy, CopyLag slowestGroup, CopyLag medianGroup, long end, long nowMillis) {
    this.medianGroup = medianGroup;
    this.slowestCopy = slowestCopy;
    this.slowestGroup = slowestGroup;
    double seconds = (double) (nowMillis - reviewedMillis) / 1000;
    long growth = reviewedEnd == 0 ? 0 : Math.max(0, end - reviewedEnd);
    reviewedMillis = nowMillis;
    reviewedEnd = end;
    reserve = Math.min(RESERVE, reserve + RESERVE_A_SECOND * seconds);
    boolean flooded = flood.isRising(medianGroup, nowMillis) || everything.isPacing();
    boolean deep = flooded && medianGroup.positions() >= Flood.SLIGHT;
    everything.review(deep ? medianGroup : CopyLag.NONE, seconds, growth);
    subscribes.review(slowestCopy, seconds, growth);
    posts.review(
        isOverloaded(slowestGroup, nowMillis) ? slowestGroup : CopyLag.NONE, seconds, growth);
    publish();
  }

  /** Counts writes that go together, or gives the reason why none of them may. */
  @Nullable Problem admit(int subscribeCount, int postCount) {
    Refusals now = refusals;
    if (subscribeCount > now.reserve() && now.bulkLoad() != null) {
      return now.bulkLoad();
    }
    if (postCount > 0 && now.posts() != null) {
      return now.posts();
    }
    everything.passed(subscribeCount + postCount);
    reserve = Math.max(0, reserve - subscribeCount);
    subscribes.passed(subscribeCount);
    posts.passed(postCount);
    publish();
    return null;
  }

  /** Safe on any thread. */
  Refusals refusals() {
    return refusals;
  }

  private void publish() {
    Problem ofPosts = null;
    if (!posts.isOpen()) {
      ofPosts = refusal("posts", slowestGroup);
    } else if (!everything.isOpen() && posts.recentWrites() > subscribes.recentWrites()) {
      ofPosts = refusal("posts", medianGroup);
    }
    Problem ofBulkLoad = null;
    if (!subscribes.isOpen()) {
      ofBulkLoad = refusal("subscribes", slowestCopy);
      reserve = posts.isLagging() ? 0 : reserve;
    } else if (!everything.isOpen()) {
      ofBulkLoad = refusal("subscribes", medianGroup);
    }
    refusals = new Refusals(ofPosts, ofBulkLoad, posts.isLagging() ? 0 : (int) reserve);
  }

  private boolean isOverloaded(CopyLag lag, long nowMillis) {
    if (lag.ageMillis() < RELIEF_MILLIS || lag.backlogSeconds() * 1000 < OVERLOAD_MILLIS) {
      bearableMillis = nowMillis;
    }
    return posts.isLagging()
        || lag.ageMillis() >= OVERLOAD_MILLIS
        || nowMillis - bearableMillis >= OVERLOAD_PROOF_MILLIS;
  }

  private static Problem refusal(String what, CopyLag lag) {
    return Problem.busy(
        "%s are coming faster than the matchers can take them (%d ms behind); nothing was stored"
            .formatted(what, lag.ageMillis()));
  }
}
