package org.nearwatch.delivery;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Retrospect;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Want;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;

/** A feed with a store, whose posts come and go. With one spare each, results are often short. */
final class MarketFeed extends TestFeed {
  /** Whether a widen or a fill that is wanted is written in this tick. */
  BooleanSupplier refills = () -> true;

  /** Whether the store tells a result's past at once, and not only when it has filled that. */
  boolean recallsAtOnce;

  private final Market market = new Market(0, _ -> 0);
  private final Map<Long, MarketSearch> searches = new HashMap<>();
  private final Map<Long, Market.Listing> listings = new HashMap<>();
  private final Set<Long> insideEdits = new HashSet<>();

  /** Only says who wants a refill. The truth is the market's. */
  private final Engine engine = new Engine();

  private boolean written;

  @Override
  List<Step> founding() {
    return List.of(
        new Step.PutMember(new Member(Rig.spec("store", Role.STORE), false)),
        new Step.FoundStore(List.of(List.of("store"))));
  }

  @Override
  long post(int latE7, int lonE7, String word, int bodyBytes) {
    Market.Listing post = market.post(latE7, lonE7, word, MarketSearch.ANY_PRICE);
    listings.put(post.position, post);
    written = true;
    return post.position;
  }

  /** The post must be of an earlier tick. */
  void remove(long post) {
    market.remove(listings.remove(post));
    written = true;
  }

  long edit(long old, int latE7, int lonE7, String word) {
    remove(old);
    long post = post(latE7, lonE7, word, 0);
    insideEdits.add(post - 1);
    return post;
  }

  boolean isRemovable(long post) {
    return post <= position() && listings.containsKey(post);
  }

  @Override
  SubscriptionKey subscribe(int latE7, int lonE7, String word, int k) {
    return subscribe(latE7, lonE7, word, k, false);
  }

  SubscriptionKey subscribe(int latE7, int lonE7, String word, int k, boolean existing) {
    double cap = Double.POSITIVE_INFINITY;
    var wish =
        new MarketSearch.Wish(
            k, 1, existing, cap, List.of(word), List.of(), List.of(), MarketSearch.ANY_PRICE);
    MarketSearch search = market.subscribe(latE7, lonE7, wish);
    searches.put(search.key.position(), search);
    written = true;
    return search.key;
  }

  @Override
  long unsubscribe(SubscriptionKey key) {
    if (!isGone(key, Long.MAX_VALUE - 1)) {
      market.unsubscribe(searches.get(key.position()));
      written = true;
    }
    return position();
  }

  @Override
  void endTick() {
    for (MarketSearch search : market.searchesAt(position())) {
      Want want = engine.want(search.key.position());
      if (want != null && refills.getAsBoolean()) {
        written = true;
        if (want.needsWiden()) {
          market.widen(search, want.rank());
        } else {
          market.fill(market.ask(search));
        }
      }
    }
    if (written) {
      commit();
      super.endTick();
    }
  }

  @Override
  void addAlone(byte[] record) {
    market.add(record);
    commit();
  }

  private void commit() {
    written = false;
    Tick tick = market.tick();
    RecordBatch batch = new RecordBatch();
    tick.forEach(
        (position, data, at, length) -> {
          records.add(Arrays.copyOfRange(data, at, at + length));
          if (!tick.isPlan()) {
            batch.add(position, data, at, length);
          }
        });
    if (batch.size() > 0) {
      batch.endTick(tick.endPosition());
      engine.apply(batch);
    }
  }

  Hindsight store(Loop loop) {
    return (question, done) ->
        loop.schedule(
            5,
            () -> {
              MarketSearch search = searches.get(question.subscription());
              if (isShort(search.key) && !recallsAtOnce) {
                store(loop).recall(question, done);
              } else {
                done.accept(resolve(question, search));
              }
            });
  }

  /** Now and then the store has forgotten the removes. */
  private static DatedResult resolve(Retrospect question, MarketSearch search) {
    return question.resolve(
        search
            .hitsDuring(question.from(), question.to())
            .map(
                hit ->
                    new Retrospect.Life(
                        hit.post().position,
                        hit.rank(),
                        hit.post().shard(),
                        hit.post().removedAt()))
            .toList(),
        /* isWhole= */ question.to() % 4 > 0);
  }

  boolean isShort(SubscriptionKey key) {
    SubscriptionView view = engine.view(key.position());
    return view != null && view.isShort();
  }

  @Override
  boolean isInsideEdit(long position) {
    return insideEdits.contains(position);
  }

  @Override
  boolean isGone(SubscriptionKey key, long position) {
    return position >= key.position() && !searches.get(key.position()).isLiveAt(position);
  }

  @Override
  List<Long> result(SubscriptionKey key, long position) {
    return searches.get(key.position()).resultAt(position);
  }
}
