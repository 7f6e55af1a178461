package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Like {@link ChangesTest}, while posts come and go. It takes the same properties. */
class StoreChangesTest {
  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noAlertIsLostToARemovalOrAWait(long seed) {
    assertThat(ChangesTest.follow(seed, Offering.STORE))
        .containsKeys("changes: NEW", "changes: EDITED", "changes: MOVED_UP");
  }
}
