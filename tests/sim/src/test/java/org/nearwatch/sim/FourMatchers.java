package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Speller;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.log.Samples;
import org.nearwatch.log.SimLog;
import org.nearwatch.matcher.MatcherNode;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.router.RouterNode;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** A whole simulated cluster with four matchers, and one subscription to begin with. */
abstract class FourMatchers {
  static final long LIMIT_MILLIS = 60_000;
  static final List<String> MATCHERS = List.of("m1", "m2", "m3", "m4");
  static final List<Write> SUBSCRIBE =
      List.of(new Write(Records.subscribe(0, 0, 1, "bike".getBytes(UTF_8), new byte[8]), null));

  final SimWorld world = new SimWorld(1);
  final List<NodeSpec> others = new ArrayList<>();
  ClusterSpec cluster;
  HeapShares heap = HeapShares.of(2L << 30);
  Speller speller = Speller.NONE;
  SimLog log;
  GatewayNode gateway;
  SubscriptionKey first;

  void beginWithATrimmedFeed() {
    begin(Settings.DEFAULTS.with(Setting.CHECKPOINT_MILLIS, 500).with(Setting.RETENTION_BYTES, 0));
    awaitTrimmed(first.position());
  }

  SubscriptionKey subscribe(String word) {
    byte[] record = Records.subscribe(0, 0, 1, word.getBytes(UTF_8), new byte[8]);
    return log.append(List.of(new Write(record, null))).getFirst().key();
  }

  long post(String word, int latE7) {
    byte[] record = Records.post(latE7, 0, word.getBytes(UTF_8), new byte[8]);
    return log.append(List.of(new Write(record, null))).getFirst().position();
  }

  void giveUp() {
    gateway.giveUp(List.of(), (_, _) -> {}, problem -> fail(problem.getMessage()));
    world.await("the loss", LIMIT_MILLIS, () -> plan().losses().lostAt(first) > 0);
  }

  void awaitTrimmed(long position) {
    for (int i = 0; !isTrimmed(position); i++) {
      assertThat(i).as("batches until the feed is trimmed").isLessThan(200);
      log.append(Samples.posts(position + " " + i + " ", 100));
      world.runFor(500);
    }
  }

  void fillLogDisks() {
    long reserve = cluster.settings().get(Setting.DISK_RESERVE_BYTES);
    for (Address each : log.addresses()) {
      SimDisk disk = world.node(each).disk();
      disk.setCapacityBytes(disk.usedBytes() + reserve + (200 << 10));
    }
    for (int i = 0; !problems().contains("no two log nodes that are up have more"); i++) {
      assertThat(i).as("batches until the disks are full").isLessThan(500);
      gateway.write(Samples.posts("filling " + i, 100), _ -> {});
      world.runFor(500);
    }
    world.runFor(10_000);
  }

  String problems() {
    return gateway.view().problems().toString();
  }

  boolean takesPosts() {
    List<Outcome> outcomes = new ArrayList<>();
    Problem refusal =
        gateway.write(Samples.posts("probe" + world.nowMillis(), 1), outcomes::addAll);
    world.runFor(5000);
    return refusal == null && outcomes.getFirst().isInFeed();
  }

  boolean isTrimmed(long position) {
    return log.specs().stream().allMatch(n -> log.node(n).oldestPosition() > position);
  }

  void begin(Settings settings) {
    add("gateway", Role.GATEWAY);
    add("router", Role.ROUTER);
    add("planner", Role.PLANNER);
    MATCHERS.forEach(name -> add(name, Role.MATCHER));
    List<NodeSpec> all = new ArrayList<>(SimLog.threeNodes());
    all.addAll(others);
    cluster = new ClusterSpec(all, settings);
    log = new SimLog(world, cluster);
    others.forEach(this::start);
    world.runFor(10_000);
    first = log.append(SUBSCRIBE).getFirst().key();
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
  }

  void wipeHolders() {
    for (NodeSpec node : others) {
      if (holders().contains(node.name())) {
        machine(node.name()).kill();
        machine(node.name()).replaceDisk(new SimDisk());
        start(node);
      }
    }
  }

  List<String> holders() {
    return plan().locate(first).matchers();
  }

  Plan plan() {
    return gateway.view().plan();
  }

  ReadOutcome read(SubscriptionKey key) {
    List<ReadOutcome> outcomes = new ArrayList<>();
    gateway.read(key, key.position(), outcomes::add);
    world.await("a read", LIMIT_MILLIS, () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  void add(String name, Role role) {
    others.add(new NodeSpec(name, role, name, address(name), 0));
  }

  SimNode machine(String name) {
    return world.node(address(name));
  }

  static Address address(String name) {
    return new Address(name, 7000);
  }

  void start(NodeSpec self) {
    Env env = machine(self.name()).boot();
    Node node =
        switch (self.role()) {
          case GATEWAY -> {
            gateway = new GatewayNode(env, cluster, self);
            yield gateway;
          }
          case ROUTER -> new RouterNode(env, cluster, self);
          case MATCHER -> new MatcherNode(env, cluster, self, heap, speller);
          default -> new PlannerNode(env, cluster, self);
        };
    PresenceReporter.start(env, cluster, self, reporting(self, node, env));
  }

  /** Lets a test add to what a node reports. */
  Node reporting(NodeSpec self, Node node, Env env) {
    return node;
  }
}
