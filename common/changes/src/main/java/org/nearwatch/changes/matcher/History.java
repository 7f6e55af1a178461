package org.nearwatch.changes.matcher;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Trail;

/** The trails of one copy's latest steps, with none left out. */
final class History {
  /** A page reads all the entries that are newer than its question, at about a nanosecond each. */
  private static final long MAX_BYTES = 16 << 20;

  /** Roughly the heap that a step's own objects take. */
  private static final int STEP_BYTES = 96;

  /** Roughly the heap that the key of a departed subscription takes. */
  private static final int KEY_BYTES = 40;

  /** A step that changed something. It took the copy from {@code start} to {@code end}. */
  record Step(long start, long end, Trail trail) {
    long bytes() {
      return STEP_BYTES + 8L * trail.entries().length + (long) KEY_BYTES * trail.departed().size();
    }
  }

  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private long since;
  private long position;
  private long bytes;

  History(long position) {
    since = position;
    this.position = position;
  }

  /** For a child of a split. The entries of other children's subscriptions do no harm. */
  History copy(Predicate<SubscriptionKey> isOwn) {
    History copy = new History(position);
    for (Step step : steps) {
      List<SubscriptionKey> departed = step.trail.departed().stream().filter(isOwn).toList();
      copy.steps.add(new Step(step.start, step.end, new Trail(step.trail.entries(), departed)));
      copy.bytes += copy.steps.getLast().bytes();
    }
    copy.since = since;
    return copy;
  }

  long since() {
    return since;
  }

  long position() {
    return position;
  }

  long bytes() {
    return bytes;
  }

  void add(long end, Trail trail) {
    if (trail.entries().length > 0) {
      steps.add(new Step(position, end, trail));
      bytes += steps.getLast().bytes();
    }
    position = end;
    while (bytes > MAX_BYTES) {
      forgetThrough(steps.getFirst().end());
    }
  }

  /** Drops the steps that end at or before a position. */
  void forgetThrough(long horizon) {
    while (!steps.isEmpty() && steps.getFirst().end() <= horizon) {
      Step step = steps.removeFirst();
      since = step.end();
      bytes -= step.bytes();
    }
  }

  /** Where its oldest step ends, or the greatest long. */
  long oldest() {
    return steps.isEmpty() ? Long.MAX_VALUE : steps.getFirst().end();
  }

  /** The steps that end after a position, latest first. */
  List<Step> after(long from) {
    List<Step> later = new ArrayList<>();
    for (Step step : steps.reversed()) {
      if (step.end() <= from) {
        break;
      }
      later.add(step);
    }
    return later;
  }

  /** An engine takes a step's posts in any order, so a position inside one cannot be had. */
  boolean knows(long at) {
    if (at < since || at > position) {
      return false;
    }
    List<Step> later = after(at);
    return later.isEmpty() || later.getLast().start() >= at;
  }
}
