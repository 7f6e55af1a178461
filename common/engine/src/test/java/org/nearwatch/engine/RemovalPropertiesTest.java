package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.engine.EnginePropertiesTest.cover;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.MarketSearch;
import org.nearwatch.testkit.Trade;

class RemovalPropertiesTest {
  private static final int TICKS = 40;

  /** A random market among the places and words of an awkward world. */
  private static final class Run {
    final Random random;
    final Market market;
    final Trade trade;

    Run(World world, boolean store) {
      random = new Random(world.seed());
      market = new Market(Math.min(world.firstPosition(), (1L << 53) - 100_000), _ -> 1);
      int searches = Math.min(world.events() / 8 + 3, 120);
      trade =
          new Trade(
              market, new Trade.Kind(store, searches, World.WORDS, world.places(random)), random);
    }
  }

  @Property(tries = 60)
  void filtersApplyBeforeKWithNoSpares(@ForAll(supplier = World.Awkward.class) World world) {
    checkCopies(new Run(world, /* store= */ false));
  }

  @Property(tries = 150)
  void copiesWithAnyStepsAndMovesHaveTheBruteForcesResultsAndOneState(
      @ForAll(supplier = World.Awkward.class) World world) {
    Run run = new Run(world, /* store= */ true);
    Follower plain = checkCopies(run);
    List<DatedResult> results =
        run.market.searchesAt(plain.position).stream().map(s -> plain.view(s).result()).toList();
    List<RankedMatch> matches =
        results.stream().flatMap(result -> result.matches().stream()).toList();
    cover("a short result", results.stream().anyMatch(DatedResult::isShort));
    cover("a match from a fill", matches.stream().anyMatch(m -> m.shard() != RankedMatch.NO_SHARD));
    cover("one moved up", matches.stream().anyMatch(m -> m.entered() > m.post() && !m.waited()));
    cover("a tie", matches.stream().map(RankedMatch::rank).distinct().count() < matches.size());
  }

  private static Follower checkCopies(Run run) {
    Follower plain = new Follower(run.market, Tuning.PUSH_ONLY);
    Follower pulling = new Follower(run.market, new Tuning(false, 1, 0));
    Follower moving = new Follower(run.market, Tuning.DEFAULT);
    for (int tick = 0; tick < TICKS; tick++) {
      run.trade.tick();
      plain.step();
      plain.check();
      for (Follower copy : List.of(pulling, moving)) {
        if (run.random.nextInt(4) == 0) {
          copy.step();
          if (copy.equals(moving)) {
            copy.move();
          }
          assertThat(state(copy)).isEqualTo(state(plain));
        }
      }
    }
    return plain;
  }

  private static List<Object> state(Follower copy) {
    Map<Long, List<Object>> states = new HashMap<>();
    copy.engine.forEachSubscription(
        view -> {
          Want want = copy.engine.want(view.position());
          List<Object> wanted = want == null ? List.of() : List.of(want.widen(), want.rank());
          states.put(view.position(), List.of(view.result(), view.bound(), wanted));
        });
    return List.of(
        states, Arrays.stream(copy.engine.referencedPositions()).sorted().boxed().toList());
  }

  @Property(tries = 100)
  void aResultIsDatedByItsLastChangeAndWatchersHearOfEach(
      @ForAll(supplier = World.Awkward.class) World world) {
    Run run = new Run(world, /* store= */ true);
    Follower copy = new Follower(run.market, Tuning.DEFAULT);
    Map<MarketSearch, DatedResult> before = new HashMap<>();
    for (int tick = 0; tick < TICKS; tick++) {
      long start = run.trade.tick().startPosition();
      copy.step();
      Set<Long> heard = new HashSet<>();
      copy.engine.drainChanged(heard::add);
      for (MarketSearch search : run.market.searchesAt(copy.position)) {
        DatedResult result = copy.view(search).result();
        DatedResult old = before.put(search, result);
        copy.engine.setWatched(search.key.position(), true);
        if (old != null && !result.isShort()) {
          boolean changed = old.isShort() || !old.matches().equals(result.matches());
          long from = copy.view(search).exactFrom();
          assertThat(from).isEqualTo(Math.max(search.key.position(), result.changedAt()));
          assertThat(!changed || (from > start && heard.contains(search.key.position()))).isTrue();
          assertThat(search.resultAt(from)).isEqualTo(copy.posts(search));
          assertThat(result.matches())
              .allMatch(match -> match.entered() > start != old.matches().contains(match));
          for (long at = start; at < copy.position; at++) {
            List<Long> then = search.resultAt(at);
            for (RankedMatch match : result.matches()) {
              assertThat(match.entered() > start || then.contains(match.post()))
                  .as("no date is too early")
                  .isTrue();
            }
          }
        }
      }
    }
  }

  @Property(tries = 100)
  void trailsLeadBackToEveryEarlierResult(@ForAll(supplier = World.Awkward.class) World world) {
    Run run = new Run(world, /* store= */ true);
    Follower copy = new Follower(run.market, Tuning.DEFAULT);
    copy.engine.keepTrail(new Trail.Room(Long.MAX_VALUE));
    Map<Long, Map<Long, DatedResult>> seen = new LinkedHashMap<>();
    Map<Long, List<Trail.Past>> pasts = new HashMap<>();
    for (int tick = 0; tick < TICKS; tick++) {
      run.trade.tick();
      if (run.random.nextInt(3) == 0) {
        copy.step();
        Objects.requireNonNull(copy.engine.takeTrail())
            .pasts()
            .forEach(
                past ->
                    pasts.computeIfAbsent(past.subscription(), _ -> new ArrayList<>()).add(past));
        Map<Long, DatedResult> results = new HashMap<>();
        copy.engine.forEachSubscription(view -> results.put(view.position(), view.result()));
        seen.put(copy.position, results);
      }
    }
    seen.forEach(
        (position, results) ->
            results.forEach(
                (subscription, result) -> {
                  SubscriptionView view = copy.engine.view(subscription);
                  DatedResult now = view == null ? DatedResult.ENDED : view.result();
                  assertThat(now.asOf(position, pasts.getOrDefault(subscription, List.of())))
                      .isEqualTo(result);
                }));
  }

  @Property(tries = 100)
  void everyMatchsBodyWasKeptOrNamedAsBorrowed(
      @ForAll(supplier = World.Awkward.class) World world) {
    Run run = new Run(world, /* store= */ true);
    Follower copy = new Follower(run.market, Tuning.DEFAULT);
    Set<Long> kept = new HashSet<>();
    Map<Long, Integer> borrowed = new HashMap<>();
    for (int tick = 0; tick < TICKS; tick++) {
      run.trade.tick();
      copy.step();
      for (int i = 0; i < copy.batch.size(); i++) {
        if (copy.batch.isKept(i)) {
          kept.add(copy.batch.position(i));
        }
      }
      Set<Long> referenced = new HashSet<>();
      Arrays.stream(copy.engine.referencedPositions()).forEach(referenced::add);
      assertThat(kept.containsAll(referenced)).isTrue();
      kept.retainAll(referenced);
      copy.engine.drainBorrowed(borrowed::put);
      Map<Long, Integer> needed = new HashMap<>();
      copy.engine.forEachBorrowed(needed::put);
      assertThat(borrowed.entrySet().containsAll(needed.entrySet())).isTrue();
      borrowed.keySet().retainAll(needed.keySet());
      needed.forEach((post, shard) -> assertThat(shard).isEqualTo((int) (post % 255)));
      for (MarketSearch search : run.market.searchesAt(copy.position)) {
        assertThat(copy.posts(search)).allMatch(p -> kept.contains(p) || needed.containsKey(p));
      }
    }
  }

  @Property(tries = 60)
  void meetingTheWantsEndsEveryWaitAndRestoresTheSpares(
      @ForAll(supplier = World.Awkward.class) World world) {
    Run run = new Run(world, /* store= */ true);
    Follower copy = new Follower(run.market, Tuning.DEFAULT);
    for (int tick = 0; tick < TICKS; tick++) {
      run.trade.tick();
      copy.step();
    }
    if (run.random.nextBoolean()) {
      copy.move();
    }
    Map<Long, MarketSearch> searches = new HashMap<>();
    run.market.searches.forEach(search -> searches.put(search.key.position(), search));
    // From 100 m to the antipode is 17 doublings, and each takes a widen and a fill.
    for (int round = 0; round < 40; round++) {
      copy.engine.drainWants(Integer.MAX_VALUE, want -> meet(run.market, searches, want));
      run.market.tick();
      copy.step();
      copy.check();
      if (round >= 2) {
        copy.engine.forEachSubscription(view -> assertThat(view.isShort()).isFalse());
      }
    }
    copy.engine.forEachSubscription(view -> assertThat(copy.engine.want(view.position())).isNull());
  }

  private static void meet(Market market, Map<Long, MarketSearch> searches, Want want) {
    MarketSearch search = Objects.requireNonNull(searches.get(want.subscription()));
    Records.check(want.subscribe(), 0, want.subscribe().length);
    assertThat(question(want.subscribe())).isEqualTo(question(search.record()));
    assertThat(want.after()).isEqualTo(search.wish.existing() ? 0 : want.subscription());
    assertThat(want.places()).isEqualTo(search.wish.k() + search.wish.spares());
    if (want.needsWiden()) {
      market.widen(search, want.widenEntry().rank());
    } else {
      market.fill(market.ask(search));
    }
  }

  /** What a subscribe asks of the store. A keyword that it has twice may be there once. */
  private static List<Object> question(byte[] record) {
    SubscribeFacts facts = SubscribeFacts.of(record, 0);
    int from = Records.wordsFrom(record, 0);
    int to = Records.keywordsTo(record, 0);
    return List.of(
        Records.latE7(record, 0),
        Records.lonE7(record, 0),
        new HashSet<>(new String(record, from, to - from, UTF_8).lines().toList()),
        new String(record, to, Records.wordsTo(record, 0) - to, UTF_8),
        facts.cap(),
        Arrays.toString(facts.all()),
        Arrays.toString(facts.where()));
  }
}
