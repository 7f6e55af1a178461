package org.nearwatch.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.reflect.Field;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.apache.ratis.util.TimeoutExecutor;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's sender of entries from a leader to one follower, with several faults of 3.3.0 mended.
 * Most concern where to send from, which in Raft is only a guess: the follower checks every
 * request.
 */
final class Sender extends GrpcLogAppender {
  /** More than a deposed leader can have added: 64 proposals, and in 0.1.0 a note for each. */
  private static final long STEP_BACK = 256;

  private static final Field STREAM =
      RatisInternals.field(GrpcLogAppender.class, "appendLogRequestObserver");

  /**
   * Ratis's gRPC transport, with this sender and a {@link Receiver}. Ratis makes it by its name.
   */
  static final class Transport implements RpcType {
    /** The parameter that holds the run's {@link Syncs}. */
    static final String SYNCS = Syncs.class.getName();

    static final String COMMITS = Commits.class.getName();

    @Override
    public String name() {
      return Transport.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      Syncs syncs = parameters.getNonNull(SYNCS, Syncs.class);
      Commits commits = parameters.getNonNull(COMMITS, Commits.class);
      return new GrpcFactory(parameters) {
        @Override
        public GrpcServices newRaftServerRpc(RaftServer server) {
          return super.newRaftServerRpc(Receiver.before(server, syncs, commits));
        }

        @Override
        public LogAppender newLogAppender(
            RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
          RatisInternals.set(follower, "nextIndex", new NextIndex(follower.getNextIndex()));
          return new Sender(server, Shortcuts.withoutRecounts(leader, server, follower), follower);
        }
      };
    }
  }

  /**
   * A late answer may move a follower's next index past a request that is just being made. Ratis
   * then fails an assertion, which ends the sender and forgets what the follower has acknowledged.
   */
  private static final class NextIndex extends RaftLogIndex {
    NextIndex(long index) {
      super("nextIndex", index);
    }

    @Override
    public boolean updateIncreasingly(long index, Consumer<Object> log) {
      return updateToMax(index, log);
    }
  }

  /** Well within a follower's time-out, since each notice stands in for a heartbeat. */
  private static final long COPY_NOTICE_MILLIS = 50;

  private final Syncs syncs;
  private final Flight flight;

  // For the sender's own thread.
  private Timestamp noticedAt = Timestamp.currentTime().addTimeMs(-COPY_NOTICE_MILLIS);

  Sender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    Flight requests = new Flight(Sender::nowMillis);
    super(server, telling(requests, leader), follower);
    flight = requests;
    syncs = (Syncs) server.getStateMachine().data();
    var deadlines = new Deadlines(TimeoutExecutor.getInstance(), Sender::nowMillis);
    RatisInternals.set(GrpcLogAppender.class, this, "scheduler", deadlines);
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  /** Ratis shows the leader each answer, once it has acted on it. */
  private static LeaderState telling(Flight flight, LeaderState leader) {
    return RatisInternals.wrap(
        LeaderState.class,
        leader,
        (method, arguments, call) -> {
          if (method.equals("onAppendEntriesReply")
              && arguments[1] instanceof AppendEntriesReplyProto reply) {
            flight.answered(
                reply.getServerReply().getCallId(), reply.getResult() == AppendResult.SUCCESS);
          }
          return call.proceed();
        });
  }

  /**
   * Ratis reads the follower's next index twice here, and fails an assertion if an answer moves it
   * in between. That ends the sender, and a joining peer gets no other. So such a request is
   * skipped, and the next is sound.
   *
   * <p>Where it may send no entries, Ratis would send a heartbeat at each wake-up. This waits until
   * one is due.
   */
  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    long before = getFollower().getNextIndex();
    if (hasNoStream()) {
      flight.lost();
    }
    try {
      boolean withheld = heartbeat || withholdsEntries();
      var request = withheld ? null : super.newAppendEntriesRequest(callId, false);
      if (request == null && getHeartbeatWaitTimeMs() <= 0) {
        request = super.newAppendEntriesRequest(callId, /* heartbeat= */ true);
      }
      if (request != null && request.getEntriesCount() > 0) {
        flight.sent(callId, request.getEntriesCount(), getRaftLog().getLastCommittedIndex());
      }
      return request;
    } catch (IllegalStateException e) {
      if (getFollower().getNextIndex() == before) {
        throw e;
      }
      return null;
    }
  }

  private boolean hasNoStream() {
    try {
      return STREAM.get(this) == null;
    } catch (IllegalAccessException e) {
      throw RatisInternals.changed(e);
    }
  }

  /** While there are some, a heartbeat names no entry: it may overtake them, and be refused. */
  @Override
  public boolean hasPendingDataRequests() {
    return !flight.isEmpty();
  }

  /**
   * Ratis would also say yes whenever it has no stream, as to a follower that is away. With no
   * request due, the sender would then spin. See journal/bug-sender-spins.md.
   */
  @Override
  public boolean shouldSendAppendEntries() {
    return hasAppendEntries() || getHeartbeatWaitTimeMs() <= 0;
  }

  @Override
  public boolean hasAppendEntries() {
    return super.hasAppendEntries() && !withholdsEntries();
  }

  /**
   * A leader that still has a truncation to carry out would count itself for entries that it has
   * not synced. And for a follower that is away, Ratis would read and encode megabytes at each try.
   */
  private boolean withholdsEntries() {
    return syncs.isTruncating()
        || !flight.hasRoom(getFollower().getMatchIndex(), getRaftLog().getLastCommittedIndex())
        || getFollower().getLastRpcResponseTime().elapsedTimeMs() > Elections.PATIENCE_MILLIS;
  }

  /** Ratis would wake the sender at each answer and each commit too, with nothing to send. */
  @Override
  public void notifyLogAppender() {
    if (!getRaftLog().isOpened() || super.hasAppendEntries() || getHeartbeatWaitTimeMs() <= 0) {
      super.notifyLogAppender();
    }
  }

  /** Ratis would tell a follower to copy the feed thousands of times a second, until it has. */
  @Override
  public @Nullable TermIndex shouldNotifyToInstallSnapshot() {
    TermIndex first = super.shouldNotifyToInstallSnapshot();
    if (first != null) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(COPY_NOTICE_MILLIS - noticedAt.elapsedTimeMs()));
      noticedAt = Timestamp.currentTime();
    }
    return first;
  }

  /**
   * Where two logs differ, Ratis goes back by one entry a try, with a pause and up to 4 MB for
   * each. This goes back past all that can differ. The follower then takes the entries, or names
   * the first that it has not committed.
   */
  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    flight.refused();
    long next = super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    long least = Math.max(getRaftLog().getStartIndex(), getFollower().getMatchIndex()) + 1;
    boolean differs = replyNextIndex == requestFirstIndex - 1;
    return differs ? Math.min(next, Math.max(least, next - STEP_BACK)) : next;
  }
}
