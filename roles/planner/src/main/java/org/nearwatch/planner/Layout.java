package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Spread;
import org.nearwatch.core.plan.Step;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.cost.Work;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.planner.PlannedGroup.Copy;

/** One round's picture of the cluster as it will be after the moves under way, and its steps. */
final class Layout {
  /**
   * The least load that the mean subscription is taken to have, in cores. In an idle cluster this
   * spreads subscriptions by count, ready for traffic; it fades to nothing as real load appears.
   */
  private static final double RESERVE_A_SUBSCRIPTION = 100e-9;

  /** Keeps a plan record to some tens of kilobytes. The rest waits for the next round. */
  private static final int MAX_STEPS = 600;

  /** A new copy that has not caught up after this long shows that its matcher is behind. */
  private static final long CATCH_UP_MILLIS = 10_000;

  /** How far a place reaches to either side in the tree, in longest runs. */
  private static final double REACH = 2.5;

  /**
   * Among more matchers than this a post seldom finds two of its groups on one by chance, so runs
   * grow with them, up to {@link #MOST_RUNS} times.
   */
  private static final int MATCHERS_A_RUN = 150;

  private static final double MOST_RUNS = 2;

  final Plan plan;
  final PlannerRules rules;
  final Moves moves;
  final List<PlannedMatcher> matchers = new ArrayList<>();
  final List<PlannedGroup> groups = new ArrayList<>();
  final List<Step> steps = new ArrayList<>();

  /** The usable matchers, by their load beyond their share. */
  final NavigableSet<PlannedMatcher> lightestFirst = new TreeSet<>(PlannedMatcher.LIGHTEST_FIRST);

  /** Those of them that have budget left for one more copy, or had when last asked. */
  final NavigableSet<PlannedMatcher> receiving = new TreeSet<>(PlannedMatcher.LIGHTEST_FIRST);

  /** How many copies each group can have. */
  final int copies;

  final Spread spread;

  /** How many matchers are neither dead nor draining. The means are over those. */
  final long working;

  /**
   * Scales every bound on what load is too slight to act on. Among hundreds of matchers each has
   * little to do even at the peak, and bounds that suit a few would hide all of it.
   */
  final double grain;

  /**
   * How far above its share a matcher may be, in units. Of hundreds some are always at the edge,
   * and beyond it by their noise, so there it is a third less.
   */
  final double band;

  final double meanLoad;

  final long population;

  /** Whether next to no posts are arriving. */
  final boolean idle;

  /** Whether a bulk load is going on, or has just ended. */
  boolean growing;

  /** Whether a surge is being dealt out. Its load will be gone before a move could finish. */
  boolean surging;

  /**
   * Whether nearly all matchers are far behind. Spreading the load would then gain nothing, and
   * each new group or copy is more work for the routers, which may be the cause.
   */
  final boolean stalled;

  /** Whether some matcher is drowning. */
  final boolean rescuing;

  /** How many copies are on their way to a matcher. */
  int fetches;

  final double meanSize;

  final double meanBytes;

  /** The load that bands and pieces are shares of. */
  final double unit;

  /** Some log node has the feed after this position. */
  final long oldestPosition;

  private final Map<String, PlannedMatcher> matchersByName = new HashMap<>();
  private final LoadBook book;
  private final CostModel model;
  private int nextGroupId;

  Layout(
      Plan plan,
      PlannerRules rules,
      LoadBook book,
      Liveness liveness,
      NodeLag lag,
      Machines machines,
      Moves moves) {
    this.plan = plan;
    this.rules = rules;
    this.book = book;
    model = book.weights();
    this.moves = moves;
    nextGroupId = plan.nextGroupId();
    stalled = lag.isStalled();
    oldestPosition = liveness.oldestPosition();
    addMatchers(liveness, lag);
    // A drain never costs a copy: with too few matchers left, it waits for another to join.
    long staying = matchers.stream().filter(matcher -> !matcher.draining).count();
    copies = Math.clamp(Math.max(staying, plan.copies()), 1, rules.copies());
    spread = Spread.ofGroups(plan, copies);
    for (int lane = 0; lane < plan.lanes().size(); lane++) {
      addTree(plan.lanes().get(lane), lane);
    }
    Annex annex = plan.annex();
    if (annex != null) {
      addTree(annex.tree(), Annexing.isSorted(annex) ? 0 : PlannedGroup.UNSORTED);
    }
    working = Math.max(1, matchers.stream().filter(PlannedMatcher::isWorking).count());
    grain = Math.min(1, (double) Splitting.FEW_MATCHERS / working);
    band = rules.deadBand() * (2 + grain) / 3;
    weigh();
    meanLoad = matchers.stream().mapToDouble(matcher -> matcher.load).sum() / working;
    idle =
        groups.stream().mapToDouble(group -> group.estimate.forecast().get(CostCause.PROBE)).sum()
            < working;
    machines.share(workingMatchers(), meanLoad, idle);
    matchers.stream().filter(PlannedMatcher::isUsable).forEach(lightestFirst::add);
    lightestFirst.stream().filter(PlannedMatcher::tolerates).forEach(receiving::add);
    rescuing = lightestFirst.stream().anyMatch(matcher -> matcher.drowning);
    population = groups.stream().mapToLong(PlannedGroup::size).sum();
    meanSize = (double) copies * population / working;
    meanBytes = (double) copies * groups.stream().mapToLong(PlannedGroup::bytes).sum() / working;
    unit = Math.max(Math.max(meanLoad, grain * rules.leastUnit()), Double.MIN_NORMAL);
  }

  List<PlannedMatcher> workingMatchers() {
    return matchers.stream().filter(PlannedMatcher::isWorking).toList();
  }

  private void addMatchers(Liveness liveness, NodeLag lag) {

    for (Member member : plan.withRole(Role.MATCHER)) {

      PlannedMatcher matcher = new PlannedMatcher(matchers.size(), member, plan, liveness);
      LoadReport report = book.report(matcher.name);
      matcher.up = liveness.isUp(matcher.name);
      matcher.dead = liveness.isDead(matcher.name);
      matcher.diskFailing = liveness.isDiskFailing(matcher.name);
      matcher.behind = lag.isBehind(matcher.name);
      matcher.congested = lag.isCongested();
      matcher.drowning = lag.isFarBehind(matcher.name);
      if (report != null && liveness.isUp(matcher.name)) {
        matcher.reporting = true;
        matcher.sharing = report.sharing();
        matcher.slowness = book.handicap(matcher.name);
        matcher.core = report.core();
        matcher.roomBytes = report.roomBytes();
        matcher.leastRoomBytes = book.leastRoomBytes(matcher.name);
      }
      matchers.add(matcher);
      matchersByName.put(matcher.name, matcher);
    }
  }

  /** A group that stands at several leaves is placed by its first. */
  private void addTree(Branch tree, int lane) {
    int first = groups.size();
    Set<Integer> seen = new HashSet<>();
    tree.forEachGroup(
        id -> {
          if (seen.add(id)) {
            addGroup(Objects.requireNonNull(plan.groups().get(id)), lane);
          }
        });
    for (int i = first + 1; i < groups.size(); i++) {
      groups.get(i).before = groups.get(i - 1);
      groups.get(i - 1).after = groups.get(i);
    }
    if (lane == PlannedGroup.UNSORTED) {
      int own = new HashSet<>(Annexing.pattern(tree).groups()).size();
      groups.subList(first + own, groups.size()).forEach(group -> group.guest = true);
    } else {
      Set<Integer> lows = new HashSet<>();
      findLowSiblings(tree, lows);
      groups
          .subList(first, groups.size())
          .forEach(each -> each.siblingFollows = lows.contains(each.id()));
    }
  }

  private static void findLowSiblings(Branch branch, Set<Integer> lows) {
    // A split by position is a lane that is being closed, and must stand.
    if (branch instanceof Branch.Fork(Split split, Branch.Leaf(int low), Branch.Leaf _)
        && !(split instanceof Split.Since)) {
      lows.add(low);
    } else if (branch instanceof Branch.Fork fork) {
      findLowSiblings(fork.low(), lows);
      findLowSiblings(fork.high(), lows);
    }
  }

  private void addGroup(Group inPlan, int lane) {
    PlannedGroup group = new PlannedGroup(inPlan, lane, book.estimate(inPlan.id()));
    for (Group.Holder holder : inPlan.holders()) {
      PlannedMatcher matcher = Objects.requireNonNull(matchersByName.get(holder.matcher()));
      group.copies.add(
          new Copy(matcher, holder, matcher.reporting ? book.copy(inPlan, holder) : null));
    }
    for (Copy copy : moves.staying(group, copies)) {
      group.matchers.add(copy.matcher());
      copy.matcher().groups.add(group);
    }
    countTransfers(group);
    groups.add(group);
  }

  /** Charges the copies that are still being fetched to the budgets at both ends. */
  private void countTransfers(PlannedGroup group) {
    for (Copy copy : group.copies) {
      if (!group.matchers.contains(copy.matcher())) {
        copy.matcher().outgoing += group.bulk();
      } else if (!copy.isDurable() && !group.isHeir(copy)) {
        copy.matcher().expect(group);
        fetches++;
      }
      if (copy.isCatchingUp() && moves.millisSinceSent(group, copy.matcher()) > CATCH_UP_MILLIS) {
        copy.matcher().behind = true;
      }
    }
  }

  /**
   * A group is weighed with the cluster's mean sharing of receipts, so that it weighs the same
   * wherever it is sent. A matcher's load uses its own sharing.
   */
  private void weigh() {
    double receipts = 0;
    double received = 0;
    double other = 0;
    double size = 0;
    for (PlannedGroup group : groups) {
      Work forecast = group.estimate.forecast();
      for (PlannedMatcher matcher : group.matchers) {
        receipts += receiptLoad(group);
        received += receiptLoad(group) * matcher.sharing;
        other += model.cost(forecast) - receiptLoad(group);
        size += group.size();
      }
    }
    double sharing = receipts > 0 ? received / receipts : 1;
    double reserve =
        Math.max(0, grain * RESERVE_A_SUBSCRIPTION - (other + received) / Math.max(1, size));
    for (PlannedGroup group : groups) {
      double unshared = model.cost(group.estimate.forecast()) + reserve * group.size();
      group.load = unshared - (1 - sharing) * receiptLoad(group);
      double error = group.load * group.estimate.noise();
      for (PlannedMatcher matcher : group.matchers) {
        double idling = reserve * group.size();
        matcher.load +=
            idling
                + (unshared - idling - (1 - matcher.sharing) * receiptLoad(group))
                    * matcher.slowness;
        matcher.variance += error * error;
        matcher.bytes += group.bytes();
        matcher.laneCopies += group.lane > 0 ? 1 : 0;
      }
    }
  }

  private double receiptLoad(PlannedGroup group) {
    return group.estimate.forecast().get(CostCause.RECEIPT) * model.seconds(CostCause.RECEIPT);
  }

  /**
   * How many neighbours the group has on the matcher, or -1 if the matcher has too much of that
   * place. Neighbours share their posts, but a hotspot also falls on all of them at once.
   */
  int liking(PlannedGroup group, PlannedMatcher matcher) {
    double longer = Math.clamp((double) working / MATCHERS_A_RUN, 1, MOST_RUNS);
    double most = longer * rules.longestRun() * population;
    long local = group.localSize(matcher, REACH * most);
    return local > Math.max(most, group.size()) ? -1 : group.neighboursOn(matcher);
  }

  /** None, until every group has an estimate: the first to report would seem to have it all. */
  List<PlannedMatcher> busiestFirst() {
    return groups.stream().allMatch(group -> group.estimate.isKnown() || group.matchers.isEmpty())
        ? List.copyOf(lightestFirst.descendingSet())
        : List.of();
  }

  boolean hasRoomForSteps() {
    return steps.size() < MAX_STEPS;
  }

  int newGroupId() {
    return nextGroupId++;
  }

  /** Starts a move. {@link Repair} drops the old copy in a later round. */
  void move(PlannedGroup group, PlannedMatcher from, PlannedMatcher to, String reason) {
    group.matchers.remove(from);
    from.groups.remove(group);
    from.outgoing += group.bulk();
    charge(from, group, -1);
    add(group, from.name, to, reason);
  }

  /** Adds a copy to a group that has too few. */
  void add(PlannedGroup group, PlannedMatcher to, String reason) {
    add(group, "", to, reason);
  }

  private void add(PlannedGroup group, String from, PlannedMatcher to, String reason) {
    place(group, to);
    to.spareSeconds -= SpareTime.price(group);
    moves.record(group, from, to);
    steps.add(new Step.AddCopy(group.id(), to.name, reason));
  }

  /** Retires a group for one that its {@link PlannedGroup#matchers} make from the store. */
  void rebuild(PlannedGroup group, String reason) {
    int fresh = newGroupId();
    group.touched = true;
    book.bequeath(fresh, group.estimate.part(1, 1));
    List<String> holders = group.matchers.stream().map(matcher -> matcher.name).toList();
    steps.add(new Step.Rebuild(group.id(), fresh, holders, reason));
  }

  /** Counts a copy on a matcher, for which the caller adds a step. */
  void place(PlannedGroup group, PlannedMatcher to) {
    group.touched = true;
    group.matchers.add(to);
    to.groups.add(group);
    to.expect(group);
    fetches++;
    charge(to, group, 1);
  }

  private void charge(PlannedMatcher matcher, PlannedGroup group, int sign) {
    boolean listed = lightestFirst.remove(matcher);
    receiving.remove(matcher);
    matcher.load += sign * group.load * matcher.slowness;
    matcher.bytes += sign * group.bytes();
    matcher.laneCopies += group.lane > 0 ? sign : 0;
    if (listed) {
      lightestFirst.add(matcher);
    }
    if (matcher.tolerates()) {
      receiving.add(matcher);
    }
  }
}
