package org.nearwatch.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedServer;
import org.nearwatch.feed.TickSource;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** A stand-in log, two real routers and any number of bare matchers, in a simulated world. */
final class RoutingCluster {
  static final NodeSpec LOG = spec("log", Role.LOG);
  static final NodeSpec ROUTER_A = spec("router-a", Role.ROUTER);
  static final NodeSpec ROUTER_B = spec("router-b", Role.ROUTER);

  final SimWorld world;
  final AwkwardFeed feed;

  private final ClusterSpec cluster;
  private final Map<NodeSpec, RouterNode> routers = new HashMap<>();
  private final Log log = new Log();
  private final FeedServer server;
  private final Env logEnv;

  RoutingCluster(long seed, int groups, long ringBytes) {
    world = new SimWorld(seed);
    feed = new AwkwardFeed(seed, groups);
    Settings settings = Settings.DEFAULTS.with(Setting.ROUTER_RING_BYTES, ringBytes);
    cluster = new ClusterSpec(List.of(LOG, ROUTER_A, ROUTER_B), settings);
    logEnv = node(LOG).boot();
    log.ticks.add(feed.builder.tick());
    server = new FeedServer(logEnv, log);
    logEnv
        .loop()
        .every(
            50,
            () ->
                server.publish(Tick.heartbeat(log.ticks.newestNumber(), log.ticks.position(), 0)));
    startRouter(ROUTER_A);
    startRouter(ROUTER_B);
  }

  private static NodeSpec spec(String name, Role role) {
    return new NodeSpec(name, role, name, new Address(name, 1), 0);
  }

  SimNode node(NodeSpec spec) {
    return world.node(spec.address());
  }

  void startRouter(NodeSpec spec) {
    startRouter(spec, node(spec).boot());
  }

  void startRouter(NodeSpec spec, Env env) {
    routers.put(spec, new RouterNode(env, cluster, spec));
  }

  RouterNode router(NodeSpec spec) {
    return Objects.requireNonNull(routers.get(spec));
  }

  long figure(NodeSpec router, String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(router);
    router(router).report(status);
    return Objects.requireNonNull(status.build().figures().get(name)).longValue();
  }

  void publish(Tick written) {
    Tick tick =
        new Tick(
            written.number(),
            written.endPosition(),
            logEnv.loop().wallMillis(),
            written.count(),
            written.data(),
            written.from(),
            written.length());
    logEnv
        .loop()
        .execute(
            () -> {
              log.ticks.add(tick);
              server.publish(tick);
            });
    world.runFor(10);
  }

  void play(int ticks) {
    for (int i = 0; i < ticks; i++) {
      publish(feed.next(10, 15));
    }
  }

  void trimLog() {
    log.trimmedThrough = log.position();
  }

  /** A plan in which one node has the given upstream. */
  static Plan planWith(NodeSpec node, NodeSpec upstream, Step... more) {
    List<Step> steps = new ArrayList<>(List.of(more));
    for (NodeSpec each : List.of(LOG, ROUTER_A, ROUTER_B)) {
      steps.add(new Step.PutMember(new Member(each, "", false)));
    }
    steps.add(new Step.PutMember(new Member(node, upstream.name(), false)));
    try {
      return Plan.EMPTY.apply(new PlanChange(0, steps), 0);
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
  }

  Matcher matcher(String name, NodeSpec router) {
    return new Matcher(spec(name, Role.MATCHER), router);
  }

  private static final class Log implements TickSource {
    final TickRing ticks = new TickRing(Long.MAX_VALUE);
    long trimmedThrough;

    @Override
    public long position() {
      return ticks.position();
    }

    @Override
    public long oldestPosition() {
      return trimmedThrough;
    }

    @Override
    public void read(long after, int maxBytes, Consumer<List<Tick>> done) {
      ticks.read(after, maxBytes, done);
    }

    @Override
    public boolean isLog() {
      return true;
    }
  }

  /** An engine, and all that it has been given. */
  static final class Copy {
    final Engine engine = new Engine();
    final Set<Long> given = new TreeSet<>();
    final List<Long> stepEnds = new ArrayList<>();
    long position;
  }

  final class Matcher implements RouteClient.Listener {
    final NodeSpec spec;
    final RouteClient client;
    final Map<Integer, Copy> copies = new TreeMap<>();
    final List<String> events = new ArrayList<>();
    long records;

    private Matcher(NodeSpec spec, NodeSpec router) {
      this.spec = spec;
      client = new RouteClient(node(spec).boot(), cluster, spec, this);
      client.follow(planWith(spec, router));
    }

    Copy copy(int group) {
      return copies.computeIfAbsent(group, _ -> new Copy());
    }

    /** Opens routes from wherever the copies stand; new copies start empty at 0. */
    Matcher open(int... groups) {
      for (int group : groups) {
        client.open(group, copy(group).position, copy(group).engine);
      }
      return this;
    }

    @Override
    public void onStep(RouteStep step) {
      records += step.batch().size();
      for (int i = 0; i < step.copies(); i++) {
        Copy copy = copy(step.group(i));
        assertThat(step.position()).isGreaterThan(copy.position);
        copy.engine.apply(step.batch(), step.picks(i));
        for (int pick = 0; pick < step.picks(i).size(); pick++) {
          copy.given.add(step.batch().position(step.picks(i).record(pick)));
        }
        copy.position = step.position();
        copy.stepEnds.add(step.tick());
      }
    }

    @Override
    public void onRetired(int group, long position, Step step) {
      events.add("retired " + group + " at " + position);
    }

    @Override
    public void onTrimmed(int group) {
      events.add("trimmed " + group);
    }

    /** Waits until every copy is at the end of the feed, and checks that it missed nothing. */
    void awaitExact() {
      world.await(
          spec.name() + " catches up",
          20_000,
          () ->
              copies.entrySet().stream()
                  .allMatch(
                      each ->
                          each.getValue().position == feed.builder.position()
                              && client.isCaughtUp(each.getKey())));
      copies.forEach(
          (group, copy) -> assertThat(feed.truth.needed(group)).allMatch(copy.given::contains));
    }
  }
}
