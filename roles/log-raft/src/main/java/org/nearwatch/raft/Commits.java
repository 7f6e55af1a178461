package org.nearwatch.raft;

import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.nearwatch.log.LogPoint;

/**
 * Lets a follower commit what another node is heard to have applied. An answer to a write waits for
 * a follower, so a commit cannot wait for the next entry to carry it. The nodes exchange a digest
 * after each entry anyway, and a heartbeat with the same news would double Ratis's messages. See
 * journal/log-cost.md.
 */
final class Commits {
  /*
   * A node applies only what is committed. An entry of the same term with no higher index was made
   * by the same leader before it, so that entry is committed too, and so is all that precedes it in
   * any log that holds it. Such an entry is never truncated.
   */

  private record Server(RaftServer.Division division, Object state, Method wakeApplier) {}

  /** A follower that keeps up is sent only a few entries before it hears of the first's commit. */
  private static final int RECENT_ENTRIES = 8;

  /** Beside a larger entry a wake-up is nothing, and it may have to be unpacked. */
  private static final int SMALL_BYTES = 256 << 10;

  private final AtomicReferenceArray<@Nullable LogEntryProto> recent =
      new AtomicReferenceArray<>(RECENT_ENTRIES);
  private final Relay relay;
  private final Syncs syncs;
  private final AtomicReference<LogPoint> heard = new AtomicReference<>(LogPoint.NONE);
  private volatile @Nullable Server server;

  Commits(Relay relay) {
    this.relay = relay;
    syncs = relay.data();
  }

  /** Ratis needs this object for its transport before it has a server to give. */
  void attach(RaftServer.Division division) {
    Object state = RatisInternals.get(division, "state");
    Method wakeApplier = RatisInternals.method(state.getClass(), "notifyStateMachineUpdater");
    server = new Server(division, state, wakeApplier);
  }

  /** Takes an entry that a leader has sent, whether or not the log will have it. */
  void remember(LogEntryProto entry) {
    if (entry.hasStateMachineLogEntry() && entry.getSerializedSize() <= SMALL_BYTES) {
      recent.set(Math.floorMod(entry.getIndex(), RECENT_ENTRIES), entry);
    }
  }

  /** For the loop. */
  void hear(LogPoint applied) {
    heard.accumulateAndGet(applied, LogPoint::max);
    Server ratis = server;
    if (ratis != null && commit(ratis)) {
      relay.onLoop(() -> applyRecent(ratis));
    }
  }

  /**
   * Every answer to a write waits for this, so the loop does not send for entries that are at hand.
   * Ratis's applier finds them committed when it next looks, and passes over them.
   */
  private void applyRecent(Server ratis) {
    RaftLog log = ratis.division().getRaftLog();
    long committed = log.getLastCommittedIndex();
    for (long index = relay.applied().index() + 1; index <= committed; index++) {
      LogEntryProto entry = recent.get(Math.floorMod(index, RECENT_ENTRIES));
      if (entry == null
          || !TermIndex.valueOf(entry).equals(entryAt(log, index))
          || !relay.applyAhead(entry)) {
        wakeApplier(ratis);
        return;
      }
    }
  }

  /** Call it, on any thread, whenever more is synced: the news may come before the entry. */
  void advance() {
    Server ratis = server;
    if (ratis != null && commit(ratis)) {
      wakeApplier(ratis);
    }
  }

  /** Says whether more is committed now. */
  private boolean commit(Server ratis) {
    LogPoint committed = heard.get();
    RaftLog log = ratis.division().getRaftLog();
    long index = Math.min(committed.index(), syncs.syncedIndex());
    if (index <= log.getLastCommittedIndex() || ratis.division().getInfo().isLeader()) {
      return false;
    }
    TermIndex own = entryAt(log, index);
    // Asked again, since the entry that was synced at that index may have been replaced meanwhile.
    return own != null
        && own.getTerm() == committed.term()
        && index <= syncs.syncedIndex()
        && log.updateCommitIndex(index, committed.term(), /* isLeader= */ false);
  }

  /** Null too if the log has closed. */
  private static @Nullable TermIndex entryAt(RaftLog log, long index) {
    try {
      return log.getTermIndex(index);
    } catch (IllegalStateException e) {
      if (!RatisThreads.metClosedLog(e)) {
        throw e;
      }
      return null;
    }
  }

  private static void wakeApplier(Server ratis) {
    try {
      ratis.wakeApplier().invoke(ratis.state());
    } catch (ReflectiveOperationException e) {
      throw RatisInternals.changed(e);
    }
  }
}
