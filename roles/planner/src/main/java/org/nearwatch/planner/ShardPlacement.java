package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.plan.ShardCopies;
import org.nearwatch.core.plan.Step;

/**
 * One round's decisions on the store. Shards are equal by construction, so they are placed by count
 * and failure domain alone, and nothing is remembered between rounds.
 *
 * <p>Each shard has its <em>keepers</em>: the best of its holders, as many as it should have. A
 * shard whose keepers are too few, or too close together, gets another holder. The others are
 * dropped once a full set of keepers is live and durable, as {@link Repair} does for groups.
 */
final class ShardPlacement {
  private final Plan plan;
  private final ShardCopies copies;
  private final Liveness liveness;
  private final double shardBytes;
  private final List<Step> steps = new ArrayList<>();

  /** How many copies each node has, or is given in this round. */
  private final Map<String, Integer> counts = new HashMap<>();

  ShardPlacement(Plan plan, Roster roster, Liveness liveness) {
    this.plan = plan;
    this.liveness = liveness;
    copies = new ShardCopies(plan, roster);
    plan.shards().forEach(shard -> shard.stores().forEach(this::charge));
    shardBytes =
        stores().stream()
            .filter(each -> liveness.isUp(each) && figure(each, Signal.SHARDS) > 0)
            .mapToDouble(each -> figure(each, Signal.STORED_BYTES) / figure(each, Signal.SHARDS))
            .max()
            .orElse(0);
  }

  /** Deals the shards of a new store to its members. */
  Step found(int shards) {
    List<List<String>> holders = new ArrayList<>();
    while (holders.size() < shards) {
      List<String> chosen = new ArrayList<>();
      while (chosen.size() < copies.wanted()) {
        List<String> others = stores().stream().filter(each -> !chosen.contains(each)).toList();
        chosen.add(best(others, chosen).orElseThrow());
        charge(chosen.getLast());
      }
      holders.add(chosen);
    }
    return new Step.FoundStore(holders);
  }

  List<Step> steps() {
    for (Shard shard : plan.shards()) {
      if (shard.isSettled(plan.losses())) {
        repair(shard);
      } else {
        ShardChoice.next(shard, copies, liveness, this::canKeep).ifPresent(steps::add);
      }
    }
    if (steps.isEmpty() && !plan.paused() && plan.shards().stream().allMatch(this::isAtRest)) {
      balance();
    }
    return steps;
  }

  private void repair(Shard shard) {
    List<String> keepers = keepers(shard);
    if (keepers.isEmpty() && copies.liveHolders(shard).isEmpty()) {
      // A forced recovery may have lost the record that made its node a holder.
      stores().stream()
          .filter(
              each -> shard.holder(each) == null && copies.isSafe(shard, new Shard.Holder(each, 0)))
          .findFirst()
          .ifPresent(each -> add(shard, each, "it has the only live copy"));
    }
    if (!copies.areEnough(keepers) && !copies.liveHolders(shard).isEmpty()) {
      boolean onlyToPart = keepers.size() >= copies.wanted();
      Optional<String> to =
          best(takers(shard), keepers)
              .filter(each -> !onlyToPart || helps(each, keepers))
              .filter(each -> !costsADomain(shard, each, keepers));
      if (to.isPresent()) {
        add(shard, to.get(), whyShort(shard));
        return;
      }
    }
    if (keepers.size() < copies.wanted() || !keepers.stream().allMatch(k -> isSafe(shard, k))) {
      return;
    }
    for (String store : shard.stores()) {
      if (!keepers.contains(store) && (liveness.isDead(store) || !helps(store, keepers))) {
        steps.add(new Step.DropShardCopy(shard.number(), store));
        counts.merge(store, -1, Integer::sum);
      }
    }
  }

  /**
   * Whether a copy that is asked to leave is further from the keepers than its heir. It then stays.
   */
  private boolean costsADomain(Shard shard, String heir, List<String> keepers) {
    return shard.stores().stream()
        .filter(each -> isSafe(shard, each) && helps(each, keepers))
        .anyMatch(each -> conflict(each, keepers) < conflict(heir, keepers));
  }

  /** Of too many, the closest to the others goes first, and then that of the fullest node. */
  private List<String> keepers(Shard shard) {
    List<String> keepers = new ArrayList<>(shard.stores().stream().filter(this::canKeep).toList());
    while (keepers.size() > copies.wanted()) {
      keepers.remove(
          keepers.stream()
              .max(
                  Comparator.comparingInt((String each) -> conflict(each, keepers))
                      .thenComparingInt(this::count))
              .orElseThrow());
    }
    return keepers;
  }

  /** Starts one move, if it brings two nodes' counts nearer and no copies closer. */
  private void balance() {
    for (Shard shard : plan.shards()) {
      for (String to : takers(shard)) {
        for (String from : shard.stores()) {
          List<String> after = new ArrayList<>(without(shard.stores(), from));
          after.add(to);
          if (count(from) > count(to) + 1
              && copies.areEnough(after)
              && conflict(to, after) <= conflict(from, shard.stores())) {
            add(
                shard,
                to,
                "%s has %d shards, and %s %d".formatted(from, count(from), to, count(to)));
            return;
          }
        }
      }
    }
  }

  private void add(Shard shard, String to, String reason) {
    steps.add(new Step.AddShardCopy(shard.number(), to, reason));
    charge(to);
  }

  private String whyShort(Shard shard) {
    for (String store : shard.stores()) {
      if (!canKeep(store)) {
        return store
            + (liveness.isDead(store)
                ? " is down"
                : member(store).draining() ? " is draining" : " cannot write to its disk");
      }
    }
    return "it should have %d copies %s".formatted(copies.wanted(), copies.where());
  }

  private Optional<String> best(List<String> candidates, List<String> others) {
    return candidates.stream()
        .min(
            Comparator.comparingInt((String each) -> conflict(each, others))
                .thenComparingInt(this::count));
  }

  private List<String> takers(Shard shard) {
    return stores().stream()
        .filter(
            each ->
                shard.holder(each) == null && canKeep(each) && liveness.isUp(each) && hasRoom(each))
        .toList();
  }

  /**
   * Whether it has said that one more shard fits, beside those on their way. A full holder stops
   * all posts.
   */
  private boolean hasRoom(String store) {
    double needed = (count(store) + 1) * shardBytes - figure(store, Signal.STORED_BYTES);
    return figure(store, Signal.DISK_LEFT_BYTES) > Math.max(0, needed);
  }

  private double figure(String store, Signal name) {
    Roster.Sighting seen = copies.roster().get(store);
    return seen == null ? 0 : seen.status().get(name);
  }

  private boolean canKeep(String store) {
    return !member(store).draining() && !liveness.isDead(store) && !liveness.isDiskFailing(store);
  }

  private boolean isAtRest(Shard shard) {
    return shard.holders().size() == copies.wanted()
        && shard.stores().stream().allMatch(each -> canKeep(each) && isSafe(shard, each));
  }

  private boolean isSafe(Shard shard, String store) {
    return copies.isSafe(shard, Objects.requireNonNull(shard.holder(store)));
  }

  private boolean helps(String store, List<String> keepers) {
    return copies.spread().isHelpedBy(member(store).node(), plan.nodes(keepers));
  }

  private int conflict(String store, List<String> others) {
    return Domain.conflict(member(store).node(), plan.nodes(others));
  }

  private static List<String> without(List<String> stores, String store) {
    return stores.stream().filter(each -> !each.equals(store)).toList();
  }

  private List<String> stores() {
    return plan.withRole(Role.STORE).stream().map(Member::name).toList();
  }

  private Member member(String store) {
    return Objects.requireNonNull(plan.members().get(store));
  }

  private int count(String store) {
    return counts.getOrDefault(store, 0);
  }

  private void charge(String store) {
    counts.merge(store, 1, Integer::sum);
  }
}
