package org.nearwatch.raft;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;

/**
 * Lets an election succeed after a leader has died while it was adding a peer. Some nodes then have
 * the entry that adds it and some do not, and every one that is left may be needed for a majority.
 * Raft has a server vote whatever members it knows of. Ratis has it vote for no stranger, and not
 * at all until a leader has told it that it has joined.
 */
final class Newcomers {
  private final RaftServer server;
  private long votedTerm = -1;
  private ByteString votedFor = ByteString.EMPTY;

  Newcomers(RaftServer server) {
    this.server = server;
  }

  /**
   * A peer that is told before it has that entry would close itself when the leader falls silent.
   */
  AppendEntriesRequestProto screen(AppendEntriesRequestProto request) throws IOException {
    return knows(division(), server.getId())
        ? request
        : request.toBuilder().setInitializing(true).build();
  }

  /** Any thread may bring a pre-vote, but real votes must come one at a time. */
  RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    RaftServer.Division division = division();
    synchronized (division) {
      if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        if (!knows(division, server.getId())) {
          return request.getPreVote() ? encourage(request) : voteAndRest(division, request);
        }
        wake(division);
      }
    }
    return decide(division, request);
  }

  /**
   * A peer that does not know of its joining runs only for the vote. If it went on, it would stand
   * at the next silence, and Ratis closes a candidate that is no member.
   */
  @SuppressWarnings("unchecked")
  private RequestVoteReplyProto voteAndRest(
      RaftServer.Division division, RequestVoteRequestProto request) throws IOException {
    Object life = RatisInternals.get(division, "lifeCycle");
    var state = (AtomicReference<LifeCycle.State>) RatisInternals.get(life, "current");
    state.compareAndSet(LifeCycle.State.STARTING, LifeCycle.State.RUNNING);
    try {
      return decide(division, request);
    } finally {
      Object role = RatisInternals.get(division, "role");
      call(RatisInternals.method(role.getClass(), "shutdownFollowerState"), role);
      state.compareAndSet(LifeCycle.State.RUNNING, LifeCycle.State.STARTING);
    }
  }

  private RequestVoteReplyProto decide(
      RaftServer.Division division, RequestVoteRequestProto request) throws IOException {
    ByteString candidate = request.getServerRequest().getRequestorId();
    var asked = request.toBuilder();
    asked.getServerRequestBuilder().setRequestorId(standIn(division, candidate));
    var reply = server.requestVote(asked.build()).toBuilder();
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      // Ratis cannot tell a stand-in from the member, so it would vote for both.
      if (request.getCandidateTerm() > votedTerm) {
        votedTerm = request.getCandidateTerm();
        votedFor = candidate;
      }
      reply.getServerReplyBuilder().setSuccess(votedFor.equals(candidate));
    }
    reply.getServerReplyBuilder().setRequestorId(candidate);
    return reply.build();
  }

  /** A member under whose name a stranger can ask. The leader's would depose it too easily. */
  private ByteString standIn(RaftServer.Division division, ByteString candidate) {
    if (division.getInfo().isLeader() || knows(division, RaftPeerId.valueOf(candidate))) {
      return candidate;
    }
    return division.getRaftConf().getCurrentPeers().stream()
        .map(RaftPeer::getId)
        .filter(id -> !id.equals(server.getId()) && !id.equals(division.getInfo().getLeaderId()))
        .map(RaftPeerId::toByteString)
        .findFirst()
        .orElse(candidate);
  }

  /** A pre-vote binds nobody, so it needs no look at the log. */
  private static RequestVoteReplyProto encourage(RequestVoteRequestProto preVote) {
    var reply = RequestVoteReplyProto.newBuilder().setTerm(preVote.getCandidateTerm());
    reply
        .setLastEntry(preVote.getCandidateLastEntry())
        .getServerReplyBuilder()
        .setRequestorId(preVote.getServerRequest().getRequestorId())
        .setReplyId(preVote.getServerRequest().getReplyId())
        .setRaftGroupId(preVote.getServerRequest().getRaftGroupId())
        .setCallId(preVote.getServerRequest().getCallId())
        .setSuccess(true);
    return reply.build();
  }

  /** What Ratis does when a leader tells a peer that it has joined. */
  private static void wake(RaftServer.Division division) {
    LifeCycle life = (LifeCycle) RatisInternals.get(division, "lifeCycle");
    if (life.compareAndTransition(LifeCycle.State.STARTING, LifeCycle.State.RUNNING)) {
      Object role = RatisInternals.get(division, "role");
      Method start =
          RatisInternals.method(
              role.getClass(), "startFollowerState", division.getClass(), Object.class);
      call(start, role, division, "asked for a vote");
    }
  }

  private static void call(Method method, Object target, Object... arguments) {
    try {
      method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw RatisInternals.changed(e);
    }
  }

  private static boolean knows(RaftServer.Division division, RaftPeerId peer) {
    return division.getRaftConf().getPeer(peer) != null;
  }

  private RaftServer.Division division() throws IOException {
    return server.getDivision(RatisSettings.GROUP);
  }
}
