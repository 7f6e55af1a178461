package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NeverMissesTest {
  private static final int SEEDS = Integer.getInteger("routing.seeds", 300);

  @Test
  void everyCopyThatCountsAsExactHasTheResultsOfABruteForce() {
    long checks = 0;
    long inexactSteps = 0;
    long retirements = 0;
    long withheld = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      PoolModel model = new PoolModel(seed, PoolModel.Bug.NONE);
      try {
        model.run();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
      checks += model.checks;
      inexactSteps += model.inexactSteps;
      retirements += model.retirements;
      withheld += model.withheld;
    }
    assertThat(checks).as("results checked").isGreaterThan(100L * SEEDS);
    assertThat(inexactSteps).as("steps on a summary from the future").isGreaterThan(SEEDS);
    assertThat(retirements).as("copies split or merged").isGreaterThan(SEEDS);
    assertThat(withheld).as("steps in which a box withheld a post").isGreaterThan(10L * SEEDS);
  }

  @Test
  void soHasEveryCopyWhenManyTicksGoWhole() {
    long wholeSteps = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      PoolModel model = new PoolModel(seed, PoolModel.Bug.NONE, seed % 8);
      model.run();
      wholeSteps += model.wholeSteps;
    }
    assertThat(wholeSteps).isGreaterThan(10L * SEEDS);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void withFiltersAndRemovalsEachAlsoHasTheReachesOfACopyThatGetsEverything(
      boolean store, boolean wholeTicks) {
    long withheld = 0;
    long inexactSteps = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      int mostPicks = wholeTicks ? seed % 16 : Integer.MAX_VALUE;
      var model =
          new PoolModel(seed, PoolModel.Bug.NONE, mostPicks, TradingFeed.random(seed, store));
      try {
        model.run();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
      withheld += model.withheld;
      inexactSteps += model.inexactSteps;
    }
    assertThat(inexactSteps).as("steps on a summary from the future").isGreaterThan(SEEDS);
    assertThat(withheld).as("steps in which a box withheld a post").isGreaterThan(10L * SEEDS);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aPlantedBugGivesAWrongResult(PoolModel.Bug bug) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < SEEDS; seed++) {
                new PoolModel(seed, bug).run();
              }
            })
        .hasMessageStartingWith("a wrong result");
  }
}
