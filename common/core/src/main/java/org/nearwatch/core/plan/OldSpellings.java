package org.nearwatch.core.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;

/**
 * When a plan comes to have {@link Plan#oldSpellings}, and when that ends. Matchers respell their
 * groups. Only a restore respells a store's posts. See journal/bug-old-spellings.md.
 */
public final class OldSpellings {
  /**
   * The format levels of the releases that changed how keywords or posts are spelled. Never take
   * one out, since the log replays a finalize by these.
   */
  private static final List<Integer> LEVELS = List.of(3);

  private OldSpellings() {}

  static boolean areLeftByRaise(int from, int to) {
    return LEVELS.stream().anyMatch(level -> from < level && level <= to);
  }

  /** Whether some holder of each group says that it has been through all of that. */
  public static boolean areRespelled(Plan plan, Roster roster) {
    return plan.oldSpellings()
        && !plan.hasStore()
        && plan.groups().values().stream()
            .allMatch(
                group ->
                    group.matchers().stream()
                        .map(roster::get)
                        .anyMatch(
                            seen -> seen != null && hasRespelled(seen.status(), group, plan)));
  }

  private static boolean hasRespelled(NodeStatus matcher, Group group, Plan plan) {
    return matcher.get(Signal.RESPELLED_LEVEL) == plan.level()
        && Arrays.stream(matcher.liveGroups()).anyMatch(live -> live == group.id());
  }

  /** What an operator should know of them. */
  public static Optional<String> warning(Plan plan) {
    if (!plan.oldSpellings()) {
      return Optional.empty();
    }
    return Optional.of(
        plan.hasStore()
            ? "posts from before the upgrade lack this release's new spellings, and are missed by"
                + " searches that only those would match: take a backup, and restore it"
            : "the matchers are giving the searches from before the upgrade this release's new"
                + " spellings");
  }
}
