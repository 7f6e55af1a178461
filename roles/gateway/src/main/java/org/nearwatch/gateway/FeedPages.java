package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.gateway.json.RecordJson;

/** Reads stretches of the feed for operators. A barrier tells where a page must end. */
final class FeedPages {
  /** With {@link #PAGE_BYTES}, it bounds the heap that operators' reads take. */
  private static final int MAX_OPEN = 16;

  /** A page is held whole in the heap, so it ends here whatever its limit. */
  private static final int PAGE_BYTES = 2 << 20;

  /** Soon after a roster would have told that the feed is gone. */
  private static final long RETRY_MILLIS = 100;

  private final Env env;
  private final List<Address> sources;
  private final FeedWriter writer;
  private final LongSupplier oldest;
  private int open;

  /** {@code oldest} is the position through which no log node is known to have the feed. */
  FeedPages(Env env, List<Address> logs, FeedWriter writer, LongSupplier oldest) {
    this.oldest = oldest;
    this.env = env;
    this.sources = new ArrayList<>(logs);
    this.writer = writer;
  }

  /** If it passes only records that are not shown, it gives a heartbeat at their end. */
  void read(long after, int limit, Consumer<List<Tick>> done, Consumer<Problem> failed) {
    writer.barrier(
        end -> {
          if (end == FeedWriter.NO_ANSWER) {
            failed.accept(Problem.unavailable(GatewayNode.NO_LEADER));
          } else if (after >= end) {
            done.accept(List.of());
          } else if (open >= MAX_OPEN) {
            failed.accept(Problem.busy("a gateway reads " + MAX_OPEN + " feed pages at a time"));
          } else {
            Collections.rotate(sources, 1);
            var _ = new Page(after, end, limit, done, failed);
          }
        });
  }

  private final class Page implements FeedReader.Listener {
    private final long after;
    private final long end;
    private final Consumer<List<Tick>> done;
    private final Consumer<Problem> failed;
    private final List<Tick> ticks = new ArrayList<>();
    private final Loop.Timer deadline;
    private FeedReader reader;
    private Loop.@Nullable Timer retry;
    private long wanted;
    private long bytes;

    Page(long after, long end, int limit, Consumer<List<Tick>> done, Consumer<Problem> failed) {
      this.after = after;
      this.end = end;
      this.wanted = limit;
      this.done = done;
      this.failed = failed;
      open++;
      reader = new FeedReader(env, sources, after, this);
      deadline =
          env.loop()
              .schedule(
                  GatewayNode.PATIENCE_MILLIS,
                  () -> cutShort(Problem.unavailable("no log node served the feed in time")));
    }

    @Override
    public void onTick(Tick tick) {
      if (!tick.isHeartbeat() && !tick.isPlan()) {
        long before = wanted;
        tick.forEach(
            (position, record, at, length) ->
                wanted -= (position > after && RecordJson.isShown(record, at, length)) ? 1 : 0);
        // An empty page means the feed's end, so ticks that show nothing must not fill one.
        if (wanted < before) {
          ticks.add(tick);
          bytes += tick.length();
        }
      }
      if (wanted <= 0 || bytes >= PAGE_BYTES || tick.endPosition() >= end) {
        close();
        Tick reached = Tick.heartbeat(tick.number(), tick.endPosition(), tick.wallMillis());
        done.accept(ticks.isEmpty() ? List.of(reached) : ticks);
      }
    }

    @Override
    public void onTrimmed(long saidByOne) {
      long oldestPosition = oldest.getAsLong();
      if (after >= oldestPosition && ticks.isEmpty()) {
        retry =
            env.loop()
                .schedule(RETRY_MILLIS, () -> reader = new FeedReader(env, sources, after, this));
        return;
      }
      cutShort(
          new Problem(
              410,
              "after must be at least %d, where the retained feed begins, got %d"
                  .formatted(oldestPosition, after)));
    }

    @Override
    public void onHole() {
      cutShort(
          Problem.unavailable(
              "the next part of the feed is damaged on every log node; /v1/cluster names its"
                  + " positions"));
    }

    private void cutShort(Problem ifEmpty) {
      close();
      if (ticks.isEmpty()) {
        failed.accept(ifEmpty);
      } else {
        done.accept(ticks);
      }
    }

    private void close() {
      open--;
      reader.close();
      deadline.cancel();
      if (retry != null) {
        retry.cancel();
      }
    }
  }
}
