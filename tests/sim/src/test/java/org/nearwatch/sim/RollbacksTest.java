package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.Seal;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimWorld;

/**
 * All disks go back and forth between old images, so no node can know and positions are used again.
 * After each start, every client of every history returns. The writes are all the same, so only
 * their runs tell them apart.
 */
class RollbacksTest {
  private static final int STARTS = 6;
  private static final long LIMIT_MILLIS = 60_000;
  private static final byte[] SUBSCRIBE =
      Records.subscribe(0, 0, 1, "bike".getBytes(UTF_8), new byte[8]);

  /** What a client was told of its subscribe. */
  private record Receipt(int serial, SubscriptionKey key, String id, String run) {}

  private record Image(
      Map<NodeSpec, SimDisk> disks, ModelConsensus.Image entries, List<Receipt> kept) {}

  private final List<Receipt> all = new ArrayList<>();
  private final List<Image> images = new ArrayList<>();
  private List<Receipt> kept = new ArrayList<>();
  private SimWorld world;
  private Dice dice;
  private Cluster cluster;

  static LongStream seeds() {
    long first = Long.getLong("rollbacks.first", 1);
    return LongStream.range(first, first + Long.getLong("rollbacks.seeds", 6));
  }

  @ParameterizedTest(name = "-Drollbacks.first={0} -Drollbacks.seeds=1")
  @MethodSource("seeds")
  void aClientStartsOverExactlyIfItsHistoryIsLost(long seed) {
    world = new SimWorld(seed);
    dice = new Dice(world.random().split());
    cluster = new Cluster(world, dice.split());
    for (int start = 0; start < STARTS; start++) {
      subscribeSome();
      world.runFor(1000);
      images.add(image());
      if (dice.oneIn(2)) {
        NodeSpec leader = cluster.log.awaitReady();
        cluster.machine(leader).kill();
        cluster.start(leader);
      }
      subscribeSome();
      world.runFor(1000);
      Image present = image();
      startFrom(start == 0 || dice.oneIn(2) ? dice.any(images) : present);
      images.add(present);
      if (dice.oneIn(2)) {
        subscribeSome();
      }
      comeBack(dice.any(cluster.all(Role.GATEWAY)));
    }
  }

  private void subscribeSome() {
    for (int left = dice.between(1, 6); left > 0; left--) {
      NodeSpec node = dice.any(cluster.all(Role.GATEWAY));
      GatewayNode gateway = cluster.gateway(node);
      var write = List.of(new Write(SUBSCRIBE, ("key " + all.size()).getBytes(UTF_8)));
      List<Outcome> outcomes = new ArrayList<>();
      long deadline = world.nowMillis() + LIMIT_MILLIS;
      while (outcomes.stream().noneMatch(Outcome::isInFeed)) {
        assertThat(world.nowMillis()).as("the wait for %s", outcomes).isLessThan(deadline);
        cluster.call(node, _ -> gateway.write(write, outcomes::addAll));
        world.runFor(200);
      }
      SubscriptionKey key = outcomes.stream().filter(Outcome::isInFeed).findAny().get().key();
      all.add(new Receipt(all.size(), key, gateway.seal().idOf(key), gateway.history().run()));
      kept.add(all.getLast());
    }
  }

  private Image image() {
    Map<NodeSpec, SimDisk> disks = new HashMap<>();
    cluster.all().forEach(node -> disks.put(node, cluster.machine(node).disk().copy()));
    return new Image(disks, cluster.log.consensus().image(), List.copyOf(kept));
  }

  private void startFrom(Image image) {
    for (NodeSpec node : cluster.all()) {
      cluster.machine(node).kill();
      cluster.machine(node).replaceDisk(image.disks().get(node).copy());
    }
    cluster.log.consensus().goBackTo(image.entries());
    kept = new ArrayList<>(image.kept());
    cluster.all().forEach(cluster::start);
  }

  private void comeBack(NodeSpec node) {
    GatewayNode gateway = cluster.gateway(node);
    world.await("the gateway", LIMIT_MILLIS, () -> gateway.whyNotReady() == null);
    kept.forEach(receipt -> judge(node, receipt));
    assertThat(cluster.status(node).figures()).containsEntry("lost_history", 0.0);

    all.forEach(receipt -> judge(node, receipt));
    assertThat(cluster.status(node).figures())
        .containsEntry("lost_history", all.size() > kept.size() ? 1.0 : 0.0);
    if (all.size() > kept.size()) {
      assertReportOutlastsTheGateways(node);
    }
  }

  private void assertReportOutlastsTheGateways(NodeSpec node) {
    world.runFor(2000);
    cluster.all(Role.GATEWAY).forEach(each -> cluster.machine(each).kill());
    cluster.all(Role.GATEWAY).forEach(cluster::start);
    world.await(
        "the report", LIMIT_MILLIS, () -> cluster.status(node).figures().get("lost_history") > 0);

    cluster.call(
        node,
        gateway -> gateway.changePlan(_ -> List.of(new Step.SetLostHistory(0)), _ -> {}, _ -> {}));
    world.await(
        "its end", LIMIT_MILLIS, () -> cluster.status(node).figures().get("lost_history") == 0);
  }

  private void judge(NodeSpec node, Receipt receipt) {
    GatewayNode gateway = cluster.gateway(node);
    long position = receipt.key().position();
    var resume = new Resume(position, position, receipt.run());
    List<Object> verdict = new ArrayList<>();
    Consumer<HistoryGuard.Asked> work =
        asked ->
            verdict.addAll(
                List.of(gateway.history().start(resume, asked), gateway.seal().open(receipt.id())));
    cluster.call(node, _ -> gateway.history().attempt(Runnable::run, work));
    world.await("a verdict", LIMIT_MILLIS, () -> !verdict.isEmpty());

    assertThat(verdict)
        .as("%s", receipt)
        .isEqualTo(
            kept.contains(receipt)
                ? List.of(new HistoryGuard.Start(position, position, false), receipt.key())
                : List.of(new HistoryGuard.Start(GatewayNode.NEWEST, 0, true), Seal.LOST));
  }
}
