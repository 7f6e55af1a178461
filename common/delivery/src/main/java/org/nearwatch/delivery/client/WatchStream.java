package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.Watching;

/**
 * One reader's stream of events. Confined to the client's loop.
 *
 * <p>A result is sent after the {@link Linger}, which moves the stream's position up to its last
 * change. Positions never fall, so a group that is behind that position must get there before its
 * own results can be sent, and every group must before {@code progress} can. To let them, the
 * stream <em>stands at a cut</em>: it sends nothing from beyond that tick until they have come. It
 * does not stand for a group that has stopped, though it waits longer once progress is overdue.
 *
 * <p>If it then ran ahead again, a group that stays late would have to cover its lag twice. So
 * behind such a group it lines up further cuts, and goes from one to the next as the group does.
 */
public final class WatchStream {
  /** What a stream gives up for want of memory, in the order in which it is asked to. */
  enum Shedding {
    ALL_IF_STALLED,
    BEYOND_CUT,
    ALL
  }

  /** About a quarter of a millisecond, and then the next stream has its turn. */
  private static final int EVENTS_A_TURN = 256;

  /** A first result has no position to be behind, so it is judged by time: most of the 2 s. */
  private static final int FIRST_RESULT_MILLIS = 1500;

  /** An ended watch keeps some 50 bytes of arrays, here and in the sink, against 300 if live. */
  private static final int ENDED_A_PLACE = 6;

  private static final Source[] NO_GROUPS = {};
  private static final SubscriptionKey NEVER_ISSUED = new SubscriptionKey(0, 0, 0, 0, 0);

  private final Watching request;
  private final EventSink sink;
  private final Directory directory;
  private final Streams streams;
  private final ClientTally tally;
  private final Slots slots = new Slots();
  private final Intake intake = new Intake();
  private final Unanswered unanswered = new Unanswered();
  private final ProgressClock progress;
  private final WatchState.Owner owner = new Owner();
  private final Runnable waker = this::wakeAfterLastWrite;
  private final Alarm alarm;
  private final Alarm lingering;
  private final IntSupplier turn = this::takeTurn;
  private final @Nullable WatchState[] watches;
  private final List<WatchState> asleep = new ArrayList<>(0);

  /** The groups that it watches, each with its number of watches. */
  private final Object2IntLinkedOpenHashMap<Source> sources = new Object2IntLinkedOpenHashMap<>(1);

  /** The same groups, which each progress goes through; empty from a change until the next. */
  private Source[] groups = NO_GROUPS;

  /** The group that progress last waited for. While it is behind, no other need be looked at. */
  private @Nullable Source lastGroup;

  /** The group that was furthest behind when progress was last looked at. */
  private @Nullable Source trailing;

  private long position;

  /** The position is still the one that the reader named, which may lie inside an edit. */
  private boolean isPositionGiven = true;

  private long knownAt;
  private int started;
  private int live;

  /** It stands only at ticks whose numbers are multiples of this, which doubles at each miss. */
  private int stride = 1;

  private int unflushed;
  private long wroteMillis;

  /** When it last began to send results. */
  private long newsMillis;

  /** In this turn the reader has taken all of a pass, and so can be given more watches. */
  private boolean passEnded;

  private boolean hasWritten;
  private boolean queued;
  private boolean unsettled;
  private boolean closed;

  /** It owes nothing from before it was opened, or from before its reader last held it up. */
  private long excusedThrough;

  private long excusedMillis;

  WatchStream(
      Watching request, EventSink sink, Directory directory, Streams streams, ClientTally tally) {
    this.request = request;
    this.sink = sink;
    this.directory = directory;
    this.streams = streams;
    this.tally = tally;
    alarm = new Alarm(streams.scheduler, waker);
    lingering = new Alarm(streams.scheduler, this::wake);
    progress = new ProgressClock(request.progressMillis(), directory, now());
    live = request.keys().size();
    watches = new WatchState[live];
    knownAt = request.knownAt();
    position = Math.max(1, Math.max(request.minPosition(), knownAt));
    wroteMillis = now() - Linger.MOST_MILLIS;
    newsMillis = now();
    excuse();
    tally.watches.addAndGet(places());
    streams.opened(this);
    streams.scheduler.starts(1);
  }

  /** Says that the reader has room again. */
  public void wake() {
    if (!queued && !closed) {
      queued = true;
      streams.scheduler.add(turn, /* isNew= */ !hasWritten);
    }
  }

  private void wakeAfterLastWrite() {
    // A first result that was overtaken waits for its group, and for nothing else.
    if (!progress.hasBegun() && slots.hasFirstResult()) {
      wake();
    } else {
      lingerFrom(wroteMillis);
    }
  }

  private void lingerFrom(long sinceMillis) {
    long end = streams.scheduler.lingerFrom(sinceMillis);
    if (end <= now()) {
      wake();
    } else {
      lingering.set(end);
    }
  }

  /** Ends the stream and frees all that it holds. The sink hears nothing more. */
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    for (WatchState watch : watches) {
      if (watch != null) {
        watch.close();
      }
    }
    directory.appointments.cancel(position, waker);
    directory.stopWaiting(waker);
    tally.watches.addAndGet(-places());
    streams.closed(this);
    streams.scheduler.starts(progress.hasBegun() ? 0 : -1);
  }

  void refuse(String reason) {
    if (!closed) {
      close();
      sink.refused(reason);
    }
  }

  /** The position through which it has sent all that its copies have told, or should have. */
  long reviewServed() {
    boolean writable = sink.isWritable();
    if (writable && !onlyAwaitsFirstAnswers()) {
      wakeAfterLastWrite();
    }
    if (!writable || position > directory.highest()) {
      excuse();
      return Long.MAX_VALUE;
    }
    // The other watches are served as far as their groups, which the directory reviews.
    long served =
        started < watches.length ? 0 : Math.min(unanswered.exactThrough(), slots.sentThrough());
    for (WatchState watch : asleep) {
      served = Math.min(served, watch.servedThrough());
    }
    boolean overdue = served == 0 && now() - excusedMillis >= FIRST_RESULT_MILLIS;
    return overdue ? 0 : Math.max(Math.min(served, progress.servedThrough(now())), excusedThrough);
  }

  void shed(Shedding what) {
    long before = tally.unsentBytes;
    if (closed || (what == Shedding.ALL_IF_STALLED && sink.isWritable())) {
      return;
    }
    if (what == Shedding.BEYOND_CUT) {
      slots.dropLater();
    } else if (!slots.isEmpty()) {
      slots.dropAll(asleep);
      intake.startOver();
    }
    tally.sheddings += tally.unsentBytes < before ? 1 : 0;
  }

  private int takeTurn() {
    queued = false;
    if (closed) {
      return 0;
    }
    alarm.clear();
    lingering.clear();
    boolean done = sink.isWritable() && sendAllThatIsKnown();
    int sent = unflushed;
    if (sent > 0 && !closed) {
      tally.events += sent;
      unflushed = 0;
      wroteMillis = now();
      hasWritten = true;
      tally.writes++;
      sink.flush();
    }
    if (live == 0 && !closed) {
      close();
      sink.finished();
    }
    if (closed) {
      return sent;
    }
    if (passEnded) {
      passEnded = false;
      startMore();
    }
    if (!done && sink.isWritable()) {
      wake();
    }
    boolean owesProgress = progress.servedThrough(now()) < Long.MAX_VALUE;
    if (unsettled != (!done || !slots.isEmpty() || !hasEveryAnswer() || owesProgress)) {
      unsettled = !unsettled;
      streams.setUnsettled(this, unsettled);
    }
    return sent;
  }

  /** Says whether it got to the end of that, and is now waiting for a copy or for the time. */
  private boolean sendAllThatIsKnown() {
    while (true) {
      if (!slots.isInPass()) {
        tally.touched += slots.touch(sink);
        sendProgress();
        slots.beginPass(position);
        newsMillis = slots.isInPass() ? now() : newsMillis;
      }
      while (slots.isInPass() && mayGoOn()) {
        WatchState watch = slots.next(position);
        if (watch != null) {
          send(watch);
        }
      }
      passEnded |= !slots.isInPass();
      if (!mayGoOn()) {
        // Otherwise a reader that is slower than its subscriptions would never get progress.
        standAtCut();
        return false;
      }
      if (hasNewsLeft()) {
        continue;
      }
      boolean waits = awaitLateGroups();
      Source pacer = pacer();
      if (pacer != null && pacer.heldBackMillis(now()) >= Slots.CUT_MILLIS) {
        // Its credit is as late as it is, so it sends only at the roundest ticks.
        stride = Tick.LONGEST_STRIDE;
      }
      if (pacer != null && slots.wantsAnotherCut(now())) {
        addCut();
      }
      if (waits || (pacer != null && !slots.isCutReached(pacer.sentThrough()))) {
        standAtCut();
        return mayGoOn();
      }
      if (!slots.standsAtCut()) {
        return mayGoOn();
      }
      if (slots.hasMissed(position)) {
        stride = Math.min(2 * stride, Tick.LONGEST_STRIDE);
      }
      if (pacer == null) {
        slots.leaveCuts(asleep);
      }
      while (pacer != null && slots.isCutReached(pacer.sentThrough())) {
        slots.leaveCut(asleep);
      }
    }
  }

  /** The late group that the stream keeps step with, if any. It is woken when that moves. */
  private @Nullable Source pacer() {
    Source last = trailing;
    if (last == null
        || sources.size() < 2
        || !directory.isHalfLate(last.sentThrough())
        || !progress.isFrequent()
        || !knowsEveryWatch()
        || tally.unsentBytes > tally.limits.unsentBytes() / 2) {
      return null;
    }
    return await(last, now(), /* mustWait= */ true) ? last : null;
  }

  private boolean mayGoOn() {
    return unflushed < EVENTS_A_TURN && !closed && sink.isWritable();
  }

  private boolean hasNewsLeft() {
    for (WatchState watch : slots.waiting()) {
      if (watch.dueThrough() >= position) {
        return true;
      }
    }
    return false;
  }

  private void standAtCut() {
    if (!slots.standsAtCut()) {
      addCut();
    }
  }

  private void addCut() {
    int round = Math.max(stride, progress.leastStride(now()));
    slots.standAt(Math.ceilDiv(directory.highestTick(), round) * round, directory.highest(), now());
  }

  /**
   * Sends progress if it can, and has the stream woken when that or an overtaken result may be
   * possible. Says whether it is worth standing at a cut for.
   */
  private boolean awaitLateGroups() {
    long now = now();
    boolean worthIt = false;
    for (WatchState overtaken : slots.waiting()) {
      Source source = overtaken.source;
      if (source != null
          && overtaken.later == null
          && overtaken.state() == WatchState.State.CURRENT) {
        worthIt |= await(source, now, progress.isOverdue(now));
      }
    }
    Source last = sendProgress();
    if (last != null) {
      boolean moving = await(last, now, progress.isOverdue(now));
      boolean coming = last.sentThrough() < position ? moving : awaitAnswers(now);
      worthIt |= coming && !slots.hasMissed(position);
    }
    if (knowsEveryWatch()) {
      alarm.set(progress.nextLookMillis(now));
    }
    return worthIt;
  }

  private boolean await(Source source, long now, boolean mustWait) {
    source.whenMoved(waker);
    long stoppedAt = source.stoppedAtMillis(mustWait);
    if (now < stoppedAt) {
      alarm.set(stoppedAt);
      streams.scheduler.awaitsGroup(Math.min(stoppedAt, now + 2 * DeliveryProtocol.QUIET_MILLIS));
    }
    return now < stoppedAt;
  }

  /** Says whether overdue progress waits for watches that were asked again only a moment ago. */
  private boolean awaitAnswers(long now) {
    if (unanswered.exactThrough() >= position || !progress.isOverdue(now)) {
      return false;
    }
    long until = unanswered.awaitUntilMillis(now, progress.overdueMillis(now));
    if (now < until) {
      alarm.set(until);
    }
    return now < until;
  }

  /** Between passes, sends progress if it is due and true. Gives the group that it waits for. */
  private @Nullable Source sendProgress() {
    long now = now();
    boolean writes = unflushed > 0 || slots.hasDue();
    boolean wanted = writes ? progress.mayShareAWrite(now) : progress.isDue(now);
    if (!wanted || !knowsEveryWatch() || live == 0) {
      return null;
    }
    Source last = lastGroup();
    trailing = last;
    long reached = last == null ? directory.highest() : last.sentThrough();
    long through = Math.min(reached, Math.min(slots.sentThrough(), unanswered.exactThrough()));
    progress.waits(through < position && progress.isDue(now), reached);
    if (through < position || !progress.isNews(through, now) || !mayGoOn()) {
      return progress.isDue(now) ? last : null;
    }
    position = through;
    isPositionGiven = false;
    streams.scheduler.starts(progress.hasBegun() ? 0 : -1);
    progress.sent(through, now);
    stride = Math.max(1, stride / 2);
    unflushed++;
    sink.progress(through);
    return null;
  }

  /** A group that is behind the stream, or else the one that has come least far. */
  private @Nullable Source lastGroup() {
    if (lastGroup != null && lastGroup.sentThrough() < position) {
      return lastGroup;
    }
    Source last = null;
    long least = Long.MAX_VALUE;
    groups = groups.length == 0 ? sources.keySet().toArray(groups) : groups;
    for (Source source : groups) {
      long through = source.sentThrough();
      if (through < least) {
        last = source;
        least = through;
      }
    }
    lastGroup = least < position ? last : null;
    return last;
  }

  private void send(WatchState watch) {
    Version due = Objects.requireNonNull(watch.due);
    EventSink.Ending ending = due instanceof Whole whole ? whole.ending : null;
    if (due.from > position) {
      position = slots.sharedPosition(position, watch);
      isPositionGiven = false;
    } else if (isPositionGiven && ending == null && directory.hasStore()) {
      position = slots.firstCutFrom(position, watch);
      isPositionGiven = false;
    }
    List<SharedPost> matches = tally.matches;
    matches.clear();
    long[] order = watch.take(matches);
    if (order == null) {
      return;
    }
    if (ending == null) {
      unflushed++;
      sink.changedAt(due.from);
      if (due instanceof Whole whole && whole.edition != null) {
        sink.revised(watch.index, whole.edition);
      }
      sink.result(watch.index, position, order, matches);
    } else {
      watch.close();
      end(watch.index, ending);
    }
  }

  private void end(int index, EventSink.Ending ending) {
    watches[index] = null;
    int before = places();
    live--;
    tally.watches.addAndGet(places() - before);
    unflushed++;
    sink.end(index, position, ending);
  }

  /** What it takes of the gateway's limit on watches. */
  private int places() {
    return live + (watches.length - live) / ENDED_A_PLACE;
  }

  /** Whether a turn can do nothing until an answer comes, which wakes the stream. */
  private boolean onlyAwaitsFirstAnswers() {
    return unanswered.exactThrough() == 0
        && started == watches.length
        && asleep.isEmpty()
        && slots.isEmpty()
        && !slots.standsAtCut();
  }

  private boolean hasEveryAnswer() {
    return unanswered.count() == 0 && knowsEveryWatch();
  }

  /** Whether each watch is known to be exact through some position. */
  private boolean knowsEveryWatch() {
    return unanswered.exactThrough() > 0 && started == watches.length && asleep.isEmpty();
  }

  /** Asks for the next batch of watches, if the last is nearly through. */
  private void startMore() {
    if (started == watches.length && asleep.isEmpty()) {
      return;
    }
    if (started == 0 && !begin()) {
      return;
    }
    if (started > unanswered.count() && sink.isWritable()) {
      intake.readerKeptUp();
    }
    int left = watches.length - started + asleep.size();
    int batch = intake.next(unanswered.count(), left, directory.queued(), now());
    for (; batch > 0 && !asleep.isEmpty(); batch--) {
      asleep.removeLast().wake(directory);
    }
    for (; batch > 0 && started < watches.length; batch--) {
      start(started++);
    }
    if (started < watches.length || !asleep.isEmpty()) {
      alarm.set(intake.dueMillis());
    }
  }

  private void start(int index) {
    SubscriptionKey key = request.keys().get(index);
    long known = key != null && key.position() <= knownAt ? knownAt : 0;
    WatchState watch = new WatchState(owner, tally, index, key == null ? NEVER_ISSUED : key, known);
    watches[index] = watch;
    if (key == null) {
      watch.end(new Cut(0, 0, position), EventSink.Ending.UNKNOWN);
    } else {
      watch.wake(directory);
    }
  }

  /** Decides what the reader's positions are worth, once the feed has got to them. */
  private boolean begin() {
    if (directory.highest() == 0 || position > directory.feedEnd()) {
      directory.appointments.await(position, waker);
      return false;
    }
    directory.appointments.cancel(position, waker);
    // The reader may hold results from any later position, and so from a lost history.
    knownAt = knownAt < directory.leaptTo() ? 0 : knownAt;
    position = Math.max(position, directory.leaptTo());
    return true;
  }

  private void excuse() {
    excusedThrough = directory.highest();
    excusedMillis = now();
  }

  private long now() {
    return streams.scheduler.nowMillis();
  }

  private final class Owner implements WatchState.Owner {
    @Override
    public boolean isDelta() {
      return request.delta();
    }

    @Override
    public boolean isCompact() {
      return request.compact();
    }

    @Override
    public boolean isOnTrial() {
      return intake.isOnTrial();
    }

    @Override
    public int width() {
      return watches.length;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public boolean isBeyondCut(Version version) {
      return slots.isBeyondCut(version) && version.from > position;
    }

    @Override
    public void hasDue(WatchState watch) {
      slots.addDue(watch);
    }

    @Override
    public long cutBefore(Version version) {
      return slots.cutBefore(version);
    }

    @Override
    public void hasLater(WatchState watch, Version version) {
      slots.addLater(watch, version);
    }

    @Override
    public void asks(long exactThrough, int change) {
      unanswered.add(exactThrough, change);
    }

    @Override
    public void changed(boolean answered) {
      if (answered && !progress.hasBegun()) {
        wake();
      } else if (!queued && !lingering.isSet()) {
        long now = now();
        boolean pays = streams.scheduler.linger.paysAfter(now - newsMillis);
        lingerFrom(pays ? streams.scheduler.arrivalMillis() : newsMillis);
      }
    }

    @Override
    public void uses(Source source, int change) {
      groups = NO_GROUPS;
      if (sources.addTo(source, change) + change == 0) {
        sources.removeInt(source);
        lastGroup = null;
        trailing = null;
      }
    }

    @Override
    public void refuse(String reason) {
      WatchStream.this.refuse(reason);
    }
  }
}
