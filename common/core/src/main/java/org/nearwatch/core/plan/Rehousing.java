package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.record.Records;

/**
 * Moves a backup's plan onto the nodes of a new cluster with a store, before any of them has seen
 * it. Every machine of that cluster comes to the same plan, whatever the order of its nodes.
 */
public final class Rehousing {
  private final SortedMap<String, Member> members = new TreeMap<>();
  private final Map<String, Integer> copiesHeld = new HashMap<>();

  private Rehousing(List<NodeSpec> nodes) {
    nodes.stream()
        .filter(node -> node.role() == Role.MATCHER || node.role() == Role.STORE)
        .forEach(node -> members.put(node.name(), Member.unplaced(node)));
  }

  /**
   * A plan that has no store gets one, whose first posts have this lifetime. The cluster must have
   * matchers and store nodes.
   */
  public static Plan onto(ClusterSpec cluster, Plan old, long lifetimeSeconds) {
    return new Rehousing(cluster.nodes()).move(old, cluster.settings(), lifetimeSeconds);
  }

  private Plan move(Plan old, Settings settings, long lifetimeSeconds) {
    int copies = Math.min(settings.getInt(Setting.COPIES), names(Role.MATCHER).size());
    SortedMap<Integer, Group> groups = groups(old, copies);
    int shardCopies =
        new ShardCopies(with(old, groups, copies, List.of()), Roster.empty()).wanted();
    int count = old.hasStore() ? old.shards().size() : settings.getInt(Setting.STORE_SHARDS);
    List<Shard> shards = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Shard shard =
          old.hasStore()
              ? old.shards().get(number)
              : new Shard(number, List.of(), Shard.Choice.FIRST, lifetimeSeconds);
      shards.add(
          shard.withHolders(
              topUp(List.of(), Role.STORE, shardCopies).stream()
                  .map(store -> new Shard.Holder(store, old.position()))
                  .toList()));
    }
    return with(old, groups, copies, shards);
  }

  /**
   * A group stays on the matchers whose names are still there, since the planner chose them by
   * load.
   */
  private SortedMap<Integer, Group> groups(Plan old, int copies) {
    Set<String> matchers = Set.copyOf(names(Role.MATCHER));
    Function<Group, List<String>> staying =
        group -> group.matchers().stream().filter(matchers::contains).limit(copies).toList();
    old.groups().values().forEach(group -> staying.apply(group).forEach(this::charge));
    SortedMap<Integer, Group> groups = new TreeMap<>();
    for (Group group : old.groups().values()) {
      groups.put(
          group.id(),
          group.withHolders(
              topUp(staying.apply(group), Role.MATCHER, copies).stream()
                  .map(matcher -> new Group.Holder(matcher, old.position()))
                  .toList()));
    }
    return groups;
  }

  /** Adds the nodes that hold least, and first those furthest from the holders. */
  private List<String> topUp(List<String> holders, Role role, int wanted) {
    List<String> all = new ArrayList<>(holders);
    while (all.size() < wanted) {
      List<NodeSpec> nodes = all.stream().map(this::node).toList();
      all.add(
          names(role).stream()
              .filter(name -> !all.contains(name))
              .min(
                  Comparator.comparingInt((String name) -> Domain.conflict(node(name), nodes))
                      .thenComparingInt(name -> copiesHeld.getOrDefault(name, 0)))
              .orElseThrow());
      charge(all.getLast());
    }
    return all;
  }

  private void charge(String name) {
    copiesHeld.merge(name, 1, Integer::sum);
  }

  private NodeSpec node(String name) {
    return Objects.requireNonNull(members.get(name)).node();
  }

  private List<String> names(Role role) {
    return members.values().stream()
        .filter(each -> each.node().role() == role)
        .map(Member::name)
        .toList();
  }

  private Plan with(Plan old, SortedMap<Integer, Group> groups, int copies, List<Shard> shards) {
    return new Plan(
        old.version(),
        old.position(),
        old.lanes(),
        old.annex(),
        groups,
        members,
        old.nextGroupId(),
        copies,
        old.paused(),
        old.planner(),
        old.moves(),
        old.events(),
        old.losses(),
        shards,
        old.level(),
        old.lostHistory(),
        old.oldSpellings(),
        old.hasStore() || old.level() < Records.SEARCH_LEVEL
            ? old.awakeUntilMillis()
            : Plan.UNDATED);
  }
}
