package org.nearwatch.raft;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.Timestamp;
import org.nearwatch.core.io.Loop;
import org.nearwatch.log.LogPoint;

/** Reaches into a running Ratis server, for faults that cannot be caused from outside at will. */
final class Innards {
  private final RatisRun run;
  private final RaftServer.Division division;
  private final Elections elections;
  private final LogHost host;

  Innards(LogHost host) throws ReflectiveOperationException {
    this.host = host;
    run = (RatisRun) follow(host, "node consensus running ratis");
    division = (RaftServer.Division) follow(run, "division");
    elections = (Elections) follow(run, "elections");
  }

  /** It opens none. A node replaces its channels when it hears that the other has started. */
  boolean hasOpenHeartbeatChannel(Peer to) {
    try {
      return run.heartbeatChannel(to).getState(false) == ConnectivityState.READY;
    } catch (IOException beingReplaced) {
      return false;
    }
  }

  /** Ends the thread with which Ratis notices a silent leader, if this node follows. */
  boolean endFollowersTimer() {
    Thread timer = (Thread) role("followerState");
    if (timer != null) {
      timer.interrupt();
    }
    return timer != null;
  }

  /**
   * Stands if it follows, and says whether it then hears a peer whose log is longer by {@code
   * lead}.
   */
  boolean hearsPreVote(Peer from, long lead) {
    synchronized (division) {
      stand();
      return elections.admits(voteRequest(from, lead).setPreVote(true).build());
    }
  }

  /** Asks a candidate for its vote, and says whether its election was interrupted for that. */
  boolean cutsItsRoundShortToVoteFor(Peer from) {
    try {
      Object election = role("leaderElection");
      if (election == null) {
        return false;
      }
      RequestVoteRequestProto request = voteRequest(from, 0).build();
      return elections.admits(request)
          && ((RaftServerProtocol) division).requestVote(request).getServerReply().getSuccess()
          && ((Thread) follow(election, "daemon")).isInterrupted();
    } catch (IOException | ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }

  private void stand() {
    try {
      if (division.getInfo().isFollower()) {
        ((Method) follow(elections, "changeToCandidate")).invoke(division, false);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed", e);
    }
  }

  private RequestVoteRequestProto.Builder voteRequest(Peer from, long lead) {
    TermIndex end = division.getRaftLog().getLastEntryTermIndex();
    var request = RequestVoteRequestProto.newBuilder().setCandidateTerm(run.term() + 1);
    request.getCandidateLastEntryBuilder().setTerm(end.getTerm()).setIndex(end.getIndex() + lead);
    request
        .getServerRequestBuilder()
        .setRequestorId(from.raftId().toByteString())
        .getRaftGroupIdBuilder()
        .setId(RatisSettings.GROUP.toByteString());
    return request;
  }

  private Object role(String state) {
    try {
      return ((AtomicReference<?>) follow(division, "role " + state)).get();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed", e);
    }
  }

  /** Whether it would stand at once, since this term's leader has hung up. */
  boolean hasGivenUpOnItsLeader() {
    synchronized (division) {
      return RatisInternals.get(elections, "abandonedTerm").equals(run.term());
    }
  }

  /** Keeps a node from acting on any silence by its own timer, as if that never got to run. */
  void endOwnTimer() {
    elections.stop();
  }

  /**
   * Keeps a node from standing or stepping down for any silence, until another asks for a pre-vote
   * or the lead moves. Says whether that holds already, and the node leads or follows as expected.
   */
  boolean ignoreSilence(boolean leading, long term) {
    synchronized (division) {
      RatisInternals.set(elections, "waitUntilMillis", Long.MAX_VALUE);
      Thread timer = (Thread) role("followerState");
      boolean settled =
          leading ? isLeader() && hasNoticedItsLead() : endFollowersTimer() && !timer.isAlive();
      return settled && run.term() == term;
    }
  }

  long term() {
    return run.term();
  }

  /** Whether its own timer has run since it took the lead. */
  private boolean hasNoticedItsLead() {
    synchronized (division) {
      return RatisInternals.get(elections, "ledTerm").equals(run.term());
    }
  }

  /**
   * Has a leader's followers silent for so long, and a peer then ask for its pre-vote. Says whether
   * it still leads. The followers are silenced first, and no timer can act meanwhile.
   */
  boolean leadsAfterPreVote(Peer from, Runnable silenceFollowers, long... silences)
      throws IOException {
    synchronized (division) {
      silenceFollowers.run();
      backdateAnswers(silences);
      RequestVoteRequestProto request =
          voteRequest(from, 0).setCandidateTerm(run.term()).setPreVote(true).build();
      if (elections.admits(request)) {
        var _ = ((RaftServerProtocol) division).requestVote(request);
      }
      return isLeader();
    }
  }

  /** Whether a silence would have it stand, by either timer. */
  boolean mayStand() {
    return division.getInfo().getLifeCycleState() != LifeCycle.State.STARTING
        || role("followerState") != null;
  }

  boolean isLeader() {
    return division.getInfo().isLeader();
  }

  /** Has a leader believe, until their next answers, that its followers last answered long ago. */
  void forgetAnswers() {
    backdateAnswers(1000, 1000);
  }

  @SuppressWarnings("unchecked")
  private void backdateAnswers(long... silences) {
    try {
      int follower = 0;
      Object leader = leaderState();
      for (Object sender : leader == null ? List.of() : (Iterable<?>) follow(leader, "senders")) {
        ((AtomicReference<Timestamp>)
                follow(((LogAppender) sender).getFollower(), "lastRpcResponseTime"))
            .set(Timestamp.currentTime().addTimeMs(-silences[follower++]));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed", e);
    }
  }

  /**
   * If this node leads, runs a step as if it had stored a newer term, and had not yet stepped down.
   */
  boolean whileBeingDeposed(Consumer<RatisRun> step) {
    synchronized (division) {
      Object leader = role("leaderState");
      if (leader == null) {
        return false;
      }
      RatisInternals.set(leader, "currentTerm", run.term() - 1);
      try {
        step.accept(run);
        return true;
      } finally {
        RatisInternals.set(leader, "currentTerm", run.term());
      }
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

  /** Drops the connections that this node has made to the others. */
  void resetConnections() {
    division.getRaftConf().getAllPeers().stream()
        .map(Peer::of)
        .filter(other -> !other.equals(run.peer()))
        .forEach(run::reconnect);
  }

  /** Makes each sync of the Raft log take this much longer. */
  void slowSyncs(Duration delay) throws ReflectiveOperationException {
    beforeEachSync(() -> LockSupport.parkNanos(delay.toNanos()));
  }

  /** Has each proposal wait at least this long for Ratis, for as long as this node leads. */
  void delayProposals(Duration delay) throws ReflectiveOperationException {
    Executor control = (Executor) follow(host, "node consensus control");
    control.execute(
        new Runnable() {
          @Override
          public void run() {
            if (run.isLeading()) {
              control.execute(this);
              Uninterruptibles.sleepUninterruptibly(delay);
            }
          }
        });
  }

  /** Has the node believe, for minutes, that it is slower to apply entries than any other. */
  void seemSlow() throws ReflectiveOperationException {
    Object succession = follow(host, "node node succession");
    Loop loop = (Loop) follow(host, "node consensus loop");
    loop.execute(() -> RatisInternals.set(succession, "nanos", 1e100));
  }

  /** Has the node differ from the others from its next entry on. */
  void fork() throws ReflectiveOperationException {
    Object state = follow(host, "node node keeper ledger state");
    Field trail = field(state, "trail");
    Loop loop = (Loop) follow(host, "node consensus loop");
    CompletableFuture.runAsync(
            () -> {
              try {
                trail.setLong(state, ~trail.getLong(state));
              } catch (IllegalAccessException e) {
                throw RatisInternals.changed(e);
              }
            },
            loop)
        .join();
  }

  /** Makes the next sync of the Raft log fail, by closing the file under it. */
  void failNextSync() throws ReflectiveOperationException {
    beforeEachSync(
        () -> {
          try {
            ((Closeable) follow(division.getRaftLog(), "fileLogWorker out out fileChannel"))
                .close();
          } catch (IOException | ReflectiveOperationException e) {
            throw new AssertionError(e);
          }
        });
  }

  /** Closes the Raft log as a failed append does, just as a new segment has woken the evictor. */
  void closeLogWhileEvictorWaits() throws ReflectiveOperationException {
    RaftLogBase log = (RaftLogBase) division.getRaftLog();
    var lock = (ReentrantReadWriteLock) RatisInternals.field(RaftLogBase.class, "lock").get(log);
    AwaitToRun eviction = (AwaitToRun) follow(log, "cacheEviction");
    RatisInternals.set(follow(log, "cache"), "maxCachedSegments", -1);
    List<Thread> evictors =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().contains("cacheEviction"))
            .toList();
    Runnable close =
        () -> {
          try (var _ = log.writeLock()) {
            while (evictors.stream().noneMatch(lock::hasQueuedThread)) {
              eviction.signal();
              LockSupport.parkNanos(1_000_000);
            }
            log.close();
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        };
    Thread.ofPlatform().daemon().start(close);
  }

  /** Closes the Raft log, and has the server's stop hang until {@code freed} is done. */
  void hangNextStop(CompletableFuture<?> freed) throws ReflectiveOperationException, IOException {
    ((Executor) follow(host, "node consensus control")).execute(freed::join);
    // Closing the log would unlock the folder, in a race with the Ratis that has met it closed.
    division.getRaftStorage().close();
    division.getRaftLog().close();
  }

  /** As if another node had said that it has applied so much. Returns what is now committed. */
  long hearApplied(LogPoint point) {
    run.commits().hear(point);
    return committedIndex();
  }

  long committedIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  LogPoint end() {
    return run.end();
  }

  void beforeEachSync(Runnable step) throws ReflectiveOperationException {
    Object worker = follow(division.getRaftLog(), "fileLogWorker");
    BaseStateMachine hooked =
        new BaseStateMachine() {
          @Override
          public CompletableFuture<Void> flush(long index) {
            step.run();
            return run.relay().data().flush(index);
          }

          @Override
          public CompletableFuture<Void> truncate(long index) {
            return run.relay().data().truncate(index);
          }
        };
    field(worker, "stateMachine").set(worker, hooked);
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
