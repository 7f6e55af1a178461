package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Step;

/** Fourteen matchers with a steady load, whose room follows the free space of their disks. */
class FullMatchersTest {
  /** In a minute of the market at full size, each one's room varied by 5% to 12% either way. */
  private static final double WAVER = 0.08;

  private final Rig rig = Rig.settled(14);

  @Test
  void matchersAtNineTenthsOfASteadyRoomComeToRest() {
    assertThat(lateMoves(0.9, 0)).isEmpty();
  }

  @Test
  void matchersAtTwoThirdsOfARoomThatWaversComeToRest() {
    assertThat(lateMoves(2 / 3.0, WAVER)).isEmpty();
  }

  @Test
  void matchersAtNineTenthsOfARoomThatWaversComeToRest() {
    List<Step.AddCopy> moves = lateMoves(0.9, WAVER);

    List<Integer> forMemory =
        moves.stream()
            .filter(move -> move.reason().contains("memory"))
            .map(Step.AddCopy::group)
            .toList();
    // Each of a group's copies may have had one good reason to move.
    assertThat(forMemory.stream().distinct())
        .filteredOn(group -> Collections.frequency(forMemory, group) > rig.plan.copies())
        .as("groups that moved again and again for memory")
        .isEmpty();
    assertThat(moves).hasSizeLessThan(5);
  }

  /** The moves of five minutes, after five in which to settle. */
  private List<Step.AddCopy> lateMoves(double fullness, double waver) {
    double room = rig.matchers().stream().mapToLong(rig::bytes).average().orElseThrow() / fullness;
    Random random = new Random(1);
    for (int second = 0; second < 600; second += 5) {
      if (second == 300) {
        rig.steps.clear();
      }
      for (String name : rig.matchers()) {
        rig.roomOf.put(name, (long) (room * (1 + waver * random.nextDouble(-1, 1))));
      }
      rig.run(5);
    }
    return rig.steps(Step.AddCopy.class);
  }
}
