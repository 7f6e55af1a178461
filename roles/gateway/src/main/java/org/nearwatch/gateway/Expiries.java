package org.nearwatch.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;

/** Gives the cluster's lifetime to the posts that come with no expiry of their own. */
final class Expiries {
  static final String NO_TIME = "this gateway has yet to check its clock against another host's";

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
    return awaitTheTime(plan) && writes.stream().anyMatch(Expiries::lacksExpiry)
        ? Problem.unavailable(NO_TIME + "; nothing was stored")
        : null;
  }

  List<Write> dated(List<Write> writes, Plan plan) {
    if (!giveLifetimes(plan)) {
      return writes;
    }
    long expiry = time.latestMillis() + lifetimeMillis;
    return writes.stream()
        .map(
            each ->
                lacksExpiry(each)
                    ? each.withPost(PostFacts.expiring(each.subject(), expiry))
                    : each)
        .toList();
  }

  private boolean giveLifetimes(Plan plan) {
    return lifetimeMillis > 0 && !plan.barsStores();
  }

  private static boolean lacksExpiry(Write write) {
    return Records.kind(write.subject(), 0) == Records.POST
        && PostFacts.expiresAtMillis(write.subject(), 0) == PostFacts.NEVER;
  }
}
