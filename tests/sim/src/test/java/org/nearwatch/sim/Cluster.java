package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.delivery.DeliveryLimits;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Streamer;
import org.nearwatch.log.SimLog;
import org.nearwatch.matcher.MatcherNode;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.router.RouterNode;
import org.nearwatch.store.StoreNode;
import org.nearwatch.store.StoreSizes;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** The nodes, in numbers and with settings that are drawn from the seed. */
final class Cluster {
  private static final int STREAM_THREADS = 2;
  private static final HeapShares AMPLE_HEAP = HeapShares.of(2L << 30);

  static final int DISK_RESERVE_BYTES = 16 << 10;

  final SimWorld world;
  final ClusterSpec spec;
  final SimLog log;
  final Offering offering;

  /** Only then may there be a post that no store node can read. */
  boolean hasSpoiltStoreFiles;

  /** What the matchers have little of, if anything. */
  final @Nullable Room scarce;

  private final DeliveryLimits limits;
  private StoreSizes storeSizes;
  private long heapRoomBytes;
  private long queueBytes = AMPLE_HEAP.unwrittenBytes();
  private long routerHeapBytes = 2L << 30;
  private final Dice edits;
  private final UnaryOperator<Settings> fixed;
  private final Map<NodeSpec, Node> nodes = new HashMap<>();
  private final Map<NodeSpec, List<Streamer>> streamers = new HashMap<>();
  private int streams;
  private final List<Map.Entry<NodeSpec, Node>> runs = new ArrayList<>();
  private final Map<Role, List<NodeSpec>> byRole = new EnumMap<>(Role.class);

  Cluster(SimWorld world, Dice dice) {
    this(world, dice, UnaryOperator.identity());
  }

  /** {@code fixed} has the last word on all settings that are drawn. */
  Cluster(SimWorld world, Dice dice, UnaryOperator<Settings> fixed) {
    this(world, dice, fixed, Offering.PLAIN);
  }

  Cluster(SimWorld world, Dice dice, UnaryOperator<Settings> fixed, Offering offering) {
    this(world, dice, fixed, offering, 0);
  }

  /**
   * With any {@code zones}, each has a node of every role but the planner's, and two or more
   * matchers.
   */
  Cluster(SimWorld world, Dice dice, UnaryOperator<Settings> fixed, Offering offering, int zones) {
    this.offering = offering;
    this.world = world;
    this.fixed = fixed;
    List<NodeSpec> specs = new ArrayList<>(SimLog.threeNodes());
    add(specs, Role.GATEWAY, Math.max(zones, 2));
    add(specs, Role.ROUTER, Math.max(zones, dice.of(1, 2, 2, 2, 3)));
    add(specs, Role.MATCHER, zones + dice.of(3, 3, 4, 5));
    add(specs, Role.PLANNER, 2);
    Settings drawn = restless(dice);
    if (offering == Offering.STORE) {
      add(specs, Role.STORE, zones / 2 + dice.of(2, 3, 3, 4));
      drawn = drawn.with(Setting.STORE_SHARDS, dice.of(1, 2, 2, 3));
      storeSizes = new StoreSizes(dice.of(16, 64, 1024) << 10, 1 << 20, dice.of(0, 600_000));
    } else {
      storeSizes = StoreSizes.of(1 << 30, 1);
    }
    Settings settings = fixed.apply(drawn);
    limits =
        dice.oneIn(2)
            ? DeliveryLimits.DEFAULT
            : new DeliveryLimits(10_000, 10_000, dice.of(2, 8, 1024) << 10, 4 << 10);
    world.network().setWritableBytes(dice.of(512, 8 << 10, Link.WRITABLE_BYTES));
    spec =
        new ClusterSpec(
            zones > 0 ? Labels.dealZones(specs, zones) : Labels.deal(specs, dice), settings);
    for (Role role : Role.values()) {
      byRole.put(role, spec.withRole(role));
    }
    edits = dice.split();
    scarce = dice.oneIn(4) ? dice.any(List.of(Room.values())) : null;
    heapRoomBytes = scarce == Room.HEAP ? Hoard.HEAP_ROOM_BYTES : AMPLE_HEAP.roomBytes();
    log = new SimLog(world, spec);
    all(Role.MATCHER).forEach(node -> machine(node).disk().setCapacityBytes(diskBytes(node)));
    all().stream().filter(node -> node.role() != Role.LOG).forEach(this::start);
  }

  private static void add(List<NodeSpec> specs, Role role, int count) {
    for (int i = 1; i <= count; i++) {
      String name = role.label() + "-" + i;
      specs.add(new NodeSpec(name, role, name, new Address(name, 7000), 0));
    }
  }

  /** So small that in a few seconds groups split and merge, and all that can be dropped is. */
  private static Settings restless(Dice dice) {
    return Settings.DEFAULTS
        .with(Setting.TICK_MILLIS, dice.of(10, 10, 40))
        .with(Setting.COPIES, dice.of(2, 2, 2, 2, 3))
        .with(Setting.RETENTION_BYTES, dice.of(0, 0, 0, 32 << 10))
        .with(Setting.RETRY_WINDOW_POSITIONS, dice.of(300, 1000, 10_000))
        .with(Setting.CHECKPOINT_MILLIS, dice.of(300, 1000, 3000))
        .with(Setting.UNWRITTEN_BYTES, dice.of(8 << 10, 1 << 20))
        .with(Setting.GROUP_SUBSCRIPTIONS, dice.of(6, 9, 14))
        .with(Setting.MERGE_AFTER_MILLIS, dice.of(0, 0, 1000))
        .with(Setting.ROUTER_RING_BYTES, dice.of(0, 4 << 10, 64 << 10))
        // Or most would soon sleep, and lists would meet few faults. SleepingSeedsTest has the
        // default.
        .with(Setting.AWAKE_SECONDS, 0)
        .with(Setting.BALANCE_FLOOR_MILLICORES, dice.of(0, 50, 50))
        .with(Setting.DISK_RESERVE_BYTES, DISK_RESERVE_BYTES);
  }

  static Settings withDefaultSleep(Settings drawn) {
    return drawn.with(Setting.AWAKE_SECONDS, Settings.DEFAULTS.get(Setting.AWAKE_SECONDS));
  }

  List<NodeSpec> all() {
    return spec.nodes();
  }

  List<NodeSpec> all(Role role) {
    return byRole.get(role);
  }

  NodeSpec named(String name) {
    return all().stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }

  /**
   * Settings from a cluster file that has been edited on one machine. The cluster's retry window is
   * the least that any node has, and its number of copies stays, so that the promises stay too. So
   * does the number of shards, since another is reported until an operator sets it back.
   */
  private Settings edited() {
    Settings common = spec.settings();
    long window = common.get(Setting.RETRY_WINDOW_POSITIONS) * edits.of(1, 2, 10);
    return fixed
        .apply(restless(edits))
        .with(Setting.RETRY_WINDOW_POSITIONS, window)
        .with(Setting.STORE_SHARDS, common.get(Setting.STORE_SHARDS))
        .with(Setting.COPIES, common.get(Setting.COPIES));
  }

  /**
   * Starts a node on whatever disk it has, unless it is running. A restart may bring other
   * settings.
   */
  void start(NodeSpec self) {
    if (machine(self).isRunning()) {
      return;
    }
    boolean again = self.role() == Role.LOG || nodes.containsKey(self);
    ClusterSpec own = !again || edits.oneIn(2) ? spec : new ClusterSpec(spec.nodes(), edited());
    if (self.role() == Role.LOG) {
      log.start(self, own.settings());
      return;
    }
    // A matcher that cannot read its folder stops at once.
    machine(self).disk().failReads(null);
    Env env = machine(self).boot();
    Node node =
        switch (self.role()) {
          case GATEWAY ->
              startGateway(self, new GatewayNode(env, own, self, limits, Traffic::respell), env);
          case ROUTER -> new RouterNode(env, own, self, routerHeapBytes);
          case MATCHER -> new MatcherNode(env, own, self, heap());
          case PLANNER -> new PlannerNode(env, own, self);
          case STORE -> new StoreNode(env, own, self, Traffic::respell, _ -> storeSizes);
          case LOG -> throw new IllegalArgumentException("the log starts its own nodes");
        };
    PresenceReporter.start(env, spec, self, node);
    nodes.put(self, node);
    runs.add(Map.entry(self, node));
  }

  void restartStores(StoreSizes sizes) {
    storeSizes = sizes;
    all(Role.STORE).forEach(node -> machine(node).kill());
    all(Role.STORE).forEach(this::start);
  }

  /** The capacity of any disk that the node is given, while no fault has filled it. */
  long diskBytes(NodeSpec node) {
    return scarce == Room.DISK && node.role() == Role.MATCHER
        ? Hoard.DISK_BYTES
        : SimDisk.AMPLE_BYTES;
  }

  /** Holds for the matchers that start from now on. */
  void setHeapRoom(long bytes) {
    heapRoomBytes = bytes;
  }

  /** The same for the part of the heap by which their queues are sized. */
  void setQueueBytes(long bytes) {
    queueBytes = bytes;
  }

  /** The same for routers. */
  void setRouterHeap(long bytes) {
    routerHeapBytes = bytes;
  }

  private HeapShares heap() {
    return new HeapShares(heapRoomBytes, queueBytes, AMPLE_HEAP.requests());
  }

  /** The latest run of a gateway, which may have ended. */
  GatewayNode gateway(NodeSpec node) {
    return (GatewayNode) nodes.get(node);
  }

  /** Whether this run of a gateway is still going. A client sees its end as a broken connection. */
  boolean isRunning(NodeSpec node, GatewayNode run) {
    return machine(node).isRunning() && run.equals(gateway(node));
  }

  /** Sends a request, which is lost if the gateway is down and waits if it is paused. */
  void call(NodeSpec node, Consumer<GatewayNode> request) {
    GatewayNode gateway = gateway(node);
    gateway.loop().execute(() -> request.accept(gateway));
  }

  /** Opens a stream in the same way. A gateway's two threads of streams take them in turn. */
  void watch(NodeSpec node, Watching request, EventSink sink, Consumer<WatchStream> started) {
    Streamer streamer = nextStreamer(node);
    call(node, _ -> streamer.watch(request, sink, started));
  }

  /** The same, for a stream of all changes. */
  void changes(NodeSpec node, long after, Part part, int everyMillis, ChangeSink sink) {
    Streamer streamer = nextStreamer(node);
    call(node, _ -> streamer.changes(after, part, everyMillis, sink));
  }

  void alerts(NodeSpec node, long after, Part part, AlertSink sink) {
    Streamer streamer = nextStreamer(node);
    call(node, _ -> streamer.alerts(after, part, sink));
  }

  private Streamer nextStreamer(NodeSpec node) {
    return streamers.get(node).get(streams++ % STREAM_THREADS);
  }

  private GatewayNode startGateway(NodeSpec self, GatewayNode gateway, Env env) {
    streamers.put(
        self,
        Stream.generate(() -> gateway.addStreamer(env, STREAM_THREADS))
            .limit(STREAM_THREADS)
            .toList());
    return gateway;
  }

  /** The sum of a figure over every run of every matcher. */
  long total(String figure) {
    double sum = 0;
    for (Map.Entry<NodeSpec, Node> run : runs) {
      if (run.getKey().role() == Role.MATCHER) {
        NodeStatus.Builder status = new NodeStatus.Builder(run.getKey());
        run.getValue().report(status);
        sum += status.build().figures().getOrDefault(figure, 0.0);
      }
    }
    return Math.round(sum);
  }

  NodeStatus status(NodeSpec node) {
    NodeStatus.Builder status = new NodeStatus.Builder(node);
    (node.role() == Role.LOG ? log.node(node) : nodes.get(node)).report(status);
    return status.build();
  }
}
