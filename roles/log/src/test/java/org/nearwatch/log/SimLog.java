package org.nearwatch.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimWorld;

/**
 * The production log nodes of a cluster, on a {@link ModelConsensus} in a simulated world. Harm a
 * node through {@code world.node(address)}, and bring it back with {@link #start(NodeSpec)}.
 */
public final class SimLog {
  private static final long LIMIT_MILLIS = 30_000;
  private static final Address CLIENT = new Address("sim-log-client", 1);

  private final SimWorld world;
  private final ClusterSpec spec;
  private final ModelConsensus consensus;
  private final Map<NodeSpec, LogNode> nodes = new HashMap<>();
  private FeedWriter writer;

  /** Starts the log nodes that the description lists. */
  public SimLog(SimWorld world, ClusterSpec spec) {
    this.world = world;
    this.spec = spec;
    consensus = new ModelConsensus(world, specs().size());
    specs().forEach(this::start);
  }

  /** Starts {@link #threeNodes}, in a cluster that lists no others. */
  public SimLog(SimWorld world, Settings settings) {
    this(world, new ClusterSpec(threeNodes(), settings));
  }

  /** Descriptions of log-1, log-2 and log-3, each on a host of its own. */
  public static List<NodeSpec> threeNodes() {
    return nodes(3);
  }

  /** The same for any number. */
  public static List<NodeSpec> nodes(int count) {
    List<NodeSpec> nodes = new ArrayList<>();
    while (nodes.size() < count) {
      String name = "log-" + (nodes.size() + 1);
      nodes.add(new NodeSpec(name, Role.LOG, name, new Address(name, 7000), 0));
    }
    return List.copyOf(nodes);
  }

  public ClusterSpec spec() {
    return spec;
  }

  public List<NodeSpec> specs() {
    return spec.withRole(Role.LOG);
  }

  public List<Address> addresses() {
    return spec.logAddresses();
  }

  public ModelConsensus consensus() {
    return consensus;
  }

  /**
   * Gives each tick at the moment of its commit, from a state machine that no fault can reach. Call
   * it before the world first runs.
   */
  public void witness(BiConsumer<Tick, Plan> listener) {
    FeedState state = new FeedState(Rules.unnamed(spec.settings()), 0);
    FeedState.Effects effects =
        new FeedState.Effects() {
          @Override
          public WireWriter verdicts(long entryId, int request) {
            return null;
          }

          @Override
          public void tick(Tick tick, WireWriter keyRows, Plan plan) {
            listener.accept(tick, plan);
          }
        };
    consensus.witness((point, entry) -> state.apply(point, entry, effects));
  }

  /** Starts a node that is down, on whatever disk it has. */
  public LogNode start(NodeSpec node) {
    return start(node, spec.settings());
  }

  /** Starts a node that is down, with settings of its own. */
  public LogNode start(NodeSpec node, Settings settings) {
    LogNode started = boot(node, new ClusterSpec(spec.nodes(), settings));
    nodes.put(node, started);
    return started;
  }

  /** Starts a node that is down under another host label, which only its own cluster file has. */
  void startOn(NodeSpec node, String host) {
    NodeSpec moved = new NodeSpec(node.name(), node.role(), host, node.address(), 0);
    List<NodeSpec> all =
        spec.nodes().stream().map(each -> each.equals(node) ? moved : each).toList();
    nodes.put(node, boot(moved, new ClusterSpec(all, spec.settings())));
  }

  private LogNode boot(NodeSpec node, ClusterSpec own) {
    Env env = world.node(node.address()).boot();
    LogNode started = new LogNode(env, own, node, consensus.factory(env, node.address()));
    PresenceReporter.start(env, spec, node, started);
    return started;
  }

  /** The latest run of a node. */
  public LogNode node(NodeSpec node) {
    return nodes.get(node);
  }

  public double figure(NodeSpec node, String name) {
    return status(node).figures().get(name);
  }

  public NodeStatus status(NodeSpec node) {
    NodeStatus.Builder status = new NodeStatus.Builder(node);
    node(node).report(status);
    return status.build();
  }

  /** Runs the world until all nodes are ready and just one leads, and returns that one. */
  public NodeSpec awaitReady() {
    world.await(
        "the log nodes to be ready",
        LIMIT_MILLIS,
        () -> leaders().size() == 1 && specs().stream().allMatch(each -> node(each).isReady()));
    return leaders().getFirst();
  }

  /** The running nodes that believe that they lead. */
  public List<NodeSpec> leaders() {
    return specs().stream()
        .filter(each -> world.node(each.address()).isRunning() && node(each).isLeader())
        .toList();
  }

  /** A writer on a node of its own, which no test harms. */
  public FeedWriter writer() {
    if (writer == null) {
      writer = new FeedWriter(world.node(CLIENT).boot(), addresses());
    }
    return writer;
  }

  /** The next {@link #writer} has seen nothing of the feed. */
  public void restartWriter() {
    world.node(CLIENT).kill();
    writer = null;
  }

  /** Appends, and runs the world until the answer comes. */
  public List<Outcome> append(List<Write> writes) {
    List<List<Outcome>> answers = new ArrayList<>();
    writer().append(writes, answers::add);
    world.await("an append", LIMIT_MILLIS, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  /** Proposes, and runs the world until the answer comes. */
  public Outcome propose(PlanChange change) {
    List<Outcome> answers = new ArrayList<>();
    writer().propose(change, answers::add);
    world.await("a plan change", LIMIT_MILLIS, () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
