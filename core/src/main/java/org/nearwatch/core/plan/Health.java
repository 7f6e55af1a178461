package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.Roster;

/** Judges a cluster by its plan and its roster. */
public final class Health {
  private record Copy(String matcher, int group) {}

  private Health() {}

  /**
   * What keeps the cluster from being healthy, in words. Empty if it is healthy.
   *
   * @param offers the live copies that the caller knows of at first hand, by matcher. A move can
   *     end a second before the roster lists the new copy.
   */
  public static List<String> problems(Plan plan, Roster roster, Map<String, int[]> offers) {
    if (plan.lanes().isEmpty()) {
      return List.of("there is no plan yet");
    }
    List<String> problems = new ArrayList<>();
    Set<Copy> live = new HashSet<>();
    for (String name : plan.members().keySet()) {
      Roster.Sighting sighting = roster.get(name);
      if (sighting == null || !sighting.up()) {
        problems.add(name + " is down");
        continue;
      }
      if (!sighting.status().ready()) {
        problems.add(name + " is catching up");
      }
      for (int group : sighting.status().liveGroups()) {
        live.add(new Copy(name, group));
      }
      for (int group : offers.getOrDefault(name, new int[0])) {
        live.add(new Copy(name, group));
      }
    }
    long lacking =
        plan.groups().values().stream()
            .filter(group -> liveCopies(group, live) < plan.copies())
            .count();
    if (lacking > 0) {
      problems.add(lacking + " groups have fewer than " + plan.copies() + " live copies");
    }
    return problems;
  }

  /** A status may be a moment older than the plan, so a live parent stands in for its child. */
  private static long liveCopies(Group group, Set<Copy> live) {
    return group.holders().stream()
        .filter(
            holder ->
                live.contains(new Copy(holder.matcher(), group.id()))
                    || group.parents().stream()
                        .anyMatch(parent -> live.contains(new Copy(holder.matcher(), parent))))
        .count();
  }
}
