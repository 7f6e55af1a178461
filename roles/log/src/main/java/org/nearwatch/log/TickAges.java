package org.nearwatch.log;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.Clocks;

/**
 * Knows how old the stored ticks are, to a step. It goes by the times in the ticks and by {@link
 * LateDates}, so a restart loses nothing, and all nodes find a step to begin at the same tick.
 */
final class TickAges {
  /*
   * Trimming cannot be undone, and one clock may have dated any tick. So a date that runs back makes
   * nothing old, unless what it runs back from is still to come. That may keep too much after a fast
   * clock, so a step is also old once this process has had it for long enough.
   */

  /** By the steady clock, and by the {@link Clocks#bounds} of the hosts. */
  record Now(long steadyMillis, long earliestMillis, long latestMillis) {}

  private static final long UNSEEN = Long.MIN_VALUE;

  private static final class Step {
    final long number;

    /** Later than its number if its ticks were seen to be made after their dates. */
    long madeIn;

    /** Its last tick was here by this time of the steady clock. */
    long seenAtMillis = UNSEEN;

    Step(long number) {
      this.number = number;
      madeIn = number;
    }
  }

  private final long stepMillis;
  private final long oldMillis;

  /** The steady clock waits so much longer, so that sound dates normally decide first. */
  private final long graceMillis;

  /** By the position after which their ticks begin. */
  private final NavigableMap<Long, Step> steps = new TreeMap<>();

  private long oldThrough;

  /** A tick is old at the age of {@code oldMillis}. */
  TickAges(long stepMillis, long oldMillis) {
    this.stepMillis = stepMillis;
    this.oldMillis = oldMillis;
    graceMillis = Math.min(stepMillis, 2 * Clocks.TOLERANCE_MILLIS);
  }

  boolean beginsStep(long wallMillis) {
    return steps.isEmpty() || steps.lastEntry().getValue().number != stepOf(wallMillis);
  }

  /** Takes dates in the order of their ticks. Each stands for all up to the next that is noted. */
  void note(long afterPosition, long wallMillis) {
    if (beginsStep(wallMillis)) {
      steps.put(afterPosition, new Step(stepOf(wallMillis)));
    }
    steps.lastEntry().getValue().seenAtMillis = UNSEEN;
  }

  /** The tick that was noted last has just been made, whatever its date. */
  void witness(long latestMillis) {
    Step last = steps.lastEntry().getValue();
    last.madeIn = Math.max(last.madeIn, stepOf(latestMillis - 2 * Clocks.TOLERANCE_MILLIS));
  }

  /** What {@link #witness} has shown of the ticks after a position. */
  List<LateDates.Late> lateAfter(long start) {
    return steps.entrySet().stream()
        .filter(each -> each.getValue().madeIn > each.getValue().number)
        .map(
            each ->
                new LateDates.Late(
                    Math.max(start, each.getKey()), each.getValue().madeIn * stepMillis))
        .toList();
  }

  /** Takes that back after a restart, once it has the ticks. */
  void recall(LateDates.Late late) {
    var step = steps.floorEntry(late.afterPosition());
    if (step != null) {
      step.getValue().madeIn = Math.max(step.getValue().madeIn, stepOf(late.wallMillis()));
    }
  }

  /** Takes the ticks in {@code (start, end]}, which precede all others, by their newest date. */
  void prepend(long start, long end, long wallMillis) {
    var following = steps.floorEntry(end);
    if (following != null) {
      steps.headMap(end).clear();
      steps.put(end, following.getValue());
    }
    steps.put(start, new Step(stepOf(wallMillis)));
  }

  /** Finds the last step that is old and has another after it. What precedes it is older still. */
  void review(Now now) {
    long firstKept = stepOf(now.earliestMillis() - oldMillis);
    long newest = Long.MIN_VALUE;
    boolean old = false;
    for (var entry : steps.entrySet()) {
      oldThrough = old ? Math.max(oldThrough, entry.getKey()) : oldThrough;
      Step step = entry.getValue();
      step.seenAtMillis = step.seenAtMillis == UNSEEN ? now.steadyMillis() : step.seenAtMillis;
      old =
          (step.madeIn >= newest && step.madeIn < firstKept)
              || now.steadyMillis() - step.seenAtMillis >= oldMillis + graceMillis;
      if (step.madeIn <= stepOf(now.latestMillis())) {
        newest = Math.max(newest, step.madeIn);
      }
    }
  }

  /** The end of that step, or 0. */
  long oldThrough() {
    return oldThrough;
  }

  void forgetBefore(long position) {
    Long first = steps.floorKey(position);
    if (first != null) {
      steps.headMap(first).clear();
    }
  }

  private long stepOf(long wallMillis) {
    return Math.floorDiv(wallMillis, stepMillis);
  }
}
