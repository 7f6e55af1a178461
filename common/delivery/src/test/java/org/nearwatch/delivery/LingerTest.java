package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.SubscriptionKey;

/** Every stream here has a change at every tick, from each of two matchers. */
class LingerTest {
  private final Rig rig = new Rig(4, 3);
  private final List<SubscriptionKey> keys = List.of(rig.subscribe(1, 2), rig.subscribe(3, 2));

  private CheckedSink open(int streams, double busy) {
    List<CheckedSink> sinks = Stream.generate(() -> rig.watch(keys)).limit(streams).toList();
    rig.client.loopWasBusy(busy);
    rig.traffic = () -> List.of(1, 3).forEach(rig::postNearer);
    rig.world.runFor(2000);
    return sinks.getFirst();
  }

  private int writesInASecond(CheckedSink sink) {
    int before = sink.writes;
    rig.world.runFor(1000);
    return sink.writes - before;
  }

  @Test
  void aFullThreadWritesLessOftenAndRecoversWhenItHasTimeAgain() {
    CheckedSink sink = open(100, 1);
    assertThat(writesInASecond(sink)).isLessThan(15);
    for (int n = 0; n < 5; n++) {
      rig.awaitFresh(sink, 300);
    }

    rig.client.loopWasBusy(0.2);
    rig.world.runFor(500);
    assertThat(writesInASecond(sink)).isGreaterThan(40);
  }

  @Test
  void aFewStreamsHardlyLingerHoweverFullTheThreadIs() {
    open(1, 1);
    assertThat(rig.client.lingerMillis()).isLessThan(Rig.TICK_MILLIS);
  }

  @Test
  void aFirstResultDoesNotLinger() {
    open(100, 1);
    CheckedSink newcomer = rig.watch(keys);
    rig.world.await("first results", 50, () -> newcomer.results >= 2);
  }

  @Test
  void aFirstResultThatWasOvertakenDoesNotLingerEither() {
    open(500, 1);
    List<Address> serving =
        rig.matchers.stream()
            .filter(each -> each.watchers() > 0)
            .map(each -> each.spec.address())
            .toList();
    // One answer is made late and comes at once. The other is made at once, and comes later still.
    rig.world.network().delayOneWay(Rig.GATEWAY.address(), serving.get(0), 35);
    rig.world.network().delayOneWay(serving.get(1), Rig.GATEWAY.address(), 45);
    assertThat(rig.client.lingerMillis()).isGreaterThan(150);
    CheckedSink newcomer = rig.watch(keys);
    rig.world.await("first results", 150, newcomer::hasEveryResult);
  }

  @Test
  void aThreadWithTimeToSpareLingersBrieflyHoweverManyItsStreams() {
    CheckedSink sink = open(500, 0.3);
    assertThat(rig.client.lingerMillis()).isEqualTo(30);
    assertThat(writesInASecond(sink)).isBetween(20, 45);
  }

  @Test
  void newsThatComesSeldomDoesNotLinger() {
    CheckedSink quiet = rig.watch(List.of(rig.subscribe(2, 2)));
    long alone = meanWaitMillis(quiet);
    open(500, 0.3);
    assertThat(meanWaitMillis(quiet)).isLessThan(alone + 10);
  }

  private long meanWaitMillis(CheckedSink quiet) {
    long all = 0;
    for (int n = 0; n < 10; n++) {
      rig.world.runFor(100);
      int before = quiet.results;
      long start = rig.world.nowMillis();
      rig.postNearer(2);
      rig.world.await("the result", 1000, () -> quiet.results > before);
      all += rig.world.nowMillis() - start;
    }
    return all / 10;
  }

  @Test
  void whatLingersIsNotServed() {
    CheckedSink sink = open(100, 1);
    for (int n = 0; n < 100; n++) {
      rig.world.runFor(10);
      assertThat(sink.isBehind(rig.client.served())).isFalse();
    }
    assertThat(rig.client.served()).isGreaterThan(rig.feed.position() / 2);
  }
}
