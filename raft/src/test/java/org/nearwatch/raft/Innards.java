package org.nearwatch.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;

/** Reaches into a running Ratis server, for faults that cannot be caused from outside at will. */
final class Innards {
  private final RatisRun run;
  private final RaftServer.Division division;

  Innards(LogHost host) throws ReflectiveOperationException {
    run = (RatisRun) follow(host, "node consensus running ratis");
    division = (RaftServer.Division) follow(run, "division");
  }

  /** It opens none. A node replaces its channels when it hears that the other has started. */
  boolean hasOpenHeartbeatChannel(Peer to) {
    try {
      return run.heartbeatChannel(to).getState(false) == ConnectivityState.READY;
    } catch (IOException beingReplaced) {
      return false;
    }
  }

  /** Whether it is a candidate whose election thread has ended. */
  boolean hasDeadElection() {
    try {
      Object election = ((AtomicReference<?>) follow(division, "role leaderElection")).get();
      return election != null
          && ((CompletableFuture<?>) follow(election, "stopped")).isDone()
          && division.getInfo().isCandidate();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed", e);
    }
  }

  /** Leaves a leader as the failure of its sender to a joining peer does. */
  void dropSender(int node) throws ReflectiveOperationException {
    Predicate<LogAppender> sender = each -> isTo(each, node);
    Method drop =
        leaderState().getClass().getDeclaredMethod("stopAndRemoveSenders", Predicate.class);
    drop.setAccessible(true);
    drop.invoke(leaderState(), sender);
  }

  LogAppender sender(int node) throws ReflectiveOperationException {
    for (Object each : (Iterable<?>) follow(leaderState(), "senders")) {
      if (isTo((LogAppender) each, node)) {
        return (LogAppender) each;
      }
    }
    throw new AssertionError("there is no sender to node " + node);
  }

  /** Makes each sync of the Raft log take this much longer. */
  void slowSyncs(Duration delay) throws ReflectiveOperationException {
    Object worker = follow(division.getRaftLog(), "fileLogWorker");
    BaseStateMachine slow =
        new BaseStateMachine() {
          @Override
          public CompletableFuture<Void> flush(long index) {
            LockSupport.parkNanos(delay.toNanos());
            return CompletableFuture.completedFuture(null);
          }
        };
    field(worker, "stateMachine").set(worker, slow);
  }

  private static boolean isTo(LogAppender sender, int node) {
    return sender.getFollowerId().toString().startsWith("log-" + node);
  }

  private Object leaderState() throws ReflectiveOperationException {
    return ((AtomicReference<?>) follow(division, "role leaderState")).get();
  }

  private static Object follow(Object from, String names) throws ReflectiveOperationException {
    Object reached = from;
    for (String name : names.split(" ", -1)) {
      reached = field(reached, name).get(reached);
    }
    return reached;
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
