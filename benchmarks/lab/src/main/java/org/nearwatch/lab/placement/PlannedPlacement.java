package org.nearwatch.lab.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.placement.meter.SplitOffer;
import org.nearwatch.planner.Planner;
import org.nearwatch.planner.PlannerRules;

/** The production planner, with its steps carried out on the simulated cluster and charged for. */
final class PlannedPlacement implements Placement {
  private static final String PLANNER = "planner";

  /** As in the real planner. */
  private static final long ROUND_MILLIS = 200;

  /** A copy arrives after this, and its bytes at this rate, with as many again of post bodies. */
  private static final long FETCH_MILLIS = 300;

  private static final long BYTES_A_MILLI = 80_000 / 2;

  private record Stay(int group, String matcher) {}

  private final SimCluster cluster;
  private final Planner planner;
  private final Roster roster = Roster.empty();
  private final Map<String, SimMatcher> matchers = new HashMap<>();
  private final Set<Stay> left = new HashSet<>();
  private final boolean lanes;
  private final long holdFromMillis;
  private final long holdToMillis;
  private Plan plan = Plan.EMPTY;
  private Plan admitting = Plan.EMPTY;
  private long splits;
  private long merges;
  private long returns;
  private long movedSubscriptions;
  private long longestRoundNanos;

  /** Between the two times the planner decides nothing. */
  PlannedPlacement(
      SimCluster cluster, PlannerRules rules, boolean lanes, long holdFrom, long holdTo) {
    this.cluster = cluster;
    this.lanes = lanes;
    holdFromMillis = holdFrom;
    holdToMillis = holdTo;
    List<NodeSpec> nodes = new ArrayList<>(List.of(node(PLANNER, Role.PLANNER)));
    for (int i = 0; i < 3; i++) {
      nodes.add(node("log-" + i, Role.LOG));
    }
    nodes.addAll(routers(cluster.routerLoad.routers));
    for (SimMatcher matcher : cluster.matchers) {
      nodes.add(node(matcher.name, Role.MATCHER));
      matchers.put(matcher.name, matcher);
    }
    for (NodeSpec node : nodes) {
      NodeStatus status = new NodeStatus.Builder(node).ready(true).build();
      roster.sightings().put(node.name(), new Roster.Sighting(status, 0));
    }
    planner = new Planner(new ClusterSpec(nodes, Settings.DEFAULTS), PLANNER, rules);
    round();
  }

  static List<NodeSpec> routers(int count) {
    return IntStream.range(0, count).mapToObj(i -> node("router-" + i, Role.ROUTER)).toList();
  }

  private static NodeSpec node(String name, Role role) {
    return new NodeSpec(name, role, name, new Address(name, 1), 0);
  }

  @Override
  public Plan plan() {
    return admitting;
  }

  @Override
  public int groupOf(SubscriptionKey key) {
    return Objects.requireNonNull(plan.locate(key)).id();
  }

  @Override
  public Activity activity() {
    return new Activity(
        splits, merges, plan.moves(), returns, movedSubscriptions, longestRoundNanos / 1e9);
  }

  @Override
  public void afterTick(List<LoadReport> reports) {
    long now = cluster.nowMillis();
    if (now % ROUND_MILLIS != 0) {
      return;
    }
    for (int i = 0; i < cluster.matchers.size(); i++) {
      SimMatcher matcher = cluster.matchers.get(i);
      planner.onReport(
          matcher.name, reports.isEmpty() ? matcher.meter.interim() : reports.get(i), now);
      matcher.meter.setModel(planner.model());
    }
    if (now < holdFromMillis || now >= holdToMillis) {
      round();
    }
  }

  private void round() {
    long start = CpuClock.nanos();
    planner.observe(plan, roster, cluster.nowMillis());
    Planner.Decision decision = planner.decide(plan, roster, cluster.nowMillis());
    longestRoundNanos = Math.max(longestRoundNanos, CpuClock.nanos() - start);
    price(decision.asks());
    if (decision.change() != null) {
      apply(decision.change());
    }
  }

  private void price(List<Planner.Ask> asks) {
    Queue<SplitOffer> offers = new ConcurrentLinkedQueue<>();
    cluster.inParallel(
        asks,
        ask -> {
          SimMatcher matcher = matcher(ask.matcher());
          long start = CpuClock.nanos();
          var random = new SplittableRandom(ask.split().group());
          offers.add(Objects.requireNonNull(matcher.meter.price(ask.split(), random)));
          matcher.charge(CpuClock.nanos() - start);
        });
    offers.forEach(planner::onOffer);
  }

  private void apply(PlanChange change) {
    Plan before = plan;
    try {
      plan = before.apply(change, cluster.nextPosition());
    } catch (Plan.RejectedException e) {
      throw new IllegalStateException("the planner proposed a change that does not apply", e);
    }
    admitting = lanes ? plan : withoutLanes(plan);
    Map<Integer, Engine> born = new ConcurrentHashMap<>();
    cluster.inParallel(change.steps(), step -> work(before, step, born));
    for (Group group : before.groups().values()) {
      if (!plan.groups().containsKey(group.id())) {
        group.matchers().forEach(name -> matcher(name).drop(group.id()));
        cluster.close(group.id());
      }
    }
    for (Group group : plan.groups().tailMap(before.nextGroupId()).values()) {
      SimGroup opened =
          cluster.open(group.id(), born.computeIfAbsent(group.id(), _ -> new Engine()));
      group.matchers().forEach(name -> matcher(name).hold(opened, cluster.nowMillis()));
    }
    change.steps().forEach(step -> account(before, step));
  }

  /** Does a step's work on engines, and charges it to the matchers that would have done it. */
  private void work(Plan before, Step step, Map<Integer, Engine> born) {
    long start = CpuClock.nanos();
    switch (step) {
      case Step.SplitGroup(int group, Branch into, _) -> {
        List<Integer> children = into.groups();
        List<Engine> engines =
            cluster
                .group(group)
                .engine
                .partition(children.size(), key -> children.indexOf(into.locate(key)));
        IntStream.range(0, children.size()).forEach(i -> born.put(children.get(i), engines.get(i)));
        charge(holders(before, group), start);
      }
      case Step.MergeGroups(int low, int high, int merged, _) -> {
        born.put(merged, Engine.merge(cluster.group(low).engine, cluster.group(high).engine));
        charge(holders(before, low), start);
      }
      case Step.AddCopy(int group, String matcher, _) -> {
        WireWriter snapshot = new WireWriter();
        cluster.group(group).engine.write(snapshot);
        charge(List.of(source(before, group, matcher)), start);
        long written = CpuClock.nanos();
        Engine.read(new WireReader(snapshot.array(), 0, snapshot.size())).summarize((_, _) -> {});
        charge(List.of(matcher), written);
      }
      default -> {}
    }
  }

  private void account(Plan before, Step step) {
    switch (step) {
      case Step.SplitGroup _ -> splits++;
      case Step.MergeGroups _ -> merges++;
      case Step.AddCopy(int id, String name, _) -> {
        SimGroup group = cluster.group(id);
        SimMatcher source = matcher(source(before, id, name));
        SimMatcher target = matcher(name);
        long begins = Math.max(source.linkFreeAtMillis, target.linkFreeAtMillis);
        long ends = Math.max(cluster.nowMillis(), begins) + group.engine.bytes() / BYTES_A_MILLI;
        source.linkFreeAtMillis = ends;
        target.linkFreeAtMillis = ends;
        target.hold(group, ends + FETCH_MILLIS);
        movedSubscriptions += group.engine.size();
        returns += left.contains(new Stay(id, name)) ? 1 : 0;
      }
      case Step.DropCopy(int id, String name, _) -> {
        matcher(name).drop(id);
        left.add(new Stay(id, name));
      }
      default -> {}
    }
  }

  private void charge(List<String> names, long sinceNanos) {
    long spent = CpuClock.nanos() - sinceNanos;
    names.forEach(name -> matcher(name).charge(spent));
  }

  private static String source(Plan plan, int group, String target) {
    List<String> holders = holders(plan, group);
    return holders.get(Math.floorMod(group + target.hashCode(), holders.size()));
  }

  private static List<String> holders(Plan plan, int group) {
    return Objects.requireNonNull(plan.groups().get(group)).matchers();
  }

  private SimMatcher matcher(String name) {
    return Objects.requireNonNull(matchers.get(name));
  }

  private static Plan withoutLanes(Plan plan) {
    return new Plan(
        plan.version(),
        plan.position(),
        plan.lanes().subList(0, 1),
        plan.groups(),
        plan.members(),
        plan.nextGroupId(),
        plan.copies(),
        plan.paused(),
        plan.planner(),
        plan.moves(),
        plan.events(),
        plan.losses());
  }

  /** The prices as they were last fitted. */
  CostModel model() {
    return planner.model();
  }
}
