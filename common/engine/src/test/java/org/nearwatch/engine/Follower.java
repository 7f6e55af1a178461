package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;

/** An engine that follows a {@link Market}. */
final class Follower {
  final RecordBatch batch = new RecordBatch();
  Engine engine;

  /** The end of the last tick that it has taken. */
  long position;

  private final Market market;
  private int taken;

  Follower(Market market, Tuning tuning) {
    this.market = market;
    engine = new Engine(tuning);
  }

  /** Takes all the ticks that it lacks, as one batch. */
  void step() {
    batch.clear();
    for (Tick tick : market.ticks.subList(taken, market.ticks.size())) {
      tick.forEach(batch::add);
      batch.endTick(tick.endPosition());
    }
    engine.apply(batch);
    taken = market.ticks.size();
    position = market.committed();
  }

  /** Goes on with an engine that has been through a snapshot, a split and a merge. */
  void move() {
    WireWriter out = new WireWriter();
    assertThat(engine.write(out)).containsExactlyInAnyOrder(engine.referencedPositions());
    Engine.Halves halves =
        Engine.read(new WireReader(out.toBytes())).split(key -> key.position() % 2 == 0);
    engine = Engine.merge(halves.matching(), halves.rest());
  }

  SubscriptionView view(MarketSearch search) {
    return Objects.requireNonNull(engine.view(search.key.position()));
  }

  List<Long> posts(MarketSearch search) {
    return BruteForce.resultOf(engine, search.key.position());
  }

  /** Asserts that each result is the truth, or is short and begins it. */
  void check() {
    List<MarketSearch> live = market.searchesAt(position);
    assertThat(engine.size()).isEqualTo(live.size());
    for (MarketSearch search : live) {
      List<Long> truth = search.resultAt(position);
      List<Long> posts = posts(search);
      if (view(search).isShort()) {
        assertThat(posts).hasSizeLessThan(search.wish.k());
        truth = truth.subList(0, Math.min(truth.size(), posts.size()));
      }
      if (!posts.equals(truth)) {
        assertThat(posts).as("the result of %s at %d", search, position).isEqualTo(truth);
      }
    }
  }
}
