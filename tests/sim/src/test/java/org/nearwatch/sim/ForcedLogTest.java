package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.Watching;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Streamer;
import org.nearwatch.log.SimLog;
import org.nearwatch.matcher.MatcherNode;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.router.RouterNode;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimWorld;

/** An operator forces the log on, it has lost writes, and the other nodes are not restarted. */
class ForcedLogTest {
  private static final byte[] WORD = "bike".getBytes(UTF_8);
  private static final long LIMIT_MILLIS = 60_000;

  private final SimWorld world = new SimWorld(1);
  private final List<NodeSpec> others =
      List.of(spec(Role.GATEWAY), spec(Role.ROUTER), spec(Role.MATCHER), spec(Role.PLANNER));
  private final ClusterSpec cluster;
  private final SimLog log;
  private GatewayNode gateway;
  private Streamer streamer;

  ForcedLogTest() {
    List<NodeSpec> all = new ArrayList<>(SimLog.threeNodes());
    all.addAll(others);
    cluster = new ClusterSpec(all, Settings.DEFAULTS);
    log = new SimLog(world, cluster);
    others.forEach(this::start);
    awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamThatShowedALostPostEndsAndTheNextIsExact(boolean gatewayHearsTheLogLate) {
    SubscriptionKey key = write(Records.subscribe(0, 0, 2, WORD, new byte[8])).key();
    long kept = post(200);
    long entries = log.consensus().nextIndex();
    long lost = post(100);
    Stream before = new Stream(key);
    world.await("the first result", LIMIT_MILLIS, () -> before.order.equals(List.of(lost, kept)));

    if (gatewayHearsTheLogLate) {
      log.addresses().forEach(each -> world.network().cut(each, others.getFirst().address()));
    }
    forceOnFrom(entries);
    long later = post(300);
    world.runFor(20_000);
    world.network().heal();
    awaitHealth();
    Stream after = new Stream(key);
    world.runFor(3000);

    assertThat(after.order).containsExactly(kept, later);
    assertThat(before.order).as("what it last showed").containsExactly(lost, kept);
    assertThat(before.ended).isTrue();
    assertThat(before.position).isEqualTo(lost);
  }

  @Test
  void aGatewayDropsALostPlanARouterGoesOnAndAMatcherStopsForIt() {
    long entries = log.consensus().nextIndex();
    for (int i = 0; i < 5; i++) {
      gateway.changePlan(_ -> List.of(new Step.SetPaused(true)), _ -> {}, _ -> {});
      world.runFor(500);
    }
    assertThat(gateway.view().plan().paused()).isTrue();
    world.node(others.getLast().address()).kill();

    assertThatThrownBy(
            () -> {
              forceOnFrom(entries);
              world.runFor(5000);
            })
        .hasStackTraceContaining("has lost the plan that this node knows");
    for (NodeSpec node : others.subList(2, 4)) {
      world.node(node.address()).kill();
      start(node);
    }
    world.runFor(5000);
    awaitHealth();
    assertThat(gateway.view().plan().paused()).isFalse();
  }

  @Test
  void aGatewayThatHasDroppedItsPlanTakesNoPostUntilItHasTheNext() {
    forgetFrom(log.consensus().nextIndex());
    log.consensus().leap();
    log.specs().forEach(log::start);
    world.await("no plan", LIMIT_MILLIS, () -> gateway.view().plan().version() == 0);
    var post = new Write(Records.post(0, 0, WORD, new byte[8]), null);

    assertThat(gateway.write(List.of(post), _ -> {})).hasMessageContaining("no plan");
  }

  @Test
  void aStreamThatResumesFromBeforeALeapGetsItsResultAgainThoughNoCopyHasLeaptYet() {
    SubscriptionKey key = write(Records.subscribe(0, 0, 1, WORD, new byte[8])).key();
    long kept = post(200);
    long entries = log.consensus().nextIndex();
    world.runFor(1000);
    world.node(others.get(1).address()).kill();
    long lost = post(100);
    forceOnFrom(entries);

    Stream resumed = new Stream(new Watching(List.of(key), lost, kept, false, 50));
    world.runFor(1000);
    start(others.get(1));
    world.await("an event", LIMIT_MILLIS, () -> resumed.position > lost);

    assertThat(resumed.order).containsExactly(kept);
  }

  @Test
  void anIdOfALostLaneReadsAsLostAndCanBeUnsubscribed() {
    long entries = log.consensus().nextIndex();
    SubscriptionKey key = new SubscriptionKey(post(100), 0, 0, 1, 40);
    world.node(others.getLast().address()).kill();
    forceOnFrom(entries);

    assertThat(read(key)).isInstanceOf(ReadOutcome.Lost.class);
    assertThat(write(Records.unsubscribe(key)).isInFeed()).isTrue();
  }

  @Test
  void anIdNeitherReadsNorEndsAnotherSubscriptionAtItsPosition() {
    SubscriptionKey bob = write(Records.subscribe(0, 0, 1, WORD, new byte[8])).key();
    SubscriptionKey alice = new SubscriptionKey(bob.position(), 1, 0, bob.anchor(), bob.lane());

    assertThat(read(alice)).isInstanceOf(ReadOutcome.Lost.class);
    write(Records.unsubscribe(alice));
    assertThat(read(bob)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void aLogThatHasForgottenWhatOthersSawTakesNoWritesAndSaysWhyUntilItLeaps() {
    long entries = log.consensus().nextIndex();
    long lost = post(100);
    world.runFor(1000);
    forgetFrom(entries);
    log.specs().forEach(log::start);
    world.runFor(3000);
    List<Outcome> outcomes = new ArrayList<>();
    new FeedWriter(world.node(new Address("newcomer", 1)).boot(), log.addresses())
        .append(List.of(new Write(Records.post(0, 0, WORD, new byte[8]), null)), outcomes::addAll);
    world.await("an outcome", LIMIT_MILLIS, () -> !outcomes.isEmpty());

    assertThat(outcomes).noneMatch(Outcome::isInFeed);
    assertThat(read(new SubscriptionKey(1, 0, 0, 1, 0)))
        .isInstanceOf(ReadOutcome.Unavailable.class);
    assertThat(gateway.view().problems().toString()).contains("lost acknowledged writes");

    log.consensus().leap();
    awaitHealth();
    assertThat(post(200)).isGreaterThan(lost);
  }

  @Test
  void aWriterTakesNoPositionThatItHasSeenEvenIfTheLogHearsFromNobody() {
    long entries = log.consensus().nextIndex();
    post(100);
    others.forEach(node -> world.node(node.address()).kill());
    forgetFrom(entries);
    log.specs().forEach(log::start);

    assertThat(write(Records.post(0, 0, WORD, new byte[8])).isInFeed()).isFalse();
  }

  @Test
  void theFeedSaysWhereALostHistoryLeftIt() {
    long kept = post(200);
    long entries = log.consensus().nextIndex();
    long lost = post(100);
    forceOnFrom(entries);
    List<Problem> problems = new ArrayList<>();
    gateway.feed(lost, 1, _ -> {}, problems::add);
    world.await("a refusal", LIMIT_MILLIS, () -> !problems.isEmpty());

    assertThat(problems.getFirst()).hasMessageContaining("went on from " + kept);
  }

  @Test
  void aPositionIsNeverUsedAgainInItsRunThoughAllWhoSawItAreDown() {
    long entries = log.consensus().nextIndex();
    List<History> told = new ArrayList<>();
    log.writer().onHistory(told::add);
    long lost = post(100);
    long run = told.getLast().runs().at(lost);
    others.forEach(node -> world.node(node.address()).kill());
    log.restartWriter();
    log.writer().onHistory(told::add);
    forgetFrom(entries);
    log.specs().forEach(log::start);

    assertThat(post(200)).isEqualTo(lost);
    assertThat(told.getLast().runs().at(lost)).isNotEqualTo(run);
  }

  @Test
  void anIdThatWasUnsubscribedStaysSoWhenItsGroupIsGivenUp() {
    SubscriptionKey key = write(Records.subscribe(0, 0, 1, WORD, new byte[8])).key();
    write(Records.unsubscribe(key));
    gateway.changePlan(
        plan ->
            List.of(
                new Step.GiveUp(
                    plan.locate(key).id(),
                    plan.nextGroupId(),
                    new Rescue(key.position() - 1, List.of()))),
        _ -> {},
        _ -> {});
    world.await("the loss", LIMIT_MILLIS, () -> !gateway.view().plan().losses().areas().isEmpty());

    assertThat(read(key)).isInstanceOf(ReadOutcome.Gone.class);
  }

  private ReadOutcome read(SubscriptionKey key) {
    List<ReadOutcome> outcomes = new ArrayList<>();
    gateway.read(key, GatewayNode.NEWEST, outcomes::add);
    world.await("a read", LIMIT_MILLIS, () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  private void forgetFrom(long entries) {
    log.addresses().forEach(address -> world.node(address).kill());
    log.addresses().forEach(address -> world.node(address).replaceDisk(new SimDisk()));
    log.consensus().loseFrom(entries);
  }

  private void forceOnFrom(long entries) {
    forgetFrom(entries);
    log.consensus().leap();
    log.specs().forEach(log::start);
    world.runFor(3000);
  }

  private void awaitHealth() {
    for (long waited = 0; !gateway.view().problems().isEmpty(); waited += 100) {
      assertThat(waited).as("the wait for %s", gateway.view().problems()).isLessThan(LIMIT_MILLIS);
      world.runFor(100);
    }
  }

  private long post(int latE7) {
    return write(Records.post(latE7, 0, WORD, new byte[8])).position();
  }

  private Outcome write(byte[] record) {
    return log.append(List.of(new Write(record, null))).getFirst();
  }

  private static NodeSpec spec(Role role) {
    return new NodeSpec(role.label(), role, role.label(), new Address(role.label(), 7000), 0);
  }

  private void start(NodeSpec self) {
    Env env = world.node(self.address()).boot();
    Node node =
        switch (self.role()) {
          case GATEWAY -> {
            gateway = new GatewayNode(env, cluster, self);
            streamer = gateway.addStreamer(env, 1);
            yield gateway;
          }
          case ROUTER -> new RouterNode(env, cluster, self);
          case MATCHER -> new MatcherNode(env, cluster, self);
          default -> new PlannerNode(env, cluster, self);
        };
    PresenceReporter.start(env, cluster, self, node);
  }

  private final class Stream implements EventSink {
    final List<Long> order = new ArrayList<>();
    long position;
    boolean ended;

    Stream(SubscriptionKey key) {
      this(new Watching(List.of(key), GatewayNode.NEWEST, 0, false, 50));
    }

    Stream(Watching request) {
      streamer.watch(request, this, _ -> {});
    }

    @Override
    public void result(int index, long at, long[] positions, List<SharedPost> matches) {
      order.clear();
      matches.forEach(match -> order.add(match.position()));
      position = at;
    }

    @Override
    public void end(int index, long at, Ending reason) {
      throw new AssertionError(reason);
    }

    @Override
    public void progress(long at) {
      position = at;
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void finished() {}

    @Override
    public void refused(String reason) {
      ended = true;
    }
  }
}
