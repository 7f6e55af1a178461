package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Roll;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.store.StoreSizes;
import org.nearwatch.testkit.KnownBug;

/** A reader holds a result that never changes, and resumes. No sleep may bring it again. */
class SleepingResumesTest {
  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.AWAKE_SECONDS, 600));
  private final FeedWriter sandman =
      new FeedWriter(
          bazaar.world.node(new Address("sandman", 7000)).boot(),
          bazaar.cluster.spec.logAddresses());
  private final List<WatchStream> open = new ArrayList<>();
  private final Subscription nearest;
  private final CheckedStream resumed;

  SleepingResumesTest() {
    rememberRemovesFor(600_000);
    bazaar.write(Bazaar.each(1, 9, Bazaar::lamp));
    nearest = bazaar.subscribe(/* existing= */ true);
    var first =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), List.of(nearest), /* delta= */ true, 0);
    watch(first);
    catchUp(first);
    assertThat(first.matchesSent()).isOne();
    open.getFirst().close();
    resumed = first.resumed();
  }

  @Test
  void notOneBeforeTheResume() {
    sleep();
    watch(resumed);

    assertNothingIsSent();
  }

  /** With its credit late, a matcher sees the sleep and the fill as one change. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void norAnyUnderTheResumedWatch(int delayMillis) {
    bazaar.delay(Role.GATEWAY, Role.MATCHER, delayMillis);
    watch(resumed);
    catchUp(resumed);

    for (int nap = 0; nap < 3; nap++) {
      sleep();
      assertNothingIsSent();
    }
  }

  @Test
  void norOneAfterWhoseFillTheStoreIsOutOfReachForAWhile() {
    sleep();
    long end = bazaar.feed.end();
    watch(resumed);
    bazaar.await("its fill", () -> nearest.wasFilledBetween(end, bazaar.feed.end()));

    bazaar.cut(bazaar.cluster.all(Role.STORE), Role.MATCHER);
    bazaar.world.runFor(10_000);
    bazaar.heal();

    assertNothingIsSent();
  }

  @Test
  void norALongOneInWhichFewPostsLeft() {
    bazaar.cluster.restartStores(new StoreSizes(16 << 10, 0, 1 << 20, 1000, 600_000, 1 << 30));
    bazaar.heal();
    bazaar.write(Bazaar.each(1001, 1400, Bazaar::lamp));
    bazaar.world.runFor(3000);
    watch(resumed);
    catchUp(resumed);
    open.getLast().close();
    CheckedStream later = resumed.resumed();

    sleep();
    bazaar.write(Bazaar.each(1001, 1003, Bazaar::withdrawal));
    bazaar.world.runFor(10_000);
    watch(later);

    catchUp(later);
    assertThat(later.matchesSent()).as("matches sent again").isZero();
  }

  @Test
  @KnownBug(
      value = "only the store's past can tell that no match came and went during a sleep",
      failsWith = "[matches sent again] expected: 0 but was: 1")
  void norOneThatIsLongerThanTheStoresMemory() {
    sleep();
    rememberRemovesFor(0);
    bazaar.write(Bazaar.withdrawal(9));
    bazaar.world.runFor(10_000);
    watch(resumed);

    assertNothingIsSent();
  }

  private void rememberRemovesFor(long millis) {
    bazaar.cluster.restartStores(new StoreSizes(16 << 10, 1 << 20, millis));
    bazaar.heal();
  }

  private void sleep() {
    long end = bazaar.feed.end();
    int group = bazaar.feed.plan().locate(nearest.key).id();
    Roll roll = Roll.sleep(group, Reach.LAST_POSITION, nearest.key.position());
    assertThat(sandman.append(List.of(new Write(roll.toRecord(), null)), _ -> {})).isTrue();
    bazaar.await("its sleep", () -> nearest.naps.beganBetween(end, bazaar.feed.end()));
  }

  private void watch(CheckedStream sink) {
    var request =
        new Watching(
            List.of(nearest.key), bazaar.feed.end(), sink.knownAt(), /* delta= */ true, 50);
    bazaar.cluster.watch(bazaar.gateway, request, sink, open::add);
  }

  private void catchUp(CheckedStream sink) {
    long end = bazaar.write(Bazaar.lamp(100 + (int) bazaar.feed.end()));
    bazaar.await("progress", () -> sink.progress() >= end);
  }

  private void assertNothingIsSent() {
    catchUp(resumed);
    catchUp(resumed);
    assertThat(resumed.matchesSent()).as("matches sent again").isZero();
  }
}
