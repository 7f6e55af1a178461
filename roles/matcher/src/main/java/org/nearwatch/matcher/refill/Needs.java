package org.nearwatch.matcher.refill;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Want;

/**
 * The subscriptions of one copy that want a widen or a fill. Each is in one queue, or is being
 * asked for. Only its position is kept: what it wants is read from the engine when its turn comes.
 *
 * <p>The source asks at once, oldest first. Another copy asks for what is overdue, newest first. So
 * if the source is merely busy, the two work towards each other and ask for nothing twice.
 */
final class Needs {
  /** An entry and its links, in a table that has just doubled. */
  private static final int ENTRY_BYTES = 64;

  /** With twenty posts. */
  private static final int WAKE_ANSWER_BYTES = 1500;

  /** Takes a few milliseconds. The engine keeps the rest for the next turn. */
  private static final int DRAINED_A_TURN = 8192;

  private static final long LEAST_PATIENCE_MILLIS = 300;
  private static final long MOST_PATIENCE_MILLIS = 3000;

  /** The most urgent first. */
  enum Urgency {
    SHORT_AND_WATCHED,
    /** Also once it has been woken or rebuilt, until its fill. */
    ASLEEP_AND_WATCHED,
    SHORT,
    WATCHED,
    ROUTINE;

    static Urgency of(Want want) {
      boolean isWoken = want.isDormant() && want.widen() != want.subscription();
      if ((want.isAsleep() || isWoken) && want.isWatched()) {
        return ASLEEP_AND_WATCHED;
      } else if (want.isShort()) {
        return want.isWatched() ? SHORT_AND_WATCHED : SHORT;
      }
      return want.isWatched() ? WATCHED : ROUTINE;
    }

    /**
     * How long the source is left to it. That is normally far more than it takes. If a busy cluster
     * did not get more, it would have to do everything twice.
     */
    long patienceMillis(long refillMillis) {
      return switch (this) {
        // The source does not know of this copy's reader.
        case SHORT_AND_WATCHED, ASLEEP_AND_WATCHED, WATCHED -> LEAST_PATIENCE_MILLIS;
        case SHORT -> Math.clamp(refillMillis, LEAST_PATIENCE_MILLIS, MOST_PATIENCE_MILLIS);
        case ROUTINE -> MOST_PATIENCE_MILLIS;
      };
    }
  }

  private static final class Queue {
    /** With the time at which each came, which rises. */
    final Long2LongLinkedOpenHashMap deferred = new Long2LongLinkedOpenHashMap(0);

    final LongLinkedOpenHashSet due = new LongLinkedOpenHashSet(0);

    /** The length of the searches that were taken from it, and are being asked for. */
    long askedBytes;

    int size() {
      return deferred.size() + due.size();
    }
  }

  /** Subscriptions for which a record is in the feed, and the copy has yet to come there. */
  private record Written(long position, List<Want> wants, Runnable applied) {}

  private record Taken(Queue from, int bytes) {}

  /** One spell of being short: the position at which it began, and when that was first seen. */
  private record Spell(long since, long seenAtMillis) {}

  final int group;
  private final Engine engine;
  private final Refiller.Standing standing;
  private final Queue[] queues = new Queue[Urgency.values().length];
  private final Long2ObjectOpenHashMap<Taken> asked = new Long2ObjectOpenHashMap<>(0);

  /** Sleepers that want to wake, and wait for room. The store owes them nothing. */
  private final LongLinkedOpenHashSet parked = new LongLinkedOpenHashSet(0);

  private final List<Written> written = new ArrayList<>();

  /** Those that a survey has failed, and that ask for themselves next. */
  private final LongOpenHashSet apart = new LongOpenHashSet(0);

  /** Of those whose wakes are on their way through the log. */
  private final Long2ObjectOpenHashMap<WakeAnswer> wakeAnswers = new Long2ObjectOpenHashMap<>(0);

  /** Of those that were short when last looked at, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Spell> spells = new Long2ObjectLinkedOpenHashMap<>(0);

  private long restUntilMillis = Long.MIN_VALUE;

  /** At the last review, and so ever since. Most copies are, and their queues are not looked at. */
  private boolean wasIdle = true;

  Needs(int group, Engine engine, Refiller.Standing standing) {
    this.group = group;
    this.engine = engine;
    this.standing = standing;
    Arrays.setAll(queues, _ -> new Queue());
  }

  /** Learns what the last steps have changed, and says whether anything is wanted. */
  boolean review(long nowMillis, long refillMillis) {
    if (wasIdle && engine.wantCount() == 0) {
      return false;
    }
    if (standing.isServed()) {
      engine.drainWants(DRAINED_A_TURN, want -> defer(want, nowMillis));
    }
    for (Iterator<Written> all = written.iterator(); all.hasNext(); ) {
      Written each = all.next();
      if (each.position() <= standing.position()) {
        all.remove();
        each.applied().run();
        resume(each.wants(), nowMillis);
      }
    }
    boolean isSource = standing.isSource();
    for (Urgency urgency : Urgency.values()) {
      Queue queue = queue(urgency);
      long overdueMillis = nowMillis - urgency.patienceMillis(refillMillis);
      while (!queue.deferred.isEmpty()
          && (isSource || queue.deferred.get(queue.deferred.firstLongKey()) <= overdueMillis)) {
        queue.due.add(queue.deferred.firstLongKey());
        queue.deferred.removeFirstLong();
      }
    }
    wasIdle = isIdle();
    if (wasIdle) {
      trim();
    }
    return true;
  }

  private boolean isIdle() {
    return asked.isEmpty() && parked.isEmpty() && queued() == 0;
  }

  private void trim() {
    for (Queue queue : queues) {
      queue.deferred.trim();
      queue.due.trim();
    }
    asked.trim();
    parked.trim();
    apart.trim();
    wakeAnswers.trim();
    spells.trim();
  }

  private void defer(Want want, long nowMillis) {
    noteShort(want.subscription(), want, nowMillis);
    if (asked.containsKey(want.subscription())) {
      return;
    }
    Urgency urgency = Urgency.of(want);
    Queue queue = queue(urgency);
    if (!queue.deferred.containsKey(want.subscription())
        && !queue.due.contains(want.subscription())) {
      boolean wasDue = false;
      for (Queue other : queues) {
        other.deferred.remove(want.subscription());
        wasDue |= other.due.remove(want.subscription());
      }
      if ((wasDue || want.isDormant()) && want.isShort() && want.isWatched()) {
        // The source has had its time or wants nothing, and does not know of this copy's reader.
        queue.due.add(want.subscription());
      } else {
        queue.deferred.put(want.subscription(), nowMillis);
      }
    }
  }

  /** The next want that is this copy's to ask for. Give it to one of the methods below. */
  @Nullable Want take(Urgency urgency, long nowMillis) {
    LongLinkedOpenHashSet due = queue(urgency).due;
    if (due.isEmpty() || nowMillis < restUntilMillis || !mayAsk()) {
      return null;
    }
    boolean isSource = standing.isSource();
    while (!due.isEmpty()) {
      Want want = current(isSource ? due.removeFirstLong() : due.removeLastLong(), nowMillis);
      if (want != null) {
        release(want);
        asked.put(want.subscription(), new Taken(queue(urgency), want.subscribe().length));
        queue(urgency).askedBytes += want.subscribe().length;
        return want;
      }
    }
    return null;
  }

  private void release(Want want) {
    Taken taken = asked.remove(want.subscription());
    if (taken != null) {
      taken.from().askedBytes -= taken.bytes();
    }
  }

  long askedBytes(Urgency urgency) {
    return queue(urgency).askedBytes;
  }

  void park(Want sleeper) {
    release(sleeper);
    spells.remove(sleeper.subscription());
    wakeAnswers.remove(sleeper.subscription());
    parked.add(sleeper.subscription());
  }

  boolean hasParked() {
    return !parked.isEmpty();
  }

  /** Gives up to so many of those another turn, the oldest first. */
  void unpark(int most, long nowMillis) {
    for (int i = 0; i < most && !parked.isEmpty(); i++) {
      Want want = current(parked.removeFirstLong(), nowMillis);
      if (want != null) {
        defer(want, nowMillis);
      }
    }
  }

  void setApart(Want want) {
    apart.add(want.subscription());
  }

  boolean takeApart(Want want) {
    return apart.remove(want.subscription());
  }

  void keep(WakeAnswer wakeAnswer) {
    wakeAnswers.put(wakeAnswer.asleep().subscription(), wakeAnswer);
  }

  /** It is given once, so a fill that the log refuses is asked for afresh. */
  @Nullable WakeAnswer takeWakeAnswer(Want want) {
    return wakeAnswers.remove(want.subscription());
  }

  /** Whether the widen for which a want was taken is still open. */
  boolean stands(Want taken) {
    Want want = engine.want(taken.subscription());
    return want != null && !want.needsWiden() && want.widen() == taken.widen();
  }

  /** The wants of a copy that trails its source have mostly been met already. */
  private boolean mayAsk() {
    return standing.isServed() && (standing.isSource() || standing.isCurrent());
  }

  /** A record for these stands at this position. They are looked at again from there. */
  void onWritten(List<Want> wants, long position, Runnable applied) {
    written.add(new Written(position, wants, applied));
  }

  /** The copy has stopped, so nothing is waited for. */
  void close() {
    written.forEach(each -> each.applied().run());
    written.clear();
  }

  /** Nothing may have been written for these. */
  void onFailed(List<Want> wants, long nowMillis, long restMillis) {
    restUntilMillis = nowMillis + restMillis;
    resume(wants, nowMillis);
  }

  /** Those that still want something go next, so a fill follows its widen however many wait. */
  void resume(List<Want> wants, long nowMillis) {
    boolean isSource = standing.isSource();
    for (Want earlier : wants.reversed()) {
      release(earlier);
      Want want = current(earlier.subscription(), nowMillis);
      if (want != null && isSource) {
        queue(Urgency.of(want)).due.addAndMoveToFirst(want.subscription());
      } else if (want != null) {
        queue(Urgency.of(want)).due.addAndMoveToLast(want.subscription());
      }
    }
  }

  private @Nullable Want current(long subscription, long nowMillis) {
    Want want = engine.want(subscription);
    noteShort(subscription, want, nowMillis);
    if (want == null) {
      apart.remove(subscription);
      wakeAnswers.remove(subscription);
    }
    return want;
  }

  private void noteShort(long subscription, @Nullable Want want, long nowMillis) {
    if (want == null || !want.isShort()) {
      spells.remove(subscription);
      return;
    }
    long since = requireNonNull(engine.view(subscription)).lostAt();
    Spell known = spells.get(subscription);
    if (known == null || known.since() != since) {
      spells.putAndMoveToLast(subscription, new Spell(since, nowMillis));
    }
  }

  /** For how long the subscription that has waited longest has been short, or 0. */
  long longestWaitMillis(long nowMillis) {
    while (!spells.isEmpty()) {
      long oldest = spells.firstLongKey();
      Spell spell = spells.get(oldest);
      current(oldest, nowMillis);
      if (spell.equals(spells.get(oldest))) {
        return nowMillis - spell.seenAtMillis();
      }
    }
    return 0;
  }

  /** The causes of those that are short, oldest first, as {@link NodeStatus#arrears} has them. */
  LongStream causes() {
    return spells.long2ObjectEntrySet().stream()
        .mapToLong(each -> each.getValue().since() == each.getLongKey() ? each.getLongKey() : 0);
  }

  /** How many short ones it would ask for now, if it could. */
  int shortDue() {
    return Math.min(shortCount(), queue(Urgency.SHORT).due.size() + watchedShortDue());
  }

  int watchedShortDue() {
    return queue(Urgency.SHORT_AND_WATCHED).due.size();
  }

  int shortCount() {
    return spells.size();
  }

  /** How many wait for their turn. */
  int queued() {
    int size = 0;
    for (Queue queue : queues) {
      size += queue.size();
    }
    return size;
  }

  long bytes() {
    return (long) ENTRY_BYTES * (queued() + asked.size() + parked.size() + spells.size())
        + (long) WAKE_ANSWER_BYTES * wakeAnswers.size();
  }

  private Queue queue(Urgency urgency) {
    return queues[urgency.ordinal()];
  }
}
