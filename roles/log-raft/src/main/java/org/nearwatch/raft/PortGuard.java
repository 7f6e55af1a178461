package org.nearwatch.raft;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.nearwatch.log.LogPoint;

/**
 * Stands before Ratis's port, and turns away what Ratis would wrongly take: a candidate below the
 * floor or behind the {@link Fence}, a request meant for an earlier peer on this port, and all
 * client and admin calls.
 */
final class PortGuard implements ServerInterceptor {
  /** Follows elections. It is called on Ratis's threads, just before Ratis. */
  interface Listener {
    /** Has the last word on whether Ratis gets a request for a vote. */
    boolean admits(RequestVoteRequestProto request);

    /**
     * The leader of this term has closed or reset a stream of entries: it steps down, or has died.
     */
    void leaderHungUp(long term);
  }

  private final Peer self;
  private final Supplier<LogPoint> floor;
  private final Fence fence;
  private volatile @Nullable Listener listener;

  PortGuard(Peer self, Supplier<LogPoint> floor, Fence fence) {
    this.fence = fence;
    this.self = self;
    this.floor = floor;
  }

  void tell(Listener elections) {
    listener = elections;
  }

  /** Whether a call failed because a guard turned it away, and so has reached its port. */
  static boolean turnedAway(Throwable failure) {
    return Status.fromThrowable(failure).getCode() == Status.Code.FAILED_PRECONDITION;
  }

  boolean admits(Object request) {
    return switch (request) {
      case AppendEntriesRequestProto append -> isForSelf(append.getServerRequest());
      case InstallSnapshotRequestProto install -> isForSelf(install.getServerRequest());
      case StartLeaderElectionRequestProto handOver -> isForSelf(handOver.getServerRequest());
      case RequestVoteRequestProto vote -> {
        TermIndexProto end = vote.getCandidateLastEntry();
        Listener told = listener;
        yield isForSelf(vote.getServerRequest())
            && !new LogPoint(end.getTerm(), end.getIndex()).isBefore(floor.get())
            && passesFence(vote)
            && (told == null || told.admits(vote));
      }
      default -> false;
    };
  }

  private boolean passesFence(RequestVoteRequestProto vote) {
    String id = vote.getServerRequest().getRequestorId().toStringUtf8();
    return fence.admits(Peer.nameIn(id), vote.getCandidateTerm() + (vote.getPreVote() ? 1 : 0));
  }

  /** The fence may have been raised, and the old term reported, while Ratis had the request. */
  RequestVoteReplyProto onItsWayOut(RequestVoteRequestProto vote, RequestVoteReplyProto reply) {
    var checked = reply.toBuilder();
    if (!passesFence(vote)) {
      checked.getServerReplyBuilder().setSuccess(false);
    }
    return checked.build();
  }

  private boolean isForSelf(RaftRpcRequestProto request) {
    return request.getReplyId().equals(self.raftId().toByteString());
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    AtomicReference<RequestVoteRequestProto> ballot = new AtomicReference<>();
    ServerCall<Q, A> guarded =
        new SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked")
          public void sendMessage(A reply) {
            super.sendMessage(
                reply instanceof RequestVoteReplyProto vote
                    ? (A) onItsWayOut(Objects.requireNonNull(ballot.get()), vote)
                    : reply);
          }
        };
    return new SimpleForwardingServerCallListener<>(next.startCall(guarded, headers)) {
      private boolean refused;
      private long leaderTerm = -1;

      @Override
      public void onMessage(Q request) {
        if (!refused && admits(request)) {
          if (request instanceof AppendEntriesRequestProto append) {
            leaderTerm = append.getLeaderTerm();
          } else if (request instanceof RequestVoteRequestProto vote) {
            ballot.set(vote);
          }
          super.onMessage(request);
        } else if (!refused) {
          refused = true;
          call.close(Status.FAILED_PRECONDITION.withDescription("turned away"), new Metadata());
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          tellOfHangUp();
          super.onHalfClose();
        }
      }

      @Override
      public void onCancel() {
        if (!refused) {
          tellOfHangUp();
        }
        super.onCancel();
      }

      private void tellOfHangUp() {
        Listener told = listener;
        if (told != null && leaderTerm >= 0) {
          told.leaderHungUp(leaderTerm);
        }
      }
    };
  }
}
