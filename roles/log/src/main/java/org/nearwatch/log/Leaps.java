package org.nearwatch.log;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;

/**
 * Where positions go on after a restore or a forced recovery. This is part of the {@link Rules}.
 * See journal/leaps-by-the-clock.md.
 */
final class Leaps {
  /** Twice the most that a log has been seen to take, and little enough to last for 139 years. */
  private static final long POSITIONS_A_MILLI = 2048;

  private static final long EPOCH_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /** Under older rules, a forced recovery went to the next multiple of this but one. */
  private static final long OLD_STRIDE = 1L << 40;

  /** 99 days of the clock, and further than eight forced recoveries went under older rules. */
  private static final long STRIDE = 16 * OLD_STRIDE;

  /** How far a history may have gone beyond what a node saw of it: a minute of the clock. */
  private static final long UNSEEN_POSITIONS = 60_000 * POSITIONS_A_MILLI;

  private Leaps() {}

  /**
   * Leaps know nothing of each other, so only the time of day can put them in order: it rises
   * faster than any feed does, and so lies past every history before it. It counts from one stride
   * on, and from further only if a wrong clock has left the feed ahead of that.
   */
  static long target(long position, long nowMillis) {
    long clock = POSITIONS_A_MILLI * Math.max(0, nowMillis - EPOCH_MILLIS);
    return clock + STRIDE * (Math.max(0, position - clock) / STRIDE + 1);
  }

  /** The same, but a node that has seen further shows that the clock is set back. */
  static long targetPast(long seen, long position, long nowMillis) {
    long target = target(position, nowMillis);
    return seen < target ? target : seen + UNSEEN_POSITIONS;
  }

  /**
   * With a store, a leap's own record rebuilds every group. The store and the copies may each have
   * seen different lost writes, and after a restore there are no copies.
   */
  static List<Step> rebuilds(Plan plan) {
    List<Step> steps = new ArrayList<>();
    if (plan.hasStore()) {
      for (Group group : plan.groups().values()) {
        int fresh = plan.nextGroupId() + steps.size();
        steps.add(
            new Step.Rebuild(
                group.id(), fresh, group.matchers(), "the log was restored or forced on"));
      }
    }
    return steps;
  }

  /** Whether a leap from before {@link Rules#leapByClock} was a restore's. */
  static boolean isOldRestored(long target) {
    return target % OLD_STRIDE != 0;
  }

  /** For an entry from before {@link Rules#leapByClock}. */
  static long oldForcedTarget(long position) {
    return (position / OLD_STRIDE + 2) * OLD_STRIDE;
  }

  /** For an entry from before {@link Rules#leapByClock}. */
  static long oldRestoredTarget(long position, long backedUpAtMillis, long nowMillis) {
    return Math.max(
        POSITIONS_A_MILLI * (nowMillis - EPOCH_MILLIS),
        position + POSITIONS_A_MILLI * Math.max(1, nowMillis - backedUpAtMillis));
  }
}
