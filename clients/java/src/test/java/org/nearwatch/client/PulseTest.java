package org.nearwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PulseTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final Pulse pulse = new Pulse(Duration.ofSeconds(8));

  @Test
  void aRestingFeedIsNeverHeldUp() {
    pulse.connected();
    for (int round = 0; round < 100; round++) {
      assertThat(pulse.waited(5 * SECOND)).isFalse();
      pulse.heardEvent();
      assertThat(pulse.progressed(7)).isTrue();
    }
  }

  @Test
  void aNewConnectionThatOnlyRestatesThePositionIsNoRecovery() {
    pulse.connected();
    pulse.progressed(7);
    assertThat(pulse.waited(9 * SECOND)).isTrue();
    assertThat(pulse.waited(SECOND)).as("it is said once").isFalse();
    pulse.connected();
    assertThat(pulse.progressed(7)).isFalse();
    assertThat(pulse.progressed(7)).as("only a resting feed repeats itself").isTrue();
  }

  @Test
  void clientsLeaveAtDifferentTimesAndMoreSlowlyWhileThatDoesNotHelp() {
    assertThat(secondsToLeave(pulse, 7)).isBetween(32, 49);
    assertThat(secondsToLeave(pulse, 7)).isBetween(64, 97);
    assertThat(secondsToLeave(pulse, 7)).isBetween(128, 193);
    assertThat(secondsToLeave(pulse, 7)).isBetween(128, 193);
    assertThat(secondsToLeave(pulse, 8)).isBetween(32, 49);
    IntStream waits =
        IntStream.range(0, 1000).map(n -> secondsToLeave(new Pulse(Duration.ofSeconds(8)), 7));
    assertThat(waits.distinct().count()).isGreaterThan(10);
  }

  @Test
  void aBusyStreamWithoutProgressIsLeftButGetsEverLongerToCatchUp() {
    for (int least = 32; least <= 512; least *= 2) {
      assertThat(secondsToLeave(pulse, 7, pulse::heardEvent)).isBetween(least, least * 3 / 2 + 1);
    }
  }

  private static int secondsToLeave(Pulse pulse, long firstProgress) {
    return secondsToLeave(pulse, firstProgress, () -> {});
  }

  private static int secondsToLeave(Pulse pulse, long firstProgress, Runnable eachSecond) {
    pulse.connected();
    pulse.progressed(firstProgress);
    for (int seconds = 1; seconds < 1000; seconds++) {
      try {
        pulse.waited(SECOND);
        eachSecond.run();
      } catch (NearwatchException leaving) {
        return seconds;
      }
    }
    return Integer.MAX_VALUE;
  }
}
