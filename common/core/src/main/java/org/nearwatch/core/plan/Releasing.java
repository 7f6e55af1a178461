package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Plan.RejectedException;

/**
 * An operator's order to go on without the copies of a stopped matcher or store node, before others
 * have replaced them. The log then keeps no feed for that node, so its disk can soon bring nothing
 * back.
 */
public final class Releasing {
  private Releasing() {}

  /**
   * The steps that take its copies from a member.
   *
   * @param offers the live copies that the caller knows of at first hand, by matcher
   * @throws RejectedException unless it is down, and all its groups or shards are served
   */
  public static List<Step> steps(Plan plan, Roster roster, Map<String, int[]> offers, Member member)
      throws RejectedException {
    String name = member.name();
    if (member.node().role() != Role.MATCHER && member.node().role() != Role.STORE) {
      throw new RejectedException(
          name + " holds no copies: only a matcher or a store node can be released");
    }
    if (roster.isUp(name)) {
      throw new RejectedException(name + " is still up: drain it, or stop it first");
    }
    Redundancy copies = new Redundancy(plan, roster, offers);
    List<Step> steps = new ArrayList<>();
    for (Group group : plan.groups().values()) {
      if (group.holder(name) == null) {
        continue;
      }
      if (copies.liveHolders(group).isEmpty()) {
        throw new RejectedException(
            "group %d has no live copy, and may need the disk of %s: start one of its holders, %s"
                .formatted(group.id(), name, String.join(", ", group.matchers())));
      }
      steps.add(new Step.DropCopy(group.id(), name, false));
    }
    ShardCopies shards = new ShardCopies(plan, roster);
    for (Shard shard : plan.shards()) {
      if (shard.holder(name) == null) {
        continue;
      }
      if (shard.holders().stream().noneMatch(holder -> shards.isSafe(shard, holder))) {
        throw new RejectedException(
            "shard %d has no sound copy, and may need the disk of %s: start one of its holders, %s"
                .formatted(shard.number(), name, String.join(", ", shard.stores())));
      }
      steps.add(new Step.DropShardCopy(shard.number(), name));
    }
    return steps;
  }
}
