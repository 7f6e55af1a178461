package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.KnownBug;

/** The log is forced on twice from the same old state, and no node that saw the first leap runs. */
class LeapClockTest {
  private static final Rules RULES = Rules.proposed(Settings.DEFAULTS);
  private static final long NOW_MILLIS = 1_900_000_000_000L;

  @Test
  @KnownBug(
      value =
          "a leap on a machine whose clock is set back lands below one that no running node has"
              + " seen",
      failsWith = "354099762364417L to be greater than")
  void aLeapLandsPastAnEarlierOneThoughTheClockWasSetBack() {
    long first = positionAfterLeap(NOW_MILLIS);
    assertThat(positionAfterLeap(NOW_MILLIS + 60_000)).isGreaterThan(first);

    assertThat(positionAfterLeap(NOW_MILLIS - 60_000)).isGreaterThan(first);
  }

  private static long positionAfterLeap(long wallMillis) {
    FeedState state = new FeedState(RULES, 0);
    state.apply(
        new LogPoint(1, state.applied().index() + 1),
        Entry.leap(wallMillis, RULES, 0),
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
