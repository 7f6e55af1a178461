package org.nearwatch.core.plan;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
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
    Spread spread = spread();
    int apart = Math.max(spread.wanted(Domain.ZONE), spread.wanted(Domain.HOST));
    return Math.min(plan.withRole(Role.STORE).size(), Math.max(ON_ONE_HOST, apart));
  }

  public Spread spread() {
    return new Spread(plan.nodes(Role.STORE), MOST);
  }

  /** Where the copies should be, such as "in 2 zones and on 3 hosts". */
  public String where() {
    Spread spread = spread();
    String apart =
        Stream.of(Domain.values())
            .filter(domain -> spread.wanted(domain) > 1)
            .map(domain -> domain.across(String.valueOf(spread.wanted(domain))))
            .collect(joining(" and "));
    return apart.isEmpty() ? "on one host" : apart;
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

  /**
   * The silent store nodes that may have the copy which the plan has chosen, if no other has as
   * many lost writes. They are waited for even if they are dead. Only a forced recovery since that
   * choice excuses them.
   */
  public List<String> missedKeepers(Shard shard) {
    long offered = 0;
    List<String> silent = new ArrayList<>();
    for (NodeSpec store : plan.nodes(Role.STORE)) {
      ShardState.Claim claim = claim(shard, store.name());
      if (claim != null) {
        offered = Math.max(offered, claim.lostWrites());
      } else if (shard.choice().at() >= plan.losses().leaptTo()) {
        silent.add(store.name());
      }
    }
    return offered < shard.choice().lostWrites() ? silent : List.of();
  }

  /** Whether copies on these nodes are as many, and as far apart, as they should be. */
  public boolean areEnough(List<String> stores) {
    return stores.size() >= wanted() && spread().isMetBy(plan.nodes(stores));
  }
}
