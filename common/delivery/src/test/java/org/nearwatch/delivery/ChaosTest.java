package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;

/** Everything at once, from a seed. Run more with {@code -Ddelivery.seeds=1000}. */
class ChaosTest {
  private static final int GROUPS = 3;

  private Rig rig;
  private SplittableRandom random;
  private final List<SubscriptionKey> keys = new ArrayList<>();
  private final List<CheckedSink> sinks = new ArrayList<>();
  private int readsFound;
  private int shortReads;

  /** The feed, if it has a store. */
  private MarketFeed market;

  /** How many ticks the first two matchers stay behind, whatever else happens to them. */
  private int lastingLag;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("delivery.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEventIsExactThroughFaultsAndReplanningAndAllIsFreedAfterwards(long seed) {
    run(seed, 4);
  }

  /** With so many links, changes come only at every second cut. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theSameHoldsWithManyMatchers(long seed) {
    run(seed, 17);
  }

  /** Streams then line up several cuts. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theSameHoldsBehindGroupsThatStayLate(long seed) {
    lastingLag = (800 + (int) (seed % 5) * 200) / Rig.TICK_MILLIS;
    run(seed, 4);
  }

  /** Posts are withdrawn and edited, results wait for fills, and some start with what is there. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theSameHoldsWhilePostsComeAndGo(long seed) {
    market = new MarketFeed();
    market.recallsAtOnce = seed % 3 > 0;
    market.refills = () -> random.nextInt(4) == 0;
    lastingLag = seed % 4 == 1 ? 900 / Rig.TICK_MILLIS : 0;
    run(seed, seed % 4 == 3 ? 17 : 4);
    assertThat(shortReads).as("reads that found their result short").isPositive();
  }

  private void run(long seed, int matchers) {
    long bytes = seed % 2 == 0 ? 2000 : 1 << 30;
    DeliveryLimits limits = new DeliveryLimits(100_000, 1000, bytes, bytes);
    rig = new Rig(seed, matchers, GROUPS, limits, market == null ? new TestFeed() : market);
    random = rig.random;
    rig.world.network().setSlowestMillis(1 + random.nextInt(30));
    for (int n = 0; n < 20; n++) {
      subscribe();
    }
    // These few streams then linger for about as long as a tick takes.
    rig.client.loopWasBusy(seed % 3 == 0 ? 1 : 0);
    rig.traffic = this::traffic;
    for (int n = 0; n < 150; n++) {
      use();
      disturb(rig.matchers.get(random.nextInt(rig.matchers.size())));
      replan();
      rig.matchers
          .subList(0, 2)
          .forEach(late -> late.lagTicks = Math.max(late.lagTicks, lastingLag));
      rig.world.runFor(random.nextInt(200));
    }
    rig.world.network().heal();
    rig.matchers.forEach(this::restore);
    sinks.forEach(sink -> sink.room = Long.MAX_VALUE);
    sinks.forEach(sink -> rig.awaitFresh(sink, 4000));
    assertThat(sinks).allSatisfy(sink -> assertThat(sink.refusal).isNull());
    assertThat(readsFound).isPositive();

    sinks.forEach(sink -> sink.stream.close());
    rig.world.runFor(6000);
    for (String figure : List.of("watches", "unsent_result_bytes", "kept_result_bytes")) {
      assertThat(rig.figure(figure)).as(figure).isZero();
    }
    assertThat(rig.matchersFigure("watches")).isZero();
  }

  private int latitude() {
    return random.nextInt(40) * (Rig.DEGREE / 40);
  }

  private int longitude() {
    return random.nextInt(40 * GROUPS) * (Rig.DEGREE / 40);
  }

  private void subscribe() {
    String word = "w" + random.nextInt(8);
    keys.add(
        market == null
            ? rig.feed.subscribe(latitude(), longitude(), word, 1 + random.nextInt(20))
            : market.subscribe(
                latitude(), longitude(), word, 1 + random.nextInt(5), random.nextBoolean()));
  }

  private SubscriptionKey recentKey() {
    return keys.get(keys.size() - 1 - random.nextInt(Math.min(40, keys.size())));
  }

  private void traffic() {
    for (int n = random.nextInt(3); n > 0; n--) {
      rig.feed.post(latitude(), longitude(), "w" + random.nextInt(8), random.nextInt(100));
    }
    if (random.nextInt(5) == 0) {
      subscribe();
    }
    if (random.nextInt(20) == 0) {
      rig.feed.unsubscribe(recentKey());
    }
    if (market != null) {
      takeMatchesDown();
    }
  }

  private void takeMatchesDown() {
    for (long post : market.result(recentKey(), market.position())) {
      int dice = market.isRemovable(post) ? random.nextInt(8) : -1;
      if (dice == 0) {
        market.edit(post, latitude(), longitude(), "w" + random.nextInt(8));
      } else if (dice == 1 || dice == 2) {
        market.remove(post);
      }
    }
  }

  private void use() {
    long least = random.nextBoolean() ? rig.feed.position() + random.nextInt(3) : 0;
    SubscriptionKey key = recentKey();
    shortReads += market != null && market.isShort(key) ? 1 : 0;
    rig.client.read(key, least, 5_000_000_000L, outcome -> check(key, least, outcome));
    if (sinks.size() < 6) {
      List<SubscriptionKey> watched = new ArrayList<>();
      for (int n = 1 + random.nextInt(12); n > 0; n--) {
        watched.add(random.nextInt(20) == 0 ? null : recentKey());
      }
      sinks.add(
          market != null && random.nextInt(3) == 0
              ? rig.watchCompact(watched, least)
              : rig.watch(watched, least, random.nextBoolean(), 50 << random.nextInt(3)));
    }
    CheckedSink sink = sinks.get(random.nextInt(sinks.size()));
    switch (random.nextInt(10)) {
      case 0 -> {
        sink.stream.close();
        sink.room = 0;
        sinks.remove(sink);
      }
      case 9 -> sinks.set(sinks.indexOf(sink), rig.resume(sink));
      case 1, 2, 3 -> sink.room = random.nextInt(8);
      default -> sink.room = Long.MAX_VALUE;
    }
  }

  private void check(SubscriptionKey key, long least, ReadOutcome outcome) {
    switch (outcome) {
      case ReadOutcome.Found(long position, _, List<SharedPost> matches) -> {
        assertThat(position).isGreaterThanOrEqualTo(Math.max(least, key.position()));
        assertThat(rig.feed.isGone(key, position)).isFalse();
        assertThat(matches).map(SharedPost::position).isEqualTo(rig.feed.result(key, position));
        readsFound++;
      }
      case ReadOutcome.Lost lost -> throw new AssertionError("nothing was given up: " + lost);
      case ReadOutcome.Gone(long position) -> assertThat(rig.feed.isGone(key, position)).isTrue();
      case ReadOutcome.Unavailable _ -> {}
    }
  }

  private void disturb(TestMatcher matcher) {
    if (lastingLag > 0 && random.nextInt(4) > 0) {
      restore(matcher);
      return;
    }
    switch (random.nextInt(20)) {
      case 0 -> matcher.node.kill();
      case 1 -> matcher.node.setPaused(true);
      case 2 -> matcher.stalled = true;
      case 3, 4 -> matcher.lagTicks = random.nextInt(80);
      case 5, 6, 7 -> matcher.skip = random.nextInt(5);
      case 8 -> rig.world.network().resetLinks(matcher.spec.address());
      case 9 -> rig.world.network().cutOneWay(Rig.GATEWAY.address(), matcher.spec.address());
      case 10 -> matcher.bodiesDamaged = true;
      case 13 -> matcher.coldThrough = rig.feed.position() + random.nextInt(50);
      case 11, 12 -> rig.world.network().heal();
      default -> restore(matcher);
    }
  }

  private void restore(TestMatcher matcher) {
    matcher.node.setPaused(false);
    if (matcher.bodiesDamaged) {
      matcher.node.kill();
    }
    matcher.stalled = matcher.bodiesDamaged = false;
    matcher.lagTicks = matcher.skip = 0;
    if (!matcher.node.isRunning()) {
      matcher.boot(random.nextInt(100));
    }
  }

  private void replan() {
    Plan plan = rig.feed.plan();
    List<Group> groups = List.copyOf(plan.groups().values());
    Group group = groups.get(random.nextInt(groups.size()));
    String matcher = "m" + random.nextInt(rig.matchers.size());
    int next = plan.nextGroupId();
    int lag = random.nextInt(300);
    switch (random.nextInt(12)) {
      case 0 -> {
        Branch halves =
            new Branch.Fork(new Split.Hash(next), new Branch.Leaf(next), new Branch.Leaf(next + 1));
        rig.change(lag, new Step.SplitGroup(group.id(), halves, "chaos"));
      }
      case 1, 2 -> merge(plan, plan.lanes().getFirst(), lag);
      case 3 -> {
        if (group.holder(matcher) == null) {
          Step add = new Step.AddCopy(group.id(), matcher, "chaos");
          rig.change(lag, add, new Step.DropCopy(group.id(), group.matchers().getFirst(), true));
        }
      }
      default -> {}
    }
  }

  private void merge(Plan plan, Branch branch, int lag) {
    if (branch instanceof Branch.Fork(_, Branch.Leaf(int low), Branch.Leaf(int high))) {
      if (plan.groups().get(low).matchers().equals(plan.groups().get(high).matchers())) {
        rig.change(lag, new Step.MergeGroups(low, high, plan.nextGroupId(), "chaos"));
      }
    } else if (branch instanceof Branch.Fork(_, Branch low, Branch high)) {
      merge(plan, random.nextBoolean() ? low : high, lag);
    }
  }
}
