package org.nearwatch.gateway;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Draining;
import org.nearwatch.core.plan.Health;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.OldSpellings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Releasing;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.plan.Upgrade;
import org.nearwatch.core.plan.WeakSpots;

/**
 * The cluster as one gateway saw it at one moment. It may be handed to another thread.
 *
 * @param heard the highest position that the log or a matcher has named to this gateway
 * @param offers the groups that each matcher offers this gateway
 * @param lost the groups that nothing in the cluster can bring back
 * @param fresh this gateway's results are as recent as a healthy cluster promises
 * @param eventTimes when this gateway heard of the plan's events, by position
 * @param newestLevel the highest format level that this gateway knows
 * @param listed the nodes in its cluster file
 */
public record ClusterView(
    Plan plan,
    Roster roster,
    long heard,
    Map<String, int[]> offers,
    List<Integer> lost,
    boolean fresh,
    Map<Long, Instant> eventTimes,
    int newestLevel,
    List<NodeSpec> listed) {
  /** The end of the feed, as far as anyone has said. */
  public long position() {
    long reported =
        roster.sightings().values().stream()
            .mapToLong(sighting -> sighting.status().position())
            .max()
            .orElse(0);
    return Math.max(reported, Math.max(heard, plan.position()));
  }

  /** What keeps the cluster from being healthy, the worst first. */
  public List<String> problems() {
    return Health.problems(plan, roster, offers, lost, fresh);
  }

  /** What an operator should know, though it may be meant. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>(WeakSpots.warnings(plan));
    upgrade().warning().ifPresent(warnings::add);
    OldSpellings.warning(plan).ifPresent(warnings::add);
    warnings.addAll(AlertReaders.warnings(plan, roster));
    Set<String> known = nodes().keySet();
    List<String> absent =
        listed.stream().map(NodeSpec::name).filter(name -> !known.contains(name)).toList();
    if (!absent.isEmpty()) {
      warnings.add(
          Health.are(absent)
              + " in the file that this gateway started with, but not in the cluster: start each,"
              + " unless it has left on purpose");
    }
    return warnings;
  }

  /** What keeps a member from being safe to stop. */
  public List<String> drainObstacles(Member member) {
    return Draining.obstacles(plan, roster, offers, member);
  }

  /**
   * The steps that take a stopped matcher's copies from it.
   *
   * @throws Problem if it is up, or some group may need its disk
   */
  public List<Step> release(Member member) {
    try {
      return Releasing.steps(plan, roster, offers, member);
    } catch (Plan.RejectedException e) {
      throw new Problem(409, String.valueOf(e.getMessage()));
    }
  }

  public Upgrade upgrade() {
    return Upgrade.of(plan, roster, newestLevel);
  }

  /**
   * The step that ends an upgrade.
   *
   * @throws Problem if some node may lack the new level
   */
  public Step.SetLevel finalStep() {
    try {
      return upgrade().finalStep();
    } catch (Plan.RejectedException e) {
      throw new Problem(409, String.valueOf(e.getMessage()));
    }
  }

  /** The plan's members, and any live node that it has not taken in yet, by name. */
  public SortedMap<String, NodeSpec> nodes() {
    SortedMap<String, NodeSpec> nodes = new TreeMap<>();
    plan.members().forEach((name, member) -> nodes.put(name, member.node()));
    roster
        .sightings()
        .forEach(
            (name, sighting) -> {
              if (sighting.up()) {
                nodes.put(name, sighting.status().node());
              }
            });
    return nodes;
  }
}
