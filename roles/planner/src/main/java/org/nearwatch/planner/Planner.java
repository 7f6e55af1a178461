package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.OldSpellings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.plan.Upgrade;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.placement.meter.SplitAsk;
import org.nearwatch.placement.meter.SplitOffer;

/**
 * Decides how the plan should change. Its answers follow from the calls made to it and nothing
 * else. A standby is called just like the acting planner, so it is ready when its turn comes.
 */
public final class Planner {
  /** How long the first plan waits for the listed nodes that are missing. */
  private static final long FOUNDING_MILLIS = 20_000;

  /** Short, since two planners at once are harmless: the log takes only one change to each plan. */
  private static final long TAKE_OVER_MILLIS = 1_000;

  /** Tuning waits while a surge is dealt out, and a little after, but no longer than this. */
  private static final long LONGEST_SURGE_MILLIS = 30_000;

  /** Subscriptions that grow by a tenth are a bulk load, and not a surge. */
  private static final double GROWTH = 1.1;

  /** A bulk load comes in fits, and a pause should not end it. */
  private static final long GROWING_MILLIS = 45_000;

  /** Other roles' use is averaged over this long, so that a surge or a restart moves nothing. */
  private static final long SHARES_MILLIS = 30_000;

  /** A request to one matcher. */
  public record Ask(String matcher, SplitAsk split) {}

  /** What to do: propose the change, if there is one, and send the requests. */
  public record Decision(@Nullable PlanChange change, List<Ask> asks) {
    static final Decision NOTHING = new Decision(null, List.of());
  }

  private final ClusterSpec cluster;
  private final String self;
  private final PlannerRules rules;
  private final Liveness liveness = new Liveness();
  private final Orphans orphans = new Orphans();
  private final NodeLag lag = new NodeLag();
  private final Machines machines = new Machines(SHARES_MILLIS);
  private final SpareTime spareTime = new SpareTime();
  private final LoadBook book = new LoadBook();
  private final Moves moves = new Moves();
  private final Balance balance = new Balance();
  private final Splitting splitting = new Splitting(book);
  private final Merging merging = new Merging(book);
  private final Annexing annexing = new Annexing(book);
  private final Screening screening = new Screening();
  private long firstRound = Long.MAX_VALUE;
  private long lastCalm;

  /** Negative until it has counted the subscriptions once. Those that it finds have not grown. */
  private long grownTo = -1;

  private long grownAt = Long.MIN_VALUE / 2;
  private double imbalance = 1;
  private double useAfterLoss;

  public Planner(ClusterSpec cluster, String self, PlannerRules rules) {
    this.cluster = cluster;
    this.self = self;
    this.rules = rules;
  }

  public void onReport(String matcher, LoadReport report, long nowMillis) {
    book.file(matcher, report, nowMillis);
    liveness.setLinked(matcher, true);
  }

  public void onOffer(SplitOffer offer) {
    splitting.take(offer);
  }

  /** The link to a matcher broke, so it may have restarted without what it last reported. */
  public void onLost(String matcher) {
    book.forget(matcher);
  }

  /** The same, where it was not this planner that closed the link. */
  public void onHungUp(String matcher) {
    onLost(matcher);
    liveness.setLinked(matcher, false);
  }

  /** The prices as last fitted. */
  public CostModel model() {
    return book.model();
  }

  /** 1 plus the most that a matcher will have beyond its share, in mean loads, after its moves. */
  public double imbalance() {
    return imbalance;
  }

  /** The share of their cores that the machines with matchers would use if one were lost. */
  public double useAfterLoss() {
    return useAfterLoss;
  }

  /**
   * Notes who is up, and who is behind. Call it at least every second with a roster that is known
   * to be current.
   */
  public void observe(Plan plan, Roster roster, long nowMillis) {
    firstRound = Math.min(firstRound, nowMillis);
    liveness.observe(plan, roster, nowMillis);
    orphans.observe(plan, roster, liveness, nowMillis);
    lag.observe(plan, roster, nowMillis);
    machines.observe(roster, nowMillis);
    spareTime.observe(roster, nowMillis);
  }

  /**
   * One round, after {@link #observe}. The plan must show the outcome of the last change that this
   * planner proposed.
   */
  public Decision decide(Plan plan, Roster roster, long nowMillis) {
    book.refresh(plan, nowMillis);
    moves.refresh(plan, nowMillis);
    if (plan.lanes().isEmpty()) {
      return found(plan, roster, nowMillis);
    }
    if (!plan.planner().equals(self)) {
      lastCalm = nowMillis;
      grownTo = -1;
      return roster.isUp(self) && shouldTakeOver(plan) ? takeOver(plan, roster) : Decision.NOTHING;
    }
    List<Step> urgent = memberSteps(plan, roster);
    if (plan.level() == FormatLevel.FIRST) {
      urgent.addAll(Upgrade.stepsFromFirstLevel(roster));
    }
    if (OldSpellings.areRespelled(plan, roster)) {
      urgent.add(new Step.Respelled());
    }
    return urgent.isEmpty() ? place(plan, roster, nowMillis) : propose(plan, urgent);
  }

  /** The same change admits this planner, since one that is no member is deposed at once. */
  private Decision takeOver(Plan plan, Roster roster) {
    List<Step> steps = memberSteps(plan, roster);
    steps.add(new Step.SetPlanner(self));
    return propose(plan, steps);
  }

  private List<Step> memberSteps(Plan plan, Roster roster) {
    List<Step> steps = new ArrayList<>(Membership.steps(plan, roster, List.of(), liveness));
    if (plan.withRole(Role.LOG).isEmpty()) {
      // Only a restore leaves a plan so.
      steps.addAll(Membership.expecting(cluster.nodes(), plan, roster));
    }
    return steps;
  }

  private boolean shouldTakeOver(Plan plan) {
    Member leader = plan.members().get(plan.planner());
    Member me = plan.members().get(self);
    // After a restore, a node of another role may have its name.
    return leader == null
        || leader.node().role() != Role.PLANNER
        || liveness.downMillis(leader.name()) >= TAKE_OVER_MILLIS
        || (leader.draining() && me != null && !me.draining());
  }

  /** Two planners may both get here; the log takes the first change and rejects the other. */
  private Decision found(Plan plan, Roster roster, long now) {
    boolean allHere = cluster.nodes().stream().allMatch(node -> roster.isUp(node.name()));
    if (!allHere && now - firstRound < FOUNDING_MILLIS) {
      return Decision.NOTHING;
    }
    List<NodeSpec> logs = cluster.withRole(Role.LOG);
    List<Step> steps = new ArrayList<>(Membership.steps(plan, roster, logs, liveness));
    Plan founded;
    try {
      founded = plan.apply(new PlanChange(plan.version(), steps), plan.position());
    } catch (Plan.RejectedException e) {
      throw new IllegalStateException("the first members do not make a plan", e);
    }
    if (founded.withRole(Role.MATCHER).isEmpty() || founded.withRole(Role.ROUTER).isEmpty()) {
      return Decision.NOTHING;
    }
    if (!founded.withRole(Role.STORE).isEmpty()) {
      int count = cluster.settings().getInt(Setting.STORE_SHARDS);
      steps.add(new ShardPlacement(founded, roster, liveness).found(count));
    } else if (!cluster.withRole(Role.STORE).isEmpty()) {
      // A first plan without a store would deny the cluster one for good.
      return Decision.NOTHING;
    }
    Layout layout = new Layout(founded, rules, book, liveness, lag, machines, moves);
    EmptyGroups.addMissing(layout);
    steps.add(new Step.SetPlanner(self));
    steps.add(new Step.SetCopies(layout.copies));
    steps.addAll(Upgrade.stepsFromFirstLevel(roster));
    steps.addAll(layout.steps);
    steps.addAll(Membership.expecting(cluster.nodes(), founded, roster));
    grownTo = 0;
    lastCalm = now;
    return propose(plan, steps);
  }

  private Decision place(Plan plan, Roster roster, long now) {
    Layout layout = new Layout(plan, rules, book, liveness, lag, machines, moves);
    if (layout.copies != plan.copies()) {
      layout.steps.add(new Step.SetCopies(layout.copies));
    }
    book.strain.review(layout, lag, now);
    book.weighTime(layout.meanLoad, rules.leastUnit());
    layout.steps.addAll(new ShardPlacement(plan, roster, liveness).steps());
    List<Ask> asks = List.of();
    layout.growing = isGrowing(layout, now);
    boolean crowding =
        layout.groups.stream()
            .flatMap(group -> group.copies.stream())
            .anyMatch(copy -> copy.report() != null && copy.report().crowding());
    boolean surge = isRidingOutSurge(crowding, now);
    layout.surging = surge;
    spareTime.grant(layout, now);
    new Repair(layout).run(orphans);
    if (!surge) {
      LaneSpread.run(layout);
    }
    if (surge && !plan.paused()) {
      balance.run(layout, _ -> false, now);
      asks = splitting.run(layout, group -> group.lane == 0, _ -> false, now);
    } else if (!plan.paused()) {
      balance.run(layout, group -> splitting.isTooHeavy(layout, group), now);
      asks =
          splitting.run(
              layout, _ -> true, matcher -> balance.needsSplits(layout, matcher, now), now);
      EmptyGroups.addMissing(layout);
      annexing.run(layout, now);
      merging.run(layout, now);
      Pairs.run(layout);
    }
    spareTime.settle(layout);
    boolean loaded = layout.meanLoad > 0 && !layout.lightestFirst.isEmpty();
    imbalance = loaded ? 1 + layout.lightestFirst.last().excess() / layout.meanLoad : 1;
    useAfterLoss = machines.useAfterLoss(layout.workingMatchers());
    List<Step> steps = screening.pass(plan, layout.steps, step -> splitting.onDropped(step, now));
    return new Decision(propose(plan, steps).change(), asks);
  }

  /** Whether the subscriptions have lately grown by a tenth, as they do in a bulk load. */
  private boolean isGrowing(Layout layout, long now) {
    long atHome =
        layout.groups.stream().filter(group -> group.lane == 0).mapToLong(PlannedGroup::size).sum();
    if (grownTo < 0) {
      grownTo = layout.busiestFirst().isEmpty() ? -1 : atHome;
    } else if (atHome > GROWTH * grownTo) {
      grownAt = now;
      grownTo = atHome;
    } else if (atHome < grownTo / 2) {
      grownTo = atHome;
    }
    return now - grownAt < GROWING_MILLIS;
  }

  /**
   * A surge's load is gone before a move could finish, and moving would only add to it. An import
   * that is sorted by location looks the same, but goes on filling its home groups.
   */
  private boolean isRidingOutSurge(boolean crowding, long now) {
    if (!crowding) {
      lastCalm = now;
    }
    return crowding && grownAt <= lastCalm && now - lastCalm < LONGEST_SURGE_MILLIS;
  }

  private static Decision propose(Plan plan, List<Step> steps) {
    return steps.isEmpty()
        ? Decision.NOTHING
        : new Decision(new PlanChange(plan.version(), List.copyOf(steps)), List.of());
  }
}
