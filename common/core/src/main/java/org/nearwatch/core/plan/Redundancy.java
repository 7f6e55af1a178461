package org.nearwatch.core.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Roster;

/** Which of the copies in a plan are live, and whether they stand far enough apart. */
final class Redundancy {
  private record Copy(String matcher, int group) {}

  private final Plan plan;
  private final Spread spread;
  private final Set<Copy> live = new HashSet<>();

  /**
   * Takes the word of the matchers that are up.
   *
   * @param offers the live copies that the caller knows of at first hand, by matcher. A move can
   *     end a second before the roster lists the new copy.
   */
  Redundancy(Plan plan, Roster roster, Map<String, int[]> offers) {
    this.plan = plan;
    spread = Spread.ofGroups(plan, plan.copies());
    for (String name : plan.members().keySet()) {
      Roster.Sighting sighting = roster.get(name);
      if (sighting != null && sighting.up()) {
        for (int group : sighting.status().liveGroups()) {
          live.add(new Copy(name, group));
        }
        for (int group : offers.getOrDefault(name, new int[0])) {
          live.add(new Copy(name, group));
        }
      }
    }
  }

  int wanted(Domain domain) {
    return spread.wanted(domain);
  }

  /** The widest kind of domain of which the group's live copies have too few. */
  Optional<Domain> lacking(Group group) {
    return spread.lacking(plan.nodes(liveHolders(group)));
  }

  /** A status may be a moment older than the plan, so a live parent stands in for its child. */
  List<String> liveHolders(Group group) {
    return group.matchers().stream()
        .filter(
            matcher ->
                live.contains(new Copy(matcher, group.id()))
                    || group.parents().stream()
                        .anyMatch(parent -> live.contains(new Copy(matcher, parent))))
        .toList();
  }
}
