package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.testkit.SimWorld;

/** One cluster with its users, of which every choice follows from one seed. */
final class Simulation {
  final SimWorld world;
  final Trace trace;
  final Cluster cluster;
  final Feed feed;
  final Operator operator;
  final Recovery recovery;
  final Readers readers;
  final Writers writers;
  final Sellers sellers;
  final List<Watcher> watchers = new ArrayList<>();
  private final Dice dice;
  private final Faults faults;
  private final AimedFaults aimed;
  private final Hoard hoard;
  private final Undertaker undertaker;

  Simulation(long seed) {
    this(seed, Offering.PLAIN);
  }

  Simulation(long seed, Offering offering) {
    this(seed, offering, UnaryOperator.identity());
  }

  /** {@code fixed} has the last word on all settings that are drawn. */
  Simulation(long seed, Offering offering, UnaryOperator<Settings> fixed) {
    this(seed, offering, fixed, 0);
  }

  Simulation(long seed, Offering offering, UnaryOperator<Settings> fixed, int zones) {
    world = new SimWorld(seed);
    dice = new Dice(world.random().split());
    trace = new Trace(world);
    cluster = new Cluster(world, dice.split(), fixed, offering, zones);
    feed = new Feed(cluster, trace);
    writers = new Writers(cluster, feed, trace, dice.split());
    readers = new Readers(cluster, feed, trace, dice.split(), writers.known());
    for (int i = 0; i < 4; i++) {
      watchers.add(new Watcher(cluster, feed, trace, dice.split(), writers.known(), i % 2 == 0));
    }
    operator = new Operator(cluster, feed, dice.split());
    faults = new Faults(cluster, trace, dice.split());
    aimed = new AimedFaults(cluster, feed, trace, dice.split(), faults);
    undertaker = new Undertaker(cluster, feed);
    recovery = new Recovery(cluster, feed, readers, watchers);
    cluster
        .all(Role.GATEWAY)
        .forEach(
            node -> new HealthProbe(cluster, node, readers, writers.known(), dice.split()).look());
    cluster.all(Role.GATEWAY).forEach(node -> new HostProbe(cluster, node, trace).look());
    hoard = new Hoard(cluster, writers, dice.split());
    sellers = new Sellers(cluster, feed, trace, new Dice(new SplittableRandom(-seed)), writers);
    trace.note("settings", cluster.spec.settings());
  }

  /**
   * The whole story of a seed: storms, each followed by a calm. Some begin before there is a plan.
   * Some have a fork. Some end in a disaster, after which answers may fail to come but must still
   * be right. Once what is lost has been given up, the cluster owes all its promises again.
   */
  void run() {
    if (!dice.oneIn(8)) {
      calm();
    }
    for (int storms = dice.of(1, 1, 2); storms > 0; storms--) {
      storm();
      calm();
    }
    if (dice.oneIn(3)) {
      PlantedFork.run(cluster, trace, dice);
      calm();
    }
    recovery.awaitTidiness();
    if (dice.oneIn(6)) {
      undertaker.holdOff();
      faults.beginDisaster();
      storm("disaster");
      world.runFor(4000);
      operator.setRestless(false);
      recovery.awaitLosses();
      if (recovery.hasStrandedHalf()) {
        trace.count("half of a merge is stranded");
      }
      // The users look mostly at new subscriptions, and it is old ones that are lost.
      List<Subscription> oldest = writers.known().stream().limit(80).toList();
      watchers.getFirst().turnTo(oldest);
      undertaker.giveUpWhatIsLost();
      calm();
      NodeSpec gateway = cluster.all(Role.GATEWAY).getFirst();
      oldest.forEach(each -> readers.read(gateway, each, GatewayNode.NEWEST, _ -> {}));
      faults.begin();
      storm("storm after a disaster");
      calm();
      recovery.awaitTidiness();
    }
  }

  /** Faults for some seconds, which are undone at the end. */
  void storm() {
    faults.begin();
    storm("storm");
  }

  private void storm(String name) {
    int millis = dice.between(3000, faults.longestStormMillis());
    trace.note(name, millis);
    operator.setRestless(!dice.oneIn(4));
    watchers.forEach(watcher -> watcher.setFickle(true));
    if (dice.oneIn(4)) {
      world.after(dice.below(millis), this::surge);
    }
    hoard.begin();
    world.runFor(millis);
    faults.end();
    hoard.end();
  }

  private void surge() {
    if (feed.plan().lanes().size() > 1) {
      writers.surge();
      aimed.surging();
      world.after(dice.between(100, 500), () -> dice.any(watchers).turnTo(writers.crowd()));
    }
  }

  void steadyUsers() {
    operator.setRestless(false);
    watchers.forEach(watcher -> watcher.setFickle(false));
  }

  /** Leaves the cluster alone under its load, and holds it to all that it then owes. */
  void calm() {
    trace.note("calm", feed.end());
    steadyUsers();
    Map<NodeSpec, Long> offsets = new LinkedHashMap<>();
    if (recovery.anyClockIsWrong()) {
      cluster.all().forEach(node -> offsets.put(node, cluster.machine(node).clockOffsetMillis()));
      recovery.awaitHealthButFor(Recovery::isOfAClock);
      recovery.checkFresh();
      recovery.checkExpiriesByTheClocks();
      cluster.all().forEach(node -> cluster.machine(node).setWallClockRight());
    }
    recovery.awaitHealth();
    trace.note("healthy", feed.end());
    recovery.checkFresh();
    recovery.checkExpiries();
    recovery.auditLogs();
    // Later storms and disasters must meet the wrong clocks too.
    offsets.values().removeIf(millis -> millis == 0);
    offsets.forEach((node, millis) -> cluster.machine(node).jumpWallClock(millis));
  }
}
