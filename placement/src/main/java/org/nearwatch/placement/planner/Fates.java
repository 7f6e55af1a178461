package org.nearwatch.placement.planner;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Numbers what each matcher fails together with: its host, its router, and that router's log node.
 *
 * <p>Copies are kept off a shared router, or log node, only if the matchers of the others can take
 * their part with little more than the mean. A route fails over in a second or two, so equal work
 * matters more, once matchers are busy. There is no such bargain for hosts, which hold the data.
 */
final class Fates {
  /** What that may cost a matcher, in means: as a rule, and while the matchers are at ease. */
  private static final double AFFORDABLE = 1.1;

  private static final double AFFORDABLE_AT_EASE = 1.2;

  /** In cores of mean load. The gap keeps a load that wavers from moving copies to and fro. */
  private static final double AT_EASE_BELOW = 0.35;

  private static final double BUSY_FROM = 0.5;

  private boolean atEase = true;

  void assign(List<Site> sites, Plan plan, int copies, double meanLoad) {
    atEase = meanLoad < (atEase ? BUSY_FROM : AT_EASE_BELOW);
    List<Member> working = sites.stream().filter(Site::isWorking).map(site -> site.member).toList();
    Function<Member, String> router = ifAffordable(working, copies, Member::upstream);
    Function<Member, String> root =
        ifAffordable(working, copies, each -> Wiring.root(plan.members(), each));
    Map<String, Integer> numbers = new HashMap<>();
    for (Site site : sites) {
      site.failsWith(
          numbers.computeIfAbsent(site.member.node().host(), _ -> numbers.size()),
          numbers.computeIfAbsent(router.apply(site.member), _ -> numbers.size()),
          numbers.computeIfAbsent(root.apply(site.member), _ -> numbers.size()));
    }
  }

  private Function<Member, String> ifAffordable(
      List<Member> working, int copies, Function<Member, String> fate) {
    double affordable = atEase ? AFFORDABLE_AT_EASE : AFFORDABLE;
    long most =
        working.stream().collect(groupingBy(fate, counting())).values().stream()
            .reduce(0L, Math::max);
    double elsewhere = working.size() * (1 - 1.0 / copies);
    return elsewhere <= affordable * (working.size() - most) ? fate : Member::name;
  }
}
