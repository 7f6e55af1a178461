package org.nearwatch.core.plan;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.ShardState;

/** How many copies each shard should have, and which of them are live by the roster. */
public record ShardCopies(Plan plan, Roster roster) {
  private static final int MOST = 3;

  /** On one machine, a second copy still survives a crash or a damaged file. */
  private static final int ON_ONE_HOST = 2;

  /** One for each host, up to three. Nodes that are down or draining count until forgotten. */
  public int wanted() {
    return Math.min(plan.withRole(Role.STORE).size(), Math.max(ON_ONE_HOST, hostsWanted()));
  }

  public int hostsWanted() {
    return Math.min(MOST, Hosts.of(plan.withRole(Role.STORE)).size());
  }

  /** What a holder that is up says of its copy, if it has heard that it is a holder. */
  public @Nullable ShardState state(Shard shard, Shard.Holder holder) {
    Roster.Sighting sighting = roster.get(holder.store());
    return sighting == null || !sighting.up()
        ? null
        : sighting.status().shard(shard.number(), holder.since());
  }

  /** Whether a holder's copy is live, and has a checkpoint from which the feed can lead on. */
  public boolean isSafe(Shard shard, Shard.Holder holder) {
    ShardState state = state(shard, holder);
    return state != null && state.live() && state.durablePosition() > 0;
  }

  public List<String> liveHolders(Shard shard) {
    return shard.holders().stream()
        .filter(
            holder ->
                Optional.ofNullable(state(shard, holder)).filter(ShardState::live).isPresent())
        .map(Shard.Holder::store)
        .toList();
  }

  /**
   * What a store node has of a shard that is not settled, whether it is a holder or not. Null if it
   * is down, or has not said so since the last leap and the last choice.
   */
  public ShardState.@Nullable Claim claim(Shard shard, String store) {
    Roster.Sighting sighting = roster.get(store);
    long since = Math.max(plan.losses().leaptTo(), shard.choice().at());
    return sighting == null || !sighting.up()
        ? null
        : sighting.status().shards().stream()
            .filter(state -> state.shard() == shard.number() && state.claim().asOf() >= since)
            .map(ShardState::claim)
            .findAny()
            .orElse(null);
  }

  /** Whether copies on these nodes are as many, and as far apart, as they should be. */
  public boolean areEnough(List<String> stores) {
    return stores.size() >= wanted() && Hosts.count(plan, stores) >= hostsWanted();
  }
}
