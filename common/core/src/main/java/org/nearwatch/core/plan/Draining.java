package org.nearwatch.core.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;

/**
 * Judges whether a member could be stopped without anyone having to fail over, and without leaving
 * any data on a single host.
 */
public final class Draining {
  private Draining() {}

  /**
   * What the cluster still needs a member for, in words. Empty once it is safe to stop.
   *
   * @param offers the live copies that the caller knows of at first hand, by matcher
   */
  public static List<String> obstacles(
      Plan plan, Roster roster, Map<String, int[]> offers, Member member) {
    String name = member.name();
    Role role = member.node().role();
    List<String> obstacles = new ArrayList<>();
    Spread.needing(plan, member)
        .ifPresent(
            domain ->
                obstacles.add(
                    "the matchers that would be left are %s: add one %s, or undrain one"
                        .formatted(domain.across("too few"), domain.within("another"))));
    long held = plan.groups().values().stream().filter(g -> g.holder(name) != null).count();
    if (held > 0) {
      obstacles.add("it holds copies of " + held + " groups");
    }
    Redundancy copies = new Redundancy(plan, roster, offers);
    plan.groups().values().stream()
        .flatMap(group -> copies.lacking(group).stream())
        .collect(groupingBy(domain -> domain, TreeMap::new, counting()))
        .forEach(
            (domain, count) ->
                obstacles.add(
                    count + " groups are " + domain.across("fewer than " + copies.wanted(domain))));
    Roster.Sighting own = roster.get(name);
    if (held == 0 && own != null && own.up()) {
      int spares = own.status().liveGroups().length + own.status().comingGroups().length;
      spares = Math.max(spares, (int) own.status().get(Signal.COPIES_LENDING));
      if (spares > 0) {
        obstacles.add("it still has " + spares + " groups that no other matcher has whole");
      }
    }
    if (role == Role.STORE) {
      addStoreObstacles(new ShardCopies(plan, roster), name, obstacles);
    }
    if (plan.planner().equals(name) || (own != null && own.up() && own.status().leader())) {
      obstacles.add("it leads");
    }
    List<Member> others =
        plan.withRole(role).stream().filter(other -> !other.name().equals(name)).toList();
    // Its copies have gone on the word of their holders, whatever those cannot read.
    boolean isEmptyStore =
        role == Role.STORE && own != null && own.up() && own.status().shards().isEmpty();
    if (role == Role.LOG) {
      addLogObstacles(plan, roster, others, obstacles);
    } else if (!isEmptyStore && others.stream().noneMatch(other -> canStandIn(roster, other))) {
      obstacles.add("another " + role.label() + " must be ready, and not draining");
    }
    return obstacles;
  }

  /** The others must make a majority, both to go on and to let it through the start gate again. */
  private static void addLogObstacles(
      Plan plan, Roster roster, List<Member> others, List<String> obstacles) {
    List<Member> staying = others.stream().filter(other -> canStandIn(roster, other)).toList();
    boolean enough = 2 * staying.size() > others.size() + 1;
    others.stream()
        .filter(other -> !enough && !staying.contains(other))
        .forEach(other -> obstacles.add(other.name() + " must be ready, and not draining"));
    List<NodeSpec> left = (enough ? staying : others).stream().map(Member::node).toList();
    if (Domain.HOST.of(left).size() == 1 && Domain.HOST.of(plan.nodes(Role.LOG)).size() > 1) {
      obstacles.add("the other log nodes share a host, so they acknowledge no write without it");
    }
  }

  private static void addStoreObstacles(ShardCopies copies, String name, List<String> obstacles) {
    Plan plan = copies.plan();
    List<String> staying =
        plan.withRole(Role.STORE).stream()
            .filter(each -> !each.draining() && !each.name().equals(name))
            .map(Member::name)
            .toList();
    long held = plan.shards().stream().filter(shard -> shard.holder(name) != null).count();
    Roster.Sighting own = copies.roster().get(name);
    if (!copies.areEnough(staying)) {
      obstacles.add(
          ("the store nodes that would be left cannot hold %d copies %s: add one, or undrain one. A"
                  + " restart needs no drain")
              .formatted(copies.wanted(), copies.where()));
    }
    if (held > 0) {
      obstacles.add("it holds copies of " + held + " shards");
    } else if (own != null && own.up() && !own.status().shards().isEmpty()) {
      obstacles.add("it has yet to hand over " + own.status().shards().size() + " shards");
    }
  }

  private static boolean canStandIn(Roster roster, Member other) {
    Roster.Sighting sighting = roster.get(other.name());
    return !other.draining()
        && sighting != null
        && sighting.up()
        && sighting.status().canStandIn()
        && !roster.unreached().containsKey(other.name());
  }
}
