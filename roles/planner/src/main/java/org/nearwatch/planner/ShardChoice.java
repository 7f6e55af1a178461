package org.nearwatch.planner;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.ShardState.Claim;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.plan.ShardCopies;
import org.nearwatch.core.plan.Step;

/**
 * Settles a shard after a leap, in two plan records. The first names the furthest copy, which the
 * other holders then fetch. The second says that they have it, and only then does any copy answer.
 * So nothing rests on a choice that one disk can take with it, and until the second record a
 * further copy can be chosen at no cost. See journal/store-after-a-leap.md.
 */
final class ShardChoice {
  private ShardChoice() {}

  /** The next of those records, if it is due. {@code canKeep} says which holders can fetch. */
  static Optional<Step> next(
      Shard shard, ShardCopies copies, Liveness liveness, Predicate<String> canKeep) {
    // The lost history may have moved the shard, so any store node may have the furthest copy.
    Map<String, Claim> claims = new TreeMap<>();
    for (Member store : copies.plan().withRole(Role.STORE)) {
      Claim claim = copies.claim(shard, store.name());
      if (claim != null) {
        claims.put(store.name(), claim);
      } else if (!liveness.isDead(store.name())) {
        return Optional.empty();
      }
    }
    Claim best =
        claims.values().stream().filter(each -> each.trail() != 0).max(Claim.ORDER).orElse(null);
    // One that has seen more may yet return or be mended, and only an operator may give it up.
    if (best == null
        || !copies.missedKeepers(shard).isEmpty()
        || claims.values().stream()
            .anyMatch(each -> each.trail() == 0 && each.lostWrites() > best.lostWrites())) {
      return Optional.empty();
    }
    boolean chosen = best.trail() == shard.choice().trail();
    boolean beingFetched =
        best.sound()
            && shard.stores().stream()
                .filter(canKeep)
                .map(store -> claims.getOrDefault(store, best))
                // One that was passed over with more is kept for an operator.
                .anyMatch(
                    each -> each.trail() != best.trail() && each.lostWrites() <= best.lostWrites());
    return chosen && beingFetched
        ? Optional.empty()
        : Optional.of(
            new Step.ChooseShard(shard.number(), best.trail(), chosen, best.lostWrites()));
  }
}
