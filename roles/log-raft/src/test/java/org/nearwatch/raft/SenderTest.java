package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.feed.Outcome;
import org.nearwatch.log.Samples;

class SenderTest {
  @TempDir Path root;

  /** When the first half of this fails, Ratis has been mended and {@link Sender} can shrink. */
  @Test
  void anAnswerInMidRequestEndsRatissSenderAndNotOursWhichAlsoStepsBackAtOnce() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.pinLeader();
      for (int i = 0; i < 5; i++) {
        log.write(1);
      }
      LogAppender real = new Innards(log.host(leader)).sender((leader + 1) % 3);
      assertThat(real).isInstanceOf(Sender.class);
      var stock = new GrpcLogAppender(real.getServer(), real.getLeaderState(), restless(real));
      Sender ours = new Sender(real.getServer(), real.getLeaderState(), restless(real));

      assertThatThrownBy(() -> stock.newAppendEntriesRequest(0, false))
          .hasMessageContaining("but firstIndex");
      assertThat(ours.newAppendEntriesRequest(0, false)).isNull();
      real.getFollower().increaseNextIndex(1);
      assertThat(real.getFollower().getNextIndex()).as("overtaken by an answer").isGreaterThan(5);

      assertThat(ours.getNextIndexForInconsistency(1000, 999)).as("logs differ").isEqualTo(743);
      assertThat(ours.getNextIndexForInconsistency(100, 99)).as("near the start").isOne();
      assertThat(ours.getNextIndexForInconsistency(1000, 900)).as("a short log").isEqualTo(900);
      assertThat(ours.getNextIndexForInconsistency(743, 950)).as("committed").isEqualTo(950);
    }
  }

  /** Each repeat would be refused in its turn, and bring more. */
  @Test
  void afterARefusalNothingIsSentAgainWhileItIsStillOnItsWay() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.pinLeader();
      log.write(1);
      LogAppender real = new Innards(log.host(leader)).sender((leader + 1) % 3);
      AtomicLong clock = new AtomicLong();
      Sender ours = unconnected(real, follower(real, () -> 1, () -> Long.MAX_VALUE), clock::get);
      assertThat(sends(ours, 1)).isTrue();
      assertThat(sends(ours, 2)).as("without waiting").isTrue();

      answer(ours, 1, AppendResult.INCONSISTENCY);
      assertThat(sends(ours, 3)).isFalse();
      assertThat(ours.newAppendEntriesRequest(4, true)).isNull();
      assertThat(ours.hasPendingDataRequests()).isTrue();
      answer(ours, 2, AppendResult.INCONSISTENCY);
      assertThat(sends(ours, 5)).isTrue();
      assertThat(sends(ours, 6)).as("until one is taken").isFalse();
      answer(ours, 5, AppendResult.SUCCESS);
      assertThat(sends(ours, 7)).isTrue();
      assertThat(sends(ours, 8)).isTrue();

      answer(ours, 7, AppendResult.INCONSISTENCY);
      assertThat(sends(ours, 9)).isFalse();
      clock.addAndGet(Flight.PATIENCE_MILLIS);
      assertThat(sends(ours, 10)).as("an answer may never come").isTrue();
      assertThat(sends(ours, 11)).isFalse();
      RatisInternals.field(GrpcLogAppender.class, "appendLogRequestObserver").set(ours, null);
      assertThat(sends(ours, 12)).as("on a new stream").isTrue();
    }
  }

  /** A sender that believes it has a stream, and whose requests go nowhere. */
  private static Sender unconnected(LogAppender real, FollowerInfo follower, LongSupplier clock)
      throws ReflectiveOperationException {
    LeaderState leader =
        RatisInternals.wrap(
            LeaderState.class,
            real.getLeaderState(),
            (method, arguments, call) -> {
              if (method.equals("newAppendEntriesRequestProto")) {
                arguments[0] = real.getFollower();
              }
              return method.equals("onAppendEntriesReply") ? null : call.proceed();
            });
    Sender sender = new Sender(real.getServer(), leader, follower);
    RatisInternals.set(RatisInternals.get(sender, "flight"), "nowMillis", clock);
    Field stream = RatisInternals.field(GrpcLogAppender.class, "appendLogRequestObserver");
    stream.set(sender, stream.get(real));
    return sender;
  }

  private static boolean sends(Sender sender, long call) throws IOException {
    return sender.newAppendEntriesRequest(call, false) != null;
  }

  private static void answer(Sender sender, long call, AppendResult result) {
    if (result == AppendResult.INCONSISTENCY) {
      var _ = sender.getNextIndexForInconsistency(-1, 1);
    }
    var reply = AppendEntriesReplyProto.newBuilder().setResult(result);
    reply.getServerReplyBuilder().setCallId(call);
    sender.getLeaderState().onAppendEntriesReply(sender, reply.build());
  }

  /** Until a truncation is done, Ratis would take the leader's new entries for synced. */
  @Test
  void aLeaderWithATruncationStillToDoCommitsNothing() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(1);
      int leader = log.pinLeader();
      // So that no other node can take over, and commit the post in its turn.
      log.stop((leader + 2) % 3);
      LogAppender sender = new Innards(log.host(leader)).sender((leader + 1) % 3);
      var _ = sender.getServer().getStateMachine().data().truncate(Long.MAX_VALUE);

      assertThat(log.tryWrite(List.of(Samples.post("too soon"))))
          .extracting(Outcome::status)
          .containsExactly(Outcome.Status.UNKNOWN);
    }
  }

  /** Each turn of a sender's loop takes a call id, and a heartbeat is due every 50 ms. */
  @Test
  void theSenderToAFollowerThatIsAwayRestsBetweenHeartbeats() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.pinLeader();
      LogAppender sender = new Innards(log.host(leader)).sender((leader + 1) % 3);
      log.stop((leader + 1) % 3);
      log.write(1);
      LongSupplier silence = () -> sender.getFollower().getLastRpcResponseTime().elapsedTimeMs();
      log.await("entries to be withheld", () -> silence.getAsLong() > Elections.PATIENCE_MILLIS);

      long since = silence.getAsLong();
      long turns = sender.getCallId();
      log.await("a second to pass", () -> silence.getAsLong() > since + 1000);
      turns = sender.getCallId() - turns;

      assertThat(turns).isLessThan(silence.getAsLong() - since);
    }
  }

  @Test
  void followersHaveTheirChannelsOpenBeforeAnyElection() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      Peer other = Peer.founder(log.spec.nodes().get((leader + 2) % 3));
      Innards follower = new Innards(log.host((leader + 1) % 3));

      log.await("the channel", () -> follower.hasOpenHeartbeatChannel(other));
    }
  }

  /** A follower that has just been heard, and whose next index moves whenever it is read. */
  private static FollowerInfo restless(LogAppender sender) {
    AtomicLong next = new AtomicLong(1);
    return follower(sender, () -> next.addAndGet(2), () -> -1);
  }

  private static FollowerInfo follower(LogAppender sender, LongSupplier next, LongSupplier match) {
    return (FollowerInfo)
        Proxy.newProxyInstance(
            FollowerInfo.class.getClassLoader(),
            new Class<?>[] {FollowerInfo.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getNextIndex" -> next.getAsLong();
                  case "getMatchIndex" -> match.getAsLong();
                  default ->
                      method.getReturnType() == Timestamp.class
                          ? Timestamp.currentTime().addTimeMs(60_000)
                          : method.invoke(sender.getFollower(), arguments);
                });
  }
}
