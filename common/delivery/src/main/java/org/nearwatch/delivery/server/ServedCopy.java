package org.nearwatch.delivery.server;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.nearwatch.delivery.WarmedMap;
import org.nearwatch.delivery.server.Request.State;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.SubscriptionView;

/** One group's copy on a matcher, with the requests that it serves. */
final class ServedCopy {
  /** Where a copy stood before a step, and when that ended. */
  record Step(long fromTick, long fromPosition, long atMillis) {}

  final int serial;
  final int group;
  final Engine engine;
  final Recalls recalls;

  /** The number of the tick at whose end it stands, or 0 before its first step. */
  long tick;

  long position;

  /** It sends changes only at ticks whose numbers are multiples of this. */
  int stride = 1;

  private final WarmedMap<Request> watched = new WarmedMap<>();
  private final TreeSet<Request> early = new TreeSet<>(Request.BY_FLOOR);

  /** Those that are OWED or FETCHING. */
  private final Set<Request> unanswered = new LinkedHashSet<>();

  /** The SHORT requests whose wait the step that is being reported has ended. */
  private final List<Request> relieved = new ArrayList<>(0);

  private final LongConsumer collect = this::collect;
  private final long[] changed = new long[WarmedMap.AT_A_TIME];
  private Step step = new Step(0, 0, 0);
  private int changedCount;
  private int watchers;

  ServedCopy(int serial, int group, Engine engine, long position, Recalls recalls) {
    this.recalls = recalls;
    this.serial = serial;
    this.group = group;
    this.engine = engine;
    this.position = position;
  }

  int watchers() {
    return watchers;
  }

  /** All that it serves, as they are now. */
  List<Request> requests() {
    List<Request> all = new ArrayList<>(early);
    all.addAll(unanswered);
    for (Request first : watched.values()) {
      for (Request watch = first; watch != null; watch = watch.next) {
        all.add(watch);
      }
    }
    return all;
  }

  void owe(Request request) {
    request.state = State.OWED;
    unanswered.add(request);
  }

  void awaitFloor(Request request) {
    early.add(request);
  }

  void advance(long toTick, long toPosition, long nowMillis) {
    if (toPosition < position) {
      throw new IllegalStateException(
          "group %d went back from %d to %d".formatted(group, position, toPosition));
    }
    step = new Step(tick, position, nowMillis);
    position = toPosition;
    tick = toTick;
    recalls.stepped(tick);
    engine.drainChanged(collect);
    noteChanges();
    relieved.forEach(this::relieve);
    relieved.clear();
    while (!early.isEmpty() && early.first().floor <= position) {
      Request request = early.removeFirst();
      request.gateway.owe(request);
    }
  }

  /** Has a request looked at again, if it is SHORT. */
  void relieve(Request request) {
    if (request.state == State.SHORT) {
      unlink(request);
      request.gateway.owe(request);
    }
  }

  /** Notes that the gateway has a watch's present result, and is to hear of its changes. */
  void keepUp(Request watch) {
    follow(watch, State.CLEAN);
    watch.wasCurrent = true;
    recalls.forget(watch);
  }

  /**
   * Keeps a request until its result is whole. That is watched meanwhile, so its fill goes first.
   */
  void awaitFill(Request request) {
    follow(request, State.SHORT);
    recalls.add(request);
    recalls.preview(request);
  }

  private void follow(Request request, State next) {
    if (request.state != State.DIRTY) {
      unanswered.remove(request);
      link(request);
    }
    request.state = next;
  }

  /** Lets go of a request, whose next state is the caller's to set. */
  void drop(Request request) {
    switch (request.state) {
      case EARLY -> early.remove(request);
      case CLEAN, DIRTY, SHORT -> unlink(request);
      case OWED, FETCHING -> unanswered.remove(request);
      case DONE -> {}
    }
  }

  private void collect(long subscription) {
    changed[changedCount++] = subscription;
    if (changedCount == WarmedMap.AT_A_TIME) {
      noteChanges();
    }
  }

  private void noteChanges() {
    watched.warm(changed, changedCount);
    for (int i = 0; i < changedCount; i++) {
      noteChange(changed[i]);
    }
    changedCount = 0;
  }

  /** A watch that is sent may leave the chain, but still points to the next. */
  private void noteChange(long subscription) {
    for (Request watch = watched.get(subscription); watch != null; watch = watch.next) {
      if (watch.state == State.CLEAN) {
        watch.state = State.DIRTY;
        watch.gateway.changed(watch, step);
      } else if (watch.state == State.SHORT && !isShort(subscription)) {
        relieved.add(watch);
      }
    }
  }

  boolean isShort(long subscription) {
    SubscriptionView view = engine.view(subscription);
    return view != null && view.isShort();
  }

  private void link(Request watch) {
    Request first = watched.put(watch.subscription, watch);
    if (first == null) {
      engine.setWatched(watch.subscription, true);
    } else {
      first.previous = watch;
    }
    watch.previous = null;
    watch.next = first;
    watchers += watch.isRead ? 0 : 1;
  }

  private void unlink(Request watch) {
    if (watch.next != null) {
      watch.next.previous = watch.previous;
    }
    if (watch.previous != null) {
      watch.previous.next = watch.next;
    } else if (watch.next != null) {
      watched.put(watch.subscription, watch.next);
    } else {
      watched.remove(watch.subscription);
      engine.setWatched(watch.subscription, false);
    }
    watchers -= watch.isRead ? 0 : 1;
  }
}
