package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds beyond the quick share that have found a bug. */
class HardSeedsTest {
  @ParameterizedTest(name = "{0} {1}")
  @CsvSource({
    "PLAIN, 543",
    "PLAIN, 1617",
    "PLAIN, 4317",
    "PLAIN, 5921",
    "PLAIN, 7196",
    "PLAIN, 7941",
    "STORE, 1644"
  })
  void everyPromiseHolds(Offering offering, long seed) {
    assertThatCode(new Simulation(seed, offering)::run).doesNotThrowAnyException();
  }
}
