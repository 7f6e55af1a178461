package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.nearwatch.log.LogPoint;

/** A real follower, whose syncs stall, gets entries on connections that are reset. */
@Execution(ExecutionMode.CONCURRENT)
class FollowerPromiseTest {
  private static final long TERM = 1000;

  @TempDir Path root;
  private RealLog log;
  private Innards innards;
  private int follower;
  private LogPoint start;

  @BeforeEach
  void leaveOneFollower() throws Exception {
    log = new RealLog(root);
    log.start(0, 1, 2);
    int leader = log.awaitReady(0, 1, 2);
    follower = (leader + 1) % 3;
    log.stop((leader + 2) % 3);
    log.stop(leader);
    innards = new Innards(log.host(follower));
    try (PlayedLeader first = connect(TERM)) {
      // In a term of its own, the follower no longer takes what it may still have had on the way.
      first.append(LogPoint.NONE, 0);
      LogPoint end = innards.end();
      assertSuccess(first.append(end, 1), end.index() + 1);
      start = innards.end();
    }
  }

  @AfterEach
  void stop() throws Exception {
    log.close();
  }

  @Test
  void trapEntriesThatAreResentAreAnsweredOnlyOnceSynced() throws Exception {
    try (PlayedLeader again = connect(TERM)) {
      CompletableFuture<AppendEntriesReplyProto> resent;
      try (HeldSyncs syncs = new HeldSyncs(innards)) {
        sendAndReset(syncs, start, 3);
        resent = again.append(start, 3);
        assertThat(resent).isNotDone();
      }
      assertSuccess(resent, start.index() + 3);
    }
  }

  @Test
  void trapAResendThatIsLongerIsStoredWhole() throws Exception {
    try (PlayedLeader again = connect(TERM)) {
      CompletableFuture<AppendEntriesReplyProto> resent;
      try (HeldSyncs syncs = new HeldSyncs(innards)) {
        sendAndReset(syncs, start, 3);
        resent = again.append(start, 8);
        assertThat(innards.end()).isEqualTo(new LogPoint(TERM, start.index() + 8));
        allowOne(syncs);
        again.append(start, 0);
        assertThat(resent).isNotDone();
      }
      assertSuccess(resent, start.index() + 8);
    }
  }

  @Test
  void trapEntriesThatReplaceSyncedOnesAreAnsweredOnlyOnceSyncedThemselves() throws Exception {
    try (PlayedLeader deposed = connect(TERM);
        PlayedLeader next = connect(TERM + 1)) {
      assertSuccess(deposed.append(start, 10), start.index() + 10);
      CompletableFuture<AppendEntriesReplyProto> late;
      List<CompletableFuture<AppendEntriesReplyProto>> replacing;
      try (HeldSyncs syncs = new HeldSyncs(innards)) {
        late = deposed.append(innards.end(), 1);
        log.await("a sync", syncs::isHolding);
        replacing =
            List.of(next.append(start, 2), next.append(start, 2), next.append(innards.end(), 10));
        allowOne(syncs);
        next.append(start, 0);
        assertThat(replacing).noneMatch(CompletableFuture::isDone);
      }
      assertSuccess(replacing.getFirst(), start.index() + 2);
      assertSuccess(replacing.getLast(), start.index() + 12);
      assertThat(late.join().getResult()).isEqualTo(AppendResult.NOT_LEADER);
    }
  }

  @Test
  void whatAnotherNodeHasAppliedIsCommittedOnceSyncedHere() throws Exception {
    try (PlayedLeader leader = connect(TERM)) {
      assertSuccess(leader.append(start, 2), start.index() + 2);
      assertThat(innards.hearApplied(pastStart(TERM, 1))).isEqualTo(start.index() + 1);
      CompletableFuture<AppendEntriesReplyProto> reply;
      try (var _ = new HeldSyncs(innards)) {
        reply = leader.append(innards.end(), 3);
        assertThat(innards.hearApplied(pastStart(TERM, 4))).isEqualTo(start.index() + 2);
      }
      assertSuccess(reply, start.index() + 5);
      assertThat(innards.committedIndex()).isEqualTo(start.index() + 4);
    }
  }

  @Test
  void trapADeposedLeadersEntriesAreNotCommittedForThoseThatReplaceThem() throws Exception {
    try (PlayedLeader deposed = connect(TERM);
        PlayedLeader next = connect(TERM + 1)) {
      assertSuccess(deposed.append(start, 10), start.index() + 10);
      long before = innards.committedIndex();
      assertThat(innards.hearApplied(pastStart(TERM + 1, 2))).isEqualTo(before);
      CompletableFuture<AppendEntriesReplyProto> replacing;
      try (var _ = new HeldSyncs(innards)) {
        replacing = next.append(start, 3);
        assertThat(innards.hearApplied(pastStart(TERM + 1, 2))).isEqualTo(before);
      }
      assertSuccess(replacing, start.index() + 3);
      assertThat(innards.committedIndex()).isEqualTo(start.index() + 2);
    }
  }

  private LogPoint pastStart(long term, int entries) {
    return new LogPoint(term, start.index() + entries);
  }

  private void sendAndReset(HeldSyncs syncs, LogPoint after, int count) {
    try (PlayedLeader lost = connect(TERM)) {
      var reply = lost.append(after, count);
      log.await("a sync", syncs::isHolding);
      assertThat(reply).isNotDone();
    }
  }

  private void allowOne(HeldSyncs syncs) {
    syncs.allowOne();
    log.await("the next sync", syncs::isHolding);
  }

  private PlayedLeader connect(long term) {
    List<Peer> peers = log.spec.nodes().stream().map(Peer::founder).toList();
    return new PlayedLeader(peers.get((follower + 1) % 3), peers.get(follower), term);
  }

  private static void assertSuccess(CompletableFuture<AppendEntriesReplyProto> reply, long index) {
    assertThat(reply.join().getResult()).isEqualTo(AppendResult.SUCCESS);
    assertThat(reply.join().getMatchIndex()).isEqualTo(index);
  }
}
