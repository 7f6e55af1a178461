package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Step;

class AnnexingTest {
  /** Deals so many blocks into the lanes in turn, each from the place of some block at home. */
  private static void surge(Rig rig, int count, IntUnaryOperator placeOfTurn) {
    for (int turn = 0; turn < count; turn++) {
      rig.deal(placeOfTurn.applyAsInt(turn), 1 + turn % (rig.plan.lanes().size() - 1));
    }
    rig.crowding = true;
    rig.run(10);
    rig.crowding = false;
  }

  private static void awaitSorted(Rig rig) {
    rig.await(
        240,
        "a sorted annex",
        () ->
            rig.dealt.stream()
                    .allMatch(
                        key ->
                            rig.plan.annex() != null && key.position() < rig.plan.annex().before())
                && Annexing.isSorted(rig.plan.annex()));
    Map<Integer, Set<Integer>> groupsAtPlace = new HashMap<>();
    rig.dealt.forEach(
        key ->
            groupsAtPlace
                .computeIfAbsent(key.lonE7(), _ -> new HashSet<>())
                .add(rig.plan.locate(key).id()));
    assertThat(groupsAtPlace.values()).allMatch(groups -> groups.size() == 1);
    assertThat(rig.plan.groups().values()).allMatch(group -> rig.size(group) <= 120_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 12, 60})
  void crowdsInFiveTownsAreSortedAndTheLanesAreFreeForTheNext(int matchers) {
    Rig rig = Rig.settled(matchers);

    surge(rig, 3000, turn -> turn % 5 * 150 + turn / 5 % 41);
    awaitSorted(rig);
    surge(rig, 1000, turn -> 100 + turn % 41);
    awaitSorted(rig);

    rig.run(300);
    rig.steps.clear();
    rig.run(300);
    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
    assertThat(rig.imbalance()).isLessThan(1.25);
  }

  @Test
  void aPlannerThatTakesOverFinishesTheSorting() {
    Rig rig = Rig.settled(12);
    surge(rig, 3000, turn -> turn / 7);
    rig.await(120, "a merge", () -> !rig.steps(Step.MergeGroups.class).isEmpty());

    rig.down.add("p0");

    awaitSorted(rig);
  }

  @Test
  void crowdsThatAreStillWatchingAreSortedInSmallStepsAndFewAtOnce() {
    Rig rig = new Rig(30, 30, 6);
    IntStream.range(0, 8).forEach(i -> rig.join("g" + i, Role.GATEWAY, "g" + i));
    rig.loadOfBlock = _ -> 0.25 / 200;
    rig.run(60);
    rig.watching = true;

    surge(rig, 3000, turn -> turn / 15 % 5 * 150 + turn / 75);
    awaitSorted(rig);

    assertThat(rig.mostPausedByAStep).as("no more than a lane had").isLessThanOrEqualTo(20_000);
    assertThat(rig.mostPausedAtOnce).isLessThanOrEqualTo(100_000);
  }

  @Test
  void aPlannerThatTakesOverFinishesTheClosing() {
    Rig rig = Rig.settled(12);
    rig.watching = true;
    surge(rig, 600, turn -> turn / 7);
    rig.await(120, "a split", () -> !rig.steps(Step.SplitGroup.class).isEmpty());
    assertThat(rig.plan.annex()).isNull();

    rig.down.add("p0");

    awaitSorted(rig);
  }

  @Test
  void lanesAreLeftAloneUntilTheyAreSentMuch() {
    Rig rig = Rig.settled(12);
    rig.watching = true;
    rig.receipts = group -> rig.watched(group) > 0 ? 1 : 10;
    surge(rig, 600, turn -> turn / 7);
    rig.run(300);
    assertThat(rig.steps).isEmpty();

    rig.receipts = group -> rig.watched(group) > 0 ? 100 : 10;

    awaitSorted(rig);
  }

  @Test
  void aHandfulInTheLanesIsLeftThere() {
    Rig rig = Rig.settled(12);
    surge(rig, 5, turn -> turn);

    rig.run(300);

    assertThat(rig.steps).isEmpty();
  }
}
