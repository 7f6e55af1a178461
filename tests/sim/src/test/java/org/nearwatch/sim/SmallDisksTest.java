package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.log.SimLog;
import org.nearwatch.matcher.MatcherNode;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.router.RouterNode;
import org.nearwatch.testkit.SimWorld;

/** Long posts fill results far past what the matchers' disks hold, in a whole cluster. */
class SmallDisksTest {
  private static final long DISK_BYTES = 2 << 20;
  private static final long LOG_BYTES = 24 << 20;
  private static final int SUBSCRIPTIONS = 60;
  private static final long LIMIT_MILLIS = 120_000;

  private record Stored(int word, int latE7, long position) {}

  private final List<NodeSpec> others = new ArrayList<>();
  private final List<Stored> posts = new ArrayList<>();
  private final List<SubscriptionKey> keys = new ArrayList<>();
  private Random random;
  private SimWorld world;
  private ClusterSpec cluster;
  private GatewayNode gateway;
  private String refusal = "";

  @ParameterizedTest(name = "seed {0}, {1} matchers, restarted: {2}")
  @CsvSource({"1, 2, false", "2, 3, true", "3, 4, true"})
  void whatIsAcknowledgedIsServedAndUnsubscribesFreeTheDisks(
      long seed, int matchers, boolean restarts) {
    begin(seed, matchers);
    for (int i = 0; !refusal.contains("no disk for more posts"); i++) {
      assertThat(i).as("batches until the disks are full; %s", refusal).isLessThan(1000);
      postSome();
    }
    if (restarts) {
      cluster.withRole(Role.MATCHER).forEach(node -> world.node(node.address()).cutPower());
      cluster.withRole(Role.MATCHER).forEach(this::start);
    }
    for (int i = 0; i < 100; i++) {
      postSome();
    }
    IntStream.range(0, SUBSCRIPTIONS).forEach(this::assertExact);

    List<Write> unsubscribes =
        keys.stream().skip(2).map(key -> new Write(Records.unsubscribe(key), null)).toList();
    assertThat(write(unsubscribes)).as(refusal).isNotEmpty().allMatch(Outcome::isInFeed);
    for (int i = 0; !gateway.view().problems().isEmpty(); i++) {
      assertThat(i).as("seconds with %s", gateway.view().problems()).isLessThan(180);
      world.runFor(1000);
    }

    int before = posts.size();
    postSome();
    assertThat(posts).as(refusal).hasSizeGreaterThan(before);
    IntStream.range(0, 2).forEach(this::assertExact);
    assertThat(cluster.withRole(Role.MATCHER))
        .noneMatch(node -> world.node(node.address()).disk().hasOverflowed(DISK_BYTES));
  }

  private void postSome() {
    List<Stored> planned = new ArrayList<>();
    List<Write> writes = new ArrayList<>();
    for (int left = 1 + random.nextInt(8); left > 0; left--) {
      Stored post = new Stored(random.nextInt(SUBSCRIPTIONS), random.nextInt(800_000_000), 0);
      byte[] body = new byte[random.nextInt(4000, 16_000)];
      random.nextBytes(body);
      planned.add(post);
      writes.add(new Write(Records.post(post.latE7(), 0, word(post.word()), body), null));
    }
    List<Outcome> outcomes = write(writes);
    for (int i = 0; i < outcomes.size(); i++) {
      assertThat(outcomes.get(i).status()).isEqualTo(Outcome.Status.STORED);
      posts.add(
          new Stored(planned.get(i).word(), planned.get(i).latE7(), outcomes.get(i).position()));
    }
    world.runFor(100);
  }

  /** Gives no outcomes if the writes are refused. */
  private List<Outcome> write(List<Write> writes) {
    List<Outcome> outcomes = new ArrayList<>();
    Problem problem = gateway.write(writes, outcomes::addAll);
    refusal = problem == null ? "" : problem.detail();
    world.await("the outcomes", LIMIT_MILLIS, () -> problem != null || !outcomes.isEmpty());
    return outcomes;
  }

  private void assertExact(int word) {
    List<ReadOutcome> outcomes = new ArrayList<>();
    do {
      assertThat(outcomes).hasSizeLessThan(6);
      int asked = outcomes.size();
      gateway.read(keys.get(word), GatewayNode.NEWEST, outcomes::add);
      world.await("a read", LIMIT_MILLIS, () -> outcomes.size() > asked);
    } while (!(outcomes.getLast() instanceof ReadOutcome.Found));
    assertThat(((ReadOutcome.Found) outcomes.getLast()).matches())
        .map(SharedPost::position)
        .isEqualTo(
            posts.stream()
                .filter(post -> post.word() == word)
                .sorted(comparingInt(Stored::latE7))
                .limit(Records.MAX_K)
                .map(Stored::position)
                .toList());
  }

  private static byte[] word(int number) {
    return ("w" + number).getBytes(UTF_8);
  }

  private void begin(long seed, int matchers) {
    random = new Random(seed);
    world = new SimWorld(seed);
    add("gateway", Role.GATEWAY);
    add("router", Role.ROUTER);
    add("planner", Role.PLANNER);
    for (int i = 1; i <= matchers; i++) {
      world.node(add("m" + i, Role.MATCHER)).disk().setCapacityBytes(DISK_BYTES);
    }
    List<NodeSpec> all = new ArrayList<>(SimLog.threeNodes());
    all.forEach(node -> world.node(node.address()).disk().setCapacityBytes(LOG_BYTES));
    all.addAll(others);
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.CHECKPOINT_MILLIS, 2000)
            .with(Setting.RETENTION_BYTES, 0)
            .with(Setting.UNWRITTEN_BYTES, 256 << 10)
            .with(Setting.GROUP_SUBSCRIPTIONS, 20)
            .with(Setting.DISK_RESERVE_BYTES, 1 << 20);
    cluster = new ClusterSpec(all, settings);
    var _ = new SimLog(world, cluster);
    others.forEach(this::start);
    world.runFor(10_000);
    for (int i = 0; i < SUBSCRIPTIONS; i++) {
      byte[] record = Records.subscribe(0, 0, Records.MAX_K, word(i), new byte[8]);
      keys.add(write(List.of(new Write(record, null))).getFirst().key());
    }
  }

  private Address add(String name, Role role) {
    others.add(new NodeSpec(name, role, name, new Address(name, 7000), 0));
    return others.getLast().address();
  }

  private void start(NodeSpec self) {
    Env env = world.node(self.address()).boot();
    Node node =
        switch (self.role()) {
          case GATEWAY -> {
            gateway = new GatewayNode(env, cluster, self);
            yield gateway;
          }
          case ROUTER -> new RouterNode(env, cluster, self);
          case MATCHER -> new MatcherNode(env, cluster, self, HeapShares.of(2L << 30));
          default -> new PlannerNode(env, cluster, self);
        };
    PresenceReporter.start(env, cluster, self, node);
  }
}
