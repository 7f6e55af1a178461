package org.nearwatch.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;

/**
 * Gives the cluster's lifetime to the posts that come with no expiry of their own, and marks those
 * whose time has passed, so that they enter no result. It marks such subscribes too.
 */
final class Expiries {
  static final String NO_TIME = "this gateway has yet to check its clock against another host's";

  private static final String CLOCKS_DIFFER =
      "the hosts' clocks differ too much to tell when a post's lifetime would end; nothing was"
          + " stored. Set the clocks, or give each post an expires_at";

  /** A node of an earlier format level would take the mark for damage. */
  private static final int OVERDUE_LEVEL = 2;

  private final TimeOfDay time;
  private final long lifetimeMillis;

  Expiries(TimeOfDay time, Settings settings) {
    this.time = time;
    lifetimeMillis = 1000 * settings.get(Setting.POST_LIFETIME_SECONDS);
  }

  /** Whether posts must be given a lifetime, and cannot be yet. */
  boolean awaitTheTime(Plan plan) {
    return giveLifetimes(plan) && !time.isKnown();
  }

  /** Why these writes cannot be {@link #dated} yet, or null. */
  @Nullable Problem refusal(List<Write> writes, Plan plan) {
    if (!time.hasEarliest()) {
      return writes.stream().anyMatch(each -> needsTheTime(each.subject(), plan))
          ? Problem.unavailable(NO_TIME + "; nothing was stored")
          : null;
    }
    // A lifetime counts from the later bound, and would be too long by as much.
    return giveLifetimes(plan)
            && time.latestMillis() - time.earliestMillis() > PostFacts.OVERDUE_MILLIS
            && writes.stream().anyMatch(each -> lacksExpiry(each.subject()))
        ? Problem.unavailable(CLOCKS_DIFFER)
        : null;
  }

  private static boolean lacksExpiry(byte[] record) {
    return RecordKind.POST.isAt(record, 0)
        && PostFacts.expiresAtMillis(record, 0) == PostFacts.NEVER;
  }

  private boolean needsTheTime(byte[] record, Plan plan) {
    if (!RecordKind.POST.isAt(record, 0)) {
      return false;
    }
    long expiry = PostFacts.expiresAtMillis(record, 0);
    return expiry == PostFacts.NEVER ? awaitTheTime(plan) : expiry <= time.millis();
  }

  /**
   * The latest of the writes' expiries that this gateway has passed, and the hosts are about to
   * confirm; or else the least long. What it knows of their clocks lags, so such a post is not yet
   * due to be removed, and must wait outside until it is. Clocks that differ by more are wrong.
   */
  long lastDoubtful(List<Write> writes, Plan plan) {
    long passed = time.earliestMillis();
    long now = Math.min(time.millis(), passed + PostFacts.OVERDUE_MILLIS);
    long last = Long.MIN_VALUE;
    for (Write write : marksOverdue(plan) ? writes : List.<Write>of()) {
      if (RecordKind.POST.isAt(write.subject(), 0)) {
        long expiry = PostFacts.expiresAtMillis(write.subject(), 0);
        last = (expiry > passed && expiry <= now) ? Math.max(last, expiry) : last;
      }
    }
    return last;
  }

  /** {@code awaitedMillis} is a time of day that is known to have passed. */
  List<Write> dated(List<Write> writes, Plan plan, long awaitedMillis) {
    if (plan.barsStores()) {
      return writes;
    }
    long passed =
        marksOverdue(plan) ? Math.max(time.earliestMillis(), awaitedMillis) : Long.MIN_VALUE;
    long lifeEnd = time.latestMillis() + lifetimeMillis;
    return writes.stream().map(each -> dated(each, passed, lifeEnd)).toList();
  }

  private Write dated(Write write, long passedMillis, long lifeEndMillis) {
    byte[] record = write.subject();
    if (RecordKind.SUBSCRIBE.isAt(record, 0)
        && SubscribeFacts.expiresAtMillis(record, 0) <= time.millis()) {
      return write.withSubject(SubscribeFacts.expiring(record, SubscribeFacts.PASSED));
    } else if (!RecordKind.POST.isAt(record, 0)) {
      return write;
    }
    long expiry = PostFacts.expiresAtMillis(record, 0);
    if (expiry <= passedMillis) {
      byte[] overdue = record.clone();
      PostFacts.setOverdue(overdue, 0, true);
      return write.withSubject(overdue);
    }
    return expiry == PostFacts.NEVER && lifetimeMillis > 0
        ? write.withSubject(PostFacts.expiring(record, lifeEndMillis))
        : write;
  }

  private static boolean marksOverdue(Plan plan) {
    return plan.hasStore() && plan.level() >= OVERDUE_LEVEL;
  }

  private boolean giveLifetimes(Plan plan) {
    return lifetimeMillis > 0 && !plan.barsStores();
  }
}
