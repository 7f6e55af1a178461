package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Terms;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.Market.Listing;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.MarketSearch.Wish;

/** Cases played by hand, on one meridian. Searches stand at 0, most with k = 1 and one spare. */
class RemovalTest {
  private static final int DEGREE = 10_000_000;
  private static final double NO_CAP = Double.POSITIVE_INFINITY;

  private final Market market = new Market(0, _ -> 1);
  private final Follower copy = new Follower(market, Tuning.DEFAULT);

  private MarketSearch subscribe(int k, int spares) {
    return market.subscribe(0, 0, Wish.plain(k, spares, "a"));
  }

  private MarketSearch subscribe(boolean existing, double cap) {
    return market.subscribe(
        0,
        0,
        new Wish(1, 1, existing, cap, List.of("a"), List.of(), List.of(), MarketSearch.ANY_PRICE));
  }

  private Listing post(int degrees) {
    return market.post(degrees * DEGREE, 0, "a", MarketSearch.ANY_PRICE);
  }

  private static double rank(int degrees) {
    return Sphere.rank(0, 0, degrees * DEGREE, 0);
  }

  /** Ends the tick, applies all that is new, checks the results, and returns the position. */
  private long step() {
    market.tick();
    copy.step();
    copy.check();
    return copy.position;
  }

  private Want want(MarketSearch search) {
    return Objects.requireNonNull(copy.engine.want(search.key.position()));
  }

  private List<Long> drainWants() {
    List<Long> wanting = new ArrayList<>();
    copy.engine.drainWants(Integer.MAX_VALUE, want -> wanting.add(want.subscription()));
    return wanting;
  }

  /** A search whose match and spare, at 10 and 20, have both been removed. One at 30 is live. */
  private MarketSearch emptied() {
    MarketSearch search = subscribe(1, 1);
    List<Listing> held = List.of(post(10), post(20));
    post(30);
    step();
    held.forEach(market::remove);
    step();
    return search;
  }

  @Test
  void trapASpareThatMovesUpIsDatedByThatTickAndNotByItsPost() {
    MarketSearch search = subscribe(2, 1);
    Listing first = post(10);
    Listing second = post(20);
    Listing spare = post(30);
    step();
    market.remove(first);
    post(40);
    long end = step();
    assertThat(copy.view(search).result())
        .isEqualTo(
            new DatedResult(
                List.of(
                    new RankedMatch(
                        second.position, rank(20), second.position, false, RankedMatch.NO_SHARD),
                    new RankedMatch(spare.position, rank(30), end, false, RankedMatch.NO_SHARD)),
                end,
                false));
  }

  @Test
  void trapAMatchThatLeavesAndReturnsWithinATickIsDatedByThatTick() {
    MarketSearch search = subscribe(2, 1);
    Listing first = post(10);
    post(20);
    step();
    post(5);
    market.remove(first);
    long end = step();
    assertThat(copy.view(search).entered(1)).isEqualTo(end);
  }

  @Test
  void aPostThatALaterRemoveOfItsTickLetsInIsDatedByThatTick() {
    MarketSearch search = subscribe(1, 1);
    Listing first = post(10);
    step();
    post(20);
    market.remove(first);
    long end = step();
    assertThat(copy.view(search).entered(0)).isEqualTo(end);
  }

  @Test
  void aMatchKeepsItsDateIfTheRemoveComesBeforeThePost() {
    MarketSearch search = subscribe(2, 1);
    Listing first = post(10);
    Listing second = post(20);
    step();
    market.remove(first);
    post(5);
    step();
    assertThat(copy.view(search).entered(1)).isEqualTo(second.position);
  }

  @Test
  void trapARemovalWithNoSuccessorStillDatesTheResult() {
    MarketSearch search = subscribe(2, 1);
    post(10);
    Listing last = post(20);
    step();
    market.remove(last);
    long end = step();
    assertThat(copy.view(search).exactFrom()).isEqualTo(end);
    assertThat(copy.view(search).isShort()).isFalse();
  }

  @Test
  void trapAStepIsAppliedOneTickAtATime() {
    MarketSearch search = subscribe(1, 1);
    post(10);
    post(20);
    Listing passing = post(5);
    market.tick();
    market.remove(passing);
    step();
    assertThat(copy.view(search).bound()).isEqualTo(rank(10));
  }

  @Test
  void trapATicksRemovesGoBeforeItsPosts() {
    MarketSearch search = subscribe(1, 1);
    Listing near = post(10);
    post(20);
    step();
    post(15);
    market.remove(near);
    step();
    assertThat(copy.view(search).bound()).isEqualTo(rank(20));
  }

  @Test
  void trapATicksFillsGoBeforeItsRemoves() {
    Listing old = post(10);
    MarketSearch search = subscribe(/* existing= */ true, NO_CAP);
    step();
    market.fill(market.ask(search));
    market.remove(old);
    step();
    assertThat(copy.posts(search)).isEmpty();
  }

  @Test
  void trapAPostPastTheSurePartIsNotShownUntilTheFill() {
    MarketSearch search = emptied();
    long since = copy.position;
    assertThat(want(search).rank()).isInfinite();
    market.widen(search, NO_CAP);
    post(40);
    step();
    assertThat(copy.view(search).result()).isEqualTo(new DatedResult(List.of(), since, true));
    market.fill(market.ask(search));
    long end = step();
    assertThat(copy.view(search).result())
        .isEqualTo(
            new DatedResult(List.of(new RankedMatch(4, rank(30), end, true, 4)), end, false));
  }

  @Test
  void trapAFillCountsOnlyForTheOpenWiden() {
    MarketSearch search = subscribe(1, 1);
    List<Listing> held = List.of(post(10), post(20));
    market.widen(search, rank(25));
    step();
    Market.Answer stale = market.ask(search);
    market.fill(stale);
    step();
    post(15);
    step();
    held.forEach(market::remove);
    market.widen(search, NO_CAP);
    market.fill(stale);
    step();
    assertThat(want(search).needsWiden()).isFalse();
  }

  @Test
  void trapAWidenIsIgnoredWhileOneIsOpen() {
    MarketSearch search = emptied();
    market.widen(search, NO_CAP);
    long widen = step();
    market.widen(search, NO_CAP);
    post(40);
    step();
    assertThat(want(search).widen()).isEqualTo(widen);
  }

  @Test
  void trapAFullListStaysAtItsLastEntryAfterALateWiden() {
    MarketSearch search = subscribe(1, 1);
    Listing near = post(10);
    post(20);
    step();
    market.widen(search, rank(60));
    market.remove(near);
    step();
    assertThat(copy.view(search).bound()).isEqualTo(rank(20));
  }

  @Test
  void trapAnOpenWidenSurvivesASnapshotASplitAndAMerge() {
    MarketSearch search = emptied();
    market.widen(search, NO_CAP);
    long widen = step();
    post(40);
    step();
    assertThat(drainWants()).hasSize(1);
    copy.move();
    copy.check();
    assertThat(drainWants()).containsExactly(search.key.position());
    assertThat(want(search).widen()).isEqualTo(widen);
  }

  @Test
  void trapAnEngineWithSparesIsNotRewound() {
    emptied();
    assertThatThrownBy(copy.engine::rewind).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void trapARemoveIgnoresTheFiltersThatItsPostPassed() {
    Wish cheap = new Wish(1, 1, false, NO_CAP, List.of("a"), List.of(), List.of(), 5);
    MarketSearch search = market.subscribe(0, 0, cheap);
    Listing post = market.post(0, 0, "a", 5);
    step();
    market.remove(post);
    step();
    assertThat(copy.posts(search)).isEmpty();
  }

  @Test
  void theReachKeepsItsEdgeAndNoLaterPostThatTiesWithIt() {
    MarketSearch search = subscribe(1, 1);
    Listing first = post(10);
    Listing edge = post(10);
    step();
    market.remove(first);
    post(10);
    step();
    assertThat(copy.posts(search)).containsExactly(edge.position);
    market.remove(edge);
    step();
    assertThat(copy.view(search).isShort()).isTrue();
  }

  @Test
  void aListThatReachesItsCapWantsNothingAndNoWidenPassesIt() {
    MarketSearch search = subscribe(/* existing= */ false, rank(15));
    Listing only = post(15);
    post(16);
    step();
    market.remove(only);
    step();
    assertThat(copy.view(search).isShort()).isFalse();
    assertThat(drainWants()).isEmpty();
    market.widen(search, NO_CAP);
    step();
    assertThat(want(search).rank()).isEqualTo(rank(15));
    assertThat(copy.view(search).isShort()).isFalse();
  }

  @Test
  void aWidenIsWantedAtOneSpareAndGoesTwiceAsFarAndAtLeastAHundredMetres() {
    MarketSearch search = subscribe(1, 3);
    List<Listing> posts = IntStream.of(1, 1, 1, 1).mapToObj(this::post).toList();
    MarketSearch onTheSpot = market.subscribe(5 * DEGREE, 0, Wish.plain(1, 1, "b"));
    Listing there = market.post(5 * DEGREE, 0, "b", MarketSearch.ANY_PRICE);
    market.post(5 * DEGREE, 0, "b", MarketSearch.ANY_PRICE);
    step();
    market.remove(posts.get(0));
    step();
    assertThat(drainWants()).isEmpty();
    market.remove(posts.get(1));
    market.remove(there);
    step();
    assertThat(drainWants()).hasSize(2);
    assertThat(want(search).rank()).isEqualTo(4 * rank(1));
    assertThat(Math.round(Sphere.meters(want(onTheSpot).rank()))).isEqualTo(100);
  }

  @Test
  void theShortAndTheWatchedAreGivenFirstAndEachOnce() {
    List<Long> searches =
        IntStream.of(1, 1, 2, 2).mapToObj(k -> subscribe(k, 3 - k).key.position()).toList();
    List<Listing> gone = List.of(post(10), post(20));
    post(30);
    step();
    copy.engine.setWatched(searches.get(1), true);
    gone.forEach(market::remove);
    step();
    copy.engine.setWatched(searches.get(3), true);
    assertThat(drainWants()).isEqualTo(searches.reversed());
    assertThat(drainWants()).isEmpty();
  }

  @Test
  void aWidenForOneThatHasLeftFreesTheBoxesThatRoutersGaveItsTerms() {
    subscribe(1, 1);
    MarketSearch gone = market.subscribe(0, 0, Wish.plain(1, 1, "b"));
    market.unsubscribe(gone);
    step();
    copy.engine.summarize((_, _) -> {});
    market.widen(gone, rank(1));
    step();
    Map<Integer, Long> boxes = new HashMap<>();
    copy.engine.drainNarrowings(boxes::put);
    assertThat(boxes).isEqualTo(Map.of(Terms.of("b"), Box.EMPTY));
  }

  @Test
  void aWordOfAllOrNoneMakesNobodyACandidateAndItsBoxNarrowsAndGoesLikeAnyOther() {
    MarketSearch search =
        market.subscribe(
            0, 0, new Wish(1, 0, false, NO_CAP, List.of("a"), List.of(), List.of("b"), -1));
    market.post(0, 0, "b", MarketSearch.ANY_PRICE);
    step();
    assertThat(copy.engine.candidates()).isZero();
    Map<Integer, Long> boxes = new HashMap<>();
    copy.engine.summarize(boxes::put);
    assertThat(boxes).containsEntry(Terms.of("b"), Box.EVERYWHERE);
    post(10);
    step();
    copy.engine.drainNarrowings(boxes::put);
    assertThat(boxes.get(Terms.of("b")))
        .isEqualTo(boxes.get(Terms.of("a")))
        .isNotEqualTo(Box.EVERYWHERE);
    market.unsubscribe(search);
    step();
    copy.engine.drainNarrowings(boxes::put);
    assertThat(boxes.values()).containsOnly(Box.EMPTY);
  }

  @Test
  void manyRemovesCostACrowdOfNewcomersOneVisitEach() {
    List<Listing> old = IntStream.range(0, 500).mapToObj(i -> post(i % 50)).toList();
    IntStream.range(0, 2000).forEach(i -> market.subscribe(i, i, Wish.plain(1, 1, "a")));
    step();
    long before = copy.engine.candidates();
    old.forEach(market::remove);
    step();
    assertThat(copy.engine.candidates() - before).isEqualTo(2000);
  }

  @Test
  void aBurstFromOnePlaceCostsACrowdAFewVisitsEach() {
    IntStream.range(0, 2000).forEach(i -> market.subscribe(i, i, Wish.plain(1, 1, "a")));
    step();
    IntStream.range(0, 500).forEach(_ -> post(1));
    step();
    assertThat(copy.engine.candidates()).isLessThan(2000L * 15);
  }
}
