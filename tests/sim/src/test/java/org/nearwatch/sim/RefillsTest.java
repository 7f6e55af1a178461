package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.Bazaar.each;
import static org.nearwatch.sim.Bazaar.lamp;
import static org.nearwatch.sim.Bazaar.search;
import static org.nearwatch.sim.Bazaar.withdrawal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.store.StoreSizes;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** How matchers get the next nearest posts, and their bodies, from the store. */
class RefillsTest {

  @Test
  void oneCopyWritesOneWidenAndOneFillForAResultThatHasRunOut() {
    Bazaar bazaar = new Bazaar();
    Subscription nearest = bazaar.subscribe(false);
    List<Long> lamps = bazaar.write(each(1, 5, Bazaar::lamp));

    bazaar.write(each(1, 2, Bazaar::withdrawal));

    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(2));
    bazaar.world.runFor(5000);
    assertThat(bazaar.cluster.total("widens_total")).isEqualTo(1);
    assertThat(bazaar.cluster.total("fills_total")).isEqualTo(1);
    assertThat(bazaar.cluster.total("bodies_borrowed_total")).isLessThanOrEqualTo(1);
    assertThat(bazaar.cluster.total("bodies_stocked_total")).as("one for each copy").isEqualTo(2);
  }

  @Test
  void whenEveryRefillIsSlowTheOtherCopyStillLeavesThemToTheSource() {
    Bazaar bazaar = new Bazaar();
    long lamp = bazaar.write(lamp(1));
    bazaar.delay(Role.STORE, Role.MATCHER, 500);

    for (int north = 0; north < 50; north++) {
      bazaar.write(search(north, true));
      bazaar.world.runFor(200);
    }

    assertThat(bazaar.cluster.total("fill_questions_total")).isBetween(50L, 65L);
    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(lamp);
  }

  @Test
  void trapTheStoreIsReadAtOrPastTheWiden() {
    Bazaar bazaar = new Bazaar();
    bazaar.delay(Role.LOG, Role.STORE, 600);

    long lamp = bazaar.write(lamp(1));

    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(lamp);
  }

  @Test
  void trapTheOtherCopyAsksForASourceThatCannot() {
    Bazaar bazaar = new Bazaar();
    bazaar.write(lamp(1));
    for (NodeSpec holder : bazaar.holders(bazaar.subscribe(true))) {
      bazaar.heal();
      bazaar.cut(List.of(holder), Role.STORE);
      long before = bazaar.cluster.total("fills_total");

      bazaar.subscribe(true);
      bazaar.world.runFor(1000);

      assertThat(bazaar.cluster.total("fills_total")).isEqualTo(before + 1);
    }
  }

  @Test
  void trapAFillIsAskedForAgainAfterSilenceAndHealthTellsOfTheWait() {
    Bazaar bazaar = new Bazaar();
    long lamp = bazaar.write(lamp(1));
    bazaar.cut(bazaar.cluster.all(Role.MATCHER), Role.STORE);

    Subscription waiting = bazaar.subscribe(true);
    bazaar.world.runFor(Recovery.FRESH_MILLIS + 200);

    assertThat(bazaar.problems()).anyMatch(words -> words.contains("1 results wait for the store"));
    assertThat(bazaar.read(waiting, 0)).isInstanceOf(ReadOutcome.Unavailable.class);
    bazaar.heal();
    assertThat(bazaar.result(waiting)).containsExactly(lamp);
  }

  @Test
  void trapAnOpenWidenIsAskedForAgainAfterAPowerCut() {
    Bazaar bazaar = new Bazaar();
    long lamp = bazaar.write(lamp(1));
    List<NodeSpec> matchers = bazaar.cluster.all(Role.MATCHER);
    bazaar.cut(matchers, Role.STORE);
    Subscription waiting = bazaar.subscribe(true);
    bazaar.awaitCheckpoints(waiting);

    matchers.forEach(each -> bazaar.cluster.machine(each).cutPower());
    bazaar.heal();

    bazaar.await("a fill that no reader urges", () -> bazaar.cluster.total("fills_total") > 0);
    assertThat(bazaar.result(waiting)).containsExactly(lamp);
  }

  @Test
  void linksThatHaveOutlivedTheirStoresHoldUpNoFill() {
    Bazaar bazaar = new Bazaar();
    long lamp = bazaar.write(lamp(1));
    List<NodeSpec> stores = bazaar.cluster.all(Role.STORE);
    stores.forEach(each -> bazaar.cluster.machine(each).cutPower());
    stores.forEach(bazaar.cluster::start);
    long began = bazaar.world.nowMillis();

    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(lamp);

    assertThat(bazaar.world.nowMillis() - began).isLessThan(Recovery.FRESH_MILLIS);
  }

  @Test
  void trapAStaleFillIsAskedForAgain() {
    Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.RETRY_WINDOW_POSITIONS, 300));
    long lamp = bazaar.write(lamp(1));
    bazaar.delay(Role.STORE, Role.MATCHER, 1500);
    Subscription waiting = bazaar.subscribe(true);
    bazaar.world.runFor(500);

    for (int first = 2; first < 400; first += 50) {
      bazaar.write(each(first, first + 49, Bazaar::lamp));
    }
    bazaar.await("a refusal", () -> bazaar.cluster.total("refill_failures_total") > 0);
    bazaar.delay(Role.STORE, Role.MATCHER, 0);

    assertThat(bazaar.result(waiting)).containsExactly(lamp);
  }

  /** The youngest may take none of the posts that answer the shared question. */
  @Test
  void trapACrowdSharesQuestionsButEachTakesOnlyPostsAfterItsSubscribe() {
    Bazaar bazaar = new Bazaar();
    List<Long> crowd = new ArrayList<>();
    for (int wave = 0; wave < 3; wave++) {
      crowd.addAll(bazaar.write(each(1, 60, _ -> search(0, false))));
      bazaar.write(each(10 + 20 * wave, 29 + 20 * wave, Bazaar::lamp));
    }
    bazaar.write(each(1, 2, Bazaar::lamp));

    bazaar.write(each(1, 2, Bazaar::withdrawal));

    crowd.forEach(each -> assertThat(bazaar.result(bazaar.feed.subscription(each))).hasSize(1));
    assertThat(bazaar.cluster.total("fills_total")).isEqualTo(crowd.size());
    assertThat(bazaar.cluster.total("fill_questions_total")).isLessThan(crowd.size() / 10);
  }

  @Test
  void neighboursShareQuestionsAndThoseLeftWithoutAskForThemselves() {
    Bazaar bazaar = new Bazaar();
    List<Long> crowd =
        new ArrayList<>(bazaar.write(each(1, 150, north -> search(100 * north, false))));
    for (int first = 3; first < 1200; first += 100) {
      bazaar.write(each(first, first + 99, Bazaar::lamp));
    }
    crowd.addAll(bazaar.write(each(1, 3, north -> search(north, false))));
    bazaar.write(each(1, 2, Bazaar::lamp));
    bazaar.write(lamp(1500));
    long asked = bazaar.cluster.total("fill_questions_total");

    bazaar.write(each(1, 2, Bazaar::withdrawal));

    crowd.forEach(each -> assertThat(bazaar.result(bazaar.feed.subscription(each))).hasSize(1));
    assertThat(bazaar.cluster.total("fill_questions_total") - asked).isBetween(4L, 15L);
  }

  @Test
  void aBacklogOfThoseWhoOnlyLackSparesHoldsUpNoResultThatWaits() {
    Bazaar bazaar = new Bazaar();
    for (int first = 0; first < 1500; first += 150) {
      bazaar.write(each(first, first + 149, north -> search(north * 140_000, false)));
      bazaar.world.runFor(200);
    }
    bazaar.write(each(1, 4, Bazaar::lamp));
    bazaar.delay(Role.STORE, Role.MATCHER, 50);
    bazaar.write(withdrawal(1));
    bazaar.world.runFor(200);

    bazaar.result(bazaar.subscribe(true));

    assertThat(bazaar.cluster.total("fills_total")).isLessThan(500);
    bazaar.await("all spares", () -> bazaar.cluster.total("fills_total") > 1500);
  }

  @Test
  void trapAResultWhoseBodyIsGoneIsHeldUntilPastTheRemovalAndIsNoDamage() {
    Bazaar bazaar = new Bazaar();
    bazaar.cluster.restartStores(new StoreSizes(16 << 10, 1 << 20, 0));
    bazaar.heal();
    List<Long> lamps = bazaar.write(each(1, 200, Bazaar::lamp));
    Subscription nearest = bazaar.subscribe(true);
    bazaar.world.runFor(1000);
    // The spare moves up while its body cannot be had.
    List<NodeSpec> matchers = bazaar.cluster.all(Role.MATCHER);
    bazaar.cut(matchers, Role.STORE);
    long filled = bazaar.write(withdrawal(1));
    bazaar.world.runFor(1000);
    bazaar.cut(bazaar.cluster.all(Role.MATCHER), Role.ROUTER);
    bazaar.write(each(2, 199, Bazaar::withdrawal));
    bazaar.world.runFor(3000);
    bazaar.join(matchers, Role.STORE);

    assertThat(bazaar.read(nearest, filled)).isInstanceOf(ReadOutcome.Unavailable.class);

    assertThat(bazaar.cluster.total("bodies_gone_total")).isPositive();
    assertThat(bazaar.cluster.total("bodies_missing")).isZero();
    bazaar.heal();
    assertThat(bazaar.result(nearest)).containsExactly(lamps.getLast());
  }

  @Test
  void resultsShowThePostsOfEarlierFillsWhileTheStoreIsDown() {
    Bazaar bazaar = new Bazaar();
    long lamp = bazaar.write(lamp(1));
    Subscription nearest = bazaar.subscribe(true);
    // Only fetched copies are left, and their files have been compacted.
    for (NodeSpec holder : bazaar.holders(nearest)) {
      bazaar.awaitCheckpoints(nearest);
      bazaar.cluster.machine(holder).kill();
      bazaar.cluster.machine(holder).replaceDisk(new SimDisk());
      bazaar.heal();
    }
    bazaar.write(lamp(2));
    bazaar.world.runFor(5000);

    bazaar.cluster.all(Role.STORE).forEach(store -> bazaar.cluster.machine(store).kill());
    for (NodeSpec holder : bazaar.holders(nearest)) {
      bazaar.cluster.machine(holder).kill();
      bazaar.cluster.start(holder);
    }
    bazaar.world.runFor(5000);

    assertThat(bazaar.result(nearest)).containsExactly(lamp);
  }

  @Test
  @KnownBug(
      value = "strangers who all need a fill at once wait their turns at a slow store",
      failsWith = "[short after 2 s]")
  void aHeapOfStrangersIsFilledWithinThePromise() {
    Bazaar bazaar = new Bazaar();
    for (int first = 0; first < 6000; first += 150) {
      bazaar.write(each(first, first + 149, north -> search(north * 140_000, false)));
      bazaar.world.runFor(200);
    }
    bazaar.write(each(1, 4, Bazaar::lamp));
    bazaar.delay(Role.STORE, Role.MATCHER, 800);

    bazaar.write(each(1, 2, Bazaar::withdrawal));
    bazaar.world.runFor(2000);

    assertThat(bazaar.cluster.total("subscriptions_short")).as("short after 2 s").isZero();
  }

  /** The fills are held back until the subscribes' own records have left the bills. */
  @Test
  void fillsAreBilledToTheirSubscribes() {
    Bazaar bazaar = new Bazaar();
    bazaar.write(each(1, 4, Bazaar::lamp));
    List<NodeSpec> matchers = bazaar.cluster.all(Role.MATCHER);
    bazaar.cut(matchers, Role.STORE);
    Set<Long> subscribes = new HashSet<>();
    for (int first = 0; first < 3000; first += 150) {
      subscribes.addAll(
          bazaar.write(each(first, first + 149, north -> search(north * 140_000, true))));
      bazaar.world.runFor(200);
    }
    bazaar.world.runFor(3000);
    assertThat(billedPositions(bazaar)).noneMatch(subscribes::contains);

    bazaar.join(matchers, Role.STORE);
    Set<Long> billed = new HashSet<>();
    for (int step = 0;
        step < 200 && bazaar.cluster.total("fills_total") < subscribes.size();
        step++) {
      bazaar.world.runFor(100);
      billed.addAll(billedPositions(bazaar));
    }

    assertThat(bazaar.cluster.total("fills_total")).isGreaterThanOrEqualTo(subscribes.size());
    assertThat(billed).isNotEmpty();
    assertThat(billed).as("subscribes in the bills").anyMatch(subscribes::contains);
  }

  private static List<Long> billedPositions(Bazaar bazaar) {
    return Stream.of(Role.MATCHER, Role.STORE)
        .flatMap(role -> bazaar.cluster.all(role).stream())
        .flatMap(node -> bazaar.cluster.status(node).bills().stream())
        .flatMap(bill -> Arrays.stream(bill.positions()).boxed())
        .toList();
  }

  @Test
  void aBodyThatEveryHolderHasLostIsFoundInTheStore() throws IOException {
    Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.RETENTION_BYTES, 0));
    Subscription nearest = bazaar.subscribe(false);
    long lamp = bazaar.write(lamp(1));
    bazaar.awaitTrimmed(lamp);

    for (NodeSpec holder : bazaar.holders(nearest)) {
      bazaar.cluster.machine(holder).kill();
      SimDisk disk = bazaar.cluster.machine(holder).disk();
      for (String file : disk.list()) {
        if (file.startsWith("bodies")) {
          disk.delete(file);
        }
      }
    }
    bazaar.heal();

    assertThat(bazaar.result(nearest)).containsExactly(lamp);
    assertThat(bazaar.cluster.total("bodies_mended_total")).isPositive();
  }
}
