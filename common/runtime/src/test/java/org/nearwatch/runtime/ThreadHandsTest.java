package org.nearwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ThreadHandsTest {
  @Test
  void handsWorkSideBySideAndAFailureOfAnyIsThrown() {
    try (ThreadHands hands = new ThreadHands(3)) {
      Phaser all = new Phaser(3);
      assertThatThrownBy(
              () ->
                  hands.run(
                      3,
                      hand -> {
                        all.arriveAndAwaitAdvance();
                        if (hand == 2) {
                          throw new IllegalStateException("broken");
                        }
                      }))
          .hasRootCauseMessage("broken");
    }
  }

  @Test
  void noHandWorksAfterTheReturn() {
    AtomicInteger late = new AtomicInteger();
    try (ThreadHands hands = new ThreadHands(3)) {
      for (int round = 0; round < 300; round++) {
        AtomicBoolean returned = new AtomicBoolean();
        hands.run(
            3,
            _ -> {
              LockSupport.parkNanos(1);
              late.addAndGet(returned.get() ? 1 : 0);
            });
        returned.set(true);
      }
    }
    assertThat(late).hasValue(0);
  }
}
