package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.GatewayNode;

/** Users who read one result at a time, by default or with a least position. */
final class Readers {
  /** Reads go to the newest this many subscriptions, of which some have ended. */
  private static final int RECENT = 50;

  private final Cluster cluster;
  private final Feed feed;
  private final Trace trace;
  private final Dice dice;
  private final List<Subscription> known;
  private boolean stopped;

  Readers(Cluster cluster, Feed feed, Trace trace, Dice dice, List<Subscription> known) {
    this.cluster = cluster;
    this.feed = feed;
    this.trace = trace;
    this.dice = dice;
    this.known = known;
    cluster.world.after(0, this::readMore);
  }

  static Subscription recent(List<Subscription> known, Dice dice) {
    int back = dice.oneIn(5) ? 0 : dice.below(Math.min(RECENT, known.size()));
    return known.get(known.size() - 1 - back);
  }

  private void readMore() {
    if (!known.isEmpty()) {
      long least = dice.oneIn(2) ? GatewayNode.NEWEST : Math.max(0, feed.shown() - dice.below(500));
      read(dice.any(cluster.all(Role.GATEWAY)), recent(known, dice), least, _ -> {});
    }
    cluster.world.after(dice.below(80), this::readMore);
  }

  /** Drops every later read, so that no waiting read tells a gateway of a lag. */
  void stop() {
    stopped = true;
  }

  /** Reads, checks the outcome, and passes it on. */
  void read(NodeSpec node, Subscription subscription, long least, Consumer<ReadOutcome> done) {
    if (stopped) {
      return;
    }
    long owed = least == GatewayNode.NEWEST ? feed.shown() : least;
    cluster.call(
        node,
        gateway ->
            gateway.read(
                subscription.key,
                least,
                outcome -> {
                  check(subscription, owed, outcome);
                  done.accept(outcome);
                }));
  }

  private void check(Subscription subscription, long owed, ReadOutcome outcome) {
    trace.count("read: " + outcome.getClass().getSimpleName());
    switch (outcome) {
      case ReadOutcome.Found(long position, byte[] subscribe, List<SharedPost> matches) -> {
        feed.show(position, owed);
        long[] order = matches.stream().mapToLong(SharedPost::position).toArray();
        feed.checkResult(RESULTS_ARE_EXACT, subscription, position, order);
        feed.checkBodies(matches);
        RESULTS_ARE_EXACT.require(
            Arrays.equals(subscribe, subscription.searchAt(position).record),
            () -> subscription + " has another search at " + position);
      }
      case ReadOutcome.Gone(long position) -> {
        feed.show(position, owed);
        feed.checkGone(subscription, position);
      }
      case ReadOutcome.Lost(long position) -> feed.checkLost(subscription, position);
      case ReadOutcome.Unavailable _ -> {}
    }
  }
}
