package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.log.LogNode;
import org.nearwatch.log.Samples;
import org.nearwatch.log.SimLog;
import org.nearwatch.log.Tail;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/**
 * Five production log nodes in a simulated world, each behind the production start gate. Any two at
 * a time lose power, and come back on their own disk, an old one or an empty one, while links are
 * cut. {@code -Dgate.seeds=N} runs more seeds.
 */
class SimulatedGateTest {
  private static final int ROUNDS = 6;
  private static final long WRITES_BACK_MILLIS = 10_000;

  private record Image(SimDisk feed, PlainRaft.Disk raft) {}

  private final ClusterSpec spec = new ClusterSpec(SimLog.nodes(5), Settings.DEFAULTS);
  private final Map<NodeSpec, LogNode> running = new HashMap<>();
  private final Map<NodeSpec, PlainRaft.Disk> disks = new HashMap<>();
  private final Map<NodeSpec, List<Image>> images = new HashMap<>();
  private final TreeMap<Long, byte[]> acknowledged = new TreeMap<>();
  private final PlainRaft.Log first = GatedNode.foundedBy(spec.nodes());
  private final GatedConsensus.Shared shared = new GatedConsensus.Shared(first);
  private SimWorld world;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("gate.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void writesAreSoonBackAndNoneIsLost(long seed) {
    world = new SimWorld(seed);
    for (NodeSpec node : spec.nodes()) {
      disks.put(node, GatedNode.firstDisk(node, first));
      images.put(node, new ArrayList<>(List.of(new Image(new SimDisk(), new PlainRaft.Disk()))));
      start(node);
    }
    Env client = world.node(new Address("client", 1)).boot();
    FeedWriter writer = new FeedWriter(client, spec.logAddresses());
    client.loop().every(40, () -> write(writer));

    for (int round = 0; round < ROUNDS; round++) {
      awaitReady();
      spec.nodes().forEach(this::takeImage);
      harm(world.random().ints(0, 5).distinct().limit(2).mapToObj(spec.nodes()::get).toList());
    }

    awaitReady();
    Map<Long, byte[]> promised = new TreeMap<>(acknowledged);
    long end = acknowledged.lastKey();
    for (Address node : spec.logAddresses()) {
      Tail tail = new Tail(client, List.of(node), 0);
      world.await("the feed", 10_000, () -> tail.position >= end);
      assertThat(tail.records).containsAllEntriesOf(promised);
    }
  }

  private void harm(List<NodeSpec> victims) {
    for (int cuts = world.random().nextInt(8); cuts > 0; cuts--) {
      world.network().cut(pick(spec.logAddresses()), pick(spec.logAddresses()));
    }
    for (NodeSpec victim : victims) {
      world.runFor(world.random().nextInt(800));
      machine(victim).cutPower();
      running.remove(victim);
      if (world.random().nextInt(3) > 0) {
        Image image = pick(images.get(victim));
        machine(victim).replaceDisk(image.feed().copy());
        disks.put(victim, image.raft().copy());
      }
    }
    victims.stream().filter(_ -> world.random().nextInt(3) > 0).forEach(this::start);
    world.runFor(world.random().nextInt(2000));
    world.network().heal();

    int before = acknowledged.size();
    world.await("writes", WRITES_BACK_MILLIS, () -> acknowledged.size() > before + 100);
    awaitReady();
    victims.stream().filter(victim -> !running.containsKey(victim)).forEach(this::start);
  }

  private void write(FeedWriter writer) {
    Write post = Samples.post("at " + world.nowMillis());
    writer.append(
        List.of(post),
        outcomes -> {
          if (outcomes.getFirst().isInFeed()) {
            assertThat(acknowledged.put(outcomes.getFirst().position(), post.record())).isNull();
          }
        });
  }

  private void start(NodeSpec node) {
    Env env = machine(node).boot();
    running.put(
        node,
        new LogNode(
            env,
            spec,
            node,
            replica ->
                new GatedConsensus(env, node, spec.nodes(), disks.get(node), shared, replica)));
  }

  private void takeImage(NodeSpec node) {
    images.get(node).add(new Image(machine(node).disk().copy(), disks.get(node).copy()));
  }

  private void awaitReady() {
    world.await("readiness", 30_000, () -> running.values().stream().allMatch(LogNode::isReady));
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }

  private <T> T pick(List<T> all) {
    return all.get(world.random().nextInt(all.size()));
  }
}
