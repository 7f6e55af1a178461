package org.nearwatch.matcher.saving;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.matcher.copy.Copy;

/**
 * Says whose turn it is to be checkpointed. Each copy has one turn in a period, at a <em>phase</em>
 * of its own. A group's copies have opposite phases, so one of them is never more than half a
 * period from its checkpoint, and that is all that readers wait for when every matcher restarts.
 *
 * <p>A period is measured in time, in positions or in stored bytes, whichever passes fastest. All
 * matchers share the first two of those clocks, so they need not tell each other their phases.
 */
final class Turns {
  /** A faster feed than this in a period brings checkpoints forward, to bound a replay. */
  private static final long PERIOD_POSITIONS = 8_000_000;

  /**
   * Among more matchers each replays an ever smaller part of the feed, so a period may hold that
   * many more positions.
   */
  private static final int MATCHERS_A_PERIOD = 75;

  /**
   * What a position takes in the feed, roughly. A period also ends once its feed is as large as all
   * matchers' checkpoints, so a small cluster does not replay many times its own state. See
   * journal/restart-by-processor-time.md.
   */
  private static final int BYTES_A_POSITION = 128;

  /** So many are replayed in a moment, which is not worth a sync for each copy. */
  private static final long LEAST_PERIOD_POSITIONS = 1 << 17;

  /** Spreads any run of group ids evenly over a period. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** Turns that have been missed are made up at this many times the usual pace. */
  private static final int HASTE = 2;

  /** Makes up for close phases, a slow write or a late timer, but not for a stall all at once. */
  private static final int MOST_SAVED = 8;

  private final String self;
  private final long periodMillis;
  private final LongSupplier checkpointBytes;

  /** When each copy last stood at its checkpoint, by the wall clock. */
  private Map<Copy, Long> savedAtMillis = Map.of();

  private long countedAtVersion = -1;
  private int matchers;
  private double allowed;
  private long pacedAtMillis;
  private long pacedAtPosition;
  private long pacedAtBytes;

  /** What one clock has shown since a copy's checkpoint. */
  private record Span(long from, long to, long period) {
    /** The wall clock may be set back. */
    double periods() {
      return (double) Math.abs(to - from) / (double) period;
    }

    boolean passes(double phase) {
      long offset = (long) (phase * (double) period);
      return Math.floorDiv(from - offset, period) != Math.floorDiv(to - offset, period);
    }
  }

  Turns(String self, long periodMillis, LongSupplier checkpointBytes) {
    this.checkpointBytes = checkpointBytes;
    this.self = self;
    this.periodMillis = periodMillis;
  }

  /**
   * Takes the turn of one of the running copies, if any is due.
   *
   * @param stored how many bytes of bodies the matcher has ever stored
   */
  @Nullable Copy next(List<Copy> running, Plan plan, long now, long stored, long periodBytes) {
    long position = running.stream().mapToLong(copy -> copy.position).max().orElse(0);
    long periodPositions = periodPositions(plan);
    Span paced =
        longest(
            new Span(pacedAtMillis, now, periodMillis),
            new Span(pacedAtPosition, position, periodPositions),
            new Span(pacedAtBytes, stored, periodBytes));
    allowed = Math.min(allowed + HASTE * running.size() * paced.periods(), MOST_SAVED);
    pacedAtMillis = now;
    pacedAtPosition = position;
    pacedAtBytes = stored;

    Map<Copy, Long> before = savedAtMillis;
    savedAtMillis = new HashMap<>();
    Copy oldest = null;
    for (Copy copy : running) {
      if (copy.position > copy.durablePosition) {
        long since = before.getOrDefault(copy, now);
        savedAtMillis.put(copy, since);
        Span unsaved =
            longest(
                new Span(since, now, periodMillis),
                new Span(copy.durablePosition, copy.position, periodPositions),
                new Span(copy.storedAtBasis, stored, periodBytes));
        if (unsaved.passes(phase(copy, plan))
            && (oldest == null || copy.durablePosition < oldest.durablePosition)) {
          oldest = copy;
        }
      }
    }
    if (oldest == null || allowed < 1) {
      return null;
    }
    allowed--;
    savedAtMillis.put(oldest, now);
    return oldest;
  }

  /** It changes in whole steps, since each change shifts every phase. */
  private long periodPositions(Plan plan) {
    if (plan.version() != countedAtVersion) {
      countedAtVersion = plan.version();
      matchers = plan.withRole(Role.MATCHER).size();
    }
    return Math.clamp(
        2 * Long.highestOneBit(matchers * checkpointBytes.getAsLong() / BYTES_A_POSITION),
        LEAST_PERIOD_POSITIONS,
        PERIOD_POSITIONS * Math.max(1, matchers / MATCHERS_A_PERIOD));
  }

  private static Span longest(Span... spans) {
    return Collections.max(List.of(spans), Comparator.comparingDouble(Span::periods));
  }

  private double phase(Copy copy, Plan plan) {
    Group group = plan.groups().get(copy.group);
    int seat = group == null ? 0 : group.matchers().indexOf(self);
    return (copy.group * GOLDEN_RATIO + (double) seat / plan.copies()) % 1;
  }
}
