package org.nearwatch.gateway;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * How much room a cluster has for more subscriptions, by what its nodes say. All amounts are bytes
 * of one copy of each subscription.
 *
 * @param used the share that is taken of the heap or the disk that the matchers admit, whichever is
 *     greater
 */
record RoomSurvey(double used, List<Limit> limits) {
  /** Groups are whole, so the survivors of a loss cannot be filled to the brim. */
  private static final double PACKED = 0.95;

  /**
   * One bound on new subscriptions, and what to tell those who meet it.
   *
   * @param matcher the one whose groups it bounds, or null if it bounds all
   */
  record Limit(
      Role role,
      @Nullable String matcher,
      Room room,
      double leftBytes,
      String cause,
      String remedy) {
    static Limit ofMatchers(@Nullable String matcher, Room room, double leftBytes, String cause) {
      String remedy = "add matchers, or give them more " + room.label();
      return new Limit(Role.MATCHER, matcher, room, leftBytes, cause, remedy);
    }
  }

  /** The fullest router, and the position through which the routers have counted the feed. */
  record Routers(Limit limit, long position) {
    /** Null unless some router is ready, since one that is not may have only part of the table. */
    static @Nullable Routers of(Plan plan, Roster roster) {
      List<NodeStatus> up = List.copyOf(saying(Role.ROUTER, plan, roster).values());
      OptionalLong position =
          up.stream().filter(NodeStatus::ready).mapToLong(NodeStatus::position).min();
      if (position.isEmpty()) {
        return null;
      }
      NodeStatus fullest =
          Collections.min(
              up, Comparator.comparingDouble(status -> status.get(Signal.ROOM_LEFT_BYTES)));
      return new Routers(
          new Limit(
              Role.ROUTER,
              null,
              Room.HEAP,
              fullest.get(Signal.ROOM_LEFT_BYTES),
              "the heap of " + fullest.node().name() + " is full",
              "give every router more heap"),
          position.getAsLong());
    }
  }

  /** A matcher that stays in the cluster. If it is silent, its room is taken to be the mean. */
  private record Bin(NodeSpec node, boolean up, double bytes) {}

  /** The matchers of the plan that are up and have said what room they have, by name. */
  static Map<String, NodeStatus> matchers(Plan plan, Roster roster) {
    return saying(Role.MATCHER, plan, roster);
  }

  /** The room that each store node has for searches that alert. One that is down must come back. */
  static List<Limit> stores(Plan plan, Roster roster) {
    return plan.withRole(Role.STORE).stream()
        .map(member -> lastSaid(roster, member))
        .filter(said -> said.says(Signal.ROOM_LEFT_BYTES))
        .map(
            said ->
                new Limit(
                    Role.STORE,
                    null,
                    Room.HEAP,
                    said.get(Signal.ROOM_LEFT_BYTES),
                    "the heap of " + said.node().name() + " is full of searches that alert",
                    "give every store node more heap"))
        .toList();
  }

  static Map<String, NodeStatus> saying(Role role, Plan plan, Roster roster) {
    Map<String, NodeStatus> nodes = new TreeMap<>();
    for (Member member : plan.withRole(role)) {
      Roster.Sighting sighting = roster.get(member.name());
      if (sighting != null && sighting.up() && sighting.status().says(Signal.ROOM_LEFT_BYTES)) {
        nodes.put(member.name(), sighting.status());
      }
    }
    return nodes;
  }

  /** Some matcher must be up. */
  static RoomSurvey of(Plan plan, Roster roster, GroupSizes sizes, GroupSizes diskSizes) {
    Map<String, NodeStatus> matchers = matchers(plan, roster);
    List<Limit> limits = new ArrayList<>(heaps(plan, roster, matchers, sizes));
    limits.addAll(disks(plan, roster, matchers, diskSizes));
    double heapNeed = plan.groups().values().stream().mapToDouble(sizes::bytes).sum();
    double used = 0;
    for (Room room : Room.values()) {
      // The disks' total goes by the heaps', since each group's largest copy has the most garbage.
      double need =
          heapNeed
              * sum(matchers, room.needFigure())
              / Math.max(1, sum(matchers, Room.HEAP.needFigure()));
      List<Bin> bins = bins(plan, matchers, room);
      double admitted = PACKED * admitted(bins, plan.copies());
      used = Math.max(used, need / Math.max(1, admitted));
      String loss = Domain.toSurvive(nodes(bins)) == Domain.ZONE ? "zone" : "machine";
      String cause =
          "the matchers' " + room.label() + "s are full, but for the room to lose a " + loss;
      limits.addFirst(Limit.ofMatchers(null, room, admitted - need, cause));
    }
    return new RoomSurvey(used, limits);
  }

  /**
   * What each matcher says that it has left, and what it will have left once it has caught up with
   * its groups. A matcher that is down must be able to come back.
   */
  private static List<Limit> heaps(
      Plan plan, Roster roster, Map<String, NodeStatus> matchers, GroupSizes sizes) {
    Map<String, Double> held = sizes.held(plan);
    double meanRoom = sum(matchers, Room.HEAP.roomFigure()) / matchers.size();
    List<Limit> limits = new ArrayList<>();
    for (Member member : plan.withRole(Role.MATCHER)) {
      String name = member.name();
      NodeStatus said = lastSaid(roster, member);
      String cause = "the heap of " + name + " is full";
      if (roster.isUp(name) && said.says(Signal.ROOM_LEFT_BYTES)) {
        limits.add(Limit.ofMatchers(name, Room.HEAP, said.get(Signal.ROOM_LEFT_BYTES), cause));
      }
      if (roster.isUp(name) && said.says(Signal.GROUP_ROOM_LEFT_BYTES)) {
        limits.add(
            new Limit(
                Role.MATCHER,
                name,
                Room.HEAP,
                said.get(Signal.GROUP_ROOM_LEFT_BYTES),
                "the heap of " + name + " is full, but for the room to split its largest group",
                "see that a planner is running and not paused, or give the matchers more heap"));
      }
      if (held.containsKey(name)) {
        double room = said.get(Room.HEAP.roomFigure(), meanRoom);
        limits.add(Limit.ofMatchers(name, Room.HEAP, room - held.get(name), cause));
      }
    }
    return limits;
  }

  /**
   * The same for disks. But a matcher outlives a full disk, so one that has failed, or that other
   * files have left with far less room than the rest, is a lost machine and does not hold the
   * others back.
   */
  private static List<Limit> disks(
      Plan plan, Roster roster, Map<String, NodeStatus> matchers, GroupSizes sizes) {
    Map<String, Double> held = sizes.held(plan);
    double mean = sum(matchers, Room.DISK.roomFigure()) / matchers.size();
    List<Limit> limits = new ArrayList<>();
    for (Member member : plan.withRole(Role.MATCHER)) {
      String name = member.name();
      NodeStatus said = lastSaid(roster, member);
      double room = said.get(Room.DISK.roomFigure(), mean);
      if (said.get(Signal.DISK_FAILING) == 0 && room >= mean / 2) {
        double now = roster.isUp(name) ? said.get(Room.DISK.needFigure()) : 0;
        double left = room - Math.max(now, held.getOrDefault(name, 0.0));
        limits.add(Limit.ofMatchers(name, Room.DISK, left, "the disk of " + name + " is full"));
      }
    }
    return limits;
  }

  private static NodeStatus lastSaid(Roster roster, Member member) {
    Roster.Sighting sighting = roster.get(member.name());
    return sighting == null ? new NodeStatus.Builder(member.node()).build() : sighting.status();
  }

  private static double sum(Map<String, NodeStatus> matchers, Signal figure) {
    return matchers.values().stream().mapToDouble(status -> status.get(figure)).sum();
  }

  private static List<Bin> bins(Plan plan, Map<String, NodeStatus> matchers, Room room) {
    double mean = sum(matchers, room.roomFigure()) / matchers.size();
    List<Member> all = plan.withRole(Role.MATCHER);
    List<Member> staying = all.stream().filter(member -> !member.draining()).toList();
    List<Bin> bins = new ArrayList<>();
    // A drain waits while too few matchers would be left.
    for (Member member : staying.size() < plan.copies() ? all : staying) {
      NodeStatus status = matchers.get(member.name());
      double bytes = status == null ? mean : status.get(room.roomFigure());
      bins.add(new Bin(member.node(), status != null, bytes));
    }
    return bins;
  }

  /**
   * What fits both on the matchers that are up, and on all but those of the largest zone, host or
   * matcher, where there are several. So one that is down counts as the one that may be lost.
   */
  private static double admitted(List<Bin> bins, int copies) {
    List<Bin> up = bins.stream().filter(Bin::up).toList();
    double admitted = holdable(up.isEmpty() ? bins : up, copies);
    if (bins.size() < 2) {
      return admitted;
    }
    List<Bin> rest = new ArrayList<>(bins);
    rest.removeAll(
        Set.copyOf(
            Collections.max(divide(bins, 2), Comparator.comparingDouble(RoomSurvey::bytes))));
    return Math.min(admitted, holdable(rest, copies));
  }

  /** The most that can be held with the copies as far apart as they can all be. */
  private static double holdable(List<Bin> bins, int copies) {
    List<Double> rooms =
        divide(bins, copies).stream()
            .map(RoomSurvey::bytes)
            .sorted(Comparator.reverseOrder())
            .toList();
    double total = rooms.stream().mapToDouble(Double::doubleValue).sum();
    double most = total;
    int wanted = Math.min(copies, rooms.size());
    for (int i = 0; i < wanted; i++) {
      // However large the first i are, they take only one copy each.
      most = Math.min(most, total / (wanted - i));
      total -= rooms.get(i);
    }
    return most;
  }

  /** Divides them by the widest kind of domain that gives so many parts, or else one by one. */
  private static Collection<List<Bin>> divide(List<Bin> bins, int parts) {
    for (Domain domain : Domain.knownOf(nodes(bins))) {
      Map<String, List<Bin>> divided =
          bins.stream().collect(groupingBy(bin -> domain.of(bin.node()), TreeMap::new, toList()));
      if (divided.size() >= parts) {
        return divided.values();
      }
    }
    return bins.stream().map(List::of).toList();
  }

  private static double bytes(List<Bin> bins) {
    return bins.stream().mapToDouble(Bin::bytes).sum();
  }

  private static List<NodeSpec> nodes(List<Bin> bins) {
    return bins.stream().map(Bin::node).toList();
  }
}
