package org.nearwatch.changes.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Plan.RejectedException;
import org.nearwatch.delivery.CopyDirectory;
import org.nearwatch.testkit.KnownBug;

class ChangeStreamTest {
  /** A step of a slow reader's rig takes 16 KB of history, and so do a group's results. */
  private static final int MANY = 1000;

  private static final int HALF_A_SECOND_OF_HISTORY = 160_000;
  private static final int TOO_LITTLE_FOR_THE_RESULTS = 30_000;

  private static Rig small() throws RejectedException {
    var rig = new Rig(3, 1 << 20);
    rig.awaitProgress(rig.end + 20);
    return rig;
  }

  private static Rig resting() throws RejectedException {
    Rig rig = small();
    rig.posting = false;
    rig.awaitProgress(rig.end);
    assertThat(rig.progressIn(9000)).isEqualTo(4);
    return rig;
  }

  /** A round has some 36 pages. */
  private static Rig slow(int historyBytes) throws RejectedException {
    var rig = new Rig(MANY, historyBytes);
    rig.pageMillis = 200;
    rig.world.runFor(3000);
    return rig;
  }

  @Test
  void aStreamPastTheLimitIsToldThatTheGatewayIsBusy() throws RejectedException {
    Rig rig = small();

    for (int i = 0; i < 5; i++) {
      rig.open();
    }

    assertThat(rig.busy).containsExactly("this gateway has its limit of 5 streams of changes");
  }

  @Test
  void aStreamGoesOnWhileTheDirectoryHearsNothing() throws RejectedException {
    Rig rig = small();

    var heard = IntStream.rangeClosed(0, 3).mapToObj(rig.directory::copiesOf).toList();
    rig.directory = heard::get;

    rig.awaitProgress(rig.end + 100);
  }

  @Test
  void noProgressPassesAGroupThatTheDirectoryLacks() throws RejectedException {
    Rig rig = resting();
    CopyDirectory whole = rig.directory;
    long rested = rig.end;

    rig.directory = group -> group == 2 ? List.of() : whole.copiesOf(group);
    rig.posting = true;
    assertThat(rig.progressIn(10_000)).isZero();
    assertThat(rig.matchers)
        .map(each -> each.hasSentAfter(rested))
        .containsExactly(true, false, true);

    rig.directory = whole;
    rig.awaitProgress(rig.end);
  }

  @Test
  void progressIsRepeatedOnlyWhileTheLogSaysThatTheFeedRests() throws RejectedException {
    Rig rig = resting();

    rig.logAnswers = false;
    assertThat(rig.progressIn(20_000)).isZero();

    rig.logAnswers = true;
    assertThat(rig.progressIn(3000)).isPositive();
  }

  @Test
  void progressIsRepeatedAtRestHoweverSeldomChangesAreWanted() throws RejectedException {
    Rig rig = resting();
    rig.stream.close();
    rig.open(60_000);
    rig.world.await("its first progress", 5000, () -> rig.progressIn(10) > 0);

    assertThat(rig.progressIn(9000)).isEqualTo(4);

    rig.posting = true;
    rig.world.runFor(100);
    assertThat(rig.progressIn(30_000)).as("while changes are merged").isZero();

    rig.posting = false;
    assertThat(rig.progressIn(2500)).as("once the writes have stopped").isOne();
    assertThat(rig.progress.getLast()).isEqualTo(rig.end);
    assertThat(rig.progressIn(8000)).isEqualTo(4);
  }

  @Test
  void progressIsNotRepeatedWhileAGroupHasNoCopy() throws RejectedException {
    Rig rig = resting();

    rig.world.node(rig.matchers.getFirst().address).kill();
    rig.world.runFor(2000);

    assertThat(rig.progressIn(20_000)).isZero();
  }

  @Test
  void aCopyThatStandsStillHoldsBackOnlyItsOwnChangesAndTheProgress() throws RejectedException {
    Rig rig = small();
    rig.matchers.getFirst().stalled = true;
    rig.world.runFor(3000);

    for (int i = 0; i < 5; i++) {
      long end = rig.end;
      assertThat(rig.progressIn(2500)).isZero();
      assertThat(rig.matchers.subList(1, 3)).allMatch(matcher -> matcher.hasSentAfter(end));
    }

    rig.matchers.getFirst().stalled = false;
    rig.awaitProgress(rig.end);
  }

  @Test
  void aStreamThatWaitsForThePlanCountsAsLate() throws RejectedException {
    Rig rig = small();
    assertThat(rig.worstLagMillisIn(10_000)).isLessThan(1000);

    rig.planLagTicks = 1500 / Rig.TICK_MILLIS;
    assertThat(rig.worstLagMillisIn(10_000)).isGreaterThan(2000);

    rig.planLagTicks = 0;
    rig.awaitProgress(rig.end);
    assertThat(rig.worstLagMillisIn(10_000)).isLessThan(1000);
  }

  @Test
  void aStreamThatMergesChangesDoesNotCountAsLate() throws RejectedException {
    Rig rig = small();
    rig.stream.close();
    rig.open(20_000);

    assertThat(rig.worstLagMillisIn(50_000)).isLessThan(1000);
  }

  @Test
  void aSlowReadersStreamDoesNotCountAsLate() throws RejectedException {
    Rig rig = slow(HALF_A_SECOND_OF_HISTORY);
    assertThat(rig.worstLagMillisIn(20_000)).isLessThan(1000);

    rig.pageMillis = 0;
    assertThat(rig.worstLagMillisIn(5000)).isLessThan(1000);
  }

  /** Positions never fall, so a copy that was left behind could never show a change again. */
  @Test
  void aCopyThatStaysLateAfterAStallIsWaitedFor() throws RejectedException {
    Rig rig = small();

    rig.matchers.getFirst().lagTicks = 5000 / Rig.TICK_MILLIS;
    rig.world.runFor(15_000);

    assertThat(rig.progressIn(10_000)).isGreaterThan(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderWhoseRoundsOutlastTheHistoryGetsProgress(boolean cold) throws RejectedException {
    Rig rig = slow(HALF_A_SECOND_OF_HISTORY);
    rig.cold = cold;

    rig.awaitProgress(rig.end);
    rig.awaitProgress(rig.end);
  }

  @Test
  void aReaderWhoseRoundsNeverEndGetsEveryGroupAndAPositionToResumeFrom() throws RejectedException {
    Rig rig = slow(TOO_LITTLE_FOR_THE_RESULTS);
    long end = rig.end;

    rig.world.await("a later position", 120_000, () -> rig.stream.known() > end);

    assertThat(rig.matchers).allMatch(matcher -> matcher.hasSentAfter(rig.stream.known() - 1));
  }

  /** Its results were read at later aims, where a lost post may have pushed out an unsent match. */
  @Test
  void aPositionFromAnUnfinishedRoundIsNotTrustedAfterALoss() throws RejectedException {
    Rig rig = slow(TOO_LITTLE_FOR_THE_RESULTS);
    long end = rig.end;
    rig.world.await("a later position", 120_000, () -> rig.stream.known() > end);

    assertThat(rig.resumesAfterALoss(rig.stream.known())).isZero();
  }

  @Test
  void aProgressFromBeforeALossIsStillTrusted() throws RejectedException {
    Rig rig = small();
    rig.world.runFor(200);
    long progress = rig.progress.getLast();

    assertThat(rig.resumesAfterALoss(progress)).isEqualTo(progress);
  }

  @Test
  @KnownBug(
      value =
          "a slow reader gets no progress if the results that change in a round fill the history",
      failsWith = "simulated ms for a progress at")
  void aSlowReaderGetsProgressHoweverManyResultsChange() throws RejectedException {
    Rig rig = slow(TOO_LITTLE_FOR_THE_RESULTS);

    rig.awaitProgress(rig.end);
  }
}
