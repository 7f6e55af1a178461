package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.KnownBug;

/** Long posts go through a queue of a given speed, in steps of 10 ms. */
class LongPostsTest {
  private static final long LONG = excess(16_000);

  private final LongPosts pace = new LongPosts();
  private final ArrayDeque<Long> takenAtMillis = new ArrayDeque<>();
  private long nowMillis;
  private long end;
  private long taken;
  private long refused;
  private long worstMillis;

  private static long excess(int wordBytes) {
    byte[] record = Records.post(0, 0, new byte[wordBytes], new byte[0]);
    return LongPosts.excessBytes(List.of(new Write(record, null)));
  }

  @Test
  void postsThatOutrunTheMatchingAreSlowedToItsSpeed() {
    run(1, 0, 2);
    run(20, 6, 2);
    assertThat(worstMillis).isLessThan(2000);
    assertThat(taken).isGreaterThan(20 * 180);
    assertThat(pace.refusal(excess(1000))).as("for a short post").isNull();
  }

  @Test
  void aStreamThatTurnsDearIsSlowedToo() {
    run(10, 6, 50);
    run(10, 6, 2);
    worstMillis = 0;
    run(10, 6, 2);
    assertThat(worstMillis).isLessThan(2000);
  }

  @Test
  void aStallRefusesNoneOfAStreamThatWasKeptUpWith() {
    run(10, 6, 50);
    run(10, 6, 0);
    assertThat(refused).isZero();
  }

  @Test
  @KnownBug("a batch passes whole, however much work it is")
  void oneBatchOfDearPostsDelaysNobody() {
    run(1, 0, 2);
    for (int i = 0; i < 1000; i++) {
      offer();
    }
    run(10, 0, 2);
    assertThat(worstMillis).isLessThan(2000);
  }

  private void run(int seconds, int offeredAStep, int matchedAStep) {
    for (int step = 0; step < 100 * seconds; step++) {
      nowMillis += 10;
      for (int i = 0; i < offeredAStep; i++) {
        offer();
      }
      for (int i = 0; i < matchedAStep && !takenAtMillis.isEmpty(); i++) {
        worstMillis = Math.max(worstMillis, nowMillis - takenAtMillis.removeFirst());
      }
      if (nowMillis % 50 == 0) {
        pace.review(end - takenAtMillis.size(), nowMillis);
      }
    }
  }

  private void offer() {
    if (pace.refusal(LONG) != null) {
      refused++;
      return;
    }
    taken++;
    end++;
    takenAtMillis.add(nowMillis);
    pace.charge(LONG, () -> end, _ -> {}).accept("answered");
  }
}
