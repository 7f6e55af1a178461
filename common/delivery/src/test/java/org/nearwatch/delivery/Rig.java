package org.nearwatch.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.testkit.SimWorld;

/**
 * A gateway and some matchers in a simulated world. Group g, from 1, takes the gth degree of
 * longitude east of 0, and has its copies on matchers g - 1 and g.
 */
final class Rig {
  static final int DEGREE = 10_000_000;
  static final int TICK_MILLIS = 15;
  static final NodeSpec GATEWAY = spec("gateway", Role.GATEWAY);

  final SimWorld world;
  final SplittableRandom random;
  final TestFeed feed;
  final List<TestMatcher> matchers = new ArrayList<>();
  final DeliveryClient client;

  /** Runs before each tick ends. */
  Runnable traffic = () -> {};

  private final Env gateway;
  private int nearness = DEGREE / 4;

  Rig(long seed, int matcherCount, int groups, DeliveryLimits limits) {
    this(seed, matcherCount, groups, limits, new TestFeed());
  }

  Rig(long seed, int matcherCount, int groups, DeliveryLimits limits, TestFeed feed) {
    this.feed = feed;
    world = new SimWorld(seed);
    random = new SplittableRandom(seed);
    List<Step> steps = new ArrayList<>(feed.founding());
    for (int m = 0; m < matcherCount; m++) {
      NodeSpec spec = spec("m" + m, Role.MATCHER);
      matchers.add(new TestMatcher(spec, world.node(spec.address()), feed));
      steps.add(new Step.PutMember(new Member(spec, false)));
    }
    List<List<String>> holders = new ArrayList<>();
    Branch tree = new Branch.Leaf(groups);
    for (int g = groups; g >= 1; g--) {
      holders.addFirst(List.of("m" + (g - 1) % matcherCount, "m" + g % matcherCount));
      if (g < groups) {
        tree = new Branch.Fork(new Split.Longitude(g * DEGREE), new Branch.Leaf(g), tree);
      }
    }
    steps.add(new Step.AddLane(tree, holders));
    feed.change(steps);
    matchers.forEach(matcher -> matcher.boot(0));
    gateway = world.node(GATEWAY.address()).boot();
    client = new DeliveryClient(gateway, 0, limits);
    client.follow(feed.plan());
    tick();
    world.runFor(1000);
  }

  Rig(int matcherCount, int groups) {
    this(1, matcherCount, groups, DeliveryLimits.DEFAULT);
  }

  static NodeSpec spec(String name, Role role) {
    return new NodeSpec(name, role, name, new Address(name, 1), 0);
  }

  private void tick() {
    traffic.run();
    feed.endTick();
    world.after(TICK_MILLIS, this::tick);
  }

  long gatewayMillis() {
    return gateway.loop().nowMillis();
  }

  /** Changes the plan. The gateway hears of it after a while. */
  void change(long gatewayLagMillis, Step... steps) {
    feed.change(List.of(steps));
    var plan = feed.plan();
    gateway.loop().schedule(gatewayLagMillis, () -> client.follow(plan));
  }

  /** Subscribes in the middle of a group, to a word that is the group's own. */
  SubscriptionKey subscribe(int group, int k) {
    return feed.subscribe(0, group * DEGREE - DEGREE / 2, "w" + group, k);
  }

  List<SubscriptionKey> subscribeMany(int count, int group, int k) {
    List<SubscriptionKey> keys = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      keys.add(subscribe(group, k));
    }
    return keys;
  }

  /** Posts nearer than ever before, which changes every result of {@link #subscribe} there. */
  long postNearer(int group, int bodyBytes) {
    nearness -= 100;
    return feed.post(nearness, group * DEGREE - DEGREE / 2, "w" + group, bodyBytes);
  }

  long postNearer(int group) {
    return postNearer(group, 8);
  }

  CheckedSink watch(List<SubscriptionKey> keys, long minPosition, boolean delta, int millis) {
    CheckedSink sink = new CheckedSink(world, feed, keys, minPosition, delta);
    sink.stream = client.watch(new Watching(keys, minPosition, 0, delta, millis), sink);
    return sink;
  }

  CheckedSink watchCompact(List<SubscriptionKey> keys, long minPosition) {
    CheckedSink sink = new CheckedSink(world, feed, keys, minPosition, true);
    sink.compact = true;
    sink.stream = client.watch(sink.request(), sink);
    return sink;
  }

  /** Closes a stream, and opens the next of a client that keeps its results. */
  CheckedSink resume(CheckedSink sink) {
    sink.stream.close();
    CheckedSink next = sink.resumed();
    next.stream = client.watch(next.request(), next);
    return next;
  }

  CheckedSink watch(List<SubscriptionKey> keys) {
    return watch(keys, 0, true, 50);
  }

  ReadOutcome read(SubscriptionKey key, long minPosition) {
    AtomicReference<ReadOutcome> outcome = new AtomicReference<>();
    client.read(key, minPosition, 5_000_000_000L, outcome::set);
    world.await("a read", 5100, () -> outcome.get() != null);
    return outcome.get();
  }

  /** Waits until the stream vouches for all that is in the feed after the next tick. */
  void awaitFresh(CheckedSink sink, long millis) {
    world.runFor(TICK_MILLIS);
    long goal = feed.position();
    world.await("progress to " + goal, millis, () -> sink.progress >= goal || sink.finished);
  }

  void delayRequests(long millis) {
    for (TestMatcher matcher : matchers) {
      world.network().delayOneWay(GATEWAY.address(), matcher.spec.address(), millis);
    }
  }

  /** The matcher that serves the most watches. */
  TestMatcher serving() {
    return matchers.stream().max((a, b) -> a.watchers() - b.watchers()).orElseThrow();
  }

  long figure(String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(GATEWAY);
    client.report(status);
    client.counts().forEach(status::figure);
    return status.build().figures().get(name).longValue();
  }

  long matchersFigure(String name) {
    return matchers.stream().mapToLong(matcher -> matcher.figure(name)).sum();
  }
}
