package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.FeedServer;
import org.nearwatch.feed.PlanFollower;

/**
 * A router. It follows the whole feed from its upstream in the plan, or else from a log node, keeps
 * the newest ticks, relays them to other routers, and serves routes to matchers. It keeps nothing
 * on disk, and starts wherever the feed stands.
 */
public final class RouterNode implements Node {
  private static final long READY_SILENCE_MILLIS = 1500;

  private final Env env;
  private final NodeSpec self;
  private final List<Address> logs;
  private final TickRing ring;
  private final FeedServer relay;
  private final RouteServer routes;
  private List<Address> sources;
  private FeedReader reader;
  private long heardAtMillis;
  private long lagMillis;

  public RouterNode(Env env, ClusterSpec cluster, NodeSpec self) {
    this(env, cluster, self, Narrowing.ROUTER_TOO);
  }

  /** For comparing ways of narrowing. */
  public RouterNode(Env env, ClusterSpec cluster, NodeSpec self, Narrowing narrowing) {
    this.env = env;
    this.self = self;
    logs = new ArrayList<>(cluster.logAddresses());
    Collections.rotate(logs, self.name().hashCode());
    sources = logs;
    ring = new TickRing(cluster.settings().get(Setting.ROUTER_RING_BYTES));
    relay = new FeedServer(env, ring);
    routes = new RouteServer(env, ring, this::shuffledLogs, narrowing);
    reader = readNewest();
    var _ = new PlanFollower(env, logs, this::follow);
  }

  private List<Address> shuffledLogs() {
    List<Address> shuffled = new ArrayList<>(logs);
    Collections.shuffle(shuffled, env.loop().random());
    return shuffled;
  }

  private FeedReader readNewest() {
    return new FeedReader(env, sources, FeedReader.NEWEST, new Feed());
  }

  void follow(Plan plan) {
    Member member = plan.members().get(self.name());
    Member upstream = member == null ? null : plan.members().get(member.upstream());
    List<Address> preferred = new ArrayList<>(logs);
    if (upstream != null) {
      preferred.remove(upstream.node().address());
      preferred.addFirst(upstream.node().address());
    }
    sources = preferred;
    reader.setSources(sources);
  }

  @Override
  public void report(NodeStatus.Builder status) {
    boolean started = ring.position() >= 0;
    long silence = started ? env.loop().nowMillis() - heardAtMillis : 0;
    status
        .ready(started && silence < READY_SILENCE_MILLIS)
        .position(Math.max(0, ring.position()))
        .figure("lag_millis", Math.max(lagMillis, silence))
        .figure("ring_bytes", ring.bytes())
        .figure("relay_readers", relay.readers())
        .figure("relay_bytes_total", relay.bytesSent());
    routes.report(status);
  }

  private final class Feed implements FeedReader.Listener {
    @Override
    public void onTick(Tick tick) {
      heardAtMillis = env.loop().nowMillis();
      lagMillis = env.loop().wallMillis() - tick.wallMillis();
      long previous = ring.position() < 0 ? tick.startPosition() : ring.position();
      ring.add(tick);
      relay.publish(tick);
      routes.publish(tick, previous);
    }

    /** It was away for longer than the log keeps. Each route then learns its own fate. */
    @Override
    public void onTrimmed(long oldestPosition) {
      ring.clear();
      relay.dismissReaders();
      reader = readNewest();
    }
  }
}
