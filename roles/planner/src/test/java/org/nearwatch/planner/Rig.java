package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.cost.Work;
import org.nearwatch.placement.meter.CopyReport;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.placement.meter.SplitAsk;
import org.nearwatch.placement.meter.SplitOffer;

/**
 * Two planners and make-believe matchers. The subscriptions are a row of blocks along one parallel,
 * and the test sets each block's load. A copy is durable a second after the plan asks for it, if it
 * had anywhere to come from. Every step is checked never to drop the last good copies.
 */
final class Rig {
  private static final long ROUND_MILLIS = 500;

  private record Copy(String matcher, int group) {}

  final Set<String> down = new HashSet<>();

  /** For a node, the matchers that it calls in vain. */
  final Map<String, List<String>> unreached = new HashMap<>();

  final Set<String> neverDurable = new HashSet<>();
  final Set<String> diskFailing = new HashSet<>();
  final Set<String> crewed = new HashSet<>();
  final Set<String> neverLive = new HashSet<>();
  final Set<String> behind = new HashSet<>();
  final Set<String> furtherBehind = new HashSet<>();
  final Map<String, Double> slowness = new HashMap<>();
  final Map<String, Double> core = new HashMap<>();

  /** The cores of each host, and those that each node other than a matcher uses. */
  final Map<String, Double> cores = new HashMap<>();

  final Map<String, Double> uses = new HashMap<>();
  final List<Step> steps = new ArrayList<>();

  /** Blocks in the lanes. They are numbered on from those at home. */
  final List<SubscriptionKey> dealt = new ArrayList<>();

  final int blocks;
  IntToDoubleFunction loadOfBlock = _ -> 0;
  double loadOfDealt;
  ToDoubleFunction<Group> receipts = _ -> 0;
  boolean crowding;

  /** Whether all that was dealt is watched. */
  boolean watching;

  /** The most watched subscriptions that one step has paused, and that one change has. */
  long mostPausedByAStep;

  long mostPausedAtOnce;
  PlannerRules rules = PlannerRules.of(Settings.DEFAULTS);
  int blockSize = 100;
  int bytesASubscription = 300;
  long roomBytes = Long.MAX_VALUE / 2;
  final Map<String, Long> roomOf = new HashMap<>();
  Plan plan = Plan.EMPTY;
  long now;

  private final List<NodeSpec> nodes = new ArrayList<>();
  private final Map<String, Planner> planners = new TreeMap<>();
  private final Map<String, Double> cpuSeconds = new HashMap<>();
  private final Map<Copy, Long> durableAt = new HashMap<>();
  private Map<Integer, List<Integer>> blocksOf = new HashMap<>();

  /** Matchers {@code m0} on, dealt over the hosts, and routers {@code r0} on. */
  Rig(int matchers, int hosts, int routers) {
    blocks = 200 * matchers;
    IntStream.range(0, 3).forEach(i -> join("log" + i, Role.LOG, "h" + i));
    IntStream.range(0, routers).forEach(i -> join("r" + i, Role.ROUTER, "h" + i % hosts));
    IntStream.range(0, matchers).forEach(i -> join("m" + i, Role.MATCHER, "h" + i % hosts));
    IntStream.range(0, 2).forEach(i -> join("p" + i, Role.PLANNER, "h" + i));
    restartPlanners();
  }

  /** A cluster that has spread an even load of half a core a matcher, and come to rest. */
  static Rig settled(int matchers) {
    Rig rig = new Rig(matchers, matchers, 6);
    rig.loadOfBlock = _ -> 0.25 / 200;
    rig.run(60);
    rig.steps.clear();
    return rig;
  }

  void join(String name, Role role, String host) {
    nodes.add(new NodeSpec(name, role, host, new Address(name, 1), 0));
  }

  void moveToZone(String host, String zone) {
    nodes.replaceAll(node -> node.host().equals(host) ? node.inZone(zone) : node);
  }

  void restartPlanners() {
    ClusterSpec cluster = new ClusterSpec(List.copyOf(nodes), Settings.DEFAULTS);
    for (String name : List.of("p0", "p1")) {
      planners.put(name, new Planner(cluster, name, rules));
    }
  }

  void drain(String name) {
    setDraining(name, true);
  }

  void setDraining(String name, boolean draining) {
    Member member = plan.members().get(name);
    change(new Step.PutMember(new Member(member.node(), draining)));
  }

  void change(Step step) {
    apply(new PlanChange(plan.version(), List.of(step)));
  }

  void run(double seconds) {
    for (long end = now + (long) (1000 * seconds); now < end; ) {
      round();
    }
  }

  void await(int seconds, String what, BooleanSupplier condition) {
    for (long end = now + 1000L * seconds; !condition.getAsBoolean(); round()) {
      assertThat(now).as("%s within %d s", what, seconds).isLessThan(end);
    }
  }

  private void round() {
    now += ROUND_MILLIS;
    Roster roster = Roster.empty();
    for (NodeSpec node : nodes) {
      NodeStatus status =
          new NodeStatus.Builder(node)
              .figure(Signal.MACHINE_CORES, cores.getOrDefault(node.host(), 0.0))
              .figure(
                  Signal.CPU_SECONDS_TOTAL,
                  cpuSeconds.merge(node.name(), use(node) * ROUND_MILLIS / 1e3, Double::sum))
              .figure(Signal.DISK_FAILING, diskFailing.contains(node.name()) ? 1 : 0)
              .figure(Signal.ENGINE_THREADS, crewed.contains(node.name()) ? 2 : 1)
              .ready(plan.hasStore())
              .leader(node.name().equals("log0"))
              .position(Math.max(0, now - lagMillis(node.name())))
              .liveGroups(liveGroups(node))
              .unanswered(
                  plan.nodes(unreached.getOrDefault(node.name(), List.of())).stream()
                      .map(NodeSpec::address)
                      .toList())
              .build();
      long age = down.contains(node.name()) ? Roster.DOWN_AFTER_MILLIS : 0;
      roster.sightings().put(node.name(), new Roster.Sighting(status, age));
    }
    Map<String, LoadReport> reports = reports();
    planners.forEach(
        (name, planner) -> {
          if (!down.contains(name)) {
            reports.forEach((matcher, report) -> planner.onReport(matcher, report, now));
            planner.observe(plan, roster, now);
            Planner.Decision decision = planner.decide(plan, roster, now);
            decision.asks().forEach(ask -> planner.onOffer(offer(ask.split())));
            if (decision.change() != null) {
              apply(decision.change());
            }
          }
        });
  }

  /** Only a planner with a store asks which they are. A matcher with none would have no lag. */
  private int[] liveGroups(NodeSpec node) {
    if (plan.hasStore()) {
      return groupsOn(node.name()).stream().mapToInt(Group::id).toArray();
    }
    return node.role() == Role.MATCHER ? new int[] {1} : new int[0];
  }

  private long lagMillis(String node) {
    return furtherBehind.contains(node) ? 12_000 : behind.contains(node) ? 5_000 : 0;
  }

  private Map<String, LoadReport> reports() {
    Map<String, List<CopyReport>> copies = new TreeMap<>();
    matchers().forEach(name -> copies.put(name, new ArrayList<>()));
    for (Group group : plan.groups().values()) {
      Work work =
          new Work().set(CostCause.PROBE, load(group) / CostModel.USUAL.seconds(CostCause.PROBE));
      work.set(CostCause.COPY, 1);
      int size = blockSize * blocksOf(group.id()).size();
      long bytes = (long) bytesASubscription * size;
      work.set(CostCause.RECEIPT, receipts.applyAsDouble(group));
      int watches = (int) (watched(group) / group.holders().size());
      for (String name : group.matchers()) {
        if (copies.containsKey(name)) {
          boolean durable = isDurable(name, group.id());
          boolean live = !neverLive.contains(name);
          copies
              .get(name)
              .add(
                  new CopyReport(
                      group.id(), live, durable, 1, size, bytes, watches, 9, work, 0, crowding));
        }
      }
    }
    Map<String, LoadReport> reports = new TreeMap<>();
    LoadReport.Measured second = new LoadReport.Measured(new Work().set(CostCause.MATCHER, 1), 0);
    copies.forEach(
        (name, held) -> {
          double slow = slowness.getOrDefault(name, 1.0);
          reports.put(
              name,
              new LoadReport(
                  plan.position(),
                  roomOf.getOrDefault(name, roomBytes),
                  1,
                  slow,
                  core.getOrDefault(name, 1.0),
                  held,
                  List.of(),
                  second));
        });
    return reports;
  }

  private boolean isDurable(String matcher, int group) {
    return !neverDurable.contains(matcher)
        && durableAt.getOrDefault(new Copy(matcher, group), Long.MAX_VALUE) <= now;
  }

  long watched(Group group) {
    return watching
        ? blockSize * blocksOf(group.id()).stream().filter(b -> b >= blocks).count()
        : 0;
  }

  private long paused(Step step) {
    return switch (step) {
      case Step.SplitGroup split -> watched(plan.groups().get(split.group()));
      case Step.MergeGroups(int low, int high, _, _) ->
          watched(plan.groups().get(low)) + watched(plan.groups().get(high));
      default -> 0;
    };
  }

  private void apply(PlanChange change) {
    LongSummaryStatistics paused =
        change.steps().stream().mapToLong(this::paused).summaryStatistics();
    mostPausedByAStep = Math.max(mostPausedByAStep, paused.getMax());
    mostPausedAtOnce = Math.max(mostPausedAtOnce, paused.getSum());
    try {
      plan = plan.apply(change, plan.position() + 1);
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
    steps.addAll(change.steps());
    for (Step step : change.steps()) {
      if (step instanceof Step.DropCopy(int group, String matcher, _)) {
        assertThat(plan.groups().get(group).matchers())
            .filteredOn(name -> !down.contains(name) && isDurable(name, group))
            .hasSizeGreaterThanOrEqualTo(plan.copies());
        durableAt.remove(new Copy(matcher, group));
      }
    }
    for (Group group : plan.groups().values()) {
      group
          .matchers()
          .forEach(name -> durableAt.putIfAbsent(new Copy(name, group.id()), now + 1000));
    }
    locateBlocks();
  }

  private void locateBlocks() {
    blocksOf = new HashMap<>();
    for (int block = 0; block < blocks + dealt.size(); block++) {
      int group = plan.locate(key(block)).id();
      blocksOf.computeIfAbsent(group, _ -> new ArrayList<>()).add(block);
    }
  }

  /** Puts a new block into a lane, at the place of one at home. */
  void deal(int place, int lane) {
    dealt.add(new SubscriptionKey(plan.position(), 400_000_000, longitude(place), 1, lane));
    blocksOf
        .computeIfAbsent(plan.locate(dealt.getLast()).id(), _ -> new ArrayList<>())
        .add(blocks + dealt.size() - 1);
  }

  private SubscriptionKey key(int block) {
    return block < blocks
        ? new SubscriptionKey(1, 400_000_000, longitude(block), 1, 0)
        : dealt.get(block - blocks);
  }

  private static int longitude(int block) {
    return -1_000_000_000 + 1000 * block;
  }

  List<Integer> blocksOf(int group) {
    return blocksOf.getOrDefault(group, List.of());
  }

  private SplitOffer offer(SplitAsk ask) {
    List<Integer> all =
        blocksOf(ask.group()).stream()
            .sorted(Comparator.comparingInt(block -> key(block).lonE7()))
            .toList();
    List<SplitOffer.Share> shares = new ArrayList<>();
    Branch tree = cut(all, all, Math.min(ask.pieces(), all.size()), shares);
    return new SplitOffer(ask.group(), tree, shares, 1, 0);
  }

  private Branch cut(
      List<Integer> all, List<Integer> part, int pieces, List<SplitOffer.Share> out) {
    if (pieces == 1) {
      double size = part.size() / (double) all.size();
      out.add(new SplitOffer.Share(load(all) > 0 ? load(part) / load(all) : size, size));
      return new Branch.Leaf(out.size());
    }
    int middle = part.size() * (pieces / 2) / pieces;
    return new Branch.Fork(
        new Split.Longitude(key(part.get(middle)).lonE7()),
        cut(all, part.subList(0, middle), pieces / 2, out),
        cut(all, part.subList(middle, part.size()), pieces - pieces / 2, out));
  }

  private double load(List<Integer> some) {
    return some.stream()
        .mapToDouble(block -> block < blocks ? loadOfBlock.applyAsDouble(block) : loadOfDealt)
        .sum();
  }

  double load(Group group) {
    return load(blocksOf(group.id()));
  }

  /** Those that are up. */
  List<String> matchers() {
    return plan.withRole(Role.MATCHER).stream()
        .map(Member::name)
        .filter(name -> !down.contains(name))
        .toList();
  }

  List<Group> groupsOn(String matcher) {
    return plan.groups().values().stream().filter(group -> group.holder(matcher) != null).toList();
  }

  double load(String matcher) {
    return groupsOn(matcher).stream().mapToDouble(this::load).sum();
  }

  long bytes(String matcher) {
    return groupsOn(matcher).stream().mapToLong(this::size).sum() * bytesASubscription;
  }

  long size(Group group) {
    return (long) blockSize * blocksOf(group.id()).size();
  }

  private double use(NodeSpec node) {
    return uses.getOrDefault(node.name(), 0.0);
  }

  /** The share of its cores that a host uses, with all its roles. */
  double use(String host) {
    return nodes.stream()
            .filter(node -> node.host().equals(host))
            .mapToDouble(
                node -> use(node) + load(node.name()) * slowness.getOrDefault(node.name(), 1.0))
            .sum()
        / cores.get(host);
  }

  double meanLoad() {
    return matchers().stream().mapToDouble(this::load).average().orElseThrow();
  }

  double imbalance() {
    return Collections.max(matchers().stream().map(this::load).toList()) / meanLoad();
  }

  boolean isAtRest() {
    return plan.groups().values().stream()
        .allMatch(group -> group.holders().size() == plan.copies());
  }

  <T extends Step> List<T> steps(Class<T> kind) {
    return steps.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
