package org.nearwatch.matcher;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Step;
import org.nearwatch.testkit.SimDisk;

/**
 * A planner that waits for almost nothing, among nodes that crash. It drops copies whose successors
 * have not arrived, and splits groups in mid-move. Each round loses at most one disk. Run more
 * seeds with {@code -Dseeds=N}, or one with {@code -Dseed=N}.
 */
class TurmoilTest {
  private static final List<String> NODES = List.of("m1", "m2", "m3", "r1", "r2");

  /** The groups that were merged while a parent may have lacked a copy. */
  private final Set<Integer> hasty = new HashSet<>();

  private BackEnd cluster;
  private RandomGenerator random;

  static IntStream seeds() {
    Integer one = Integer.getInteger("seed");
    return one != null ? IntStream.of(one) : IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyCopyComesBackExact(int seed) {
    cluster = new BackEnd(seed, seed % 3 == 0 ? BackEnd.PATIENT : BackEnd.FORGETFUL);
    random = cluster.world.random().split();
    List<SimDisk> oldDisks = new ArrayList<>(List.of(new SimDisk()));
    String unlucky = any(BackEnd.MATCHERS);
    for (int round = 0; round < 4; round++) {
      BackEnd.MATCHERS.forEach(
          name -> cluster.node(name).disk().setSlowestMillis(1 + random.nextInt(60)));
      oldDisks.add(cluster.node(unlucky).disk().copy());
      if (random.nextBoolean()) {
        cluster.restartOn(unlucky, any(oldDisks).copy());
      }
      for (int step = 0; step < 12; step++) {
        if (random.nextBoolean()) {
          changePlan();
        } else {
          harm(any(NODES));
        }
        cluster.world.runFor(random.nextInt(1 << random.nextInt(11)));
      }
      NODES.forEach(this::revive);
      cluster.assertExact();
    }
  }

  private void harm(String name) {
    switch (random.nextInt(6)) {
      case 0 -> cluster.node(name).kill();
      case 1 -> cluster.node(name).cutPower();
      case 2 -> cluster.node(name).setPaused(true);
      case 3 -> cluster.world.network().resetLinks(BackEnd.address(name));
      default -> revive(name);
    }
  }

  private void revive(String name) {
    cluster.node(name).setPaused(false);
    if (!cluster.node(name).isRunning()) {
      cluster.start(name);
    }
  }

  private void changePlan() {
    Group group = any(List.copyOf(cluster.plan().groups().values()));
    List<Branch.Fork> twins = new ArrayList<>();
    findTwins(cluster.plan().lanes().getFirst(), twins);
    int choice = random.nextInt(3);
    if (choice == 0) {
      if (hasty.contains(group.id())) {
        awaitWhole();
      }
      cluster.split(group.id(), 2 + random.nextInt(2));
    } else if (choice == 1 && !twins.isEmpty()) {
      List<Integer> pair = any(twins).groups();
      if (pair.stream().anyMatch(hasty::contains) || random.nextBoolean()) {
        awaitWhole();
        cluster.merge(pair.get(0), pair.get(1));
      } else {
        hasty.add(cluster.merge(pair.get(0), pair.get(1)));
      }
    } else {
      String target =
          BackEnd.MATCHERS.stream()
              .filter(name -> group.holder(name) == null)
              .findAny()
              .orElseThrow();
      cluster.change(
          new Step.AddCopy(group.id(), target, "test"),
          new Step.DropCopy(group.id(), any(group.matchers()), true));
    }
  }

  /**
   * The one thing that a planner must wait for. The halves of a merge find each other by the merged
   * group's entry in the plan, so that must stay until they have.
   */
  private void awaitWhole() {
    NODES.forEach(this::revive);
    cluster.awaitCopies();
    hasty.clear();
  }

  /** Finds the sibling leaves that have the same holders. */
  private void findTwins(Branch branch, List<Branch.Fork> twins) {
    if (branch instanceof Branch.Fork fork) {
      List<Set<String>> holders =
          fork.groups().stream()
              .map(id -> Set.copyOf(cluster.plan().groups().get(id).matchers()))
              .toList();
      if (holders.size() == 2 && holders.get(0).equals(holders.get(1))) {
        twins.add(fork);
      }
      findTwins(fork.low(), twins);
      findTwins(fork.high(), twins);
    }
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
