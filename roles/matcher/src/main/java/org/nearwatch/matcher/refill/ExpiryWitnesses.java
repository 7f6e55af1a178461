package org.nearwatch.matcher.refill;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.CheckedClock;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.delivery.server.OverdueMatches;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Swept;

/**
 * Finds out what {@link OverdueMatches} needs: the time, the date of a position, and how far the
 * sweeps have come. The last is asked all the time, since it is needed when the store is down.
 */
public final class ExpiryWitnesses implements OverdueMatches.Witnesses {
  /** With a sweep's own delay, it must stay well under the 2 s after which a post is overdue. */
  private static final long SWEEPS_MILLIS = 250;

  private final Env env;
  private final List<Address> logs;
  private final StoreClient store;
  private final OverdueMatches overdue;
  private final CheckedClock clock;
  private final boolean givesLifetimes;
  private boolean hasRenewals;
  private boolean followsSweeps;
  private boolean awaitsSweeps;
  private long reachedBefore;
  private @Nullable DateQuestion open;

  public ExpiryWitnesses(Env env, ClusterSpec cluster, StoreClient store, OverdueMatches overdue) {
    this.env = env;
    this.store = store;
    this.overdue = overdue;
    logs = cluster.logAddresses();
    clock = new CheckedClock(env, cluster);
    givesLifetimes = cluster.settings().get(Setting.POST_LIFETIME_SECONDS) > 0;
  }

  /** Give it each plan, after the store's client. */
  public void follow(Plan plan) {
    hasRenewals = plan.hasStore() && plan.level() >= Edit.LEVEL;
    if (givesLifetimes) {
      followSweeps();
    }
  }

  /** Call it for each step, before its copies are offered there. */
  public void stepped(long position, long tickMillis) {
    if (position > overdue.highest()) {
      clock.saw(tickMillis);
    }
  }

  @Override
  public long millis() {
    return clock.millis();
  }

  @Override
  public boolean hasPassed(long millis) {
    return clock.hasPassed(millis);
  }

  @Override
  public void followSweeps() {
    if (hasRenewals && !followsSweeps) {
      followsSweeps = true;
      env.loop().every(SWEEPS_MILLIS, this::askSweeps);
    }
  }

  /** A copy that lags has old news, so the ask names where this matcher stood a moment ago. */
  private void askSweeps() {
    long least = reachedBefore;
    reachedBefore = overdue.highest();
    if (awaitsSweeps) {
      return;
    }
    awaitsSweeps = true;
    store.swept(
        clock.millis(),
        least,
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(Swept swept, long position) {
            awaitsSweeps = false;
            overdue.swept(position, swept.byPosition(), swept.millis());
          }

          @Override
          public void onUnavailable(int shard) {
            awaitsSweeps = false;
          }
        });
  }

  @Override
  public void askDate(long position) {
    if (open == null) {
      open = new DateQuestion(position);
    }
  }

  /**
   * Reads the tick of a position, or else the oldest that the log has. The log keeps all the feed
   * that a store node lacks, so that one is from before an outage.
   */
  private final class DateQuestion implements FeedReader.Listener {
    private final long position;
    private FeedReader reader;

    DateQuestion(long position) {
      this.position = position;
      reader = FeedReader.ofOutlines(env, logs, position - 1, this);
    }

    @Override
    public void onTick(Tick tick) {
      if (tick.endPosition() >= position) {
        overdue.dated(position, tick.endPosition(), tick.wallMillis());
        end();
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      reader = FeedReader.ofOutlines(env, logs, oldestPosition, this);
    }

    @Override
    public void onHole() {
      end();
    }

    private void end() {
      reader.close();
      open = null;
    }
  }
}
