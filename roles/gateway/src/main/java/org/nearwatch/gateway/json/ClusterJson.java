package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Upgrade;
import org.nearwatch.gateway.ClusterView;

/** Renders {@code /v1/cluster} and {@code /v1/plan}. */
public final class ClusterJson {
  /** The part of the map, and the other splits, on the way from a lane's root to a branch. */
  private record Region(int south, int west, int north, int east, int byKeyword, int byHash) {
    static final Region WORLD =
        new Region(
            -Sphere.MAX_LAT_E7, -Sphere.MAX_LON_E7, Sphere.MAX_LAT_E7, Sphere.MAX_LON_E7, 0, 0);

    Region side(Split split, boolean high) {
      return switch (split) {
        case Split.Latitude(int e7) -> {
          int cut = Math.clamp(e7, south, north);
          yield new Region(high ? cut : south, west, high ? north : cut, east, byKeyword, byHash);
        }
        case Split.Longitude(int e7) -> {
          int cut = Math.clamp(e7, west, east);
          yield new Region(south, high ? cut : west, north, high ? east : cut, byKeyword, byHash);
        }
        case Split.Keyword _ -> new Region(south, west, north, east, byKeyword + 1, byHash);
        case Split.Hash _, Split.Overflow _ ->
            new Region(south, west, north, east, byKeyword, byHash + 1);
        case Split.Since _, Split.Lane _ -> this;
      };
    }
  }

  /** What the API calls the lane of a group in the annex. */
  private static final int ANNEX_LANE = -1;

  private ClusterJson() {}

  public static byte[] cluster(ClusterView view) {
    Plan plan = view.plan();
    List<String> problems = view.problems();
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("position", view.position()).put("healthy", problems.isEmpty());
    root.put("moves", plan.moves()).put("groups", plan.groups().size());
    root.put("copies", plan.copies()).put("paused", plan.paused());
    problems.forEach(root.putArray("problems")::add);
    view.lost().forEach(root.putArray("lost_groups")::add);
    view.warnings().forEach(root.putArray("warnings")::add);
    Upgrade upgrade = view.upgrade();
    root.put("format_level", upgrade.level()).put("upgrading", upgrade.isUnfinished());
    ArrayNode nodes = root.putArray("nodes");
    view.nodes().values().forEach(node -> node(nodes.addObject(), node, view));
    return withEvents(root, view);
  }

  public static byte[] plan(ClusterView view) {
    Plan plan = view.plan();
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("version", plan.version()).put("position", plan.position());
    root.put("planner", plan.planner()).put("paused", plan.paused());
    root.put("copies", plan.copies()).put("lanes", plan.lanes().size());
    ArrayNode groups = root.putArray("groups");
    Set<Integer> listed = new HashSet<>();
    for (int lane = 0; lane < plan.lanes().size(); lane++) {
      groups(groups, plan, lane, plan.lanes().get(lane), Region.WORLD, listed);
    }
    Annex annex = plan.annex();
    if (annex != null) {
      groups(groups, plan, ANNEX_LANE, annex.tree(), Region.WORLD, listed);
    }
    for (Shard shard : plan.shards()) {
      shard.stores().forEach(root.withArrayProperty("shards").addArray()::add);
    }
    return withEvents(root, view);
  }

  private static void node(ObjectNode out, NodeSpec node, ClusterView view) {
    Roster.Sighting sighting = view.roster().get(node.name());
    NodeStatus status = sighting == null ? new NodeStatus.Builder(node).build() : sighting.status();
    Member member = view.plan().members().get(node.name());
    boolean up = view.roster().isUp(node.name());
    out.put("name", node.name()).put("role", node.role().label()).put("up", up);
    out.put("ready", up && status.ready()).put("host", node.host());
    if (node.hasZone()) {
      out.put("zone", node.zone());
    }
    if (!status.version().isEmpty()) {
      out.put("version", status.version());
    }
    if (sighting != null) {
      out.put("newest_format_level", status.newestLevel());
    }
    if (up && !status.troubles().isEmpty()) {
      status.troubles().stream().map(Trouble::words).forEach(out.putArray("problems")::add);
    }
    out.put("address", node.address().toString()).put("position", status.position());
    out.put("draining", member != null && member.draining());
    if (member != null && member.draining()) {
      view.drainObstacles(member).forEach(out.putArray("drain_obstacles")::add);
    }
    if (node.role() == Role.LOG || node.role() == Role.PLANNER) {
      out.put("leader", up && status.leader());
    }
    status.figures().forEach((name, value) -> figure(out, name, value));
    total(out, status, "cpu_seconds");
    if (node.role() == Role.MATCHER || node.role() == Role.STORE) {
      boolean hasState = status.durablePosition() != Long.MAX_VALUE;
      out.put("durable_position", hasState ? status.durablePosition() : status.position());
    }
    if (node.role() == Role.MATCHER) {
      out.put("live_groups", status.liveGroups().length);
      total(out, status, "posts_received");
      figure(out, "subscriptions", 0);
      figure(out, "expected_load", 0);
    }
  }

  /** The API names two running totals without the suffix that metrics give them. */
  private static void total(ObjectNode out, NodeStatus status, String name) {
    figure(out, name, status.figures().getOrDefault(name + "_total", 0.0));
  }

  private static void figure(ObjectNode out, String name, double value) {
    if (out.has(name) || !Double.isFinite(value)) {
      return;
    }
    if (value == (long) value) {
      out.put(name, (long) value);
    } else {
      out.put(name, value);
    }
  }

  private static void groups(
      ArrayNode out, Plan plan, int lane, Branch branch, Region region, Set<Integer> listed) {
    switch (branch) {
      case Branch.Fork(Split split, Branch low, Branch high) -> {
        groups(out, plan, lane, low, region.side(split, false), listed);
        groups(out, plan, lane, high, region.side(split, true), listed);
      }
      case Branch.Leaf(int id) when listed.contains(id) -> {}
      case Branch.Leaf(int id) -> {
        listed.add(id);
        Group group = Objects.requireNonNull(plan.groups().get(id));
        ObjectNode leaf = out.addObject().put("id", id).put("lane", lane);
        leaf.put("born_at", group.bornAt());
        ObjectNode area = leaf.putObject("area");
        area.put("south", region.south() / 1e7).put("west", region.west() / 1e7);
        area.put("north", region.north() / 1e7).put("east", region.east() / 1e7);
        leaf.put("keyword_splits", region.byKeyword()).put("hash_splits", region.byHash());
        group.matchers().forEach(leaf.putArray("holders")::add);
      }
    }
  }

  private static byte[] withEvents(ObjectNode root, ClusterView view) {
    ArrayNode events = root.putArray("events");
    for (Plan.Event event : view.plan().events()) {
      ObjectNode out = events.addObject().put("position", event.position());
      Instant time = view.eventTimes().get(event.position());
      if (time != null) {
        out.put("time", time.toString());
      }
      out.put("action", event.action()).put("reason", event.reason());
    }
    return (root + "\n").getBytes(UTF_8);
  }
}
