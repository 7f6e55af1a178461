package org.nearwatch.lab.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedServer;
import org.nearwatch.feed.TickSource;
import org.nearwatch.lab.TimedEnv;
import org.nearwatch.routing.Narrowing;
import org.nearwatch.routing.RouteClient;
import org.nearwatch.routing.RouteStep;
import org.nearwatch.routing.RouterNode;
import org.nearwatch.testkit.SimWorld;

/**
 * Production routers and route clients on simulated links. Each node's real time is added up, with
 * no sockets in it. Work takes no simulated time, so a matcher's lag is only that of its link.
 */
final class RoutedFleet implements Fleet {
  /** How summaries are narrowed, and the longest that a message takes each way. */
  record Setup(Narrowing narrowing, long narrowEveryMillis, long linkMillis) {
    static final Setup DEFAULT =
        new Setup(Narrowing.ROUTER_TOO, RouteClient.NARROW_EVERY_MILLIS, 2);
  }

  private static final int MATCHERS_PER_ROUTER = 30;
  private static final long PATIENCE_MILLIS = 60_000;
  static final NodeSpec LOG = spec("log", Role.LOG);

  private final SimWorld world = new SimWorld(1);
  private final List<Engine> engines;
  private final long[] positions;
  private final List<RouterNode> routers = new ArrayList<>();
  private final List<Tape> tapes = new ArrayList<>();
  private final List<TimedEnv> routerTimes = new ArrayList<>();
  private final List<TimedEnv> matcherTimes = new ArrayList<>();
  private final List<RouteClient> clients = new ArrayList<>();
  private final Env log = world.node(LOG.address()).boot();
  private final FeedServer server = new FeedServer(log, new NoHistory());
  private Tick newest;

  /** Opens a route for each engine just before {@code first}, and waits for the summaries. */
  RoutedFleet(List<Engine> engines, int groupsPerMatcher, Tick first, Setup setup) {
    this.engines = engines;
    positions = new long[engines.size()];
    newest = Tick.heartbeat(first.number() - 1, first.startPosition(), 0);
    log.loop()
        .every(50, () -> server.publish(Tick.heartbeat(newest.number(), newest.endPosition(), 0)));
    for (int index = 0; index < engines.size(); index++) {
      if (index % groupsPerMatcher == 0) {
        startMatcher(setup);
      }
      clients.getLast().open(index + 1, first.startPosition(), engines.get(index));
    }
    long terms = engines.stream().mapToLong(Engine::termCount).sum();
    world.runFor(1000);
    while (figure("route_boxes") < terms && world.nowMillis() < PATIENCE_MILLIS) {
      world.runFor(100);
    }
    world.network().setSlowestMillis(setup.linkMillis());
  }

  static NodeSpec spec(String name, Role role) {
    return new NodeSpec(name, role, name, new Address(name, 1), 0);
  }

  private void startMatcher(Setup setup) {
    NodeSpec router = spec("router-" + clients.size() / MATCHERS_PER_ROUTER, Role.ROUTER);
    ClusterSpec cluster = new ClusterSpec(List.of(LOG, router), Settings.DEFAULTS);
    if (clients.size() % MATCHERS_PER_ROUTER == 0) {
      Env env = boot(router, routerTimes);
      tapes.add(new Tape(env.network()));
      Env taped = new Env(env.loop(), tapes.getLast(), env.disk());
      routers.add(new RouterNode(taped, cluster, router, setup.narrowing()));
    }
    NodeSpec matcher = spec("matcher-" + clients.size(), Role.MATCHER);
    Env env = boot(matcher, matcherTimes);
    clients.add(new RouteClient(env, cluster, matcher, new Apply(), setup.narrowEveryMillis()));
  }

  private Env boot(NodeSpec node, List<TimedEnv> times) {
    times.add(new TimedEnv(world.node(node.address()).boot()));
    return times.getLast().env();
  }

  @Override
  public void play(List<Tick> ticks) {
    for (Tick tick : ticks) {
      newest = tick;
      server.publish(tick);
      world.runFor(1000 / AreaFeed.TICKS_PER_SECOND);
    }
    for (long waited = 0; isBehind(); waited++) {
      if (waited == PATIENCE_MILLIS) {
        throw new IllegalStateException("a group never reached " + newest.endPosition());
      }
      world.runFor(1);
    }
  }

  private boolean isBehind() {
    return Arrays.stream(positions).anyMatch(position -> position < newest.endPosition());
  }

  @Override
  public Costs totals() {
    return new Costs(
        routerTimes.stream().mapToDouble(TimedEnv::seconds).sum(),
        matcherTimes.stream().mapToDouble(TimedEnv::seconds).sum(),
        figure("deliveries_total"),
        engines.stream().mapToDouble(Engine::postsProbed).sum(),
        engines.stream().mapToDouble(Engine::insertions).sum(),
        figure("route_bytes_total"));
  }

  /** What the first router has received since the last call. */
  List<Tape.Message> takeTape() {
    return tapes.getFirst().take();
  }

  /** The sum of one figure over the routers. */
  private double figure(String name) {
    return routers.stream().mapToDouble(router -> figure(router, name)).sum();
  }

  static double figure(RouterNode router, String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(LOG);
    router.report(status);
    return status.build().figures().getOrDefault(name, Double.NaN);
  }

  private final class Apply implements RouteClient.Listener {
    @Override
    public void onStep(RouteStep step) {
      for (int copy = 0; copy < step.copies(); copy++) {
        int index = step.group(copy) - 1;
        engines.get(index).apply(step.batch(), step.picks(copy));
        positions[index] = step.position();
      }
    }

    @Override
    public void onRetired(int group, long position, Step step) {
      throw new IllegalStateException("this feed has no plan records");
    }

    @Override
    public void onTrimmed(int group) {
      throw new IllegalStateException("group " + group + " fell behind its router's ring");
    }
  }

  /** A log that keeps nothing, for routers that never fall behind. */
  private final class NoHistory implements TickSource {
    @Override
    public long position() {
      return newest.endPosition();
    }

    @Override
    public long oldestPosition() {
      return position();
    }

    @Override
    public void read(long after, int maxBytes, Consumer<List<Tick>> done) {
      done.accept(List.of());
    }
  }
}
