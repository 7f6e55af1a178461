package org.nearwatch.changes.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.changes.protocol.Cause;
import org.nearwatch.core.plan.Plan.RejectedException;
import org.nearwatch.testkit.Market.Listing;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.Trade;

/** Changes of results whose posts leave. The rig checks every event besides. */
class RemovalsTest {
  private static final int STEP = 100_000;

  private MarketRig rig;

  @BeforeEach
  void start() throws RejectedException {
    rig = new MarketRig(1, 1 << 20);
  }

  private MarketSearch subscribe(String word, int k, boolean existing) {
    double cap = Double.POSITIVE_INFINITY;
    return rig.market.subscribe(
        0,
        0,
        new MarketSearch.Wish(
            k, 1, existing, cap, List.of(word), List.of(), List.of(), MarketSearch.ANY_PRICE));
  }

  private Listing post(String word, int steps) {
    return rig.market.post(steps * STEP, 0, word, MarketSearch.ANY_PRICE);
  }

  /** Bikes at 10, 20, and so on. */
  private List<Listing> ladder(int count) {
    List<Listing> posts = new ArrayList<>();
    for (int rung = 1; rung <= count; rung++) {
      posts.add(post("bike", 10 * rung));
    }
    rig.awaitProgress();
    return posts;
  }

  /** In each tick one more subscribes, and waits ten ticks for its fill, which is over a round. */
  private List<MarketSearch> newcomers() {
    List<MarketSearch> all = new ArrayList<>();
    rig.traffic =
        () -> {
          all.add(subscribe("bike", 1, true));
          rig.market.tick();
        };
    rig.refills = search -> all.size() - all.indexOf(search) > 10;
    return all;
  }

  @Test
  void trapAnOldPostThatMovesUpIsAddedAndARemovalAloneIsAChange() {
    MarketSearch search = subscribe("bike", 1, false);
    List<Listing> posts = ladder(2);

    rig.market.remove(posts.getFirst());
    rig.awaitProgress();
    assertThat(rig.causesOf(search, posts.getFirst())).containsExactly(Cause.NEW);
    assertThat(rig.causesOf(search, posts.getLast())).containsExactly(Cause.MOVED_UP);

    rig.market.remove(posts.getLast());
    rig.awaitProgress();
    assertThat(rig.orders.get(search.key.position())).isEmpty();
  }

  @Test
  void aMatchThatLeavesAndReturnsWithinATickIsSentAgain() {
    MarketSearch search = subscribe("bike", 2, false);
    List<Listing> posts = ladder(2);

    post("bike", 1);
    rig.market.remove(posts.getFirst());
    rig.awaitProgress();

    assertThat(rig.causesOf(search, posts.getLast())).containsExactly(Cause.NEW, Cause.MOVED_UP);
  }

  @Test
  void trapAShortResultComesWholeLaterWithWhatEnteredBeforeAndDuringItsWait() {
    MarketSearch search = subscribe("bike", 3, false);
    List<Listing> posts = ladder(6);
    rig.refills = _ -> false;
    Listing before = post("bike", 1);
    rig.world.runFor(50);
    posts.subList(0, 3).forEach(rig.market::remove);
    rig.world.runFor(1000);
    Listing during = post("bike", 35);
    rig.world.runFor(1000);
    assertThat(rig.isShort(search)).isTrue();

    rig.refills = _ -> true;
    rig.awaitProgress();

    assertThat(rig.causesOf(search, before)).containsOnly(Cause.NEW);
    assertThat(rig.causesOf(search, during)).containsExactly(Cause.NEW);
    assertThat(rig.causesOf(search, posts.get(3))).containsExactly(Cause.MOVED_UP);
  }

  /** The reader's position lies in the wait, and nobody can tell any more what it had there. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMatchThatWasNewInAWaitIsNotRepeatedAsOneThatMovedUp(boolean restarts) {
    MarketSearch search = subscribe("bike", 1, false);
    List<Listing> posts = ladder(2);
    Listing far = post("bike", 1000);
    rig.awaitProgress();
    rig.refills = _ -> false;
    rig.recallsAtOnce = true;
    posts.forEach(rig.market::remove);
    Listing best = post("bike", 500);
    rig.awaitProgress();
    assertThat(rig.isShort(search)).isTrue();
    long inTheWait = rig.progress.getLast();
    rig.stream.close();
    rig.recallsNothing = true;
    rig.refills = _ -> true;
    rig.world.runFor(500);
    if (restarts) {
      rig.copies.forEach(MarketRig.Copy::forget);
    }

    rig.open(inTheWait);
    rig.awaitProgress();

    assertThat(rig.causesOf(search, best)).containsOnly(Cause.NEW);
    assertThat(rig.causesOf(search, far)).isEmpty();
  }

  @Test
  void trapAShortResultHoldsBackProgressAndResumingButNoOtherChange() {
    subscribe("bike", 1, false);
    MarketSearch other = subscribe("sofa", 2, false);
    List<Listing> posts = ladder(4);
    rig.refills = _ -> false;
    long whole = rig.market.committed();
    posts.subList(0, 2).forEach(rig.market::remove);
    Listing sofa = post("sofa", 1);
    Listing sold = post("sofa", 2);
    rig.world.runFor(1000);
    rig.market.remove(sold);

    rig.world.runFor(120_000);

    assertThat(rig.causesOf(other, sofa)).containsExactly(Cause.NEW);
    assertThat(rig.progress.getLast()).isLessThanOrEqualTo(whole);
    assertThat(rig.stream.known()).isLessThanOrEqualTo(whole);
  }

  @Test
  void aNewcomerThatComesAloneIsWaitedFor() {
    Listing post = ladder(1).getFirst();
    rig.refills = _ -> false;
    MarketSearch search = subscribe("bike", 1, true);
    rig.world.runFor(3000);
    rig.refills = _ -> true;

    rig.awaitProgress();

    assertThat(rig.passed).isZero();
    assertThat(rig.causesOf(search, post)).containsExactly(Cause.MOVED_UP);
  }

  @Test
  void trapNewcomersThatAreShortAtEveryAimDoNotStarveProgress() {
    Listing post = ladder(1).getFirst();
    List<MarketSearch> newcomers = newcomers();

    for (int n = 0; n < 10; n++) {
      List<MarketSearch> earlier = List.copyOf(newcomers);
      rig.awaitProgress();
      rig.awaitProgress();
      rig.awaitProgress();
      assertThat(earlier).allMatch(each -> rig.causesOf(each, post).size() == 1);
    }
    assertThat(rig.passed).isZero();
  }

  @Test
  void progressPassesNoNewcomerHoweverManyCome() {
    ladder(1);
    newcomers();

    rig.awaitProgress();
    rig.awaitProgress();

    assertThat(rig.passed).as("newcomers passed over").isZero();
  }

  @Test
  void briefWaitsThatOverlapDoNotPutProgressOffForEver() {
    List<MarketSearch> searches = new ArrayList<>();
    List<Listing> held = new ArrayList<>();
    for (int n = 0; n < 120; n++) {
      searches.add(subscribe("bike" + n, 1, false));
      held.addAll(List.of(post("bike" + n, 1), post("bike" + n, 2)));
    }
    rig.awaitProgress();
    rig.traffic =
        () -> {
          rig.market.remove(held.removeFirst());
          rig.market.remove(held.removeFirst());
          rig.market.tick();
        };
    rig.world.runFor(500);
    long goal = rig.market.committed();

    rig.world.runFor(5000);

    assertThat(searches).filteredOn(rig::isShort).hasSizeBetween(1, 4);
    assertThat(rig.progress.getLast()).as("progress after 5 s").isGreaterThanOrEqualTo(goal);
  }

  @Test
  void trapAPostToANewcomerThatWasShortAtAProgressIsNewAfterAResume() {
    newcomers();
    for (int n = 0; n < 20; n++) {
      MarketSearch search = subscribe("sofa" + n, 1, true);
      Listing post = post("sofa" + n, 1);
      Predicate<MarketSearch> others = rig.refills;
      int filledAt = rig.market.ticks.size() + 12;
      rig.refills =
          each -> each.equals(search) ? rig.market.ticks.size() > filledAt : others.test(each);
      rig.awaitProgress();

      rig.resume();

      rig.world.await("its result", 5000, () -> !rig.causesOf(search, post).isEmpty());
      assertThat(rig.causesOf(search, post)).containsOnly(Cause.NEW);
      rig.world.runFor(50L * n);
    }
  }

  @Test
  void aProgressOfTheLastReleaseThatPassedANewcomerLosesNothingAfterTheUpgrade() {
    Listing post = ladder(1).getFirst();
    rig.refills = _ -> false;
    rig.stream.close();
    MarketSearch search = subscribe("bike", 1, true);
    rig.world.runFor(500);
    long passing = rig.market.committed();
    rig.refills = _ -> true;
    rig.world.runFor(500);
    rig.copies.forEach(copy -> copy.finalizeAt(rig.market.committed()));

    rig.open(passing);
    rig.awaitProgress();

    assertThat(rig.causesOf(search, post)).containsExactly(Cause.MOVED_UP);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("changes.seeds", 40));
  }

  /** Run more with {@code -Dchanges.seeds=1000}. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyChangeIsExactAndNoAlertIsLost(long seed) throws RejectedException {
    rig = new MarketRig(seed, seed % 2 == 0 ? 20_000 : 1 << 20);
    rig.recallsAtOnce = seed % 3 == 0;
    var random = new SplittableRandom(seed);
    var kind =
        new Trade.Kind(
            true,
            12,
            List.of("a", "b", "c"),
            () -> new int[] {STEP * random.nextInt(30), STEP * random.nextInt(30)});
    rig.traffic = new Trade(rig.market, kind, random)::tick;
    for (int n = 0; n < 60; n++) {
      int patience = 1 << random.nextInt(4);
      rig.refills = _ -> random.nextInt(patience) == 0;
      MarketRig.Copy copy = rig.copies.get(random.nextInt(2));
      switch (random.nextInt(8)) {
        case 0 -> rig.resume();
        case 1 -> copy.forget();
        case 2 -> copy.cold = !copy.cold;
        case 3 -> rig.copies.getLast().stride = 1 << random.nextInt(4);
        case 4 -> rig.pageMillis = 400 * random.nextInt(3);
        default -> {}
      }
      rig.world.runFor(random.nextInt(800));
    }
    rig.traffic = rig.market::tick;
    rig.refills = _ -> true;
    rig.world.runFor(1000);

    rig.awaitProgress();

    assertThat(rig.passed).isZero();
    assertThat(rig.told).map(MarketRig.Told::cause).contains(Cause.NEW, Cause.MOVED_UP);
  }
}
