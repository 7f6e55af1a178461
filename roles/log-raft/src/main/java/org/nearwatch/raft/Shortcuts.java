package org.nearwatch.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.AbstractStub;

/**
 * Spares an entry some of the threads through which Ratis and gRPC would pass it. Waking one costs
 * more than the work that it is given. None of these changes what is done, only where. See
 * journal/ticks-follow-load.md.
 */
final class Shortcuts {
  private static final Executor ASIDE =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-replies").factory());

  private Shortcuts() {}

  /** A follower answers an append on the thread that has synced it. */
  static void answerAfterSync(RaftServer.Division division, Syncs syncs) {
    RatisInternals.Around direct =
        (method, arguments, call) -> {
          if (method.equals("execute") && syncs.isSyncingThread()) {
            ((Runnable) arguments[0]).run();
            return null;
          }
          return call.proceed();
        };
    var pool = (ExecutorService) RatisInternals.get(division, "serverExecutor");
    RatisInternals.set(
        division, "serverExecutor", RatisInternals.wrap(ExecutorService.class, pool, direct));
  }

  /** The leader does not count again when a member acknowledges what is committed already. */
  static LeaderState withoutRecounts(
      LeaderState leader, RaftServer.Division division, FollowerInfo follower) {
    Object transfer = RatisInternals.get(division, "transferLeadership");
    var handingOver = RatisInternals.method(transfer.getClass(), "isSteppingDown");
    return RatisInternals.wrap(
        LeaderState.class,
        leader,
        (method, _, call) ->
            method.equals("onFollowerSuccessAppendEntries")
                    && follower.getMatchIndex() <= division.getRaftLog().getLastCommittedIndex()
                    && division.getRaftConf().getPeer(follower.getId()) != null
                    && !(boolean) handingOver.invoke(transfer)
                ? null
                : call.proceed());
  }

  /** The leader takes a follower's success on the network's thread. Gives {@code client} back. */
  static <T> T hearSuccessAtOnce(T client) {
    var stub = (AbstractStub<?>) RatisInternals.get(client, "asyncStub");
    RatisInternals.set(client, "asyncStub", stub.withInterceptors(new DirectCalls()));
    return client;
  }

  private static final class DirectCalls implements ClientInterceptor {
    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(
        MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
      return new SimpleForwardingClientCall<>(
          next.newCall(method, options.withExecutor(Runnable::run))) {
        @Override
        public void start(Listener<A> listener, Metadata headers) {
          super.start(new Replies<>(listener, ASIDE), headers);
        }
      };
    }
  }

  /**
   * Anything but a success takes the sender's lock, which may be held while a file is read, and
   * heartbeats share the network's thread. So that goes aside, with all that must follow it.
   */
  static final class Replies<A> extends SimpleForwardingClientCallListener<A> {
    private final Executor aside;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

    Replies(ClientCall.Listener<A> listener, Executor aside) {
      super(listener);
      this.aside = aside;
    }

    @Override
    public void onMessage(A message) {
      if (last.isDone()
          && message instanceof AppendEntriesReplyProto reply
          && reply.getResult() == AppendResult.SUCCESS) {
        super.onMessage(message);
      } else {
        last = last.whenCompleteAsync((_, _) -> super.onMessage(message), aside);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      last = last.whenCompleteAsync((_, _) -> super.onClose(status, trailers), aside);
    }
  }

  /**
   * After each message of a stream, gRPC wakes the network's thread to ask for the next. This stays
   * one message ahead, so that the ask can wait for the answer, which wakes that thread anyway.
   */
  static final class ReadAhead implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
      if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
        return next.startCall(call, headers);
      }
      call.request(1);
      AtomicInteger putOff = new AtomicInteger();
      return next.startCall(
          new SimpleForwardingServerCall<>(call) {
            @Override
            public void request(int count) {
              ask(putOff.getAndSet(count));
            }

            @Override
            public void sendMessage(A reply) {
              super.sendMessage(reply);
              ask(putOff.getAndSet(0));
            }

            private void ask(int count) {
              if (count > 0) {
                call.request(count);
              }
            }
          },
          headers);
    }
  }
}
