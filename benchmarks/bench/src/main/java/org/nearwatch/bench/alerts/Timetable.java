package org.nearwatch.bench.alerts;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.AlertOptions;
import org.nearwatch.workload.Lives;
import org.nearwatch.workload.Schedule;

/**
 * Sends the writes when they are due, on the writer's loop. Loading waits for answers. The run does
 * not, and its writes are timed from when they were due.
 */
final class Timetable {
  private static final int SLOT_MILLIS = 10;
  private static final int SLOTS_PER_CHANGE_BATCH = 4;
  private static final int HERD_EVERY_MILLIS = 10_000;
  private static final int LOAD_BATCH_LINES = 1000;
  private static final int LOAD_BATCH_PIECES = 4;
  private static final int LOAD_WINDOW_LINES = 16 * LOAD_BATCH_LINES;

  /** How late the loop woke, by the second of the run. */
  final Latencies lag = new Latencies();

  private final AlertStage stage;
  private final EventLoop loop;
  private final AlertWriter writer;
  private final Lives lives;
  private final AlertOptions sizes;
  private long searchesSent;
  private long piecesSent;
  private int slot;

  Timetable(AlertStage stage, EventLoop loop, AlertWriter writer) {
    this.stage = stage;
    this.loop = loop;
    this.writer = writer;
    lives = stage.load().tidewell().lives();
    sizes = stage.load().options();
  }

  CompletableFuture<Void> loadSearches() {
    long all = (long) sizes.searches + sizes.herd;
    return repeat(
        _ -> {
          while (searchesSent < all && writer.unacknowledged < LOAD_WINDOW_LINES) {
            long from = searchesSent;
            searchesSent = Math.min(all, from + LOAD_BATCH_LINES);
            writer.subscribe(
                LongStream.range(from, searchesSent)
                    .map(
                        n ->
                            n < sizes.searches ? n : AlertLoad.FIRST_OF_HERD + n - sizes.searches));
          }
          return searchesSent == all && writer.unacknowledged == 0;
        });
  }

  CompletableFuture<Void> loadStock(int beganMillis, int lastsMillis) {
    long all = lives.stockPieces();
    return repeat(
        now -> {
          long offered = Math.min(all, all * (now - beganMillis) / lastsMillis);
          while (piecesSent < offered && writer.unacknowledged < LOAD_WINDOW_LINES) {
            long from = piecesSent;
            piecesSent = Math.min(all, from + LOAD_BATCH_PIECES);
            writer.put(LongStream.range(from, piecesSent).flatMap(lives::stockPiece), now);
          }
          return piecesSent == all && writer.unacknowledged == 0;
        });
  }

  /** It ends when all has been sent. */
  CompletableFuture<Void> run() {
    int slots = 1000 * stage.options().seconds() / SLOT_MILLIS;
    return repeat(
        now -> {
          for (; slot < slots && writer.runMillis + slot * SLOT_MILLIS <= now; slot++) {
            sendSlot(slot * SLOT_MILLIS);
          }
          return slot == slots;
        });
  }

  private void sendSlot(int millis) {
    int dueMillis = writer.runMillis + millis;
    lag.add(millis / 1000, stage.millis() - dueMillis, 1);
    Schedule schedule = stage.load().tidewell().schedule();
    long first = schedule.postsBefore(millis / 1e3);
    long end = schedule.postsBefore((millis + SLOT_MILLIS) / 1e3);
    writer.put(LongStream.range(first, end), dueMillis);
    writer.withdraw(LongStream.range(first, end).filter(lives::isWithdrawal));
    if (sizes.herd > 0 && millis % HERD_EVERY_MILLIS == HERD_EVERY_MILLIS / 2) {
      writer.put(LongStream.of(AlertLoad.FIRST_OF_HERD + millis), dueMillis);
    }
    if (slot % SLOTS_PER_CHANGE_BATCH == 0) {
      SearchCast cast = stage.cast();
      double from = millis / 1e3;
      double to = (millis + SLOTS_PER_CHANGE_BATCH * SLOT_MILLIS) / 1e3;
      long oldest = cast.newcomersBefore(from);
      long kept = cast.newcomersBefore(to);
      writer.subscribe(LongStream.range(sizes.searches + oldest, sizes.searches + kept));
      writer.unsubscribe(LongStream.range(oldest, kept));
      writer.resubscribe(
          LongStream.range(cast.editsBefore(from), cast.editsBefore(to)).map(cast::editedBy));
    }
  }

  /** Does a step at the start of each slot, until that says that it is done. */
  private CompletableFuture<Void> repeat(IntPredicate step) {
    var done = new CompletableFuture<Void>();
    loop.execute(() -> wake(step, done));
    return done;
  }

  private void wake(IntPredicate step, CompletableFuture<Void> done) {
    try {
      int now = stage.millis();
      if (step.test(now)) {
        done.complete(null);
      } else {
        long next = stage.originNanos() + (now / SLOT_MILLIS + 1) * (SLOT_MILLIS * 1_000_000L);
        var _ =
            loop.schedule(() -> wake(step, done), next - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    }
  }

  /** The first start of a slot from a time on. */
  static int slotAt(int millis) {
    return Math.ceilDiv(millis, SLOT_MILLIS) * SLOT_MILLIS;
  }
}
