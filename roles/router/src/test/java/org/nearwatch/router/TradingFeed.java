package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Want;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.Trade;

/**
 * A {@link Market} as a feed to route. A copy must have the brute force's results, and the very
 * reaches of an engine that was given every record.
 */
final class TradingFeed implements CheckedFeed {
  private static final int TICKS = 70;

  private record State(double reach, long widen, boolean wants, DatedResult result) {}

  private final Market market;
  private final Shifts shifts;

  /** By position and subscription, in the engine that has every record. */
  private final Map<Long, Map<Long, State>> states = new HashMap<>();

  TradingFeed(Market market, Shifts shifts) {
    this.market = market;
    this.shifts = shifts;
    Engine unrouted = new Engine();
    RecordBatch batch = new RecordBatch();
    for (Tick tick : market.ticks) {
      batch.clear();
      if (!tick.isPlan()) {
        tick.forEach(batch::add);
      }
      unrouted.apply(batch);
      Map<Long, State> all = new HashMap<>();
      unrouted.forEachSubscription(view -> all.put(view.position(), state(unrouted, view)));
      states.put(tick.endPosition(), all);
    }
  }

  /** Random trade among the places and words of a {@link ShiftingFeed}. */
  static TradingFeed random(long seed, boolean store) {
    SplittableRandom random = new SplittableRandom(seed);
    Shifts shifts = new Shifts();
    Market market = new Market(0, shifts::groupOf);
    var kind =
        new Trade.Kind(
            store, 1 + random.nextInt(6), ShiftingFeed.WORDS, () -> ShiftingFeed.place(random));
    Trade trade = new Trade(market, kind, random);
    while (market.ticks.size() < TICKS) {
      if (random.nextInt(25) == 0) {
        market.add(new PlanChange(0, List.of(shifts.next())).toRecord());
        market.tick();
      } else {
        trade.tick();
      }
    }
    return new TradingFeed(market, shifts);
  }

  private static State state(Engine engine, SubscriptionView view) {
    Want want = engine.want(view.position());
    return new State(view.bound(), want == null ? 0 : want.widen(), want != null, view.result());
  }

  @Override
  public List<Tick> ticks() {
    return market.ticks;
  }

  @Override
  public long wantedPosts(int group, Tick tick) {
    int[] posts = {0};
    tick.forEach((_, data, at, _) -> posts[0] += RecordKind.POST.isAt(data, at) ? 1 : 0);
    return posts[0];
  }

  @Override
  public int check(int group, long position, Engine engine) {
    List<MarketSearch> searches =
        market.searchesAt(position).stream().filter(each -> shifts.owns(group, each.key)).toList();
    assertThat(engine.size()).isEqualTo(searches.size());
    for (MarketSearch search : searches) {
      long subscription = search.key.position();
      State own = state(engine, Objects.requireNonNull(engine.view(subscription)));
      State twin = Objects.requireNonNull(states.get(position).get(subscription));
      List<Long> posts = posts(own);
      if (!own.result.isShort() && !posts.equals(search.resultAt(position))) {
        throw new AssertionError("a wrong result for " + search + " at " + position);
      }
      if (own.reach != twin.reach
          || own.widen != twin.widen
          || own.wants != twin.wants
          || own.result.isShort() != twin.result.isShort()
          || !posts.equals(posts(twin))) {
        throw new AssertionError("a wrong state " + own + " for " + twin + " at " + position);
      }
      long from = Math.max(subscription, own.result.changedAt());
      if (!own.result.isShort() && !posts.equals(search.resultAt(from))) {
        throw new AssertionError("a wrong date " + own + " for " + twin + " at " + position);
      }
    }
    return searches.size();
  }

  private static List<Long> posts(State state) {
    return state.result.matches().stream().map(RankedMatch::post).toList();
  }
}
