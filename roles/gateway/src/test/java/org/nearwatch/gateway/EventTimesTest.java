package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.FormatLevel;

class EventTimesTest {
  @Test
  void onlyAnEventThatIsHeardAsItHappensHasATime() {
    Plan first = withEventsAt(5);
    Plan second = withEventsAt(5, 9);
    var times = new EventTimes();
    times.follow(first, 1000);
    times.follow(second, 2000);
    times.follow(withEventsAt(5, 9, 12), 3000);
    assertThat(times.byPosition())
        .containsOnly(
            entry(9L, Instant.ofEpochMilli(2000)), entry(12L, Instant.ofEpochMilli(3000)));
  }

  private static Plan withEventsAt(long... positions) {
    Plan empty = Plan.EMPTY;
    List<Plan.Event> events =
        Arrays.stream(positions).mapToObj(at -> new Plan.Event(at, "move", "load")).toList();
    return new Plan(
        empty.version(),
        positions[positions.length - 1],
        empty.lanes(),
        empty.annex(),
        empty.groups(),
        empty.members(),
        empty.nextGroupId(),
        empty.copies(),
        empty.paused(),
        empty.planner(),
        empty.moves(),
        events,
        empty.losses(),
        List.of(),
        FormatLevel.FIRST,
        0,
        false,
        0);
  }
}
