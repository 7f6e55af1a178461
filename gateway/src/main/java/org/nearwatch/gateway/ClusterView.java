package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Health;
import org.nearwatch.core.plan.Plan;

/**
 * The cluster as one gateway saw it at one moment. It may be handed to another thread.
 *
 * @param heard the highest position that the log or a matcher has named to this gateway
 * @param offers the groups that each matcher offers this gateway
 * @param fresh this gateway's results are as recent as a healthy cluster promises
 */
public record ClusterView(
    Plan plan, Roster roster, long heard, Map<String, int[]> offers, boolean fresh) {
  /** The end of the feed, as far as anyone has said. */
  public long position() {
    long reported =
        roster.sightings().values().stream()
            .mapToLong(sighting -> sighting.status().position())
            .max()
            .orElse(0);
    return Math.max(reported, Math.max(heard, plan.position()));
  }

  /** What keeps the cluster from being healthy. */
  public List<String> problems() {
    List<String> problems = new ArrayList<>(Health.problems(plan, roster, offers));
    if (!fresh && !plan.lanes().isEmpty()) {
      problems.add("results at this gateway may be 2 s or more behind");
    }
    return problems;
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
