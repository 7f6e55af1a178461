package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * One reader's stream of events. Confined to the client's loop.
 *
 * <p>Positions may not fall, and one wide stream uses most matchers, so it would wait for the
 * slowest frame and the longest pause of them all. It therefore <em>overtakes</em> a copy that is
 * behind but has not been for long, and shows that copy's changes later, at the stream's own
 * position. A group with no copy holds back progress, but not the others' results.
 *
 * <p>Behind a lasting lag the other groups' results pile up. When the gateway is short of memory
 * the stream <em>leaps</em>: it sends them all, which frees them and asks no matcher for anything.
 * While memory allows, it does not leap again until the lagging copy has come that far, so that
 * copy's results are still shown.
 *
 * <p>Watches start within the stream's own {@link Window}, as the gateway's {@link Turnstile} lets
 * them.
 */
public final class WatchStream {
  /**
   * The least time between batches of results: as a rule, and for a crowd in the longest rounds.
   */
  private static final int BATCH_MILLIS = 15;

  private static final int CROWD_BATCH_MILLIS = 100;
  private static final int CROWD_MEMORY_MILLIS = 2000;

  /** Progress may come this much early if it can share a write with results. */
  private static final int EARLY_MILLIS = 25;

  /** How long overtaking may put progress off. */
  private static final int PROGRESS_DELAY_MILLIS = 400;

  private static final int RESTING_PROGRESS_MILLIS = 4000;
  private static final int STALLED_MILLIS = 1000;
  private static final int LEAP_MILLIS = 250;
  private static final int BULK_EVENTS = 256;
  private static final long NONE = -1;

  /** Stands in for an id that was never issued. No matcher is asked about it. */
  private static final SubscriptionKey UNKNOWN = new SubscriptionKey(0, 0, 0, 0, 0);

  final long number;
  final boolean delta;
  final Backlog backlog;

  /** It is in one of the pump's queues. */
  boolean queued;

  private final Directory directory;
  private final ClientTally tally;
  private final Consumer<WatchStream> pump;
  private final EventSink sink;
  private final List<? extends @Nullable SubscriptionKey> keys;
  private final int progressMillis;
  private final @Nullable Watch[] watches;
  private final Window window;
  private final Arrears arrears = new Arrears();

  /** The slots in the {@link Frontier} of the groups that it uses. */
  private final IntArrayList slots = new IntArrayList(1);

  private final Int2IntOpenHashMap watchesBySlot = new Int2IntOpenHashMap(2);
  private final List<Post> matches = new ArrayList<>();

  /** The slot that was furthest behind at the last look. */
  private int laggard = Frontier.NO_SLOT;

  private int live;
  private long lastProgress = NONE;

  /** The progress that belongs to the batch, and how many of its versions go first. */
  private long batchProgress = NONE;

  private int beforeProgress;
  private long progressedMillis;
  private long lookMillis;
  private long movedMillis;
  private long crowdMillis;
  private long leaptTo;
  private long leapMillis;
  private boolean wantsToLeap;

  /** It dropped its results while it waited for a group, and asks again only when there is room. */
  private boolean awaitsRoom;

  private boolean inCrowd;
  private boolean closed;

  WatchStream(
      List<? extends @Nullable SubscriptionKey> keys,
      long minPosition,
      boolean delta,
      int progressMillis,
      EventSink sink,
      Directory directory,
      ClientTally tally,
      Consumer<WatchStream> pump,
      long nowMillis) {
    number = tally.turnstile.nextNumber();
    this.keys = keys;
    this.delta = delta;
    this.progressMillis = progressMillis;
    this.sink = sink;
    this.directory = directory;
    this.tally = tally;
    this.pump = pump;
    backlog = new Backlog(Math.max(1, minPosition), tally);
    live = keys.size();
    watches = new Watch[live];
    window = new Window(live, tally);
    tally.watches += live;
    progressedMillis = nowMillis - progressMillis;
    lookMillis = nowMillis;
    movedMillis = nowMillis;
    crowdMillis = nowMillis;
    leapMillis = nowMillis;
    arrears.excuse(directory.highest(), nowMillis);
  }

  /** Ends the stream and frees all that it holds. The sink hears nothing more. */
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    tally.turnstile.remove(this);
    backlog.clear(_ -> {});
    for (Watch watch : watches) {
      if (watch != null) {
        release(watch);
      }
    }
    tally.watches -= live;
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * The position through which it has sent all that its copies have told, or should have. A reader
   * that is slow, or has asked for a position in the future, has only itself to wait for.
   */
  long reviewServed(long nowMillis) {
    if (closed || !sink.isWritable() || backlog.position() > directory.highest()) {
      arrears.excuse(directory.highest(), nowMillis);
    }
    return arrears.servedThrough(window.hasUnstarted() ? 0 : backlog.owedFrom(), nowMillis);
  }

  /** Whether its work should give way to that of lighter streams. */
  boolean isBulk(long nowMillis) {
    return nowMillis < crowdMillis || window.isWide() || backlog.batchLeft() > BULK_EVENTS;
  }

  /** A cheap test, made for every stream every few milliseconds. */
  boolean wantsService(long nowMillis) {
    if (inCrowd) {
      inCrowd = false;
      crowdMillis = nowMillis + CROWD_MEMORY_MILLIS;
    }
    if (backlog.bytes() == 0) {
      movedMillis = nowMillis;
    } else if (tally.isShortOfMemory()) {
      makeRoom(nowMillis);
    }
    awaitsRoom &= tally.isShortOfMemory();
    return ((nowMillis >= lookMillis && mayHaveNews(nowMillis)) || hasUrgentWork())
        && sink.isWritable();
  }

  boolean wouldLook(long nowMillis) {
    return nowMillis >= lookMillis && nowMillis >= crowdMillis && sink.isWritable();
  }

  /** Whether another turn at once would get more done. */
  boolean wantsMore() {
    return !closed && hasUrgentWork() && sink.isWritable();
  }

  /** Sends up to {@code most} events, and says how many. */
  int serve(int most, long nowMillis) {
    if (!hasBatch() && nowMillis >= lookMillis) {
      chooseBatch(nowMillis);
    }
    int work = 0;
    while (work < most && !closed && hasBatch() && sink.isWritable()) {
      sendNext(nowMillis);
      work++;
    }
    if (work > 0 && !closed) {
      tally.events += work;
      sink.flush();
    }
    if (live == 0 && !closed) {
      close();
      sink.finished();
    }
    return work;
  }

  boolean wantsToStart() {
    return canStart() && sink.isWritable();
  }

  int unstarted() {
    return window.unstarted();
  }

  /** Starts up to {@code most} watches, and says how many. */
  int startSome(int most) {
    int started = 0;
    for (; started < most && canStart(); started++) {
      start(window.start());
    }
    return started;
  }

  void refuse(String reason) {
    if (!closed) {
      close();
      sink.refused(reason);
    }
  }

  /** A result has come, which need not wait for the next pass. */
  void changed() {
    if (!queued) {
      pump.accept(this);
    }
  }

  void noteCrowd() {
    inCrowd = true;
  }

  void joined(Source source) {
    if (watchesBySlot.addTo(source.slot, 1) == 0) {
      slots.add(source.slot);
    }
  }

  void left(Source source) {
    if (!closed && watchesBySlot.addTo(source.slot, -1) == 1) {
      watchesBySlot.remove(source.slot);
      slots.rem(source.slot);
      laggard = laggard == source.slot ? Frontier.NO_SLOT : laggard;
    }
  }

  /** Frees a watch's place in the window. */
  void started(Watch watch) {
    if (watch.starting) {
      watch.starting = false;
      window.free();
      tally.turnstile.passed();
    }
  }

  /** Judged by the last laggard alone, so a stream that waits for one copy looks at no other. */
  private boolean mayHaveNews(long nowMillis) {
    long limit = Math.min(tally.frontier.position(laggard), directory.highest());
    long meeting = Math.min(limit, backlog.ceiling());
    if (!window.hasUnstarted()
        && meeting >= backlog.position()
        && isProgressDue(meeting, nowMillis, Pump.PASS_MILLIS / 2)) {
      return true;
    }
    return backlog.earliest() <= directory.highest()
        && (backlog.earliest() <= Math.max(limit, backlog.position())
            || wantsToLeap
            || tally.frontier.hasStumbled(laggard, overtakingMark(nowMillis)));
  }

  private boolean hasBatch() {
    return backlog.batchLeft() > 0 || batchProgress != NONE;
  }

  private boolean hasUrgentWork() {
    return hasBatch() || live == 0;
  }

  private boolean canStart() {
    return window.canStart() && !awaitsRoom && !closed;
  }

  private boolean isProgressDue(long position, long nowMillis, int earlyMillis) {
    return position > lastProgress
        ? nowMillis - progressedMillis >= progressMillis - earlyMillis
        : nowMillis - progressedMillis >= Math.max(progressMillis, RESTING_PROGRESS_MILLIS);
  }

  /** The position that all the copies in use have reported. */
  private long limit() {
    laggard = tally.frontier.last(slots, 0);
    return Math.min(tally.frontier.position(laggard), directory.highest());
  }

  /** The same, but for the copies that have stumbled below a mark. */
  private long limitPast(long mark) {
    return Math.min(tally.frontier.position(tally.frontier.last(slots, mark)), directory.highest());
  }

  private void chooseBatch(long nowMillis) {
    long limit = limit();
    int early = backlog.earliest() > limit ? Pump.PASS_MILLIS / 2 : EARLY_MILLIS;
    if (!window.hasUnstarted() && isProgressDue(limit, nowMillis, early)) {
      long meeting = backlog.meeting(backlog.position(), limit);
      if (meeting >= backlog.position() && isProgressDue(meeting, nowMillis, early)) {
        backlog.choose(meeting);
        backlog.pass(meeting);
        batchProgress = meeting;
        beforeProgress = backlog.batchLeft();
      }
    }
    backlog.choose(Math.max(limit, Math.min(backlog.position(), directory.highest())));
    if (wantsToLeap) {
      wantsToLeap = false;
      tally.leaps++;
      backlog.choose(directory.highest());
      leaptTo = backlog.position();
    } else if (backlog.earliest() <= directory.highest() && limit < overtakingMark(nowMillis)) {
      backlog.choose(limitPast(overtakingMark(nowMillis)));
    }
    boolean paced = tally.pressure == Pressure.MOST && nowMillis < crowdMillis;
    if (hasBatch() || paced) {
      int easing = window.isInUse() ? 0 : tally.turnstile.easingMillis();
      lookMillis = nowMillis + Math.max(easing, paced ? CROWD_BATCH_MILLIS : BATCH_MILLIS);
    }
  }

  /**
   * The position below which a copy is overtaken. An overtaken result, and progress, both need the
   * stream to stand until the copy arrives. A quiet stream seldom has one, so it waits for no copy.
   */
  private long overtakingMark(long nowMillis) {
    long overdue = nowMillis - progressedMillis - progressMillis;
    if (backlog.earliest() < backlog.position() || overdue >= PROGRESS_DELAY_MILLIS) {
      return 0;
    }
    boolean quiet = !window.isInUse() && nowMillis >= crowdMillis && overdue < progressMillis;
    return quiet ? Long.MAX_VALUE : directory.expected();
  }

  private void sendNext(long nowMillis) {
    if (batchProgress != NONE && beforeProgress == 0) {
      lastProgress = batchProgress;
      batchProgress = NONE;
      progressedMillis = nowMillis;
      sink.progress(lastProgress);
      return;
    }
    beforeProgress--;
    Version version = backlog.take();
    if (backlog.batchLeft() == 0) {
      movedMillis = nowMillis;
    }
    Watch watch = version.watch;
    started(watch);
    if (version.ending == null) {
      sendResult(watch, version);
    } else {
      release(watch);
      live--;
      tally.watches--;
      sink.end(watch.index, version.shownAt, version.ending);
    }
  }

  private void sendResult(Watch watch, Version version) {
    long sentAt = delta && watch.sent != null ? watch.sent.at : 0;
    for (int rank = 0; rank < version.order.length; rank++) {
      if (version.order[rank] > sentAt) {
        matches.add(Objects.requireNonNull(version.posts[rank]));
      }
    }
    boolean overBudget = tally.keptBytes + version.bytes > tally.limits.keptBytes();
    if (!delta && !watch.forgetful && overBudget) {
      watch.becomeForgetful();
    }
    if (delta || watch.forgetful) {
      version.dropPosts();
    }
    replaceSent(watch, version);
    sink.result(watch.index, version.shownAt, version.order, matches);
    matches.clear();
  }

  private void release(Watch watch) {
    watch.detach();
    replaceSent(watch, null);
    watches[watch.index] = null;
    tally.places.remove(watch.key);
  }

  private void replaceSent(Watch watch, @Nullable Version version) {
    tally.keptBytes += version == null ? 0 : version.bytes;
    tally.keptBytes -= watch.sent == null ? 0 : watch.sent.bytes;
    watch.sent = version;
  }

  private void start(int index) {
    SubscriptionKey key = keys.get(index);
    Watch watch = watches[index];
    if (watch == null) {
      watch = new Watch(this, index, key == null ? UNKNOWN : key);
      watches[index] = watch;
      tally.places.add(watch.key);
    }
    watch.starting = true;
    if (key == null) {
      watch.end(new Step(0, 0, backlog.position()), EventSink.Ending.UNKNOWN);
    } else {
      directory.attach(watch);
    }
    RemoteCopy copy = watch.asked;
    boolean inFuture = backlog.position() > Math.max(tally.committed, directory.highest());
    if (!inFuture && copy != null && copy.isSound() && !copy.hasLongBeenLate()) {
      tally.turnstile.entered();
    }
  }

  private void makeRoom(long nowMillis) {
    if (!sink.isWritable()) {
      if (nowMillis - movedMillis > STALLED_MILLIS) {
        park();
        movedMillis = nowMillis;
      }
    } else if (nowMillis >= leapMillis) {
      leapMillis = nowMillis + LEAP_MILLIS;
      long limit = limit();
      boolean lags = limit < directory.expected();
      boolean overtaken = limit < leaptTo;
      if (lags && overtaken && tally.isOutOfMemory() && backlog.earliest() < leaptTo) {
        park();
        awaitsRoom = true;
      } else {
        wantsToLeap = lags && (!overtaken || tally.isVeryShortOfMemory());
      }
    }
  }

  /** Drops all that is unsent. Those watches start again when the reader has room. */
  private void park() {
    tally.parkings++;
    batchProgress = NONE;
    backlog.clear(
        watch -> {
          started(watch);
          watch.rewind();
          window.rewind(watch.index);
        });
    window.narrow();
  }
}
