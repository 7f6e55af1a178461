package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.log.FeedServer;
import org.nearwatch.log.TickSource;
import org.nearwatch.routing.RouteClient;
import org.nearwatch.routing.RouteStep;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** A stand-in log, real routers and bare matchers with real engines, in a simulated world. */
final class RoutingCluster {
  static final NodeSpec LOG = spec("log", Role.LOG);

  final SimWorld world = new SimWorld(1);
  final AwkwardFeed feed;
  final List<NodeSpec> routers;

  /** Gets every record, so its results are the right ones. */
  private final Engine reference = new Engine();

  /** One batch for the whole feed, since it learns the phrases. */
  private final RecordBatch everything = new RecordBatch();

  private final ClusterSpec cluster;
  private final Map<NodeSpec, RouterNode> running = new HashMap<>();
  private final List<Matcher> matchers = new ArrayList<>();
  private final Log log = new Log();
  private final FeedServer server;
  private final Env logEnv;
  private Tick newest = Tick.heartbeat(0, 0, 0);

  /** Routers keep few ticks, so that copies that are behind need the log. */
  RoutingCluster(int routerCount, int groups) {
    this(routerCount, groups, 20_000);
  }

  RoutingCluster(int routerCount, int groups, long ringBytes) {
    this(routerCount, groups, Settings.DEFAULTS.with(Setting.ROUTER_RING_BYTES, ringBytes));
  }

  RoutingCluster(int routerCount, int groups, Settings settings) {
    feed = new AwkwardFeed(1, groups);
    routers = IntStream.range(0, routerCount).mapToObj(i -> spec("r" + i, Role.ROUTER)).toList();
    List<NodeSpec> nodes = new ArrayList<>(routers);
    nodes.add(LOG);
    cluster = new ClusterSpec(nodes, settings);
    logEnv = node(LOG).boot();
    server = new FeedServer(logEnv, log);
    logEnv.loop().every(50, this::beat);
    routers.forEach(this::start);
  }

  static NodeSpec spec(String name, Role role) {
    return new NodeSpec(name, role, name, new Address(name, 1), 0);
  }

  private void beat() {
    Tick last = log.newest;
    server.publish(
        Tick.heartbeat(last.number(), last.endPosition(), 0).chainedTo(last.checksumAfter()));
  }

  SimNode node(NodeSpec spec) {
    return world.node(spec.address());
  }

  void start(NodeSpec router) {
    start(router, node(router).boot());
  }

  void start(NodeSpec router, Env env) {
    running.put(router, new RouterNode(env, cluster, router));
  }

  void startWithHeap(NodeSpec router, long heapBytes) {
    running.put(router, new RouterNode(node(router).boot(), cluster, router, heapBytes));
  }

  /** Each tick takes it so long, since it routes one in each task that it schedules for at once. */
  void startSlow(NodeSpec router, long millisATick) {
    Env env = node(router).boot();
    InvocationHandler slowly =
        (_, method, arguments) -> {
          if (method.getName().equals("schedule")) {
            arguments[0] = Math.max((Long) arguments[0], millisATick);
          }
          return method.invoke(env.loop(), arguments);
        };
    Object loop =
        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Loop.class}, slowly);
    start(router, env.with((Loop) loop));
  }

  long figure(NodeSpec router, String name) {
    return figure(router, Objects.requireNonNull(running.get(router))::report, name);
  }

  private static long figure(NodeSpec node, Consumer<NodeStatus.Builder> report, String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(node);
    report.accept(status);
    return Objects.requireNonNull(status.build().figures().get(name)).longValue();
  }

  /** The sum of a figure over the routers that it began with. */
  long total(String name) {
    return routers.stream().mapToLong(router -> figure(router, name)).sum();
  }

  long newestTick() {
    return newest.number();
  }

  void publish(Tick written) {
    Tick tick = written.chainedTo(newest.checksumAfter());
    newest = tick;
    if (!tick.isPlan()) {
      everything.clear();
      tick.forEach(everything::add);
      reference.apply(everything);
    }
    logEnv
        .loop()
        .execute(
            () -> {
              log.ticks.put(tick.endPosition(), tick);
              log.newest = tick;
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

  /** Gives every matcher a plan with these routers. */
  void plan(List<NodeSpec> staying, List<NodeSpec> draining) throws Plan.RejectedException {
    List<Step> steps = new ArrayList<>();
    steps.add(new Step.PutMember(new Member(LOG, false)));
    staying.forEach(router -> steps.add(new Step.PutMember(new Member(router, false))));
    draining.forEach(router -> steps.add(new Step.PutMember(new Member(router, true))));
    Plan plan = Plan.EMPTY.apply(new PlanChange(0, steps), 0);
    matchers.forEach(matcher -> matcher.client.follow(plan));
  }

  /** A new matcher, with empty copies that start at the beginning of the feed. */
  Matcher matcher(int... groups) {
    matchers.add(new Matcher(spec("m" + matchers.size(), Role.MATCHER)));
    matchers.getLast().open(groups);
    return matchers.getLast();
  }

  void awaitExact() {
    matchers.forEach(Matcher::awaitExact);
  }

  private static final class Log implements TickSource {
    final NavigableMap<Long, Tick> ticks = new TreeMap<>();
    Tick newest = Tick.heartbeat(0, 0, 0);
    long trimmedThrough;

    @Override
    public long position() {
      return newest.endPosition();
    }

    @Override
    public long oldestPosition() {
      return trimmedThrough;
    }

    /** Like the real log, it refuses a position that the feed has leapt over. */
    @Override
    public boolean holds(long after) {
      Map.Entry<Long, Tick> next = ticks.higherEntry(after);
      return after >= trimmedThrough
          && (next == null || ticks.containsKey(after) || after >= next.getValue().startPosition());
    }

    @Override
    public void read(long after, int maxBytes, Consumer<List<Tick>> done) {
      List<Tick> read = new ArrayList<>();
      long bytes = 0;
      for (Tick tick : ticks.tailMap(after, false).values()) {
        read.add(tick);
        bytes += tick.length();
        if (bytes > maxBytes) {
          break;
        }
      }
      done.accept(read);
    }
  }

  /** An engine, and where it stands. */
  static final class Copy {
    final Engine engine = new Engine();
    final List<Long> stepEnds = new ArrayList<>();
    long position;
    long exactAt;
    long tick;
  }

  final class Matcher implements RouteClient.Listener {
    final NodeSpec spec;
    RouteClient client;
    final List<String> events = new ArrayList<>();
    final List<Integer> served = new ArrayList<>();
    int mostTermsInABatch;
    boolean loading;
    boolean held;
    boolean heldByEachStep;
    private final Map<Integer, Copy> copies = new TreeMap<>();

    private Matcher(NodeSpec spec) {
      this.spec = spec;
      client = new RouteClient(node(spec).boot(), cluster, spec.name(), this);
    }

    /** Starts again, with each copy where it stood. */
    void restart() {
      node(spec).kill();
      client = new RouteClient(node(spec).boot(), cluster, spec.name(), this);
      copies.values().forEach(copy -> copy.engine.stopSummaries());
      copies.keySet().forEach(this::open);
    }

    Copy copy(int group) {
      return copies.computeIfAbsent(group, _ -> new Copy());
    }

    /** Opens routes from wherever the copies stand. */
    void open(int... groups) {
      for (int group : groups) {
        Copy copy = copy(group);
        client.open(group, copy.position, copy.exactAt, copy.engine);
      }
    }

    void takeOver(Matcher from, int group) {
      from.client.close(group);
      copies.put(group, Objects.requireNonNull(from.copies.remove(group)));
      open(group);
    }

    @Override
    public boolean isLive(int group) {
      return served.contains(group);
    }

    long boxesSent() {
      return figure(spec, client::report, "narrowed_boxes_total");
    }

    long lagMillis() {
      return figure(spec, client::report, "route_lag_millis");
    }

    long dealtAgain() {
      return figure(spec, client::report, "ticks_dealt_again_total");
    }

    @Override
    public void onStep(RouteStep step) {
      held |= heldByEachStep;
      while (step.nextBatch()) {
        mostTermsInABatch =
            Math.max(mostTermsInABatch, step.batch().firstTerm(step.batch().size()));
        for (int i = 0; i < step.copies(); i++) {
          Objects.requireNonNull(copies.get(step.group(i)))
              .engine
              .apply(step.batch(), step.picks(i, new Picks()));
        }
      }
      for (int i = 0; i < step.copies(); i++) {
        Copy copy = Objects.requireNonNull(copies.get(step.group(i)), "a step for an ended copy");
        assertThat(step.position()).isGreaterThan(copy.position);
        copy.position = step.position();
        copy.exactAt = step.exactAt(i);
        copy.tick = step.tick();
        copy.stepEnds.add(step.tick());
      }
    }

    @Override
    public boolean isLoading() {
      return loading;
    }

    @Override
    public boolean isHeld() {
      return held;
    }

    @Override
    public void onRetired(int group, long position, Step step) {
      assertThat(copy(group).position)
          .isEqualTo(position)
          .isGreaterThanOrEqualTo(copy(group).exactAt);
      copies.remove(group);
      events.add("retired " + group + " at " + position);
    }

    @Override
    public void onTrimmed(int group) {
      copies.remove(group);
      events.add("trimmed " + group);
    }

    /** Waits until every copy is at the end of the feed, and checks all its results. */
    void awaitExact() {
      world.await(
          spec.name() + " catches up",
          60_000,
          () ->
              copies.keySet().stream()
                  .allMatch(
                      group ->
                          copy(group).position == newest.endPosition()
                              && client.isCaughtUp(group)));
      copies.forEach(
          (group, copy) -> {
            List<Long> live =
                feed.truth.needed(group).stream().filter(reference::contains).toList();
            assertThat(copy.engine.size()).isEqualTo(live.size());
            for (long subscription : live) {
              assertThat(result(copy.engine, subscription))
                  .isEqualTo(result(reference, subscription));
            }
          });
    }
  }

  private static long[] result(Engine engine, long subscription) {
    long[] posts = new long[20];
    return Arrays.copyOf(posts, engine.result(subscription, posts));
  }
}
