package org.nearwatch.raft;

import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.nearwatch.log.LogPoint;

/**
 * Lets a follower commit what another node is heard to have applied. An answer to a write waits for
 * a follower, so a commit cannot wait for the next entry to carry it. The nodes exchange a digest
 * after each entry anyway, and a heartbeat with the same news would double Ratis's messages. Any
 * thread may call. See journal/log-cost.md.
 */
final class Commits {
  /*
   * A node applies only what is committed. An entry of the same term with no higher index was made
   * by the same leader before it, so that entry is committed too, and so is all that precedes it in
   * any log that holds it. Such an entry is never truncated.
   */

  private record Server(RaftServer.Division division, Object state, Method wakeApplier) {}

  private final Syncs syncs;
  private final AtomicReference<LogPoint> heard = new AtomicReference<>(LogPoint.NONE);
  private volatile @Nullable Server server;

  Commits(Syncs syncs) {
    this.syncs = syncs;
  }

  /** Ratis needs this object for its transport before it has a server to give. */
  void attach(RaftServer.Division division) {
    Object state = Reach.get(division, "state");
    Method wakeApplier = Reach.method(state.getClass(), "notifyStateMachineUpdater");
    server = new Server(division, state, wakeApplier);
  }

  void hear(LogPoint applied) {
    heard.accumulateAndGet(applied, LogPoint::max);
    advance();
  }

  /** Call it whenever more is synced: the news may come before the entry. */
  void advance() {
    Server ratis = server;
    if (ratis == null) {
      return;
    }
    LogPoint committed = heard.get();
    RaftLog log = ratis.division().getRaftLog();
    long index = Math.min(committed.index(), syncs.syncedIndex());
    if (index <= log.getLastCommittedIndex() || ratis.division().getInfo().isLeader()) {
      return;
    }
    try {
      TermIndex own = log.getTermIndex(index);
      // Asked again, since the entry that was synced at that index may have been replaced
      // meanwhile.
      if (own != null
          && own.getTerm() == committed.term()
          && index <= syncs.syncedIndex()
          && log.updateCommitIndex(index, committed.term(), /* isLeader= */ false)) {
        ratis.wakeApplier().invoke(ratis.state());
      }
    } catch (IllegalStateException e) {
      if (!RatisThreads.metClosedLog(e)) {
        throw e;
      }
    } catch (ReflectiveOperationException e) {
      throw Reach.changed(e);
    }
  }
}
