package org.nearwatch.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.nearwatch.log.LogHeap;

/**
 * Stands between the transport and a Ratis server, and keeps a follower's promise: a success leaves
 * only when the entries that it covers are on disk, and only in the term in which they came.
 */
final class Receiver implements RatisInternals.Around {
  /*
   * Ratis 3.3.0 breaks that promise in three ways, even with its composing of appends off:
   *
   * 1. It answers at once for entries that it has in memory, as when a leader resends them.
   * 2. After a truncation it answers for an entry as soon as it is written, if the index was once synced.
   * 3. It checks a request's term under its monitor, and appends outside. In between it could vote for
   *    a candidate that lacks those entries, or take a later leader's, which they would then cut off.
   *
   * A heartbeat's answer covers no entries, and that to a snapshot only what the replica has synced.
   */

  /**
   * At most half of the queue of Ratis's log. When that is full, an append waits with the log's
   * lock held, and the node's loop would wait behind it.
   */
  private static final int MOST_UNSYNCED_BYTES = LogHeap.UNSYNCED_BYTES;

  /** As long as a leader waits for an answer. A refusal has it open a new stream. */
  private static final long PATIENCE_MILLIS = 3000;

  private final RaftServer server;
  private final Syncs syncs;
  private final Newcomers newcomers;
  private final Object turn = new Object();
  private final Commits commits;
  private final Semaphore room = new Semaphore(MOST_UNSYNCED_BYTES);

  private Receiver(RaftServer server, Syncs syncs, Commits commits) {
    this.commits = commits;
    this.server = server;
    this.syncs = syncs;
    newcomers = new Newcomers(server);
  }

  /** The server as the transport must see it. */
  static RaftServer before(RaftServer server, Syncs syncs, Commits commits) {
    return RatisInternals.wrap(RaftServer.class, server, new Receiver(server, syncs, commits));
  }

  @Override
  public @Nullable Object take(String method, Object[] arguments, RatisInternals.Call call)
      throws Throwable {
    return switch (method) {
      case "appendEntriesAsync" -> append((AppendEntriesRequestProto) arguments[0]);
      case "requestVote" -> vote((RequestVoteRequestProto) arguments[0]);
      case "startLeaderElection", "installSnapshot" -> inTurn(call);
      default -> call.proceed();
    };
  }

  private @Nullable Object vote(RequestVoteRequestProto request) throws Throwable {
    syncs.awaitAttached();
    return request.getPreVote() ? newcomers.vote(request) : inTurn(() -> newcomers.vote(request));
  }

  private @Nullable Object inTurn(RatisInternals.Call call) throws Throwable {
    syncs.awaitAttached();
    synchronized (turn) {
      return call.proceed();
    }
  }

  private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto sent)
      throws IOException, InterruptedException {
    syncs.awaitAttached();
    AppendEntriesRequestProto request = newcomers.screen(sent);
    if (request.getEntriesCount() == 0) {
      return server.appendEntriesAsync(request);
    }
    DivisionInfo info = server.getDivision(RatisSettings.GROUP).getInfo();
    int bytes = request.getSerializedSize();
    if (!room.tryAcquire(bytes, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)) {
      throw new IOException("the disk has too many entries still to take");
    }
    request.getEntriesList().forEach(commits::remember);
    CompletableFuture<AppendEntriesReplyProto> reply;
    try {
      synchronized (turn) {
        reply = server.appendEntriesAsync(request);
      }
    } catch (IOException | RuntimeException e) {
      reply = CompletableFuture.failedFuture(e);
    }
    return reply
        .thenCompose(given -> onceSynced(given, request.getLeaderTerm(), info))
        .whenComplete((_, _) -> room.release(bytes));
  }

  private CompletableFuture<AppendEntriesReplyProto> onceSynced(
      AppendEntriesReplyProto reply, long leaderTerm, DivisionInfo info) {
    if (reply.getResult() != AppendResult.SUCCESS) {
      return CompletableFuture.completedFuture(reply);
    }
    return syncs
        .whenSynced(reply.getMatchIndex())
        .thenRun(commits::advance)
        .thenApply(_ -> info.getCurrentTerm())
        .thenApply(term -> term == leaderTerm ? reply : refusal(reply, term));
  }

  /** In a later term, what is synced at those indexes may be another leader's. */
  private static AppendEntriesReplyProto refusal(AppendEntriesReplyProto reply, long term) {
    var refusal = reply.toBuilder();
    refusal.getServerReplyBuilder().setSuccess(false);
    return refusal
        .setResult(AppendResult.NOT_LEADER)
        .setTerm(term)
        .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
        .build();
  }
}
