package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.engine.Retrospect.Life;

/** Two places, a reader that has the result as of 100, and a copy that knows nothing at 200. */
class RetrospectTest {
  private static final long LIVE = Long.MAX_VALUE;

  private static Life post(long position, double rank, long removedAt) {
    return new Life(position, rank, 0, removedAt);
  }

  private static DatedResult resolve(boolean isWhole, Life... lives) {
    byte[] subscribe =
        Records.subscribe(0, 0, 2, new byte[] {'a'}, SubscribeFacts.plain(1, true, 1), new byte[0]);
    return new Retrospect(1, subscribe, 1, 100, 200, new DatedResult(List.of(), 50, true))
        .resolve(List.of(lives), isWhole);
  }

  private static List<Long> news(DatedResult result) {
    return result.matches().stream()
        .filter(match -> match.entered() > 100)
        .map(RankedMatch::post)
        .toList();
  }

  @Test
  void whatComesAndGoesFurtherOutIsNoChange() {
    DatedResult result = resolve(true, post(30, 3, 150), post(20, 2, LIVE), post(10, 1, LIVE));

    assertThat(result.matches()).map(RankedMatch::post).containsExactly(10L, 20L);
    assertThat(result.changedAt()).isEqualTo(100);
  }

  @Test
  void aMatchStaysIfANearerOneLeavesBeforeTheNextComes() {
    assertThat(news(resolve(true, post(10, 1, 120), post(130, 2, LIVE), post(30, 3, LIVE))))
        .containsExactly(130L);
  }

  @Test
  void aMatchThatWasPushedOutAndCameBackIsNews() {
    assertThat(news(resolve(true, post(10, 1, 140), post(130, 2, LIVE), post(30, 3, LIVE))))
        .containsExactly(130L, 30L);
  }

  @Test
  void aRemovalAloneIsAChange() {
    DatedResult result = resolve(true, post(10, 1, LIVE), post(20, 2, 150));

    assertThat(news(result)).isEmpty();
    assertThat(result.changedAt()).isEqualTo(200);
  }

  @Test
  void allIsNewsIfRemovesAreForgotten() {
    assertThat(news(resolve(false, post(10, 1, LIVE)))).containsExactly(10L);
  }
}
