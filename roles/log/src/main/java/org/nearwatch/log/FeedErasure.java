package org.nearwatch.log;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.cluster.LastingStates;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees to it that removed posts leave a log node's files, and says so if they cannot. */
final class FeedErasure {
  private static final Logger LOG = LoggerFactory.getLogger(FeedErasure.class);

  private static final long LOOK_MILLIS = 2000;

  /** The state in which old feed stays for a holder. The others are each a holder's absence. */
  private static final String HELD = "held";

  /** The feed through a position has been old since some time. */
  private record Due(long through, long sinceMillis) {}

  private final Env env;
  private final Erasure erasure;
  private final PresenceBoard board;
  private final Trimming trimming;
  private final FileAge running;
  private final LastingStates waits;
  private Plan plan = Plan.EMPTY;
  private long old;
  private @Nullable Due due;
  private boolean counting;
  private boolean sparesOverdue;

  FeedErasure(Env env, Erasure erasure, PresenceBoard board, Trimming trimming) {
    this.env = env;
    this.erasure = erasure;
    this.board = board;
    this.trimming = trimming;
    waits = new LastingStates(env, erasure, "erasure-");
    running = new FileAge(env.loop(), erasure);
  }

  /**
   * Gives the position through which the feed is to go, though an absent holder may want it. Call
   * it at each checkpoint of a ready node, in a cluster with a store.
   */
  long review(Ledger ledger) {
    if (due == null) {
      env.loop().every(LOOK_MILLIS, this::look);
    }
    plan = ledger.state().plan();
    old = ledger.ages().oldForErasure();
    if (due == null || ledger.ticks().start() >= due.through()) {
      due = new Due(old, env.loop().nowMillis());
    }
    return Math.min(old, needed());
  }

  /** After a long stop all the feed is old, and a holder that starts last must not lose it. */
  private long needed() {
    return trimming.neededDespite(
        holder ->
            board.current(holder) == null
                && waits.millis(absence(holder)) > erasure.rewriteMillis(),
        plan);
  }

  private static String absence(String node) {
    return "absent-" + Integer.toHexString(node.hashCode());
  }

  private void look() {
    Set<String> states = new HashSet<>(needed() < old ? Set.of(HELD) : Set.of());
    Stream.of(Role.MATCHER, Role.STORE)
        .flatMap(role -> plan.withRole(role).stream())
        .filter(each -> board.current(each.name()) == null)
        .forEach(each -> states.add(absence(each.name())));
    waits.review(states);
    ageSpares();
  }

  private void ageSpares() {
    long millis = counting ? 0 : running.takeDueMillis();
    if (millis > 0) {
      counting = true;
      env.loop()
          .offload(
              () -> {
                EntryFiles.ageDropped(env.disk(), millis, erasure.setAsideMillis());
                return FormerSegments.age(env.disk(), millis);
              },
              oldest -> {
                sparesOverdue = oldest >= erasure.setAsideMillis();
                counting = false;
              },
              cause -> {
                LOG.warn("cannot count the age of an outvoted feed: {}", cause.toString());
                counting = false;
              });
    }
  }

  /** {@code oldest} is the position after which the node has the feed. */
  void report(NodeStatus.Builder status, long oldest) {
    long dueMillis =
        due == null || oldest >= due.through() ? 0 : env.loop().nowMillis() - due.sinceMillis();
    boolean late =
        dueMillis > 0 && Math.max(dueMillis, waits.millis(HELD)) > erasure.rewriteMillis();
    status.figure(Signal.ERASURE_LATE, late ? 1 : 0);
    status.figure(Signal.SET_ASIDE_OVERDUE, sparesOverdue ? 1 : 0);
  }
}
