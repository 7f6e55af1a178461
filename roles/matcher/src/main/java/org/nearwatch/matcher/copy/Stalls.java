package org.nearwatch.matcher.copy;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/**
 * Finds the copies that wait at a hole in the feed, which a router cannot tell from a slow log. It
 * asks the log about one position at a time, and takes only the word of all log nodes.
 */
public final class Stalls implements FeedReader.Listener {
  /** Longer than a router takes to give a tick that it still has in memory, or to be replaced. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** All log nodes that are up answer many times in this time. */
  private static final long PERIOD_MILLIS = 1000;

  private final Env env;
  private final List<Address> logs;
  private final Supplier<List<Copy>> running;
  private final Consumer<Copy> atHole;
  private @Nullable FeedReader reader;
  private long position = -1;

  public Stalls(Env env, List<Address> logs, Supplier<List<Copy>> running, Consumer<Copy> atHole) {
    this.env = env;
    this.logs = logs;
    this.running = running;
    this.atHole = atHole;
    env.loop().every(PERIOD_MILLIS, this::askNext);
  }

  /** A question stays open for as long as a copy is stalled there. Positions take turns. */
  private void askNext() {
    List<Copy> stalled = stalled();
    if (reader != null && stalled.stream().anyMatch(copy -> copy.position == position)) {
      return;
    }
    close();
    Copy next =
        stalled.stream()
            .min(
                Comparator.<Copy, Boolean>comparing(copy -> copy.position <= position)
                    .thenComparingLong(copy -> copy.position))
            .orElse(null);
    if (next != null) {
      position = next.position;
      reader = FeedReader.ofOutlines(env, logs, position, this);
    }
  }

  private List<Copy> stalled() {
    long before = env.loop().nowMillis() - PATIENCE_MILLIS;
    return running.get().stream().filter(copy -> copy.steppedAtMillis <= before).toList();
  }

  private void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  @Override
  public void onTick(Tick tick) {
    close();
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    close();
  }

  @Override
  public void onHole() {
    close();
    stalled().stream().filter(copy -> copy.position == position).forEach(atHole);
  }
}
