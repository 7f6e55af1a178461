package org.nearwatch.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Refuses posts while some group has no holder with the disk for them. The matchers would go on,
 * but the log must keep all that they cannot store, and a full log would take no unsubscribe. For a
 * shard of the store, one full holder is enough, since each must have every post, and it stops
 * subscribes too.
 */
final class FullDisks {
  private @Nullable String cause;
  private String remedy = "";
  private List<String> fullStores = List.of();

  void review(Plan plan, Roster roster) {
    List<String> full =
        plan.withRole(Role.MATCHER).stream()
            .map(Member::name)
            .filter(name -> isFull(roster.get(name)))
            .toList();
    boolean stuck =
        !full.isEmpty()
            && plan.groups().values().stream()
                .map(group -> group.matchers().stream().filter(roster::isUp).toList())
                .anyMatch(up -> !up.isEmpty() && full.containsAll(up));
    fullStores =
        plan.shards().stream()
            .flatMap(shard -> shard.stores().stream())
            .distinct()
            .sorted()
            .filter(name -> isFull(roster.get(name)))
            .toList();
    List<String> named = stuck ? full : fullStores;
    cause =
        named.isEmpty() ? null : "there is no disk for more posts on " + String.join(", ", named);
    remedy =
        stuck
            ? "Posts are refused: end subscriptions, add matchers"
            : "Posts and subscribes are refused: withdraw posts, add store nodes";
  }

  private static boolean isFull(Roster.@Nullable Sighting sighting) {
    return sighting != null && sighting.up() && sighting.status().get(Signal.DISK_SHEDDING) > 0;
  }

  /** Why a request with posts is refused, or null if it is not. */
  @Nullable Problem refusal() {
    return cause == null ? null : Problem.busy(cause + "; nothing was stored");
  }

  RoomGate.@Nullable Refusal refusalOfSubscribes() {
    return fullStores.isEmpty()
        ? null
        : new RoomGate.Refusal(
            "there is no disk for more subscriptions on %s; nothing was stored"
                .formatted(String.join(", ", fullStores)),
            null);
  }

  void report(NodeStatus.Builder status) {
    if (cause != null) {
      status.trouble(Trouble.Harm.NO_WRITES, cause + ". " + remedy + ", or give them more disk");
    }
  }
}
