package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.GroupStates;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;

/**
 * Finds the groups that cannot serve a new subscription, and which of those are lost.
 *
 * <p>A group is <em>unserved</em> if it has no live copy and the feed alone cannot rebuild it. It
 * is <em>lost</em> if, besides, every matcher and log node is up, and no matcher has state from
 * which the group may yet come. So an outage, however long, never makes a group lost. With a store,
 * no group is either.
 */
final class LostGroups {
  private static final String SERVED = "it has a live copy";

  /** For each group that has no live copy and is not lost, why it is not. */
  private final SortedMap<Integer, String> hopes = new TreeMap<>();

  private SortedMap<Integer, Long> hopelessSinceMillis = new TreeMap<>();
  private final List<Integer> unserved = new ArrayList<>();
  private List<Integer> lost = List.of();

  /** Every group is known to have a live copy. */
  void clear() {
    hopes.clear();
    hopelessSinceMillis = new TreeMap<>();
    unserved.clear();
    lost = List.of();
  }

  /** {@code offers} are the live copies that the gateway knows of at first hand, by matcher. */
  void review(Plan plan, Roster roster, Map<String, int[]> offers, long nowMillis) {
    SortedMap<Integer, Long> before = hopelessSinceMillis;
    clear();
    if (plan.hasStore()) {
      return;
    }
    Survey survey = new Survey(plan, roster, offers);
    for (Group group : plan.groups().values()) {
      if (survey.states.isLive(group)) {
        continue;
      }
      if (plan.origin(group) >= survey.oldestPosition) {
        hopes.put(group.id(), "the feed reaches back far enough to rebuild it on its matchers");
        continue;
      }
      unserved.add(group.id());
      String hope = survey.hope(plan, group);
      if (hope == null) {
        hopelessSinceMillis.put(group.id(), before.getOrDefault(group.id(), nowMillis));
      }
      hopes.put(group.id(), hope != null ? hope : "the search for it ends in a few seconds");
    }
    lost =
        hopelessSinceMillis.entrySet().stream()
            .filter(since -> nowMillis - since.getValue() >= GroupStates.SURE_AFTER_MILLIS)
            .map(Map.Entry::getKey)
            .toList();
  }

  List<Integer> unserved() {
    return List.copyOf(unserved);
  }

  List<Integer> lost() {
    return lost;
  }

  /** What to tell a user whose subscribe falls into an unserved group. */
  String refusal() {
    String cause =
        lost.size() == unserved.size()
            ? "is lost, and takes no subscription until an operator gives it up"
            : "has no live copy just now, and may be lost";
    return "the group for this location and these keywords " + cause + "; nothing was stored";
  }

  /**
   * The groups to give up: those named, or all that are lost if none is named.
   *
   * @throws Problem if there is none, or the plan lacks one
   */
  List<Integer> choose(Plan plan, List<Integer> named) {
    if (plan.hasStore()) {
      throw new Problem(
          409, "no group is lost: the planner has any that needs it rebuilt from the store");
    }
    List<Integer> groups =
        named.isEmpty()
            ? lost.stream().filter(id -> plan.groups().containsKey(id)).toList()
            : named;
    if (groups.isEmpty()) {
      String example = hopes.isEmpty() ? "" : "; " + notLost(hopes.firstKey());
      throw new Problem(409, "no group is lost" + example);
    }

    for (int group : groups) {
      if (!plan.groups().containsKey(group)) {
        throw new Problem(404, "the plan has no group " + group);
      }
    }
    return groups;
  }

  /**
   * The step that gives up a group that {@link #choose} has given, and rescues what is left.
   *
   * @throws Problem unless it is lost, or lacks bodies that are
   */
  Step giveUp(Plan plan, Roster roster, int id, int fresh) {
    Group group = Objects.requireNonNull(plan.groups().get(id));
    long after =
        roster.oldestPosition().orElseThrow(() -> new Problem(503, "no log node is ready"));
    Rescue rescue =
        lost.contains(id)
            ? new Rescue(after, remnants(plan, roster, id, after))
            : Rescue.without(unreadable(plan, roster, group, after));
    return new Step.GiveUp(id, fresh, rescue);
  }

  /**
   * Bodies of a live group that its holders have found on no matcher, and that the log has trimmed.
   *
   * @throws Problem if there are none
   */
  private List<Long> unreadable(Plan plan, Roster roster, Group group, long after) {
    List<NodeStatus> damaged =
        statuses(roster, group.matchers().stream())
            .filter(each -> Arrays.stream(each.damagedGroups()).anyMatch(id -> id == group.id()))
            .toList();
    if (damaged.isEmpty()) {
      throw new Problem(409, notLost(group.id()));
    }
    String unheard = new Survey(plan, roster, Map.of()).unheard;
    List<Long> bodies =
        damaged.stream()
            .flatMap(holder -> holder.missingBodies().stream())
            .filter(position -> position <= after)
            .distinct()
            .toList();
    if (unheard != null || bodies.isEmpty()) {
      String why = unheard != null ? unheard : "its holders are still asking the other nodes";
      throw new Problem(409, "the posts that group " + group.id() + " lacks are not lost: " + why);
    }
    return bodies;
  }

  /**
   * The earliest checkpoint of each source, which has seen the least lost posts. One of the group
   * itself is from before all others, and has all that they do.
   */
  private static List<Remnant> remnants(Plan plan, Roster roster, int group, long after) {
    SortedMap<Integer, Remnant> bySource = new TreeMap<>();
    statuses(roster, plan.withRole(Role.MATCHER).stream().map(Member::name))
        .flatMap(matcher -> matcher.remnants().stream())
        .filter(each -> each.group() == group && plan.losses().lastKept(each.position()) >= after)
        .sorted(Comparator.comparingLong(Remnant::position))
        .forEach(each -> bySource.putIfAbsent(each.source(), each));
    Remnant own = bySource.get(group);
    return own != null ? List.of(own) : List.copyOf(bySource.values());
  }

  private static Stream<NodeStatus> statuses(Roster roster, Stream<String> names) {
    return names.map(roster::get).filter(Objects::nonNull).map(Roster.Sighting::status);
  }

  private String notLost(int group) {
    return "group " + group + " is not lost: " + hopes.getOrDefault(group, SERVED);
  }

  /** What the nodes that are up say between them. */
  private static final class Survey {
    /** Some log node has the feed after this. While none is heard, nothing is held against it. */
    final long oldestPosition;

    final GroupStates states;
    private final Set<Remnant> remnants = new HashSet<>();
    private @Nullable String unheard;

    Survey(Plan plan, Roster roster, Map<String, int[]> offers) {
      oldestPosition = roster.oldestPosition().orElse(0);
      states = new GroupStates(plan, roster, offers);

      for (Member member : plan.members().values()) {
        Role role = member.node().role();
        if (role != Role.MATCHER && role != Role.LOG) {
          continue;
        }
        Roster.Sighting sighting = roster.get(member.name());
        if (sighting == null || !sighting.up()) {
          unheard = member.name() + " is down, and its disk may have what the group needs";
          continue;
        }
        NodeStatus status = sighting.status();
        if (!status.ready() && unheard == null) {
          unheard = member.name() + " is not ready, and may have what the group needs";
        }
        if (role == Role.MATCHER) {
          remnants.addAll(status.remnants());
        }
      }
    }

    @Nullable String hope(Plan plan, Group group) {
      if (states.isComing(group)) {
        return "a matcher has state from which it may yet catch up";
      }
      if (isBeingRescued(group.id(), plan.losses().rescues().get(group.id()))) {
        return "it is being made from what was left of the group before it";
      }
      return remnants.stream().anyMatch(each -> each.group() == Remnant.UNREAD)
          ? "a matcher has yet to read a checkpoint that may have some of its subscriptions"
          : unheard;
    }

    private boolean isBeingRescued(int group, @Nullable Rescue rescue) {
      return rescue != null
          && rescue.after() >= oldestPosition
          && rescue.remnants().stream()
              .allMatch(
                  each -> remnants.contains(new Remnant(group, each.source(), each.position())));
    }
  }
}
