package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.testkit.KnownBug;

/** Thousands of readers that take little or nothing, and what the other users see meanwhile. */
class StalledReadersTest {
  private static final int STEP_MILLIS = 100;

  /** A gateway is healthy while it has served what the feed had this long ago. */
  private static final int PROOF_MILLIS = 1500;

  private static final int PROMISED_MILLIS = 2000;

  private final List<CheckedSink> crowd = new ArrayList<>();
  private Rig rig = new Rig(2, 2);

  @ParameterizedTest(name = "{0} readers of {1} watches that take {2} events")
  @CsvSource({
    "2000, 50, 0",
    "2000, 50, 1",
    "2000, 50, 40",
    "2000, 400, 0",
    "2000, 400, 5",
    "10000, 3, 1",
    "10000, 50, 0",
    "10000, 90, 5"
  })
  void readersThatStopHoldUpNoOne(int readers, int width, int events) {
    othersStayFreshBeside(readers, width, 0, events, 0);
  }

  @ParameterizedTest(name = "{0} readers of {1} watches that take {2} events a tick")
  @CsvSource({
    "2000, 50, 1",
    "2000, 50, 3",
    "2000, 50, 5",
    "2000, 50, 8",
    "2000, 50, 11",
    "2000, 400, 1",
    "10000, 50, 1"
  })
  void readersThatTrickleHoldUpNoOne(int readers, int width, int eventsATick) {
    othersStayFreshBeside(readers, width, 0, eventsATick, eventsATick);
  }

  @Test
  void readersOfAFuturePositionHoldUpNoOneAndCostTheMatchersNothing() {
    othersStayFreshBeside(10_000, 50, 1L << 40, Long.MAX_VALUE, 0);
    assertThat(rig.matchersFigure("watches")).isEqualTo(1 + 2 * 500);
  }

  @Test
  void aReaderThatStopsGetsFewStartsAndTheRestWhenItReturns() {
    List<SubscriptionKey> keys = rig.subscribeMany(400, 1, 2);
    rig.world.runFor(300);
    CheckedSink stopped = rig.watch(keys);
    stopped.allow(0);
    rig.world.runFor(500);
    assertThat(rig.matchersFigure("watches")).isZero();
    stopped.allow(1);
    rig.world.runFor(500);
    assertThat(rig.matchersFigure("watches")).isBetween(1L, 64L);
    stopped.allow(Long.MAX_VALUE);
    rig.awaitFresh(stopped, 200);
  }

  /** These take each result soon enough to pass for a takeover, so they are paced like one. */
  @Test
  void aStreamDoesNotWaitForASlowCrowdThatCameBeforeIt() {
    List<SubscriptionKey> keys = rig.subscribeMany(50, 1, 2);
    List<SubscriptionKey> wider = rig.subscribeMany(500, 2, 2);
    rig.traffic = () -> crowd.forEach(sink -> sink.allow(11));
    rig.world.runFor(300);
    join(10_000, keys, 0, 11);
    rig.world.runFor(200);
    rig.awaitFresh(rig.watch(wider), 500);
  }

  /** Credit comes back late from a gateway that is busy taking a crowd in, as over a slow link. */
  @Test
  void aStreamAmidAStalledCrowdDoesNotWaitForItWhileCreditIsSlow() {
    openAmidAStalledCrowd(2000);
    assertThat(rig.matchersFigure("watches")).as("of the crowd's 100,000").isLessThan(5000);
  }

  @Test
  @KnownBug(
      value = "a new stream waits for one result to each stalled reader that came before it",
      failsWith = "simulated ms for its first results")
  void norDoesItForALargerOne() {
    openAmidAStalledCrowd(10_000);
  }

  private void openAmidAStalledCrowd(int readers) {
    List<SubscriptionKey> keys = rig.subscribeMany(50, 1, 20);
    List<SubscriptionKey> wider = rig.subscribeMany(60, 1, 1);
    for (int n = 0; n < 20; n++) {
      rig.postNearer(1);
    }
    rig.world.runFor(300);
    rig.delayRequests(200);
    join(readers / 2, keys, 0, 1);
    CheckedSink amid = rig.watch(wider);
    join(readers / 2, keys, 0, 1);
    rig.world.await("its first results", PROMISED_MILLIS, () -> amid.results == wider.size());
  }

  @Test
  void theirFirstResultsStayWithinTheLimitOfMemory() {
    long limit = 4 << 20;
    rig = new Rig(1, 2, 2, new DeliveryLimits(1_000_000, 10, limit, limit));
    List<SubscriptionKey> keys = rig.subscribeMany(50, 1, 2);
    rig.postNearer(1, 1000);
    rig.world.runFor(300);
    join(2000, keys, 0, 1);
    for (int millis = 0; millis < 3000; millis++) {
      rig.world.runFor(1);
      assertThat(rig.figure("unsent_result_bytes")).isLessThan(3 * limit);
    }
    assertThat(crowd).allMatch(sink -> sink.results == 1);
  }

  /** One stream is open already, one comes in the middle of the crowd, and one after it. */
  private void othersStayFreshBeside(
      int readers, int width, long minPosition, long room, int roomATick) {
    List<SubscriptionKey> keys = rig.subscribeMany(width, 1, 2);
    List<SubscriptionKey> wider = rig.subscribeMany(500, 2, 2);
    CheckedSink open = rig.watch(List.of(rig.feed.subscribe(0, Rig.DEGREE * 3 / 2, "own", 1)));
    rig.postNearer(1);
    rig.traffic =
        () -> {
          rig.feed.post(1_000_000 - (int) rig.feed.position(), Rig.DEGREE * 3 / 2, "own", 1);
          if (roomATick > 0) {
            crowd.forEach(sink -> sink.allow(roomATick));
          }
        };
    rig.world.runFor(300);

    join(readers / 2, keys, minPosition, room);
    CheckedSink amid = rig.watch(wider);
    join(readers / 2, keys, minPosition, room);
    rig.world.runFor(20);
    CheckedSink after = rig.watch(wider);

    Queue<Long> ends = new ArrayDeque<>();
    for (int millis = STEP_MILLIS; millis <= 3000; millis += STEP_MILLIS) {
      ends.add(rig.feed.position());
      rig.world.runFor(STEP_MILLIS);
      long due = millis >= PROOF_MILLIS ? ends.remove() : 1;
      assertThat(rig.client.served()).as("served at %d ms", millis).isGreaterThanOrEqualTo(due);
      assertThat(open.progress).as("open at %d ms", millis).isGreaterThanOrEqualTo(due);
      if (millis >= PROMISED_MILLIS - STEP_MILLIS) {
        assertThat(amid.progress).as("amid at %d ms", millis).isGreaterThanOrEqualTo(due);
        assertThat(after.progress).as("after at %d ms", millis).isGreaterThanOrEqualTo(due);
      }
    }
  }

  private void join(int readers, List<SubscriptionKey> keys, long minPosition, long room) {
    for (int n = 0; n < readers; n++) {
      CheckedSink sink = rig.watch(keys, minPosition, true, 1000);
      sink.allow(room);
      crowd.add(sink);
    }
  }
}
