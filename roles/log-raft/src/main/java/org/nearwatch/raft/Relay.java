package org.nearwatch.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.log.Consensus;
import org.nearwatch.log.LogHeap;
import org.nearwatch.log.LogPoint;

/**
 * What Ratis takes for its state machine. It holds no state: it carries committed entries from
 * Ratis's thread to the replica's loop, through a short queue that blocks Ratis when full. Its
 * "snapshot" is only the point through which the replica is durable.
 */
final class Relay extends BaseStateMachine {
  /** Keeps the loop busy while a node catches up, and bounds the unpacked entries in the heap. */
  private static final int QUEUE_ENTRIES = LogHeap.RELAYED_ENTRIES;

  /** One tick. */
  private static final long RETRY_MILLIS = 20;

  /** Ratis takes up a copy only if the leader that asked for it asks again. */
  private static final long TAKE_UP_MILLIS = 3000;

  private record Committed(LogPoint point, byte[] entry) {
    static Committed of(LogEntryProto stored, byte[] entry) {
      return new Committed(new LogPoint(stored.getTerm(), stored.getIndex()), entry);
    }
  }

  private final Loop loop;
  private final Consensus.Replica replica;
  private final PeerStore store;
  private final Peer peer;
  private final Runnable changed;
  private final Syncs syncs;
  private final BlockingQueue<Committed> queue = new ArrayBlockingQueue<>(QUEUE_ENTRIES);
  private volatile boolean detached;
  private volatile @Nullable String failure;
  private volatile long purgeIndex = RaftLog.INVALID_LOG_INDEX;
  private volatile long firstSnapshotIndex;
  private volatile long copiesMade;
  private volatile long copiesTakenUp;
  private volatile LogPoint applied = LogPoint.NONE;
  private boolean retrying;
  private boolean copying;

  /** {@code changed} runs on the loop when this peer's role or health may have changed. */
  Relay(Loop loop, Consensus.Replica replica, PeerStore store, Peer peer, Runnable changed) {
    this.loop = loop;
    this.replica = replica;
    this.store = store;
    this.peer = peer;
    this.changed = changed;
    syncs = new Syncs(store.ratisFiles(), cause -> fail("its disk failed: " + cause));
  }

  @Override
  public Syncs data() {
    return syncs;
  }

  /** The last entry that the replica has taken. For the loop. */
  LogPoint applied() {
    return applied;
  }

  /** Whether the replica has refused the entry that is next. For the loop. */
  boolean isHeldUp() {
    return retrying;
  }

  /** Whether the replica is copying another node's state, as the leader asked. For the loop. */
  boolean isCopying() {
    return copying;
  }

  /** Why the server must be restarted, if it must. */
  @Nullable String failure() {
    return failure;
  }

  /** The replica hears nothing more. For the loop. */
  void detach() {
    detached = true;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    reinitialize();
  }

  @Override
  public void pause() {
    if (syncs.isTruncating()) {
      // Ratis is about to empty its log's queue, truncation and all.
      fail("a fetch of the feed overtook a truncation of its log");
    }
    getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
    getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
    copiesTakenUp = copiesMade;
  }

  @Override
  public void reinitialize() {
    SnapshotInfo snapshot = getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
      firstSnapshotIndex = snapshot.getIndex();
    }
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    LogPoint point = store.released();
    return point.index() < 0
        ? null
        : new FileListSnapshotInfo(List.of(), point.term(), point.index());
  }

  /** Says how far the next purge goes, and whether that is further than the last. */
  boolean allowPurge(long index) {
    long before = purgeIndex;
    purgeIndex = Math.max(before, index);
    return index > before;
  }

  /** Ratis purges its log through the index that this gives, which must never fall. */
  @Override
  public long takeSnapshot() {
    long index = purgeIndex;
    return index >= firstSnapshotIndex && index <= getLastAppliedTermIndex().getIndex()
        ? index
        : RaftLog.INVALID_LOG_INDEX;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    if (entry.getIndex() > applied.index()) {
      enqueue(Committed.of(entry, Packing.entryOf(transaction)));
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private void enqueue(Committed committed) {
    try {
      while (!detached) {
        if (queue.offer(committed, RETRY_MILLIS, TimeUnit.MILLISECONDS)) {
          loop.execute(this::drain);
          break;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted with " + committed.point() + " in hand", e);
    }
  }

  /**
   * Offers the replica the committed entry that follows {@link #applied}, before Ratis brings it.
   * Says whether it was taken. For the loop.
   */
  boolean applyAhead(LogEntryProto entry) {
    return !detached && !retrying && apply(Committed.of(entry, Packing.entryOf(entry)));
  }

  private boolean apply(Committed next) {
    boolean taken = replica.apply(next.point(), next.entry());
    if (taken) {
      applied = next.point();
    }
    return taken;
  }

  private void drain() {
    for (int left = queue.size(); left > 0 && !detached && !retrying; left--) {
      Committed next = queue.element();
      if (next.point().index() <= applied.index() || apply(next)) {
        queue.remove();
      } else {
        retrying = true;
        loop.schedule(RETRY_MILLIS, this::retry);
      }
    }
  }

  private void retry() {
    retrying = false;
    drain();
  }

  /** The leader says this to a peer that it cannot serve from its log, and to every new peer. */
  @Override
  public CompletableFuture<@Nullable TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstInLeadersLog) {
    CompletableFuture<@Nullable TermIndex> copied = new CompletableFuture<>();
    long committed;
    try {
      committed = getServer().join().getDivision(getGroupId()).getRaftLog().getLastCommittedIndex();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    long first = firstInLeadersLog.getIndex();
    if (first == 0 || first <= committed) {
      copied.complete(null);
      return copied;
    }
    onLoop(
        () -> {
          copying = true;
          replica.reach(first - 1, point -> keep(point, copied));
        });
    return copied;
  }

  private void keep(LogPoint point, CompletableFuture<@Nullable TermIndex> copied) {
    if (detached) {
      return;
    }
    loop.offload(
        () -> {
          store.release(peer, point);
          return TermIndex.valueOf(point.term(), point.index());
        },
        reached -> {
          copying = false;
          long number = copiesTakenUp + 1;
          copiesMade = number;
          copied.complete(reached);
          loop.schedule(TAKE_UP_MILLIS, () -> checkTakenUp(number));
        },
        cause -> fail(cause.toString()));
  }

  private void checkTakenUp(long number) {
    if (copiesTakenUp < number) {
      fail("the leader changed while the feed was being fetched");
    }
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    syncs.membersRecorded(index);
  }

  @Override
  public void notifyLeaderReady() {
    onLoop(changed);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    onLoop(changed);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    fail("its log failed: " + cause);
  }

  private void fail(String reason) {
    failure = Objects.requireNonNullElse(failure, reason);
    onLoop(changed);
  }

  /** Runs a task on the loop, unless this has been detached by then. */
  void onLoop(Runnable task) {
    if (!detached) {
      loop.execute(
          () -> {
            if (!detached) {
              task.run();
            }
          });
    }
  }
}
