package org.nearwatch.core.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;

/**
 * When a plan comes to have {@link Plan#oldSpellings}, and when that ends. Matchers respell their
 * groups, and store nodes reword their posts. See journal/bug-old-spellings.md.
 */
public final class OldSpellings {
  /**
   * The format levels of the releases that changed how keywords or posts are spelled. Never take
   * one out, since the log replays a finalize by these.
   */
  private static final List<Integer> LEVELS = List.of(3, 4);

  private OldSpellings() {}

  static boolean areLeftByRaise(int from, int to) {
    return LEVELS.stream().anyMatch(level -> from < level && level <= to);
  }

  /**
   * Whether some holder of each group and of each shard says that it has been through all of that.
   */
  public static boolean areRespelled(Plan plan, Roster roster) {
    return plan.oldSpellings()
        && plan.groups().values().stream()
            .allMatch(
                group ->
                    group.matchers().stream()
                        .map(roster::get)
                        .anyMatch(seen -> seen != null && hasRespelled(seen.status(), group, plan)))
        && plan.shards().stream().allMatch(shard -> isReworded(shard, plan, roster));
  }

  private static boolean isReworded(Shard shard, Plan plan, Roster roster) {
    return shard.isSettled(plan.losses())
        && new ShardCopies(plan, roster)
            .liveHolders(shard).stream()
                .map(roster::get)
                .anyMatch(
                    seen ->
                        seen != null && seen.status().get(Signal.RESPELLED_LEVEL) == plan.level());
  }

  private static boolean hasRespelled(NodeStatus matcher, Group group, Plan plan) {
    return matcher.get(Signal.RESPELLED_LEVEL) == plan.level()
        && Arrays.stream(matcher.liveGroups()).anyMatch(live -> live == group.id());
  }

  /** What an operator should know of them. */
  public static Optional<String> warning(Plan plan) {
    String writes = plan.hasStore() ? "searches and posts" : "searches";
    return plan.oldSpellings()
        ? Optional.of(
            "the "
                + writes
                + " from before the upgrade are being given this release's new spellings")
        : Optional.empty();
  }
}
