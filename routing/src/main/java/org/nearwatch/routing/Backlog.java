package org.nearwatch.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The deliveries that a matcher has yet to apply, cut into steps. The router's window bounds it.
 *
 * <p>A step takes several ticks when it can, and ends on the <em>roundest</em> tick number within
 * reach: the one with the most trailing zeros. So it never passes over a tick rounder than its end.
 * Copies that are at most 2^j ticks behind all stop at every multiple of 2^j, whatever their pace,
 * and the gateway finds positions at which it knows every result.
 */
final class Backlog {
  static final int MAX_STEP_TICKS = 32;

  /** Consecutive deliveries for the same routes. */
  private final List<ArrayDeque<Delivery>> runs = new ArrayList<>();

  void add(Delivery delivery) {
    for (ArrayDeque<Delivery> run : runs.reversed()) {
      Delivery last = run.getLast();
      if (last.end == delivery.from && Arrays.equals(last.handles, delivery.handles)) {
        run.add(delivery);
        return;
      }
    }
    runs.add(new ArrayDeque<>(List.of(delivery)));
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Whether more is waiting than one step can take. */
  boolean isLong() {
    return runs.stream().anyMatch(run -> run.size() > MAX_STEP_TICKS);
  }

  /** The first delivery of each run that can be applied now, in order of arrival. */
  List<Delivery> heads(Predicate<Delivery> isNext) {
    return runs.stream().map(ArrayDeque::getFirst).filter(isNext).toList();
  }

  /** Removes one step's deliveries: {@code head}, and more if they fit in {@code maxPicks}. */
  List<Delivery> take(Delivery head, int maxPicks) {
    ArrayDeque<Delivery> run =
        runs.stream().filter(each -> each.getFirst().equals(head)).findFirst().orElseThrow();
    int length = 0;
    int roundest = -1;
    int seen = 0;
    long picks = 0;
    for (Delivery delivery : run) {
      picks += delivery.pickCount();
      if (++seen > 1 && (seen > MAX_STEP_TICKS || picks > maxPicks)) {
        break;
      }
      if (Long.numberOfTrailingZeros(delivery.tick) > roundest) {
        roundest = Long.numberOfTrailingZeros(delivery.tick);
        length = seen;
      }
      if (!delivery.retirements.isEmpty()) {
        break;
      }
    }
    List<Delivery> step = new ArrayList<>(length);
    while (step.size() < length) {
      step.add(run.removeFirst());
    }
    runs.removeIf(ArrayDeque::isEmpty);
    return step;
  }
}
