package org.nearwatch.store;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/**
 * Finds out whether a feed that the log has whole can make a shard. It cannot if a restore gave the
 * cluster its store, which then began with only some of the posts before.
 */
final class FeedOrigin implements FeedReader.Listener {
  private final Env env;
  private final List<Address> logs;
  private @Nullable FeedReader reader;

  /** The plan as far as the feed has been read, which is until it says. */
  private Plan first = Plan.EMPTY;

  FeedOrigin(Env env, List<Address> logs) {
    this.env = env;
    this.logs = logs;
  }

  /** Whether the store is known to be as old as the feed. If need be, it begins to find out. */
  boolean hadStore(Plan latest) {
    if (latest.losses().gaps().isEmpty() || first.hasStore()) {
      return true;
    }
    if (reader == null && !first.barsStores()) {
      reader = FeedReader.ofOutlines(env, logs, first.position(), this);
    }
    return false;
  }

  @Override
  public void onTick(Tick tick) {
    try {
      first = tick.isPlan() ? first.apply(PlanChange.of(tick), tick.endPosition()) : first;
    } catch (Plan.RejectedException e) {
      throw new IllegalStateException("the feed has a record that does not extend its plan", e);
    }
    if (first.hasStore() || first.barsStores()) {
      Objects.requireNonNull(reader).close();
    }
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    reader = null;
  }
}
