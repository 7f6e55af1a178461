package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;

/** Many streams come to one gateway at once, as when another is lost. */
class TakeoverTest {
  private static final long FAR_FUTURE = 1L << 40;

  private final Rig rig = new Rig(2, 2);
  private final List<SubscriptionKey> keys = rig.subscribeMany(50, 1, 2);

  @Test
  void fewFirstResultsAreOnTheirWayAtOnceAndAllArrive() {
    rig.postNearer(1);
    rig.world.runFor(100);
    List<CheckedSink> crowd = crowd(400, keys, 0);
    for (int millis = 0; millis < 1000 && opened(crowd) < crowd.size(); millis++) {
      rig.world.runFor(1);
      int sent = crowd.stream().mapToInt(sink -> sink.results).sum();
      assertThat(rig.matchersFigure("watches") - sent).isLessThan(3L * Turnstile.ALLOWANCE);
    }
    assertThat(crowd).allMatch(sink -> sink.results == keys.size() && sink.progress > 0);
    assertThat(rig.figure("streams_waiting")).isZero();
  }

  @Test
  void aNarrowStreamInTheMiddleOfACrowdDoesNotWaitForIt() {
    rig.world.runFor(100);
    crowd(400, keys, 0);
    CheckedSink narrow = rig.watch(keys.subList(0, 3));
    crowd(400, keys, 0);
    rig.world.await("its results", 1000, () -> narrow.results == 3);
    assertThat(rig.figure("streams_waiting")).isGreaterThan(700);
  }

  @Test
  void narrowStreamsDoNotStarveAWiderOneThatCameFirst() {
    rig.world.runFor(100);
    CheckedSink wider = rig.watch(keys);
    crowd(2000, keys.subList(0, 10), 0);
    rig.world.await("its results", 1000, () -> wider.results == keys.size());
    assertThat(rig.figure("streams_waiting")).isGreaterThan(1500);
  }

  @Test
  void watchesOfAFuturePositionKeepNoOthersOut() {
    crowd(2000, keys, FAR_FUTURE);
    rig.world.runFor(20);
    rig.awaitFresh(rig.watch(rig.subscribeMany(200, 2, 1)), 200);
  }

  @Test
  void watchesOfAGroupWithNoCopyKeepNoOthersOut() {
    Rig three = new Rig(3, 3);
    List<SubscriptionKey> dead = three.subscribeMany(50, 1, 1);
    three.matchers.get(0).node.kill();
    three.matchers.get(1).node.kill();
    three.world.runFor(1000);
    Stream.generate(() -> three.watch(dead)).limit(2000).forEach(_ -> {});
    three.awaitFresh(three.watch(three.subscribeMany(60, 2, 1)), 200);
  }

  @Test
  void aWideStreamKeepsItsAgeFromWindowToWindow() {
    List<SubscriptionKey> many = rig.subscribeMany(2000, 2, 1);
    rig.world.runFor(100);
    CheckedSink wide = rig.watch(many);
    crowd(2000, keys, 0);
    rig.world.await("its results", 1000, () -> wide.results == many.size());
    assertThat(rig.figure("streams_waiting")).isGreaterThan(1500);
  }

  @Test
  void readersThatTakeNothingOnlySlowTheOthers() {
    rig.world.runFor(100);
    crowd(100, keys, 0).forEach(sink -> sink.room = 0);
    rig.world.runFor(20);
    CheckedSink wide = rig.watch(rig.subscribeMany(200, 2, 1));
    rig.awaitFresh(rig.watch(rig.subscribeMany(1, 2, 1)), 100);
    rig.awaitFresh(wide, 1500);
    assertThat(wide.results).isEqualTo(200);
  }

  @Test
  void anOpenStreamGetsFewerBatchesWhileACrowdWaitsButStaysFresh() {
    CheckedSink open = rig.watch(rig.subscribeMany(1, 2, 1));
    rig.traffic = () -> rig.postNearer(2);
    rig.awaitFresh(open, 200);
    List<CheckedSink> crowd = crowd(2000, keys, 0);
    crowd.forEach(sink -> sink.room = 0);
    int before = open.results;
    for (int n = 0; n < 5; n++) {
      rig.awaitFresh(open, 600);
    }
    assertThat(rig.figure("streams_waiting")).isGreaterThan(200);
    assertThat(open.results - before).isBetween(5, 25);

    crowd.forEach(sink -> sink.stream.close());
    assertThat(rig.figure("streams_waiting")).isZero();
    rig.world.runFor(300);
    for (int n = 0; n < 5; n++) {
      rig.awaitFresh(open, 100);
    }
  }

  private List<CheckedSink> crowd(int streams, List<SubscriptionKey> each, long minPosition) {
    return Stream.generate(() -> rig.watch(each, minPosition, true, 50)).limit(streams).toList();
  }

  private static long opened(List<CheckedSink> crowd) {
    return crowd.stream().filter(sink -> sink.progress > 0).count();
  }
}
