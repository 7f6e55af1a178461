package org.nearwatch.planner;

import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;

/**
 * Gives each matcher the share of the load at which all machines are equally busy.
 *
 * <p>The planner can move only matching. What gateways, routers and log nodes take of a machine is
 * measured, and the matching is poured on top of it until the machines are level. Level machines
 * have the most left over for the work of one that is lost.
 *
 * <p>A machine may be fuller than its nodes' figures say, by the kernel's work or what its host
 * withholds. So no share is more than its matcher's loop has time for, and when time is short
 * everywhere, all loops are busy for the same part of theirs.
 */
final class Machines {
  /** The standard error of the other roles' average use, as a share of it. */
  private static final double NOISE = 0.03;

  /** No share is further than this from the mean, since groups bring their bytes with them. */
  private static final double SKEW = 0.5;

  /** A matcher has one thread, and if that is this busy it has no time left to catch up. */
  private static final double SATURATED = 0.8;

  /** A running total of processor time, and its growth of late. */
  private static final class Use {
    double total = Double.NaN;
    double lately;

    void advance(double latest, double kept) {
      lately = lately * kept + (latest >= total ? latest - total : 0);
      total = latest;
    }
  }

  /** What one machine has, and what its other roles take. Both are in cores. */
  private record Machine(double cores, double others) {}

  private final Map<String, Use> processes = new HashMap<>();
  private final Map<String, Use> loops = new HashMap<>();
  private final Map<String, Machine> machines = new HashMap<>();

  /** The cores that each of a machine's matchers uses, by host. */
  private final Map<String, DoubleSummaryStatistics> matching = new HashMap<>();

  private final double memoryMillis;
  private double seconds;
  private long lastMillis = Long.MIN_VALUE / 2;

  /** The cores that a matcher's process uses for each that its loop does. */
  private double overhead = 1;

  /** Use is averaged over {@code memoryMillis}. */
  Machines(long memoryMillis) {
    this.memoryMillis = (double) memoryMillis;
  }

  void observe(Roster roster, long now) {
    double kept = StrictMath.exp((lastMillis - now) / memoryMillis);
    seconds = processes.isEmpty() ? 0 : seconds * kept + (now - lastMillis) / 1e3;
    lastMillis = now;
    processes.keySet().retainAll(roster.sightings().keySet());
    loops.keySet().retainAll(roster.sightings().keySet());
    machines.clear();
    matching.clear();
    double inMatchers = 0;
    double inLoops = 0;
    for (Roster.Sighting sighting : roster.sightings().values()) {
      NodeSpec node = sighting.status().node();
      NodeStatus status = sighting.status();
      double used = lately(processes, status, Signal.CPU_SECONDS_TOTAL, kept);
      boolean matches = node.role() == Role.MATCHER;
      if (matches) {
        inMatchers += used;
        matching
            .computeIfAbsent(node.host(), _ -> new DoubleSummaryStatistics())
            .accept(used / Math.max(seconds, 1));
        inLoops += lately(loops, status, Signal.LOOP_CPU_SECONDS_TOTAL, kept);
      }
      double others = matches ? 0 : used / Math.max(seconds, 1);
      machines.merge(
          node.host(),
          new Machine(status.get(Signal.MACHINE_CORES), others),
          (a, b) -> new Machine(Math.max(a.cores(), b.cores()), a.others() + b.others()));
    }
    overhead = inLoops > 0 ? Math.max(1, inMatchers / inLoops) : 1;
  }

  private static double lately(
      Map<String, Use> uses, NodeStatus status, Signal seconds, double kept) {
    Double total = status.says(seconds) ? status.get(seconds) : null;
    Use use = uses.computeIfAbsent(status.node().name(), _ -> new Use());
    use.advance(total == null ? use.total : total, kept);
    return use.lately;
  }

  /** The cores that a matcher could add before its loop, or its part of its machine, is full. */
  double spare(PlannedMatcher matcher) {
    double busy = loops.getOrDefault(matcher.name, new Use()).lately / Math.max(seconds, 1);
    double inLoop = SATURATED * matcher.core - busy;
    Machine machine = machines.get(matcher.member.node().host());
    DoubleSummaryStatistics matchers = matching.get(matcher.member.node().host());
    if (machine == null || matchers == null || machine.cores() == 0) {
      return inLoop;
    }
    double free = SATURATED * machine.cores() - machine.others() - matchers.getSum();
    return Math.min(inLoop, free / (double) matchers.getCount());
  }

  /**
   * Sets the shares of the working matchers, which add up to their number times the mean. What
   * other roles use while the cluster is {@code idle}, as after a restart, says nothing of what
   * they will.
   */
  void share(List<PlannedMatcher> working, double mean, boolean idle) {
    Map<String, Integer> counts = new HashMap<>();
    working.forEach(matcher -> counts.merge(matcher.member.node().host(), 1, Integer::sum));
    double[] cores = new double[working.size()];
    double[] others = new double[working.size()];
    // A survivor's loop must have room for its part of the copies of a lost zone or machine.
    List<NodeSpec> nodes = PlannedMatcher.nodes(working);
    int domains = Domain.toSurvive(nodes).of(nodes).size();
    double room = SATURATED * (domains - 1) / Math.max(1, domains);
    double busiest =
        Math.max(
            room, mean / working.stream().mapToDouble(matcher -> matcher.core).average().orElse(1));
    double least = (1 - SKEW) * mean;
    double[] most = new double[working.size()];
    double high = 0;
    for (int i = 0; i < cores.length; i++) {
      String host = working.get(i).member.node().host();
      Machine machine = machines.getOrDefault(host, new Machine(0, 0));
      int count = counts.getOrDefault(host, 1);
      cores[i] = machine.cores() > 0 ? machine.cores() / count : 1;
      others[i] = counts.size() > 1 && !idle ? machine.others() / overhead / count : 0;
      most[i] = Math.clamp(busiest * working.get(i).core, least, (1 + SKEW) * mean);
      high = Math.max(high, (most[i] + others[i]) / cores[i]);
      working.get(i).variance += NOISE * others[i] * NOISE * others[i];
    }
    double low = 0;
    for (int halvings = 0; halvings < Integer.SIZE; halvings++) {
      double level = (low + high) / 2;
      double sum = 0;
      for (int i = 0; i < cores.length; i++) {
        working.get(i).share = Math.clamp(level * cores[i] - others[i], least, most[i]);
        sum += working.get(i).share;
      }
      low = sum < mean * cores.length ? level : low;
      high = sum < mean * cores.length ? high : level;
    }
  }

  /**
   * The share of their cores that the machines with matchers would use if the largest zone, or else
   * machine, were lost and all its work fell on the rest; 0 if there is only one.
   */
  double useAfterLoss(List<PlannedMatcher> working) {
    List<NodeSpec> nodes = PlannedMatcher.nodes(working);
    Domain lost = Domain.toSurvive(nodes);
    Set<String> hosts = new HashSet<>();
    Map<String, Double> cores = new TreeMap<>();
    double used = overhead * working.stream().mapToDouble(matcher -> matcher.load).sum();
    for (NodeSpec node : nodes) {
      Machine machine = machines.get(node.host());
      if (machine != null && hosts.add(node.host())) {
        used += machine.others();
        cores.merge(lost.of(node), machine.cores(), Double::sum);
      }
    }
    double left =
        cores.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .mapToDouble(Double::doubleValue)
            .sum();
    return left > 0 ? used / left : 0;
  }
}
