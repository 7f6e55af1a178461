package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.routing.Boxes;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.Market.Listing;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.MarketSearch.Wish;

/** Races played by hand, on one meridian. A search stands at 0, with k = 1 and one spare. */
class RemovalRoutingTest {
  private static final int DEGREE = 10_000_000;
  private static final double NO_CAP = Double.POSITIVE_INFINITY;

  private final Market market = new Market(0, _ -> 1);
  private final TickMessageWriter writer = new TickMessageWriter();

  /** A copy of group 1. */
  private final class Copy {
    final Engine engine = new Engine();
    int taken;
    long exactAt;
    int postsReceived;

    long position() {
      return taken == 0 ? 0 : market.ticks.get(taken - 1).endPosition();
    }

    /** A new router that has this copy's summary. */
    SummaryTable router(int mostPicks) {
      SummaryTable table = new SummaryTable(mostPicks);
      Boxes boxes = new Boxes();
      engine.summarize(boxes);
      SummaryTable.Draft draft = table.draft();
      draft.add(boxes);
      engine.forEachPhrase(draft::addPhrase);
      table.install(1, position(), draft);
      table.doubtUntil(1, exactAt);
      return table;
    }

    SummaryTable router() {
      return router(Integer.MAX_VALUE);
    }

    /** Takes ticks up to a number, and is checked after each at which it counts as exact. */
    Copy follow(SummaryTable table, int through) {
      read(table);
      CheckedFeed truth = new TradingFeed(market, new Shifts());
      while (taken < through) {
        Tick tick = market.ticks.get(taken++);
        RoutedTick routed = table.route(tick, IntList.of(1));
        exactAt = Math.max(exactAt, PoolModel.deliver(writer, routed, 1, engine).exactAt(0));
        postsReceived += writer.posts();
        if (position() >= exactAt) {
          truth.check(1, position(), engine);
        }
      }
      return this;
    }

    /** Goes to the end of the feed through a new router, of which it is the source. */
    Copy catchUp() {
      return follow(router(), market.ticks.size());
    }
  }

  private void read(SummaryTable table) {
    market.ticks.forEach(tick -> table.read(tick.startPosition(), tick.outline()));
  }

  private MarketSearch subscribe(Wish wish) {
    MarketSearch search = market.subscribe(0, 0, wish);
    market.tick();
    return search;
  }

  private Listing post(int degrees, String words) {
    Listing post = market.post(degrees * DEGREE, 0, words, MarketSearch.ANY_PRICE);
    market.tick();
    return post;
  }

  private void remove(Listing post) {
    market.remove(post);
    market.tick();
  }

  private static double rank(int degrees) {
    return Sphere.rank(0, 0, degrees * DEGREE, 0);
  }

  private static Wish wish(int spares, double cap, List<List<String>> all, List<String> none) {
    return new Wish(1, spares, false, cap, List.of("a"), all, none, MarketSearch.ANY_PRICE);
  }

  @Test
  void trapBoxesCoverTheSparesOutToTheEdgeOfTheReach() {
    subscribe(Wish.plain(1, 1, "a"));
    Listing match = post(10, "a");
    Listing spare = post(20, "a");
    Copy copy = new Copy().catchUp();
    remove(spare);
    post(15, "a");
    remove(match);
    post(21, "a");
    assertThat(copy.catchUp().postsReceived).isEqualTo(3);
  }

  @Test
  void trapRoutersAddAWidensCircleAndNoMore() {
    MarketSearch search = subscribe(Wish.plain(1, 1, "a"));
    post(1, "a");
    remove(post(2, "a"));
    Copy copy = new Copy().catchUp();
    market.widen(search, rank(30));
    market.tick();
    Market.Answer answer = market.ask(search);
    post(31, "a");
    post(25, "a");
    market.fill(answer);
    market.tick();
    assertThat(copy.catchUp().postsReceived).isEqualTo(3);
  }

  @Test
  void trapANarrowingThatIsOlderThanAWidenIsIgnored() {
    MarketSearch search = subscribe(Wish.plain(1, 1, "a"));
    post(1, "a");
    remove(post(2, "a"));
    Copy copy = new Copy().catchUp();
    SummaryTable router = copy.router();
    long stamp = copy.position();
    Boxes late = new Boxes();
    copy.engine.summarize(late);
    market.widen(search, rank(30));
    market.tick();
    copy.follow(router, market.ticks.size());
    router.narrow(1, stamp, late);
    post(25, "a");
    assertThat(copy.follow(router, market.ticks.size()).postsReceived).isEqualTo(3);
  }

  @Test
  void trapASubscribeOpensATermThatAWidenHasJustWidened() {
    MarketSearch search = subscribe(Wish.plain(1, 1, "a"));
    post(1, "a");
    post(2, "a");
    Copy copy = new Copy().catchUp();
    market.widen(search, rank(5));
    subscribe(Wish.plain(1, 1, "a"));
    post(80, "a");
    assertThat(copy.catchUp().postsReceived).isEqualTo(3);
  }

  /**
   * A copy that is fed from the final summary misses the first removal. So at tick 8 it has the
   * reach 10 instead of 20. Returns that tick's number.
   */
  private int writeFeedThatMisleadsALaggard() {
    subscribe(Wish.plain(1, 1, "a"));
    Listing ten = post(10, "a");
    Listing twenty = post(20, "a");
    IntStream.range(0, 3).forEach(_ -> market.tick());
    remove(ten);
    Listing three = post(3, "a");
    int middle = market.ticks.size();
    remove(twenty);
    remove(three);
    post(4, "a");
    post(5, "a");
    return middle;
  }

  @Test
  void trapAnInexactSourcesBoxesCountAsBeingFromWhereItIsExact() {
    int middle = writeFeedThatMisleadsALaggard();
    Copy behind = new Copy().follow(new Copy().router(), 3);
    Copy third = new Copy().follow(new Copy().router(), 3);
    behind.follow(new Copy().catchUp().router(), middle);
    assertThat(behind.exactAt).isEqualTo(market.committed());
    third.follow(behind.router(), market.ticks.size());
  }

  @Test
  void trapAnInexactSourceSaysSoToItsRouter() {
    int middle = writeFeedThatMisleadsALaggard();
    RoutingCluster cluster = new RoutingCluster(1, 1);
    market.ticks.forEach(cluster::publish);
    RoutingCluster.Matcher ahead = cluster.matcher(1);
    cluster.world.await(
        "the first is through", 10_000, () -> ahead.copy(1).position == market.committed());
    restartRouter(cluster);
    RoutingCluster.Matcher behind = cluster.matcher(1);
    stepThrough(cluster, behind, middle);
    assertThat(behind.copy(1).exactAt).isEqualTo(market.committed());

    ahead.client.close(1);

    restartRouter(cluster);
    RoutingCluster.Matcher third = cluster.matcher(1);
    stepThrough(cluster, third, middle);
    assertThat(third.copy(1).exactAt).isEqualTo(market.committed());
  }

  /** Waits until the new router has a summary, which comes from the one open copy. */
  private static void restartRouter(RoutingCluster cluster) {
    cluster.node(cluster.routers.getFirst()).kill();
    cluster.start(cluster.routers.getFirst());
    cluster.world.await("a summary", 20_000, () -> cluster.total("summaries_total") == 1);
  }

  private static void stepThrough(
      RoutingCluster cluster, RoutingCluster.Matcher matcher, int tick) {
    matcher.heldByEachStep = true;
    while (matcher.copy(1).tick < tick) {
      matcher.held = false;
      cluster.world.await("a step", 10_000, () -> matcher.held);
    }
    assertThat(matcher.copy(1).tick).isEqualTo(tick);
  }

  @Test
  void trapACopyThatMissesAPostStillAgreesAfterALateWidenOfAFullList() {
    MarketSearch search = subscribe(Wish.plain(1, 1, "a"));
    List<Listing> first = List.of(post(10, "a"), post(20, "a"));
    Copy behind = new Copy().catchUp();
    market.widen(search, rank(60));
    post(40, "a");
    Copy ahead = new Copy().catchUp();
    first.forEach(this::remove);
    market.fill(market.ask(search));
    post(30, "a");
    behind.follow(ahead.router(), market.ticks.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void trapTheWordsAndPhrasesOfAllAndNoneHaveBoxes(int spares) {
    subscribe(wish(spares, NO_CAP, List.of(List.of("b c")), List.of("d", "e f")));
    post(30, "a b c");
    post(40, "a b c");
    Copy copy = new Copy().catchUp();
    post(1, "a b c d");
    post(2, "e f a b c");
    post(3, "a c b");
    post(20, "f e a b c");
    copy.catchUp();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCapBoundsANewcomersBoxesFromItsFirstTick(int spares) {
    market.subscribe(0, 0, wish(spares, rank(5), List.of(), List.of()));
    market.post(6 * DEGREE, 0, "a", MarketSearch.ANY_PRICE);
    post(5, "a");
    assertThat(new Copy().catchUp().postsReceived).isEqualTo(1);
  }

  @Test
  void trapAWholeTickIsAppliedInTheSameOrderHoweverItIsSliced() {
    subscribe(Wish.plain(1, 1, "a"));
    Listing near = post(10, "a");
    post(20, "a");
    // Before the remove, this would shrink the reach to 15.
    market.post(15 * DEGREE, 0, "a", MarketSearch.ANY_PRICE);
    market.post(0, 0, numberedWords(40_000), MarketSearch.ANY_PRICE);
    remove(near);
    new Copy().follow(new Copy().router(0), market.ticks.size());
  }

  @Test
  void trapFiltersSeeThePhrasesOfAPostThatLieInAnotherSlice() {
    subscribe(wish(0, NO_CAP, List.of(), List.of("e f")));
    subscribe(wish(0, NO_CAP, List.of(List.of("e f")), List.of()));
    subscribe(new Wish(1, 0, false, NO_CAP, List.of("e f"), List.of(), List.of("a"), -1));
    post(1, "a e f " + numberedWords(40_000));
    post(2, "a f e ff " + numberedWords(40_000));
    new Copy().follow(new Copy().router(0), market.ticks.size());
  }

  private static String numberedWords(int count) {
    return IntStream.range(0, count).mapToObj(i -> "x" + i).collect(Collectors.joining(" "));
  }
}
