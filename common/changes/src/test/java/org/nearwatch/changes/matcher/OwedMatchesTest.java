package org.nearwatch.changes.matcher;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Trail;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;

/** Another copy has left a short result out of a lap, and this one answers the next. */
class OwedMatchesTest {
  private final Market market = new Market(1, _ -> 1);
  private final Engine engine = new Engine();
  private final RecordBatch batch = new RecordBatch();
  private final MarketSearch search =
      market.subscribe(
          0,
          0,
          new MarketSearch.Wish(
              2,
              1,
              false,
              Double.POSITIVE_INFINITY,
              List.of("bike"),
              List.of(),
              List.of(),
              MarketSearch.ANY_PRICE));
  private CopyHistory history = new CopyHistory(1);
  private int applied;
  private long owedAfter;
  private long after;
  private List<Market.Listing> posts;

  @BeforeEach
  void postWhatIsOwed() {
    engine.keepTrail(new Trail.Room(Long.MAX_VALUE));
    owedAfter = step();
    posts =
        IntStream.rangeClosed(1, 5)
            .mapToObj(n -> market.post(100_000 * n, 0, "bike", MarketSearch.ANY_PRICE))
            .toList();
    after = step();
  }

  @Test
  void theyAreSentByACopyThatTookTheWholeWaitInOneStep() {
    posts.subList(1, 3).forEach(market::remove);
    market.tick();
    market.widen(search, Double.POSITIVE_INFINITY);
    market.tick();
    market.fill(market.ask(search));

    assertThat(addedAt(step())).containsExactly(posts.get(0).position, posts.get(3).position);
  }

  /** A replay withholds the posts that came and went, and with them the wait. */
  @Test
  void theyAreSentByACopyThatWasNotExactDuringTheWait() {
    market.post(0, 0, "sofa", MarketSearch.ANY_PRICE);
    long exactFrom = step();
    history = new CopyHistory(exactFrom);

    assertThat(addedAt(exactFrom)).containsExactly(posts.get(0).position, posts.get(1).position);
  }

  @Test
  void theyAreNotRepeatedForAResultThatSurelyDidNotWait() {
    market.remove(posts.get(1));

    assertThat(addedAt(step())).containsExactly(posts.get(2).position);
  }

  /** Ends a tick, and takes all that are new at once. */
  private long step() {
    market.tick();
    batch.clear();
    for (; applied < market.ticks.size(); applied++) {
      market.ticks.get(applied).forEach(batch::add);
      batch.endTick(market.ticks.get(applied).endPosition());
    }
    engine.apply(batch);
    history.add(market.committed(), requireNonNull(engine.takeTrail()));
    return market.committed();
  }

  private List<Long> addedAt(long at) {
    var question = new PageQuestion(1, owedAfter, after, at, 0, Part.HASHES);
    return PageSearch.run(engine, history, question, 100, PageSearch.Recalling.NONE)
        .changes()
        .stream()
        .flatMap(
            change ->
                IntStream.range(0, change.order().length)
                    .filter(change::isAdded)
                    .mapToObj(rank -> change.order()[rank]))
        .toList();
  }
}
