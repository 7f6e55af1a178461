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

  /** Matchers are at ease while their mean load is under this many cores. */
  private static final double AT_EASE = 0.5;

  private final Map<String, Integer> numbers = new HashMap<>();
  private final List<Member> working;
  private final int copies;
  private final double affordable;

  private Fates(List<Site> sites, int copies, double meanLoad) {
    working = sites.stream().filter(Site::isWorking).map(site -> site.member).toList();
    this.copies = copies;
    affordable = meanLoad < AT_EASE ? AFFORDABLE_AT_EASE : AFFORDABLE;
  }

  static void assign(List<Site> sites, Plan plan, int copies, double meanLoad) {
    Fates fates = new Fates(sites, copies, meanLoad);
    Function<Member, String> router = fates.ifAffordable(Member::upstream);
    Function<Member, String> root = fates.ifAffordable(each -> Wiring.root(plan.members(), each));
    for (Site site : sites) {
      site.failsWith(
          fates.number(site.member.node().host()),
          fates.number(router.apply(site.member)),
          fates.number(root.apply(site.member)));
    }
  }

  private int number(String name) {
    return numbers.computeIfAbsent(name, _ -> numbers.size());
  }

  private Function<Member, String> ifAffordable(Function<Member, String> fate) {
    long most =
        working.stream().collect(groupingBy(fate, counting())).values().stream()
            .reduce(0L, Math::max);
    double elsewhere = working.size() * (1 - 1.0 / copies);
    return elsewhere <= affordable * (working.size() - most) ? fate : Member::name;
  }
}
