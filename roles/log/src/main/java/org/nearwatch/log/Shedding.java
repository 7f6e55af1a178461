package org.nearwatch.log;

import java.util.List;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Loop;

/**
 * Sends a log node's readers to the other nodes when those would serve them better. A node that
 * lags is not silent, so its readers would not leave by themselves.
 */
final class Shedding {
  /**
   * The leader sends each entry to two followers or more. With two readers as well, this rate would
   * take 80 of the 100 MB a second that a small machine carries.
   */
  static final long HEAVY_BYTES_A_SECOND = 20_000_000;

  /** A slow disk looks well between its waits. */
  static final long HOLD_MILLIS = 5000;

  /** As often as the consensus times its disk. */
  private static final long WATCH_MILLIS = 50;

  /** Fifty ticks, so that one large batch does not move the readers. */
  private static final long WEIGH_MILLIS = 1000;

  private final Loop loop;
  private final List<NodeSpec> others;
  private final PresenceBoard board;
  private final Consensus consensus;
  private final FeedServer readers;
  private long appliedBytes;
  private long weighedAtMillis;
  private long slowUntilMillis;
  private long heavyUntilMillis;

  Shedding(
      Loop loop,
      ClusterSpec spec,
      NodeSpec self,
      PresenceBoard board,
      Consensus consensus,
      FeedServer readers) {
    this.loop = loop;
    this.board = board;
    this.consensus = consensus;
    this.readers = readers;
    others = spec.withRole(Role.LOG).stream().filter(log -> !log.equals(self)).toList();
    weighedAtMillis = loop.nowMillis();
    slowUntilMillis = weighedAtMillis;
    heavyUntilMillis = weighedAtMillis;
    loop.every(WATCH_MILLIS, this::watch);
  }

  void applied(int entryBytes) {
    appliedBytes += entryBytes;
  }

  void report(NodeStatus.Builder status) {
    status.figure(Signal.FEED_SHEDDING_READERS, isShedding() ? 1 : 0);
  }

  private void watch() {
    long now = loop.nowMillis();
    if (now - weighedAtMillis >= WEIGH_MILLIS) {
      if (1000 * appliedBytes >= HEAVY_BYTES_A_SECOND * (now - weighedAtMillis)) {
        heavyUntilMillis = now + HOLD_MILLIS;
      }
      appliedBytes = 0;
      weighedAtMillis = now;
    }
    if (consensus.isSlow()) {
      slowUntilMillis = now + HOLD_MILLIS;
    }
    readers.setReluctant(isShedding());
    if (consensus.isBehind()) {
      readers.dismissReaders();
    }
  }

  private boolean isShedding() {
    long now = loop.nowMillis();
    if (consensus.leadingTerm() == 0) {
      return now < slowUntilMillis;
    }
    return now < heavyUntilMillis && others.stream().filter(this::serves).count() >= 2;
  }

  private boolean serves(NodeSpec log) {
    NodeStatus status = board.current(log.name());
    return status != null && status.ready() && status.get(Signal.FEED_SHEDDING_READERS) == 0;
  }
}
