package org.nearwatch.core.cluster;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;

/**
 * Says whether a node is back so fully that another of its role may be stopped. Confined to its
 * loop.
 *
 * <p>It does not ask that the cluster be healthy, which may take the very restarts that wait for
 * it. And nothing in the cluster waits for it, so nodes that are started together all become ready.
 *
 * <p>A node must once have had all its copies, and been within everyone's reach. After that, a copy
 * that is on its way is a move or a repair, and to hold that against the node would make every
 * matcher flap.
 */
public final class Readiness {
  private final Loop loop;
  private final RosterClient rosters;

  /** By then, a node that has been calling this one in vain since its start has said so. */
  private final long reachKnownAtMillis;

  private @Nullable NodeStatus own;
  private boolean returned;

  /** Make it once the node listens. */
  public Readiness(Env env, ClusterSpec cluster) {
    loop = env.loop();
    rosters = new RosterClient(env, cluster);
    reachKnownAtMillis = loop.nowMillis() + Link.SILENCE_MILLIS;
  }

  /** Takes each status that the node reports. */
  public void observe(NodeStatus status) {
    own = status;
    if (!returned && obstacle().isEmpty()) {
      returned = true;
      rosters.close();
    }
  }

  /** Why it is not ready, in words that anyone may read. */
  public Optional<String> obstacle() {
    if (own == null || !own.ready()) {
      return Optional.of("it has not caught up with the log");
    }
    if (!own.canStandIn()) {
      return Optional.of("it has a problem, which `nearwatch status` names");
    }
    if (returned) {
      return Optional.empty();
    }
    if (own.get(Signal.COPIES_AWAITED) > 0) {
      return Optional.of("some of its copies are not live yet");
    }
    Roster roster = rosters.roster();
    String name = own.node().name();
    if (loop.nowMillis() < reachKnownAtMillis || !rosters.isCurrent() || !roster.isUp(name)) {
      return Optional.of("it has yet to hear whether the other nodes reach it");
    }
    return roster.unreached().containsKey(name)
        ? Optional.of("some node cannot reach it")
        : Optional.empty();
  }
}
