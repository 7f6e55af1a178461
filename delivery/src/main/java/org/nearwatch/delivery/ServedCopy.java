package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.Request.State;
import org.nearwatch.engine.Engine;

/**
 * One group's copy on a matcher, with the requests that it serves.
 *
 * <p>A change is written out at the step that made it, so the gateway knows the result at the end
 * of every step. In a crowd, or on a congested link, the change is only announced, and the newest
 * state follows when the round ends. That costs one flag a watch however often it changes.
 */
final class ServedCopy {
  /** With no step for this long the feed is resting, and a round may never end by itself. */
  private static final int RESTING_MILLIS = 100;

  private static final int LONGEST_HOLD_MILLIS = 1000;

  final int serial;
  final int group;
  long tick;
  long position;

  /** Where the last step began. */
  long previousPosition;

  private final Engine engine;
  private final Pace pace;
  private final Long2ObjectOpenHashMap<Request> watched = new Long2ObjectOpenHashMap<>();
  private final TreeSet<Request> waiting = new TreeSet<>(Request.BY_FLOOR);
  private final List<Request> held = new ArrayList<>();
  private final LongArrayList changed = new LongArrayList();
  private final LongConsumer noteChange = changed::add;
  private final long[] order = new long[Records.MAX_K];
  private int watchers;
  private long steppedMillis;
  private long heldSinceMillis;

  /** The tick at which even the busiest gateway's held changes were last sent. */
  private long releasedTick;

  private boolean damaged;

  ServedCopy(int serial, int group, Engine engine, long position, long nowMillis) {
    this.serial = serial;
    this.group = group;
    this.engine = engine;
    this.position = position;
    previousPosition = position;
    pace = new Pace(nowMillis);
  }

  int watchers() {
    return watchers;
  }

  /** A body could not be read, so a change went unsent: the position may not be reported again. */
  boolean isDamaged() {
    return damaged;
  }

  void admit(Request request) {
    if (request.floor <= position) {
      request.gateway.enqueue(request);
    } else {
      waiting.add(request);
    }
  }

  /** Gives a request its first answer, and keeps a watch for more. */
  void answer(Request request) {
    int count = engine.result(request.subscription, order);
    if (request.kind != Protocol.READ && count >= 0) {
      link(request);
    }
    send(request, count);
  }

  void drop(Request request) {
    switch (request.state) {
      case WAITING -> waiting.remove(request);
      case LIVE, HELD -> unlink(request);
      case READY, DONE -> {}
    }
    request.state = State.DONE;
  }

  void advance(long toTick, long toPosition, long nowMillis) {
    if (toPosition < position) {
      throw new IllegalStateException(
          "group %d went back from %d to %d".formatted(group, position, toPosition));
    }
    if (toPosition == position) {
      return;
    }
    engine.drainChanged(noteChange);
    pace.step(tick, toTick, nowMillis);
    boolean endsRound = !Pace.isOneRound(tick, toTick, pace.level(/* pressure= */ 0));
    previousPosition = position;
    position = toPosition;
    tick = toTick;
    steppedMillis = nowMillis;
    for (int i = 0; i < changed.size(); i++) {
      report(changed.getLong(i));
    }
    changed.clear();
    if (endsRound) {
      release(nowMillis, /* overdue= */ false);
    }
    while (!waiting.isEmpty() && waiting.first().floor <= position) {
      Request request = waiting.removeFirst();
      request.gateway.enqueue(request);
    }
  }

  /** Sends held changes whose round has stalled. */
  void releaseIfOverdue(long nowMillis) {
    if (nowMillis - steppedMillis >= RESTING_MILLIS
        || nowMillis - heldSinceMillis >= LONGEST_HOLD_MILLIS) {
      release(nowMillis, /* overdue= */ true);
    }
  }

  private void report(long subscription) {
    boolean fetched = false;
    int count = 0;
    for (Request watch = watched.get(subscription), next; watch != null; watch = next) {
      next = watch.next;
      pace.countChange(watch);
      if (watch.state == State.HELD) {
        continue;
      }
      if (watch.gateway.isCongested() || (hasHadItsTurn(watch) && pace.isInCrowd(watch))) {
        hold(watch);
        continue;
      }
      if (!fetched) {
        count = engine.result(subscription, order);
        fetched = true;
      }
      send(watch, count);
    }
  }

  private boolean hasHadItsTurn(Request watch) {
    return Pace.isOneRound(watch.sentTick, tick, pace.level(watch.gateway.pressure()));
  }

  private void hold(Request watch) {
    if (held.isEmpty()) {
      heldSinceMillis = steppedMillis;
    }
    watch.state = State.HELD;
    held.add(watch);
    watch.gateway.frame.hold(watch);
  }

  private void release(long nowMillis, boolean overdue) {
    int kept = 0;
    for (int i = 0; i < held.size(); i++) {
      Request watch = held.get(i);
      if (watch.state != State.HELD) {
        continue;
      }
      if (!overdue && hasHadItsTurn(watch)) {
        held.set(kept++, watch);
      } else if (watch.gateway.isCongested()) {
        watch.gateway.owe(watch);
      } else {
        release(watch);
      }
    }
    held.subList(kept, held.size()).clear();
    if (overdue || !Pace.isOneRound(releasedTick, tick, pace.level(Pressure.MOST))) {
      releasedTick = tick;
      heldSinceMillis = nowMillis;
    }
  }

  /** Sends the present result of a held watch. */
  void release(Request watch) {
    watch.state = State.LIVE;
    send(watch, engine.result(watch.subscription, order));
  }

  private void send(Request request, int count) {
    FrameWriter frame = request.gateway.frame;
    if (count < 0) {
      frame.gone(request);
    } else if (!frame.result(request, order, count)) {
      damaged = true;
      return;
    }
    if (count < 0 || request.kind == Protocol.READ) {
      request.gateway.forget(request);
    } else if (request.kind == Protocol.WATCH) {
      request.known = position;
    }
    request.sentTick = tick;
  }

  private void link(Request watch) {
    Request first = watched.put(watch.subscription, watch);
    if (first == null) {
      engine.setWatched(watch.subscription, true);
    } else {
      first.previous = watch;
    }
    watch.next = first;
    watch.state = State.LIVE;
    watchers++;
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
    watchers--;
  }
}
