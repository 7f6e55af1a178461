package org.nearwatch.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BeatTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Long> runs = new ArrayList<>();
  private long nowMillis;

  @BeforeEach
  void freeze() {
    channel.freezeTime();
  }

  @Test
  void timersThatStartApartRunTogetherAndAsOftenAsAsked() {
    for (long period : List.of(25L, 50L, 100L, 250L)) {
      pass(3);
      start(period, () -> runs.add(nowMillis));
    }
    passUntil(1000);

    assertThat(runs).hasSize(40 + 20 + 10 + 4);
    assertThat(runs.stream().distinct()).hasSize(40);
  }

  @Test
  void runsThatAStallMissedAreNotMadeUp() {
    start(50, () -> runs.add(nowMillis));
    pass(449);
    passUntil(550);

    assertThat(runs).containsExactly(449L, 500L, 550L);
  }

  @Test
  void aTaskCanCancelItselfAndAnother() {
    List<Beat> beats = new ArrayList<>();
    beats.add(start(100, () -> runs.add(nowMillis)));
    beats.add(
        start(
            50,
            () -> {
              runs.add(nowMillis);
              beats.forEach(Beat::cancel);
            }));
    passUntil(300);

    assertThat(runs).containsExactly(50L);
  }

  private Beat start(long periodMillis, Runnable task) {
    Beat beat =
        new Beat(channel.eventLoop(), () -> MILLISECONDS.toNanos(nowMillis), periodMillis, task);
    beat.arm();
    return beat;
  }

  private void passUntil(long millis) {
    while (nowMillis < millis) {
      pass(1);
    }
  }

  private void pass(long millis) {
    nowMillis += millis;
    channel.advanceTimeBy(millis, MILLISECONDS);
    channel.runPendingTasks();
  }
}
