package org.nearwatch.matcher.copy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;

/**
 * Finds the retired copies that are out of service or stuck in their replay, and need not be waited
 * for. The plan does not say what a retired group has become, so every group that was born after
 * the copy's position counts as an heir.
 *
 * <p>Such a copy may go when each heir has a checkpoint here or, if it is given to others only, is
 * safe with one of them. Replaying to the end would drop the heirs on just those grounds.
 *
 * <p>A copy that cannot return is kept too, since it may have the last of some body. For that it is
 * enough that each heir has been safe once, so a plan that keeps changing does not hold it.
 */
public final class Forebears {
  private final String self;
  private final Copies copies;
  private final Predicate<Copy> isStuck;
  private final Set<Integer> safeElsewhere = new HashSet<>();
  private final Set<Integer> onceSafe = new HashSet<>();
  private Plan plan = Plan.EMPTY;

  public Forebears(String self, Copies copies, Predicate<Copy> isStuck) {
    this.isStuck = isStuck;
    this.self = self;
    this.copies = copies;
  }

  /** A holder's word counts only under the plan in which it was given. */
  public void follow(Plan latest) {
    if (latest.losses().leaptTo() != plan.losses().leaptTo()) {
      onceSafe.clear();
    }
    plan = latest;
    safeElsewhere.clear();
    onceSafe.retainAll(plan.groups().keySet());
  }

  public void onSafeElsewhere(int group) {
    safeElsewhere.add(group);
  }

  /** The groups for whose sake a retired copy is kept that is out of service. */
  public List<Group> awaitedHeirs() {
    List<Copy> all = all();
    return plan.groups().values().stream()
        .filter(group -> all.stream().anyMatch(copy -> isKeptFor(copy, group)))
        .toList();
  }

  public List<Copy> needless() {
    List<Copy> all = all();
    if (all.isEmpty()) {
      onceSafe.clear();
    } else {
      plan.groups().values().stream().filter(this::isSafe).forEach(each -> onceSafe.add(each.id()));
    }
    return all.stream()
        .filter(copy -> plan.groups().values().stream().noneMatch(group -> isKeptFor(copy, group)))
        .toList();
  }

  private List<Copy> all() {
    return copies.all().stream()
        .filter(isStuck.or(Copy::isBroken))
        .filter(copy -> copy.group < plan.nextGroupId() && !plan.groups().containsKey(copy.group))
        .toList();
  }

  private boolean isKeptFor(Copy copy, Group group) {
    if (group.id() < copy.group || group.bornAt() < copy.position) {
      return false;
    }
    return !isSafe(group) && (copy.needsFeed() || !onceSafe.contains(group.id()));
  }

  private boolean isSafe(Group group) {
    if (group.holder(self) == null) {
      return safeElsewhere.contains(group.id());
    }
    Copy heir = copies.get(group.id());
    return heir != null
        && heir.isUsable()
        && heir.hasOwnCheckpoint
        && !plan.losses().isLost(heir.position);
  }
}
