package org.nearwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayWaitsTest {
  private long millis;
  private final GatewayWaits waits = new GatewayWaits(3, () -> millis * 1_000_000);

  /** Asks all at once, and lets each take its time. */
  private void probe(int... tookMillis) {
    long began = millis;
    IntStream.range(0, tookMillis.length).forEach(waits::asked);
    IntStream.range(0, tookMillis.length)
        .boxed()
        .sorted(Comparator.comparingInt(gateway -> tookMillis[gateway]))
        .forEach(
            gateway -> {
              millis = began + tookMillis[gateway];
              waits.answered(gateway, true);
            });
  }

  private void probeTwice(int... tookMillis) {
    probe(tookMillis);
    probe(tookMillis);
  }

  private int[] choices() {
    return IntStream.range(0, 3).map(waits::fitFrom).toArray();
  }

  @Test
  void callsLeaveAGatewayThatIsSlowAgainAndAgainButItsStreamsStay() {
    probeTwice(3, 200, 3);
    assertThat(choices()).containsExactly(0, 2, 2);
    assertThat(waits.isBehind(1)).isFalse();
  }

  @Test
  void theyReturnOnceItHasBeenQuickForAWhile() {
    probeTwice(3, 200, 3);
    millis += 2000;
    probeTwice(3, 3, 3);
    assertThat(choices()).containsExactly(0, 2, 2);
    millis += 1000;
    assertThat(choices()).containsExactly(0, 1, 2);
  }

  @Test
  void aPauseKeepsCallsAwayOnlyWhileItLastsAndMovesNoStream() {
    probeTwice(3, 3, 3);
    waits.asked(2);
    millis += 900;
    assertThat(choices()).containsExactly(0, 1, 0);
    assertThat(waits.isBehind(2)).isFalse();
    waits.answered(2, true);
    assertThat(choices()).containsExactly(0, 1, 2);
  }

  @Test
  void streamsLeaveWhenASecondAnswerIsLongOverdue() {
    probe(3, 3, 3);
    probe(700, 3, 3);
    waits.asked(0);
    millis += 400;
    assertThat(waits.isBehind(0)).isFalse();
    millis += 200;
    assertThat(waits.isBehind(0)).isTrue();
    assertThat(waits.isBehind(1)).isFalse();
  }

  @Test
  void nobodyIsSentBackToAQuickGatewayThatHasJustFailed() {
    waits.failed(0);
    millis += 12_000;
    probeTwice(3, 800);
    assertThat(waits.fitFrom(1)).isEqualTo(1);
    assertThat(waits.isBehind(1)).isFalse();
    millis += 20_000;
    probeTwice(3, 800);
    assertThat(waits.fitFrom(1)).isZero();
  }

  @Test
  void aSlowLinkBlamesNone() {
    probeTwice(600, 900, 700);
    assertThat(choices()).containsExactly(0, 1, 2);
    assertThat(waits.isBehind(1)).isFalse();
  }

  @Test
  void oneQuickGatewayIsNotGivenTheLoadOfTwo() {
    probeTwice(3, 800, 800);
    assertThat(choices()).containsExactly(0, 1, 2);
  }

  @Test
  void nobodyMovesToAGatewayOfWhichNothingIsKnown() {
    probeTwice(800);
    assertThat(waits.fitFrom(0)).isZero();
    assertThat(waits.isBehind(0)).isFalse();
  }

  @Test
  void oneThatIsNotReadyIsLeftUnlessNoneIs() {
    probeTwice(3, 3, 3);
    waits.answered(0, false);
    assertThat(choices()).containsExactly(1, 1, 2);
    waits.answered(1, false);
    waits.answered(2, false);
    assertThat(choices()).containsExactly(0, 1, 2);
  }
}
