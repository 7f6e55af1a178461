package org.nearwatch.gateway.share;

import java.util.ArrayDeque;

/**
 * Times the part of the feed that is not matched yet. It goes by positions alone, so it needs no
 * bill and no price, and all gateways see the same queue, whoever filled it.
 */
final class FeedQueue {
  /** A longer wait, while writes are being matched, shows that some node has no time to spare. */
  static final long LONGEST_WAY_MILLIS = 500;

  private static final long TIMED_MILLIS = 2000;

  private record Mark(long atMillis, long position) {}

  /** Where the feed ended, at each review within the longest way. */
  private final ArrayDeque<Mark> ends = new ArrayDeque<>();

  /** The last steps, which were either all late or all in time. */
  private final ArrayDeque<Mark> steps = new ArrayDeque<>();

  private long matched;
  private long end;

  /** The position that should have been matched by now. */
  private long due;

  private boolean isLate;
  private long restMillis;
  private double millisEach;

  void review(long matchedNow, long endNow, long nowMillis) {
    ends.add(new Mark(nowMillis, endNow));
    while (nowMillis - ends.getFirst().atMillis() >= LONGEST_WAY_MILLIS) {
      due = ends.removeFirst().position();
    }
    restMillis = steps.isEmpty() ? 0 : nowMillis - steps.getLast().atMillis();
    if (matchedNow != matched) {
      step(new Mark(nowMillis, matchedNow));
    }
    end = endNow;
  }

  private void step(Mark step) {
    if (step.position() < matched || (!isLate && restMillis >= LONGEST_WAY_MILLIS)) {
      steps.clear();
      millisEach = 0;
    }
    if (isLate != (step.position() < due)) {
      isLate = !isLate;
      steps.clear();
    }
    matched = step.position();
    restMillis = 0;
    while (steps.size() > 1 && step.atMillis() - steps.getFirst().atMillis() > TIMED_MILLIS) {
      steps.removeFirst();
    }
    if (!steps.isEmpty()) {
      Mark first = steps.getFirst();
      millisEach =
          (double) (step.atMillis() - first.atMillis()) / (double) (matched - first.position());
    }
    steps.add(step);
  }

  /** In positions. */
  long length() {
    return end - matched;
  }

  /** What a position has lately taken. Only while it {@link #isFull} could it take no less. */
  double millisEach() {
    return millisEach;
  }

  /** Whether the nodes work, and writes wait for them all the same. */
  boolean isFull() {
    return isLate && steps.size() > 1;
  }

  /**
   * How many positions it may have. A fault is no reason to refuse writes, so one that has stopped
   * dead has no limit, and one that was full grows at its last speed.
   *
   * @param allowedMillis the time that they may take
   */
  double mostPositions(double allowedMillis) {
    return isFull() || restMillis < LONGEST_WAY_MILLIS
        ? (allowedMillis + (double) restMillis) / millisEach
        : Double.POSITIVE_INFINITY;
  }
}
