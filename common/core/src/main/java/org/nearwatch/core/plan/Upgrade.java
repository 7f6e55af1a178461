package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Plan.RejectedException;
import org.nearwatch.core.wire.FormatLevel;

/**
 * How far a cluster has come from one {@link FormatLevel} to the next. It goes by the plan's
 * members, and by any other node that is up.
 *
 * @param level the plan's
 * @param target the highest that any of those nodes knows, or knew when it was last heard
 * @param older the nodes that are up, and lack that level
 * @param down the others. Whatever they last said, they may return with an older release
 */
public record Upgrade(int level, int target, List<String> older, List<String> down) {
  /** {@code own} is the highest level that the caller knows, which may have no roster yet. */
  public static Upgrade of(Plan plan, Roster roster, int own) {
    NavigableSet<String> names = new TreeSet<>(plan.members().keySet());
    roster.sightings().keySet().stream().filter(roster::isUp).forEach(names::add);
    int target = names.stream().mapToInt(name -> knownTo(name, roster)).reduce(own, Math::max);
    return new Upgrade(
        plan.level(),
        target,
        names.stream().filter(name -> roster.isUp(name) && knownTo(name, roster) < target).toList(),
        names.stream().filter(name -> !roster.isUp(name)).toList());
  }

  /**
   * What takes a plan from the first level to the highest that all who are up know. That needs no
   * operator: the plan is new, or all nodes were stopped for the upgrade.
   */
  public static List<Step> stepsFromFirstLevel(Roster roster) {
    int known =
        roster.sightings().keySet().stream()
            .filter(roster::isUp)
            .mapToInt(name -> knownTo(name, roster))
            .min()
            .orElse(FormatLevel.FIRST);
    return known > FormatLevel.FIRST ? List.of(new Step.SetLevel(known)) : List.of();
  }

  private static int knownTo(String name, Roster roster) {
    Roster.Sighting sighting = roster.get(name);
    return sighting == null ? FormatLevel.FIRST : sighting.status().newestLevel();
  }

  public boolean isUnfinished() {
    return target > level;
  }

  /** What is left to do, if anything is. */
  public Optional<String> warning() {
    if (!isUnfinished()) {
      return Optional.empty();
    }
    String next =
        obstacles().isEmpty()
            ? "run `nearwatch finalize`, after which no node can go back"
            : obstacles();
    return Optional.of(
        "the upgrade from format level %d to %d is unfinished: %s".formatted(level, target, next));
  }

  /**
   * The step that ends the upgrade. If there is none to end, it changes nothing.
   *
   * @throws RejectedException unless every node is up and knows the new level
   */
  public Step.SetLevel finalStep() throws RejectedException {
    if (isUnfinished() && !obstacles().isEmpty()) {
      throw new RejectedException(
          "the cluster stays at format level %d: %s".formatted(level, obstacles()));
    }
    return new Step.SetLevel(target);
  }

  private String obstacles() {
    List<String> causes = new ArrayList<>();
    if (!older.isEmpty()) {
      causes.add(Health.are(older) + " still on an older release");
    }
    if (!down.isEmpty()) {
      causes.add(Health.are(down) + " down, and must be started on the new release, or forgotten");
    }
    return String.join("; ", causes);
  }
}
