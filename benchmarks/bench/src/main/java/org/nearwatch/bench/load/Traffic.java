package org.nearwatch.bench.load;

import static org.nearwatch.workload.Schedule.FIRST_LOAD_POST;
import static org.nearwatch.workload.Schedule.FIRST_SURGE_SUBSCRIPTION;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.nearwatch.workload.Heap;
import org.nearwatch.workload.Lives;
import org.nearwatch.workload.Schedule;

/**
 * The timetable: sends this share's writes and reads when they are due. Confined to the driver.
 *
 * <p>Time is cut into slots of one batch each, dealt to the shares in turn. A slot's writes are due
 * at its start and never wait for an earlier answer; if the driver wakes late, they are sent late
 * and still timed from when they were due. Only the loading of subscriptions and stock is a closed
 * loop.
 */
final class Traffic {
  /** Large enough that a request's own cost is small, and a 429 repeats little. */
  private static final int LOAD_BATCH_LINES = 1_000;

  /** Enough under way to keep the log busy. Beyond it, loading waits for answers. */
  private static final int LOAD_WINDOW_LINES = 16 * LOAD_BATCH_LINES;

  /** So many pieces of the stock are at most one batch of long posts. */
  private static final int STOCK_BATCH_PIECES = 4;

  /** Churn is far rarer than posts, and would otherwise send batches of a few lines. */
  private static final int SLOTS_PER_CHURN_BATCH = 4;

  /** Newcomers' connections are merged this often, so that their number stays bounded. */
  private static final int GATHER_MILLIS_PER_SHARE = 2_000;

  private final Context context;
  private final Observations seen;
  private final EventLoop loop;
  private final Population population;
  private final Watchers watchers;
  private final LateWatches lateWatches;
  private final BatchSender writer;
  private final ResultReader reader;
  private final Schedule schedule;
  private final Lives lives;
  private final Share share;
  private final int slotMillis;

  private int runMillis = Integer.MAX_VALUE;
  private int loadSlot;
  private int runSlot;
  private long loadBatch;
  private long loadSent;
  private long stockBatch;

  /** How far the plan of loading has been carried out. It keeps subscriptions and stock in step. */
  private int offeredMillis;

  private long dropsOwed;
  private long crowdArrived;
  private long crowdLeft;
  private long readsSent;
  private long lateWatchesBegun;

  Traffic(
      Context context,
      Observations seen,
      EventLoop loop,
      Population population,
      Watchers watchers,
      LateWatches lateWatches,
      BatchSender writer,
      ResultReader reader) {
    this.context = context;
    this.seen = seen;
    this.loop = loop;
    this.population = population;
    this.watchers = watchers;
    this.lateWatches = lateWatches;
    this.writer = writer;
    this.reader = reader;
    schedule = context.tidewell().schedule();
    share = context.share();
    slotMillis = context.options().batchMillis;
    lives = context.tidewell().lives();
    loadBatch = share.index();
    stockBatch = share.index();
  }

  /** Begins loading, at the clock's 0. */
  void start() {
    wakeAt(0);
  }

  /** Ends the posts of loading, and begins the run proper, at a time that is a slot's start. */
  void beginRunAt(int millis) {
    runMillis = millis;
  }

  boolean isLoaded() {
    return loadBatch * LOAD_BATCH_LINES >= context.tidewell().options().subscriptions
        && population.loaded() == loadSent
        && stockBatch * STOCK_BATCH_PIECES >= lives.stockPieces()
        && writer.unacknowledgedStock() == 0;
  }

  boolean isOver() {
    return runSlot * slotMillis >= context.options().seconds() * 1000;
  }

  private void wakeAt(int millis) {
    loop.schedule(
        () -> seen.guard(this::wake), context.clock().nanosUntil(millis), TimeUnit.NANOSECONDS);
  }

  private void wake() {
    int nowMillis = context.clock().millis();
    for (; loadSlot * slotMillis <= nowMillis && loadSlot * slotMillis < runMillis; loadSlot++) {
      sendLoadPosts(loadSlot);
    }
    while (offerSubscriptions(nowMillis) && offerStock(nowMillis) && offeredMillis < nowMillis) {
      offeredMillis = Math.min(nowMillis, offeredMillis + slotMillis);
    }
    for (; nowMillis - runMillis >= runSlot * slotMillis && !isOver(); runSlot++) {
      sendSlot(runSlot);
    }
    if (!isOver()) {
      wakeAt((nowMillis / slotMillis + 1) * slotMillis);
    }
  }

  private double seconds(int slot) {
    return slot * slotMillis / 1e3;
  }

  private void sendLoadPosts(int slot) {
    if (share.owns(slot)) {
      writer.post(
          LongStream.range(
              FIRST_LOAD_POST + schedule.loadPostsBefore(seconds(slot)),
              FIRST_LOAD_POST + schedule.loadPostsBefore(seconds(slot + 1))),
          slot * slotMillis,
          false);
    }
  }

  /** Sends what the plan has offered, as far as there is room, and tells whether that was all. */
  private boolean offerSubscriptions(int nowMillis) {
    long offered = schedule.loadedBefore(offeredMillis / 1e3);
    while (loadBatch * LOAD_BATCH_LINES < offered
        && loadSent - population.loaded() < LOAD_WINDOW_LINES) {
      long from = loadBatch * LOAD_BATCH_LINES;
      long to = Math.min(from + LOAD_BATCH_LINES, context.tidewell().options().subscriptions);
      writer.subscribe(from, to, nowMillis);
      loadSent += to - from;
      loadBatch += share.count();
    }
    return loadBatch * LOAD_BATCH_LINES >= offered;
  }

  private boolean offerStock(int nowMillis) {
    long offered = schedule.stockPiecesBefore(offeredMillis / 1e3);
    while (stockBatch * STOCK_BATCH_PIECES < offered
        && writer.unacknowledgedStock() < LOAD_WINDOW_LINES) {
      long from = stockBatch * STOCK_BATCH_PIECES;
      long to = Math.min(from + STOCK_BATCH_PIECES, lives.stockPieces());
      writer.post(LongStream.range(from, to).flatMap(lives::stockPiece), nowMillis, false);
      stockBatch += share.count();
    }
    return stockBatch * STOCK_BATCH_PIECES >= offered;
  }

  private void sendSlot(int slot) {
    int dueMillis = runMillis + slot * slotMillis;
    if (slot == Math.ceilDiv(1000 * context.options().settle, slotMillis)) {
      writer.floodUntil(runMillis + 1000 * context.options().measuredUntil());
    }
    if (slot % SLOTS_PER_CHURN_BATCH == 0 && share.owns(slot / SLOTS_PER_CHURN_BATCH)) {
      sendChurn(seconds(slot), seconds(slot + SLOTS_PER_CHURN_BATCH), dueMillis);
    }
    if (share.owns(slot)) {
      sendSurge(seconds(slot), seconds(slot + 1), dueMillis);
      sendPosts(seconds(slot), seconds(slot + 1), dueMillis);
      lives.heaps().forEach(heap -> sendHeap(heap, seconds(slot), seconds(slot + 1), dueMillis));
    }
    for (; readsSent < dueThrough(slot, context.options().reads); readsSent++) {
      reader.readOne(dueMillis);
    }
    for (; lateWatchesBegun < dueThrough(slot, context.options().lateWatches); lateWatchesBegun++) {
      lateWatches.beginOne(dueMillis);
    }
    lateWatches.endThoseDue(dueMillis);
    int gatherSlots = GATHER_MILLIS_PER_SHARE / slotMillis;
    if (slot % gatherSlots == 0 && share.owns(slot / gatherSlots)) {
      watchers.gatherNewcomers();
    }
  }

  private long dueThrough(int slot, int perSecond) {
    return share.partOf((long) (seconds(slot + 1) * perSecond));
  }

  /** Each kind has its own batch, so that new posts do not wait for the others' lookups. */
  private void sendPosts(double from, double to, int dueMillis) {
    long first = schedule.postsBefore(from);
    long end = schedule.postsBefore(to);
    writer.post(
        LongStream.range(first, end).filter(n -> !lives.isEdit(n)),
        dueMillis,
        schedule.inBurst(from));
    if (lives.postsLeave()) {
      writer.post(LongStream.range(first, end).filter(lives::isEdit), dueMillis, false);
      writer.withdraw(LongStream.range(first, end).filter(lives::isWithdrawal), dueMillis);
    }
  }

  private void sendHeap(Heap heap, double from, double to, int dueMillis) {
    long first = heap.first();
    writer.post(
        LongStream.range(first + heap.arrivalsBefore(from), first + heap.arrivalsBefore(to)),
        dueMillis,
        false);
    if (!heap.expires()) {
      writer.withdraw(
          LongStream.range(first + heap.departuresBefore(from), first + heap.departuresBefore(to)),
          dueMillis);
    }
  }

  private void sendChurn(double from, double to, int dueMillis) {
    long loaded = context.tidewell().options().subscriptions;
    writer.subscribe(
        loaded + schedule.newcomersBefore(from), loaded + schedule.newcomersBefore(to), dueMillis);
    dropsOwed += schedule.newcomersBefore(to) - schedule.newcomersBefore(from);
    List<Issued> victims = population.takeOldest(dropsOwed);
    dropsOwed -= victims.size();
    writer.unsubscribe(victims, dueMillis);
  }

  private void sendSurge(double from, double to, int dueMillis) {
    long first = schedule.surgeArrivalsBefore(from);
    long end = schedule.surgeArrivalsBefore(to);
    writer.subscribe(FIRST_SURGE_SUBSCRIPTION + first, FIRST_SURGE_SUBSCRIPTION + end, dueMillis);
    crowdArrived += end - first;
    long leftByNow =
        crowdArrived * schedule.surgeDeparturesBefore(to) / Math.max(1, schedule.surgeSize());
    List<Issued> victims = population.takeFromCrowd(leftByNow - crowdLeft);
    crowdLeft += victims.size();
    writer.unsubscribe(victims, dueMillis);
  }
}
