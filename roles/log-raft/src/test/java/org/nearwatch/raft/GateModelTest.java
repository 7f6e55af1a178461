package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.raft.GateModel.Rules;

/** Random histories of the start gate. {@code -Dgate.histories=N} tries more of them. */
class GateModelTest {
  /** Each of the unsafe rules fails several times in so many. */
  private static final int HISTORIES = Integer.getInteger("gate.histories", 4000);

  @ParameterizedTest
  @CsvSource({"3, 3", "5, 5", "3, 5", "1, 3", "1, 5"})
  void nothingIsLostWhileAMinorityOfTheDisksForgets(int founders, int nodes) {
    int passedWithoutAll = 0;
    for (int seed = 0; seed < HISTORIES; seed++) {
      GateModel model = new GateModel(seed, Rules.REAL, founders, nodes);
      assertThatCode(model::harmAll).as("seed %d: %s", seed, model).doesNotThrowAnyException();
      passedWithoutAll += model.passedWithoutAll;
    }
    assertThat(passedWithoutAll > HISTORIES / 10).isEqualTo(nodes == 5);
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 1", "5, 5, 2", "3, 5, 1", "1, 3, 1"})
  void theLogGoesOnWhateverBecomesOfAMinority(int founders, int nodes, int harmed) {
    for (int seed = 0; seed < HISTORIES; seed++) {
      GateModel model = new GateModel(seed, Rules.REAL, founders, nodes);
      assertThat(model.survivesHarmTo(harmed)).as("seed %d: %s", seed, model).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"THREE_OF_FOUR", "NO_FENCE", "NO_CATCHING_UP", "NO_FLOOR"})
  void aSimplerGateIsUnsafe(Rules rules) {
    assertThatThrownBy(() -> histories(rules, 5).limit(HISTORIES).forEach(GateModel::harmAll))
        .isInstanceOf(PlainRaft.UnsafeException.class);
  }

  @Test
  void soIsOneThatExpectsASoleMemberToNeedTheVoteOfAJoiner() {
    LongStream seeds = LongStream.range(0, HISTORIES);
    assertThatThrownBy(
            () ->
                seeds.forEach(seed -> new GateModel(seed, Rules.SOLE_MEMBERS_ONLY, 1, 3).harmAll()))
        .isInstanceOf(PlainRaft.UnsafeException.class);
  }

  @ParameterizedTest
  @CsvSource({"HASTY_FLOOR, 5, 2", "NO_VOTE_FOR_STRANGERS, 3, 1"})
  void orGetsStuck(Rules rules, int founders, int harmed) {
    Stream<GateModel> many = histories(rules, founders).limit(100_000);
    assertThat(many.allMatch(model -> model.survivesHarmTo(harmed))).isFalse();
  }

  private static Stream<GateModel> histories(Rules rules, int founders) {
    return LongStream.iterate(0, seed -> seed + 1)
        .mapToObj(seed -> new GateModel(seed, rules, founders, 5));
  }
}
