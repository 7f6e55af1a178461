package org.nearwatch.raft;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.nearwatch.log.LogPoint;

/** One connection to a real follower's Raft port, as from a leader that commits nothing. */
final class PlayedLeader implements AutoCloseable {
  private final Map<Long, CompletableFuture<AppendEntriesReplyProto>> replies =
      new ConcurrentHashMap<>();
  private final Peer leader;
  private final Peer follower;
  private final long term;
  private final ManagedChannel channel;
  private final StreamObserver<AppendEntriesRequestProto> stream;

  PlayedLeader(Peer leader, Peer follower, long term) {
    this.leader = leader;
    this.follower = follower;
    this.term = term;
    channel = NettyChannelBuilder.forTarget(follower.toRaft().getAddress()).usePlaintext().build();
    stream = RaftServerProtocolServiceGrpc.newStub(channel).appendEntries(new Replies());
  }

  /** Sends so many entries of its term, and returns once the follower has dealt with them. */
  CompletableFuture<AppendEntriesReplyProto> append(LogPoint after, int count) {
    CompletableFuture<AppendEntriesReplyProto> reply = send(after, count);
    // A heartbeat is taken in its turn, but its answer waits for no other.
    for (int beat = 0; beat < 3; beat++) {
      send(after, 0).join();
    }
    return reply;
  }

  /** Begins the log of an empty peer with an entry that names these members. */
  void fill(List<Peer> members) {
    var request = AppendEntriesRequestProto.newBuilder();
    var entry = request.addEntriesBuilder().setTerm(term).getConfigurationEntryBuilder();
    members.forEach(member -> entry.addPeers(member.toRaft().getRaftPeerProto()));
    send(request).join();
  }

  /** Asks for a vote in its term, as a candidate whose log ends there. */
  boolean canvass(LogPoint end, boolean preVote) {
    var request = RequestVoteRequestProto.newBuilder().setCandidateTerm(term).setPreVote(preVote);
    request.getCandidateLastEntryBuilder().setTerm(end.term()).setIndex(end.index());
    address(request.getServerRequestBuilder());
    return RaftServerProtocolServiceGrpc.newBlockingStub(channel)
        .requestVote(request.build())
        .getServerReply()
        .getSuccess();
  }

  private void address(RaftRpcRequestProto.Builder request) {
    request
        .setRequestorId(leader.raftId().toByteString())
        .setReplyId(follower.raftId().toByteString())
        .getRaftGroupIdBuilder()
        .setId(RatisSettings.GROUP.toByteString());
  }

  private CompletableFuture<AppendEntriesReplyProto> send(LogPoint after, int count) {
    var request = AppendEntriesRequestProto.newBuilder();
    request.getPreviousLogBuilder().setTerm(after.term()).setIndex(after.index());
    for (int i = 1; i <= count; i++) {
      request
          .addEntriesBuilder()
          .setTerm(term)
          .setIndex(after.index() + i)
          .getMetadataEntryBuilder();
    }
    return send(request);
  }

  private CompletableFuture<AppendEntriesReplyProto> send(
      AppendEntriesRequestProto.Builder request) {
    long call = replies.size();
    address(request.setLeaderTerm(term).getServerRequestBuilder().setCallId(call));
    var reply = new CompletableFuture<AppendEntriesReplyProto>().orTimeout(90, TimeUnit.SECONDS);
    replies.put(call, reply);
    stream.onNext(request.build());
    return reply;
  }

  /** Resets the connection. */
  @Override
  public void close() {
    channel.shutdownNow();
  }

  private final class Replies implements StreamObserver<AppendEntriesReplyProto> {
    @Override
    public void onNext(AppendEntriesReplyProto reply) {
      replies.get(reply.getServerReply().getCallId()).complete(reply);
    }

    @Override
    public void onError(Throwable cause) {
      replies.values().forEach(reply -> reply.completeExceptionally(cause));
    }

    @Override
    public void onCompleted() {
      onError(new IllegalStateException("the follower hung up"));
    }
  }
}
