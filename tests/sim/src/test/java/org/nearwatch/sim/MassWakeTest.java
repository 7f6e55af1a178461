package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.delivery.Watching;

/** Far more sleepers are watched at once than a slow store can serve. */
class MassWakeTest {
  private static final int SLEEPERS = 6000;

  /** So far apart that no two share a question. */
  private static final int APART_E7 = 140_000;

  private static final int STORE_MILLIS = 400;

  private static final int SLOWEST_SEARCH_MILLIS = 400;
  private static final int READS = 12;

  /** In no other result, or those that have woken would need refills too, with the same right. */
  private static final int OWN_LAMPS = 1000;

  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.AWAKE_SECONDS, 20));

  @Test
  void aResultThatIsAwakeWaitsForNoneOfThem() {
    bazaar.write(Bazaar.each(1, 4, Bazaar::lamp));
    bazaar.write(Bazaar.each(OWN_LAMPS, OWN_LAMPS + 8, Bazaar::lamp));
    Subscription awake =
        bazaar.feed.subscription(bazaar.write(Bazaar.search(0, OWN_LAMPS, /* existing= */ true)));
    CheckedStream own = watch(List.of(awake));
    List<Subscription> crowd = sleepers();
    bazaar.delay(Role.STORE, Role.MATCHER, STORE_MILLIS);

    CheckedStream many = watch(crowd);
    bazaar.world.runFor(13 * STORE_MILLIS / 2);
    for (int lamp = OWN_LAMPS; lamp < OWN_LAMPS + 6; lamp += 2) {
      assertThat(refillMillis(awake, lamp)).isLessThan(STORE_MILLIS + 200);
    }
    long end = bazaar.feed.end();
    assertThat(many.matchesSent()).isBetween(1, SLEEPERS - 1);
    bazaar.await("all results", () -> Math.min(own.progress(), many.progress()) >= end);
  }

  @Test
  void aReadStandsInNoQueueOfTheirsAtTheStore() {
    bazaar.write(Bazaar.each(1, 4, Bazaar::lamp));
    List<Subscription> crowd = sleepers();
    for (NodeSpec store : bazaar.cluster.all(Role.STORE)) {
      bazaar.cluster.machine(store).disk().setSlowestMillis(SLOWEST_SEARCH_MILLIS);
    }
    CheckedStream many = watch(crowd.subList(READS, crowd.size()));
    bazaar.world.runFor(500);

    long began = bazaar.world.nowMillis();
    crowd.subList(0, READS).forEach(each -> assertThat(bazaar.result(each)).hasSize(1));

    assertThat((bazaar.world.nowMillis() - began) / READS)
        .isLessThan(SLOWEST_SEARCH_MILLIS * 3 / 2);
    assertThat(many.matchesSent()).as("the wake goes on").isLessThan(SLEEPERS - READS);
  }

  @Test
  void oneSleepersFirstResultDoesNotWaitForTheLog() {
    bazaar.write(Bazaar.each(2, 5, Bazaar::lamp));
    Subscription sleeper = bazaar.subscribe(/* existing= */ true);
    bazaar.await("its sleep", () -> sleeper.naps.beganBetween(0, bazaar.feed.end()));
    bazaar.world.runFor(1000);
    bazaar.delay(Role.MATCHER, Role.LOG, 400);

    CheckedStream stream = watch(List.of(sleeper));
    bazaar.world.runFor(300);

    assertThat(stream.matchesSent()).isEqualTo(1);
    long nearer = bazaar.write(Bazaar.lamp(1));
    bazaar.await("the nearer lamp", () -> stream.progress() >= nearer);
    assertThat(stream.matchesSent()).isEqualTo(2);
  }

  private List<Subscription> sleepers() {
    List<Subscription> crowd =
        bazaar
            .write(Bazaar.each(1, SLEEPERS, i -> Bazaar.search(i * APART_E7, /* existing= */ true)))
            .stream()
            .map(bazaar.feed::subscription)
            .toList();
    bazaar.world.runFor(15_000);
    assertThat(crowd).allMatch(each -> each.naps.beganBetween(0, bazaar.feed.end()));
    return crowd;
  }

  /** Withdraws its match and its spare, of which the nearer has this number. */
  private long refillMillis(Subscription awake, int lamp) {
    bazaar.write(Bazaar.each(lamp, lamp + 1, Bazaar::withdrawal));
    long end = bazaar.feed.end();
    long began = bazaar.world.nowMillis();
    bazaar.await("its fill", () -> awake.wasFilledBetween(end, bazaar.feed.end()));
    return bazaar.world.nowMillis() - began;
  }

  private CheckedStream watch(List<Subscription> subscriptions) {
    var sink =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), subscriptions, /* delta= */ true, 0);
    var keys = subscriptions.stream().map(each -> each.key).toList();
    bazaar.cluster.watch(
        bazaar.gateway,
        new Watching(keys, bazaar.feed.end(), 0, /* delta= */ true, 50),
        sink,
        _ -> {});
    return sink;
  }
}
