package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static org.nearwatch.sim.Promise.HEALTHY_MEANS_FRESH;
import static org.nearwatch.sim.Promise.NOTHING_IS_KEPT_FOR_EVER;
import static org.nearwatch.sim.Promise.THE_CLUSTER_HEALS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.testkit.SimNode;

/** What the cluster owes once faults have stopped. The users' load goes on throughout. */
final class Recovery {
  static final long HEAL_MILLIS = 20_000;
  static final long FRESH_MILLIS = 2000;

  /** The time that it takes for all statuses, and the gateways' rosters, to be renewed. */
  private static final long NEWS_MILLIS = 1100;

  private static final long LOOK_MILLIS = 100;

  private final Cluster cluster;
  private final Feed feed;
  private final Readers readers;
  private final List<Watcher> watchers;
  private final Env auditors;

  Recovery(Cluster cluster, Feed feed, Readers readers, List<Watcher> watchers) {
    this.cluster = cluster;
    this.feed = feed;
    this.readers = readers;
    this.watchers = watchers;
    auditors = cluster.world.node(new Address("auditor", 1)).boot();
  }

  /** Waits until every gateway calls the cluster healthy, and every copy has its checkpoint. */
  void awaitHealth() {
    awaitHealthButFor(_ -> false);
  }

  /** The same, though some problems stay. */
  void awaitHealthButFor(Predicate<String> excused) {
    cluster.world.runFor(NEWS_MILLIS);
    await(THE_CLUSTER_HEALS, HEAL_MILLIS - NEWS_MILLIS, () -> ailments(excused));
  }

  boolean anyClockIsWrong() {
    return clockOffsets().anyMatch(millis -> millis != 0);
  }

  private LongStream clockOffsets() {
    return cluster.all().stream().map(cluster::machine).mapToLong(SimNode::clockOffsetMillis);
  }

  static boolean isOfAClock(String problem) {
    return problem.contains("its clock is over 1 s");
  }

  /** Every stream, and a read of every subscription at every gateway, reaches the feed's end. */
  void checkFresh() {
    checkFresh(cluster.all(Role.GATEWAY));
  }

  void checkFresh(List<NodeSpec> gateways) {
    long end = feed.end();
    Set<String> unread = new TreeSet<>();
    for (NodeSpec gateway : gateways) {
      for (Subscription subscription : feed.standing()) {
        String what = "no read of " + subscription + " at " + gateway.name();
        unread.add(what);
        readers.read(
            gateway,
            subscription,
            GatewayNode.NEWEST,
            outcome -> {
              HEALTHY_MEANS_FRESH.require(
                  !(outcome instanceof ReadOutcome.Unavailable), () -> what + ": " + outcome);
              unread.remove(what);
            });
      }
    }
    await(
        HEALTHY_MEANS_FRESH,
        FRESH_MILLIS,
        () ->
            Stream.concat(
                    unread.stream(),
                    watchers.stream()
                        .filter(watcher -> watcher.progress() < end)
                        .map(watcher -> "a stream is at " + watcher.progress() + " of " + end))
                .toList());
  }

  /** What is due for removal by the true time goes. */
  void checkExpiries() {
    awaitExpiries(0);
  }

  /** The same by the second slowest clock, if that is behind. */
  void checkExpiriesByTheClocks() {
    awaitExpiries(Math.min(0, clockOffsets().sorted().toArray()[1]));
  }

  private void awaitExpiries(long behind) {
    List<Listing> due = feed.due(cluster.world.wallMillis() + behind);
    await(
        HEALTHY_MEANS_FRESH,
        FRESH_MILLIS,
        () ->
            due.stream()
                .filter(post -> post.isLiveAt(feed.end()))
                .map(post -> "post " + post.position + " is still live")
                .toList());
  }

  /** Every log node can give all the feed that it says it has. */
  void auditLogs() {
    long end = feed.end();
    List<Auditor> all =
        cluster.log.addresses().stream().map(log -> new Auditor(auditors, log, feed)).toList();
    await(
        ACKNOWLEDGED_WRITES_SURVIVE,
        HEAL_MILLIS,
        () ->
            all.stream()
                .filter(auditor -> auditor.position() < end)
                .map(auditor -> "a log node gave " + auditor.position() + " of " + end)
                .toList());
    all.forEach(Auditor::close);
  }

  /** Every matcher lets go of the groups that it does not hold now, and every log of the feed. */
  void awaitTidiness() {
    long end = feed.end();
    Plan plan = feed.plan();
    await(NOTHING_IS_KEPT_FOR_EVER, HEAL_MILLIS, () -> leftovers(plan, end));
  }

  /** Leaves time for all groups that are not lost to come back, and for the others to be known. */
  void awaitLosses() {
    cluster.world.runFor(HEAL_MILLIS);
  }

  /** Whether some matcher has half of a merge, and not the other. */
  boolean hasStrandedHalf() {
    return cluster.all(Role.MATCHER).stream()
        .anyMatch(node -> cluster.status(node).figures().getOrDefault("copies_stranded", 0.0) > 0);
  }

  private List<String> untrimmed(long end) {
    List<String> found = new ArrayList<>();
    for (NodeSpec log : cluster.all(Role.LOG)) {
      if (cluster.log.node(log).oldestPosition() < end) {
        found.add(log.name() + " keeps the feed from before " + end);
      }
    }
    return found;
  }

  private List<String> leftovers(Plan plan, long end) {
    List<String> found = untrimmed(end);
    for (NodeSpec node : found.isEmpty() ? cluster.all(Role.MATCHER) : List.<NodeSpec>of()) {
      for (int id : cluster.status(node).liveGroups()) {
        if (id < plan.nextGroupId() && !holds(node, plan, id) && !holds(node, feed.plan(), id)) {
          found.add(node.name() + " keeps group " + id);
        }
      }
    }
    return found;
  }

  private static boolean holds(NodeSpec matcher, Plan plan, int id) {
    return plan.groups().containsKey(id) && plan.groups().get(id).holder(matcher.name()) != null;
  }

  private List<String> ailments(Predicate<String> excused) {
    List<String> found = new ArrayList<>();
    for (NodeSpec node : cluster.all(Role.GATEWAY)) {
      found.addAll(cluster.gateway(node).view().problems());
    }
    found.removeIf(excused);
    if (!found.isEmpty()) {
      return found;
    }
    for (NodeSpec node : cluster.all(Role.MATCHER)) {
      Map<String, Double> figures = cluster.status(node).figures();
      if (figures.getOrDefault("copies_lacking", 1.0) > 0
          || figures.get("copies_durable") < figures.get("copies")) {
        found.add(node.name() + " has copies that are not durable");
      }
    }
    return found;
  }

  void await(Promise promise, long limitMillis, Supplier<List<String>> obstacles) {
    for (long waited = 0; !obstacles.get().isEmpty(); waited += LOOK_MILLIS) {
      promise.require(
          waited < limitMillis,
          () -> "after " + limitMillis + " ms, " + obstacles.get() + describe());
      cluster.world.runFor(LOOK_MILLIS);
    }
  }

  private String describe() {
    StringBuilder text = new StringBuilder("\nthe feed ends at " + feed.end());
    feed.plan().groups().values().forEach(group -> text.append('\n').append(group));
    for (NodeSpec node : cluster.all()) {
      NodeStatus status = cluster.status(node);
      text.append(
          "\n%s: ready %b at %d, durable at %d, live %s, %s"
              .formatted(
                  node.name(),
                  status.ready(),
                  status.position(),
                  status.durablePosition(),
                  Arrays.toString(status.liveGroups()),
                  status.figures()));
    }
    return text.toString();
  }
}
