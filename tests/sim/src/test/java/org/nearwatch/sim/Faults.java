package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNetwork;
import org.nearwatch.testkit.SimNode;

/**
 * Harm at random times. Faults overlap, and each is undone after a while. Any node may crash, but
 * only one node of each role loses or spoils what it had synced: two copies survive no more. With a
 * store, any matchers may.
 */
final class Faults {
  /** What can go wrong. Each seed leaves some kinds out, so that the others come thickly. */
  enum Kind {
    KILL,
    POWER_CUT,
    POWER_CUT_OF_A_ROLE,
    POWER_CUT_OF_ALL,
    CRASH_IN_MID_WRITE,
    PAUSE,
    LINK_RESET,
    ONE_WAY_CUT,
    TWO_WAY_CUT,
    CUT_FROM_A_ROLE,
    PARTITION,
    DELAYS,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_DISK,
    FAILED_SYNC,
    FAILED_READS,
    SLOW_DISK,
    FULL_DISK,
    CLOCK_JUMP
  }

  private static final int USUAL_DELAY_MILLIS = 2;

  private final Cluster cluster;
  private final SimNetwork network;
  private final Trace trace;
  private final Dice dice;
  private final List<Kind> kinds = new ArrayList<>();
  private final List<NodeSpec> withDisks = new ArrayList<>();
  private final List<NodeSpec> unlucky = new ArrayList<>();
  private final Map<NodeSpec, List<SimDisk>> backups = new HashMap<>();
  private final List<Runnable> undoings = new ArrayList<>();
  private final int gapMillis;
  private final int longestMillis;
  private boolean active;
  private boolean mayHideRot;

  Faults(Cluster cluster, Trace trace, Dice dice) {
    this.cluster = cluster;
    this.trace = trace;
    this.dice = dice;
    network = cluster.world.network();
    Arrays.stream(Kind.values()).filter(_ -> !dice.oneIn(3)).forEach(kinds::add);
    kinds.add(Kind.KILL);
    kinds.add(Kind.CRASH_IN_MID_WRITE);
    withDisks.addAll(cluster.all(Role.LOG));
    withDisks.addAll(cluster.all(Role.MATCHER));
    withDisks.addAll(cluster.all(Role.STORE));
    // A few seeds have faults that are far apart, and outlast the planner's patience.
    gapMillis = dice.oneIn(12) ? 15_000 : dice.of(400, 1000, 2000, 5000);
    longestMillis = Math.max(8000, 5 * gapMillis);
    cluster.world.after(0, this::strikeAgain);
  }

  /** Call it only when every copy is whole and durable, since other disks may now be lost. */
  void begin() {
    active = true;
    if (!mayHideRot) {
      unlucky.clear();
      unlucky.add(dice.any(cluster.all(Role.LOG)));
      unlucky.add(dice.any(cluster.all(Role.MATCHER)));
      if (cluster.offering == Offering.STORE) {
        unlucky.add(dice.any(cluster.all(Role.STORE)));
      }
    }
    unlucky.forEach(this::backUp);
  }

  /** Lets every matcher lose its disk, after which some results may be gone for good. */
  void beginDisaster() {
    begin();
    kinds.addAll(List.of(Kind.EMPTY_DISK, Kind.OLD_DISK, Kind.OLD_DISK, Kind.CORRUPT_DISK));
    unlucky.addAll(cluster.all(Role.MATCHER));
    unlucky.forEach(this::backUp);
  }

  /** Undoes all that can be undone. */
  void end() {
    active = false;
    undoings.forEach(Runnable::run);
    undoings.clear();
  }

  /** How long a storm may last at this pace of faults. */
  int longestStormMillis() {
    return Math.max(25_000, 8 * gapMillis);
  }

  boolean isActive() {
    return active;
  }

  /** Kills a node or cuts its power, and starts it again later. */
  void crash(NodeSpec node) {
    crash(node, dice.oneIn(2));
  }

  private void strikeAgain() {
    if (active) {
      strike(dice.any(kinds));
      if (cluster.offering == Offering.STORE && dice.oneIn(12)) {
        loseHolders();
      }
      if (dice.oneIn(4)) {
        backUp(dice.any(unlucky));
      }
    }
    cluster.world.after(dice.below(gapMillis), this::strikeAgain);
  }

  /** Spoils the disks of all the holders of some group at once. */
  private void loseHolders() {
    Plan plan = cluster.gateway(cluster.all(Role.GATEWAY).getFirst()).view().plan();
    if (plan.groups().isEmpty()) {
      return;
    }
    Group group = dice.any(List.copyOf(plan.groups().values()));
    trace.note("fault: disks of all holders", group);
    for (NodeSpec node : group.matchers().stream().map(cluster::named).toList()) {
      SimDisk next =
          backups.containsKey(node) && dice.oneIn(2)
              ? dice.any(backups.get(node)).copy()
              : new SimDisk();
      backUp(node);
      replaceDisk(node, next);
    }
  }

  private void strike(Kind kind) {
    NodeSpec node =
        switch (kind) {
          case EMPTY_DISK, OLD_DISK, CORRUPT_DISK, FAILED_SYNC -> dice.any(unlucky);
          case CRASH_IN_MID_WRITE, SLOW_DISK, FULL_DISK -> dice.any(withDisks);
          case FAILED_READS ->
              dice.any(withDisks.stream().filter(each -> each.role() != Role.LOG).toList());
          case CUT_FROM_A_ROLE ->
              dice.any(
                  cluster.all(
                      dice.any(
                          cluster.all().stream()
                              .map(NodeSpec::role)
                              .distinct()
                              .sorted()
                              .toList())));
          default -> dice.any(dice.oneIn(2) ? withDisks : cluster.all());
        };
    SimNode machine = cluster.machine(node);
    trace.note("fault: " + kind, node.name());
    switch (kind) {
      case KILL -> crash(node, false);
      case POWER_CUT -> crash(node, true);
      case POWER_CUT_OF_A_ROLE -> cluster.all(node.role()).forEach(each -> crash(each, true));
      case POWER_CUT_OF_ALL -> cluster.all().forEach(each -> crash(each, true));
      case CRASH_IN_MID_WRITE -> crashInMidWrite(node, machine.disk());
      case PAUSE -> {
        machine.setPaused(true);
        undoLater("wake " + node.name(), () -> machine.setPaused(false));
      }
      case LINK_RESET -> network.resetLinks(node.address());
      case ONE_WAY_CUT -> cutOneWay(List.of(node));
      case TWO_WAY_CUT -> cut(List.of(node), some(cluster.all()), true);
      case CUT_FROM_A_ROLE -> cut(List.of(node), cluster.all(dice.any(cluster.all()).role()), true);
      case PARTITION -> {
        List<NodeSpec> side = dice.oneIn(2) ? List.of(node) : some(cluster.all());
        cut(side, cluster.all().stream().filter(each -> !side.contains(each)).toList(), true);
      }
      case DELAYS -> {
        network.setSlowestMillis(dice.of(20, 100, 400));
        undoLater("end the delays", () -> network.setSlowestMillis(USUAL_DELAY_MILLIS));
      }
      case EMPTY_DISK -> replaceDisk(node, new SimDisk());
      case OLD_DISK -> replaceDisk(node, dice.any(backups.get(node)).copy());
      case CORRUPT_DISK -> corrupt(node);
      case FAILED_SYNC -> failSync(machine.disk());
      case FAILED_READS ->
          (dice.oneIn(2) ? cluster.all(node.role()) : List.of(node)).forEach(this::failReads);
      case SLOW_DISK -> slow(node, machine.disk());
      case FULL_DISK ->
          (dice.oneIn(4) ? cluster.all(node.role()) : List.of(node)).forEach(this::fill);
      case CLOCK_JUMP ->
          machine.jumpWallClock((long) dice.of(-1, 1) * dice.of(300, 9000, 86_400_000));
    }
  }

  private void crash(NodeSpec node, boolean cutsPower) {
    if (cutsPower) {
      cluster.machine(node).disk().setLosesOutOfOrder(dice.oneIn(2));
      cluster.machine(node).cutPower();
    } else {
      cluster.machine(node).kill();
    }
    undoLater("start " + node.name(), () -> cluster.start(node));
  }

  private void crashInMidWrite(NodeSpec node, SimDisk disk) {
    disk.crashAfter(
        dice.anyScale(200),
        () -> {
          trace.note("crashes in mid-write", node.name());
          crash(node);
        });
    undoings.add(() -> disk.crashAfter(0, null));
  }

  private void cutOneWay(List<NodeSpec> node) {
    List<NodeSpec> others = some(cluster.all());
    boolean deaf = dice.oneIn(2);
    cut(deaf ? others : node, deaf ? node : others, false);
  }

  private void cut(List<NodeSpec> from, List<NodeSpec> to, boolean bothWays) {
    List<Runnable> heals = new ArrayList<>();
    for (NodeSpec a : from) {
      for (NodeSpec b : to) {
        if (!a.equals(b)) {
          heals.add(cutOneWay(a.address(), b.address()));
          heals.add(bothWays ? cutOneWay(b.address(), a.address()) : () -> {});
        }
      }
    }
    String what = names(from) + (bothWays ? " <-> " : " -> ") + names(to);
    trace.note("cut", what);
    undoLater("heal " + what, () -> heals.forEach(Runnable::run));
  }

  private Runnable cutOneWay(Address from, Address to) {
    network.cutOneWay(from, to);
    return () -> network.healOneWay(from, to);
  }

  private void backUp(NodeSpec node) {
    backups.computeIfAbsent(node, _ -> new ArrayList<>()).add(cluster.machine(node).disk().copy());
  }

  private void replaceDisk(NodeSpec node, SimDisk disk) {
    crash(node);
    disk.setCapacityBytes(cluster.diskBytes(node));
    cluster.machine(node).replaceDisk(disk);
  }

  /** Rot may lie unseen until the bytes are read, so from now on no other disk may be lost. */
  private void corrupt(NodeSpec node) {
    cluster.hasSpoiltStoreFiles |= node.role() == Role.STORE;
    mayHideRot = true;
    SimDisk disk = cluster.machine(node).disk();
    for (String name : some(disk.list())) {
      int size = (int) disk.open(name).size();
      if (size > 0) {
        disk.flipBit(name, dice.below(size), dice.below(Byte.SIZE));
      }
    }
    if (dice.oneIn(2)) {
      crash(node);
    }
  }

  /** It changes no byte, so it may strike every holder at once. A restart ends it. */
  private void failReads(NodeSpec node) {
    SimDisk disk = cluster.machine(node).disk();
    boolean isStore = node.role() == Role.STORE;
    if (isStore
        ? cluster.status(node).ready()
        : cluster.status(node).figures().containsKey("bodies")) {
      disk.failReads(isStore ? "" : dice.any(List.of("", "bodies", "checkpoint")));
      undoLater("mend the reads of " + node.name(), () -> disk.failReads(null));
    }
  }

  private void failSync(SimDisk disk) {
    disk.failNextSync("");
    undoings.add(() -> disk.failNextSync(null));
  }

  private void slow(NodeSpec node, SimDisk disk) {
    int millis = dice.of(30, 200, 1000);
    disk.setSlowestMillis(millis);
    cluster.log.consensus().setSlow(node.address(), millis >= 200);
    undoLater(
        "speed up the disk of " + node.name(),
        () -> {
          disk.setSlowestMillis(1);
          cluster.log.consensus().setSlow(node.address(), false);
        });
  }

  private void fill(NodeSpec node) {
    SimDisk disk = cluster.machine(node).disk();
    long whole = cluster.diskBytes(node);
    disk.setCapacityBytes(
        Math.min(whole, dice.oneIn(3) ? 0 : disk.usedBytes() + dice.anyScale(100_000)));
    undoLater("make room on " + node.name(), () -> disk.setCapacityBytes(whole));
  }

  private void undoLater(String what, Runnable undo) {
    Runnable noted =
        () -> {
          trace.note("undo", what);
          undo.run();
        };
    undoings.add(noted);
    cluster.world.after(
        dice.oneIn(4) ? dice.below(longestMillis) : dice.anyScale(longestMillis / 2),
        () -> {
          if (undoings.remove(noted)) {
            noted.run();
          }
        });
  }

  private <T> List<T> some(List<T> items) {
    return items.stream().filter(_ -> dice.oneIn(3)).toList();
  }

  private static List<String> names(List<NodeSpec> nodes) {
    return nodes.stream().map(NodeSpec::name).toList();
  }
}
