package org.nearwatch.fuzz;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.LogAddresses;
import org.nearwatch.core.cluster.NameClaim;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.delivery.DeliveryLimits;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.log.LogNode;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.matcher.MatcherNode;
import org.nearwatch.planner.PlannerNode;
import org.nearwatch.router.RouterNode;
import org.nearwatch.store.StoreNode;
import org.nearwatch.testkit.SimWorld;

/** A simulated world in which any of the production nodes of one small cluster can be started. */
final class Stage {
  static final List<NodeSpec> NODES =
      List.of(
          spec("l", Role.LOG),
          spec("r", Role.ROUTER),
          spec("m1", Role.MATCHER),
          spec("m2", Role.MATCHER),
          spec("m3", Role.MATCHER),
          spec("g", Role.GATEWAY),
          spec("p", Role.PLANNER));

  /** A cluster with a store. Those nodes that both have stand at the same places. */
  static final List<NodeSpec> WITH_STORE =
      List.of(
          spec("l", Role.LOG),
          spec("r", Role.ROUTER),
          spec("m1", Role.MATCHER),
          spec("s1", Role.STORE),
          spec("s2", Role.STORE),
          spec("g", Role.GATEWAY),
          spec("p", Role.PLANNER),
          spec("s3", Role.STORE));

  /** Long enough for the plan to be made, a group to be split, and a node to be drained. */
  static final int STORY_MILLIS = 6000;

  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(Setting.RETRY_WINDOW_POSITIONS, 1000)
          .with(Setting.GROUP_SUBSCRIPTIONS, 4)
          .with(Setting.STORE_SHARDS, 1)
          .with(Setting.ROUTER_RING_BYTES, 2048);

  final SimWorld world = new SimWorld(1);
  final Tally tally = new Tally();
  private final ClusterSpec cluster;

  Stage(List<NodeSpec> nodes) {
    cluster =
        new ClusterSpec(
            nodes,
            nodes.equals(WITH_STORE) ? SETTINGS.with(Setting.CHECKPOINT_MILLIS, 1000) : SETTINGS);
  }

  private static NodeSpec spec(String name, Role role) {
    return new NodeSpec(name, role, role == Role.STORE ? "stores" : name, new Address(name, 1), 0);
  }

  void start(NodeSpec self, UnaryOperator<Env> wrap) {
    Env env = wrap.apply(world.node(self.address()).boot());
    Node node =
        switch (self.role()) {
          case LOG ->
              new LogNode(
                  env, cluster, self, new ModelConsensus(world, 1).factory(env, self.address()));
          case ROUTER -> new RouterNode(env, cluster, self);
          case MATCHER -> new MatcherNode(env, cluster, self);
          case PLANNER -> new PlannerNode(env, cluster, self);
          case STORE -> new StoreNode(env, cluster, self, PostSpeller.NONE);
          case GATEWAY ->
              Users.attach(
                  env,
                  new GatewayNode(env, cluster, self, DeliveryLimits.DEFAULT, PostSpeller.NONE),
                  tally,
                  !cluster.withRole(Role.STORE).isEmpty());
        };
    // The node starts at once, so that an input need not win it its name first.
    NameClaim[] claim = new NameClaim[1];
    Runnable granted =
        () ->
            claim[0].announce(brief -> reportBriefly(self, node, brief), new LogAddresses(cluster));
    claim[0] = new NameClaim(env, cluster, self, granted, _ -> {});
  }

  /**
   * The figures' names would be most of every seed. Without those of room, nobody can subscribe.
   */
  private static void reportBriefly(NodeSpec self, Node node, NodeStatus.Builder brief) {
    NodeStatus.Builder full = new NodeStatus.Builder(self);
    node.report(full);
    NodeStatus status = full.build();
    brief.ready(status.ready()).leader(status.leader()).position(status.position());
    brief
        .shards(status.shards())
        .durablePosition(status.durablePosition())
        .liveGroups(status.liveGroups(), status.liveBytes(), status.liveDiskBytes());
    for (Room room : Room.values()) {
      Stream.of(
              room.needFigure(),
              room.roomFigure(),
              Signal.ROOM_LEFT_BYTES,
              Signal.DISK_SHEDDING,
              Signal.FEED_OLDEST_POSITION)
          .filter(status::says)
          .forEach(name -> brief.figure(name, status.get(name)));
    }
  }
}
