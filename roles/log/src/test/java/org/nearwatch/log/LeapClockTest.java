package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;

/** The log is forced on twice from the same old state. */
class LeapClockTest {
  private static final Rules RULES = Rules.proposed(Settings.DEFAULTS);
  private static final long NOW_MILLIS = 1_900_000_000_000L;

  @Test
  void aLaterLeapLandsPastAnEarlierOneThatItKnowsNothingOf() {
    assertThat(positionAfterLeap(NOW_MILLIS + 60_000, 0))
        .isGreaterThan(positionAfterLeap(NOW_MILLIS, 0));
  }

  /**
   * With neither, the node cannot tell this leap from the first; see docs/reference/guarantees.md.
   */
  @Test
  void aClockThatWasSetBackNeedsAWitness() {
    long first = positionAfterLeap(NOW_MILLIS, 0);

    assertThat(positionAfterLeap(NOW_MILLIS - 60_000, first)).isGreaterThan(first);
    assertThat(positionAfterLeap(NOW_MILLIS - 60_000, 0)).isLessThan(first);
  }

  private static long positionAfterLeap(long wallMillis, long seen) {
    FeedState state = new FeedState(RULES, 0);
    state.apply(
        new LogPoint(1, state.applied().index() + 1),
        Entry.leap(wallMillis, RULES, seen),
        new FeedState.Effects() {
          @Override
          public WireWriter verdicts(long entryId, int request) {
            return null;
          }

          @Override
          public void tick(Tick tick, WireWriter keyRows, Plan plan) {}
        });
    return state.position();
  }
}
