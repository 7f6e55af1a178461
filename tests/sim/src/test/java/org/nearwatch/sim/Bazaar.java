package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.testkit.SimWorld;

/** A cluster with a store, in which nothing is written but what a test scripts, on the equator. */
final class Bazaar {
  private static final long LIMIT_MILLIS = 60_000;

  /** About 1.1 km. */
  private static final int STEP_E7 = 100_000;

  final SimWorld world;
  final Cluster cluster;
  final Feed feed;
  final Readers readers;
  private final Recovery recovery;
  final NodeSpec gateway;

  Bazaar() {
    this(UnaryOperator.identity());
  }

  /**
   * Groups stay as they are, nothing sleeps, and the log keeps all of the feed, unless {@code
   * changed} or a {@link SleepingBazaars} says so.
   */
  Bazaar(UnaryOperator<Settings> changed) {
    this(1, changed);
  }

  /** The seed decides the numbers of nodes. */
  Bazaar(long seed, UnaryOperator<Settings> changed) {
    this(seed, changed, _ -> {});
  }

  /** {@code first} has the cluster before it has run. */
  Bazaar(long seed, UnaryOperator<Settings> changed, Consumer<Cluster> first) {
    world = new SimWorld(seed);
    Dice dice = new Dice(world.random().split());
    Trace trace = new Trace(world);
    Settings settings =
        changed.apply(
            Settings.DEFAULTS
                .with(Setting.STORE_SHARDS, 2)
                .with(Setting.AWAKE_SECONDS, SleepingBazaars.awakeSeconds())
                .with(Setting.CHECKPOINT_MILLIS, 500)
                .with(Setting.DISK_RESERVE_BYTES, Cluster.DISK_RESERVE_BYTES));
    cluster = new Cluster(world, dice.split(), _ -> settings, Offering.STORE);
    first.accept(cluster);
    feed = new Feed(cluster, trace);
    readers = new Readers(cluster, feed, trace, dice.split(), List.of());
    recovery = new Recovery(cluster, feed, readers, List.of());
    gateway = cluster.all(Role.GATEWAY).getFirst();
    recovery.awaitHealth();
  }

  static List<Write> each(int from, int to, IntFunction<Write> write) {
    return IntStream.rangeClosed(from, to).mapToObj(write).toList();
  }

  /** A lamp so many steps to the east, whose id is that number. */
  static Write lamp(int steps) {
    return lampOf(steps, 4);
  }

  static Write lampOf(int steps, int dataBytes) {
    String id = Integer.toString(steps);
    byte[] body = Traffic.bodyWithId(id, new byte[dataBytes]);
    return new Write(
        Records.post(0, steps * STEP_E7, "lamp".getBytes(UTF_8), body), id.getBytes(UTF_8));
  }

  static Write withdrawal(int steps) {
    byte[] id = Integer.toString(steps).getBytes(UTF_8);
    return Write.draft(id, null, null, id);
  }

  /** For the nearest lamp, with one spare, from a pin so many centimetres to the north. */
  static Write search(int north, boolean existing) {
    return search(north, 0, existing);
  }

  /** The same, so many steps to the east. */
  static Write search(int north, int steps, boolean existing) {
    var facts = SubscribeFacts.plain(1, existing, 1);
    return new Write(
        Records.subscribe(north, steps * STEP_E7, 1, "lamp".getBytes(UTF_8), facts, new byte[4]),
        null);
  }

  /** Stores the writes, and gives their positions. */
  List<Long> write(List<Write> writes) {
    return outcomes(writes).stream().map(Outcome::position).toList();
  }

  /** The same, and gives their answers. */
  List<Outcome> outcomes(List<Write> writes) {
    List<Outcome> outcomes = new ArrayList<>();
    cluster.call(gateway, node -> assertThat(node.write(writes, outcomes::addAll)).isNull());
    await("the answers", () -> !outcomes.isEmpty());
    assertThat(outcomes).allMatch(Outcome::isInFeed);
    return outcomes;
  }

  long write(Write write) {
    return write(List.of(write)).getFirst();
  }

  Subscription subscribe(boolean existing) {
    return feed.subscription(write(search(0, existing)));
  }

  /** The outcome of a read, which has been held to the brute force. */
  ReadOutcome read(Subscription subscription, long least) {
    List<ReadOutcome> outcomes = new ArrayList<>();
    readers.read(gateway, subscription, least, outcomes::add);
    await("a read", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  /** The positions of the posts of the newest result. */
  List<Long> result(Subscription subscription) {
    ReadOutcome outcome = read(subscription, GatewayNode.NEWEST);
    assertThat(outcome).isInstanceOf(ReadOutcome.Found.class);
    return ((ReadOutcome.Found) outcome).matches().stream().map(SharedPost::position).toList();
  }

  List<NodeSpec> holders(Subscription subscription) {
    return feed.plan().locate(subscription.key).matchers().stream().map(cluster::named).toList();
  }

  void cut(List<NodeSpec> nodes, Role from) {
    nodes.forEach(
        node -> cluster.all(from).forEach(to -> world.network().cut(node.address(), to.address())));
  }

  void join(List<NodeSpec> nodes, Role to) {
    for (NodeSpec node : nodes) {
      for (NodeSpec other : cluster.all(to)) {
        world.network().healOneWay(node.address(), other.address());
        world.network().healOneWay(other.address(), node.address());
      }
    }
  }

  void delay(Role from, Role to, long millis) {
    for (NodeSpec sender : cluster.all(from)) {
      cluster
          .all(to)
          .forEach(each -> world.network().delayOneWay(sender.address(), each.address(), millis));
    }
  }

  /** Mends the network, starts what is down, and waits until all is well. */
  void heal() {
    world.network().heal();
    cluster.all().forEach(cluster::start);
    recovery.awaitHealth();
  }

  /** Until the holders of a subscription have all of the feed on their disks. */
  void awaitCheckpoints(Subscription subscription) {
    await(
        "checkpoints",
        () ->
            holders(subscription).stream()
                .allMatch(each -> cluster.status(each).durablePosition() >= feed.end()));
  }

  /** Posts lamps that are far away, until no log node has the feed through a position. */
  void awaitTrimmed(long position) {
    for (int steps = 100 + 100 * (int) (feed.end() / 100);
        cluster.all(Role.LOG).stream()
            .anyMatch(log -> cluster.log.node(log).oldestPosition() < position);
        steps += 100) {
      write(IntStream.range(steps, steps + 100).mapToObj(Bazaar::lamp).toList());
      world.runFor(500);
    }
  }

  List<String> problems() {
    return cluster.gateway(gateway).view().problems();
  }

  void await(String what, BooleanSupplier condition) {
    world.await(what, LIMIT_MILLIS, condition);
  }
}
