package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;

/** The survivor led in run 1. Its checkpoint is at 10, and its entries end at 20, 30 and 40. */
class UncommittedTailTest {
  private static final Runs OWN = Runs.NONE.with(1, 0);
  private static final History DEPOSED_AT_20 = new History(OWN.with(2, 20), List.of(), 25);

  private final List<FeedSpan> steps =
      new ArrayList<>(List.of(step(10), step(20), step(30), step(40)));

  @Test
  void theLogEndsWhereAnotherLeaderBegan() {
    assertThat(cut(new History(OWN, List.of(), 20), DEPOSED_AT_20)).contains(20L);
  }

  @Test
  void aStoreThatIsBehindOrAheadProvesNothing() {
    assertThat(cut(new History(OWN, List.of(), 10), new History(OWN.with(2, 40), List.of(), 90)))
        .isEmpty();
  }

  @Test
  void whatAnyCopyHasSeenStays() {
    assertThat(cut(DEPOSED_AT_20, new History(OWN, List.of(), 30))).isEmpty();
  }

  @Test
  void aCopyOfAnotherHistoryIsNotHeard() {
    assertThat(cut(new History(OWN.with(2, 5), List.of(), 25))).isEmpty();
    assertThat(cut(new History(OWN.with(2, 20), List.of(new Losses.Gap(25, 1000)), 1000)))
        .isEmpty();
  }

  @Test
  void whatAnEarlierRecoveryHasCommittedStays() {
    steps.add(new FeedSpan(new LogPoint(9, 50), OWN, List.of(new Losses.Gap(40, 1000)), 1000));
    assertThat(cut(DEPOSED_AT_20)).isEmpty();
  }

  private Optional<Long> cut(History... seen) {
    return UncommittedTail.cut(steps, List.of(seen)).map(FeedSpan::end);
  }

  private static FeedSpan step(long end) {
    return new FeedSpan(new LogPoint(1, end), OWN, List.of(), end);
  }
}
