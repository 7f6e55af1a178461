package org.nearwatch.matcher.sleep;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.SubscriptionView;

/**
 * Finds the subscriptions of one lazy copy that are to be kept, and those that are to sleep. It
 * hears of newcomers and new watches at once, and finds the rest by a <em>round</em> of all.
 */
final class SleepCandidates {
  /**
   * Positions that divide subscriptions by their ages.
   *
   * @param stale one that is watched, and was last used by here, needs a keep
   * @param idle one that is not watched, and was last used by here, may sleep
   * @param settled but only if it was made or revised by here
   */
  record Ages(long stale, long idle, long settled) {
    boolean needsKeep(SubscriptionView view) {
      return isAwake(view) && view.usedAt() <= stale;
    }

    boolean maySleep(SubscriptionView view) {
      return isAwake(view) && !view.isWatched() && view.usedAt() <= idle;
    }

    private static boolean isAwake(SubscriptionView view) {
      return view.hasSpares() && !view.isAsleep();
    }
  }

  private record Arrivals(long atMillis, LongList subscriptions) {}

  private final Engine engine;
  private final long graceMillis;
  private final ArrayDeque<Arrivals> arrivals = new ArrayDeque<>();
  private final LongArrayFIFOQueue toKeep = new LongArrayFIFOQueue();
  private final LongArrayFIFOQueue toSleep = new LongArrayFIFOQueue();
  long roundAtMillis;
  long rollsAtMillis;

  /** Its first round waits until watchers have come, and the other copies have told of theirs. */
  SleepCandidates(Engine engine, long nowMillis, long graceMillis) {
    this.engine = engine;
    this.graceMillis = graceMillis;
    roundAtMillis = nowMillis + graceMillis;
    rollsAtMillis = nowMillis;
  }

  /** Only the group's source puts any to sleep. */
  void hear(long nowMillis, boolean isSource) {
    engine.usage().takeWatched().forEach((long each) -> toKeep.enqueue(each));
    arrivals.add(new Arrivals(nowMillis, engine.usage().takeArrived()));
    while (arrivals.getFirst().atMillis() < nowMillis - graceMillis) {
      arrivals.removeFirst().subscriptions().forEach((long each) -> toSleep.enqueue(each));
    }
    if (!isSource) {
      toSleep.clear();
    }
  }

  void goRound(Ages ages, boolean isSource) {
    boolean wantsSleepers = isSource && toSleep.size() < engine.size();
    engine.forEachAwake(
        view -> {
          if (view.isWatched() && ages.needsKeep(view)) {
            toKeep.enqueue(view.position());
          } else if (wantsSleepers && ages.maySleep(view) && view.version() <= ages.settled()) {
            toSleep.enqueue(view.position());
          }
        });
  }

  int waiting() {
    return toKeep.size() + toSleep.size();
  }

  long[] takeKept(Ages ages, int most) {
    return take(toKeep, ages::needsKeep, most);
  }

  long[] takeSleepy(Ages ages, int most) {
    return take(toSleep, ages::maySleep, most);
  }

  private long[] take(LongArrayFIFOQueue queue, Predicate<SubscriptionView> isDue, int most) {
    LongList taken = new LongArrayList();
    while (taken.size() < most && !queue.isEmpty()) {
      SubscriptionView view = engine.view(queue.dequeueLong());
      if (view != null && isDue.test(view)) {
        taken.add(view.position());
      }
    }
    return taken.toLongArray();
  }
}
