package org.nearwatch.store;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.Runs;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Patch;

/** One try to give a {@link Patch} the records that it lacks, from what the log has of the feed. */
final class FeedLoan implements FeedReader.Listener {
  private static final long PATIENCE_MILLIS = 5000;

  /**
   * Where to read.
   *
   * @param after a restore may have given the store other words than the feed has up to here
   */
  record Source(Env env, List<Address> logs, long after) {}

  private final Source source;
  private final Runs runs;
  private final Patch patch;
  private final BooleanConsumer done;
  private @Nullable FeedReader reader;
  private Loop.@Nullable Timer patience;
  private long sought;

  /** {@code runs} are the copy's. {@code done} hears whether the log has answered for all. */
  FeedLoan(Source source, Runs runs, Patch patch, BooleanConsumer done) {
    this.source = source;
    this.runs = runs;
    this.patch = patch;
    this.done = done;
  }

  void start() {
    seekAfter(source.after());
  }

  private void seekAfter(long position) {
    close();
    sought = patch.unreadAfter(position);
    if (sought == 0) {
      done.accept(true);
      return;
    }
    reader = new FeedReader(source.env(), source.logs(), sought - 1, this);
    patience = source.env().loop().schedule(PATIENCE_MILLIS, this::giveUp);
  }

  private void giveUp() {
    close();
    done.accept(false);
  }

  private void close() {
    if (reader != null && patience != null) {
      reader.close();
      patience.cancel();
    }
  }

  @Override
  public void onTick(Tick tick) {
    if (tick.endPosition() < sought) {
      return;
    }
    List<Stored> records = new ArrayList<>();
    if (!tick.isPlan()) {
      tick.forEach(
          (position, data, at, length) ->
              records.add(new Stored(position, Arrays.copyOfRange(data, at, at + length))));
    }
    var _ = patch.takeRecords(records, position -> runs.at(position) == tick.run());
    seekAfter(tick.endPosition());
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    seekAfter(Math.max(sought, oldestPosition));
  }

  @Override
  public void onHole() {
    seekAfter(sought);
  }
}
