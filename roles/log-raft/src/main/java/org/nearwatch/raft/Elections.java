package org.nearwatch.raft;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.LongSummaryStatistics;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.FollowerInfoProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts four waits out of Ratis's elections. It changes only when a pre-vote starts, which pre-votes
 * are heard, when a leader gives up and when a thread ends. So who may lead, and what is committed,
 * is still Ratis's to say.
 */
final class Elections implements PortGuard.Listener {
  /*
   * 1. A follower sleeps for a time-out and only then looks at how long the leader has been silent,
   *    so it can take two time-outs to notice. Here it stands after SILENCE_MILLIS.
   * 2. Two followers that stand together grant each other's pre-votes, split the vote, and wait a
   *    time-out for the lost node. Here, of two with equal logs, the later id gives way.
   * 3. A candidate that votes for another answers only when its own election's thread has ended,
   *    and that thread is waiting a time-out for the lost node. Here it is interrupted.
   * 4. A leader looks whether it is still answered only when it has had nothing to do for a time-out.
   *    One that can send but not hear has its own entries to sync for up to 5 s, and its heartbeats
   *    keep others from standing. Here it always looks, and its followers stand when it hangs up.
   *    But it waits for followers that fall silent one by one, or just after voting. Only most
   *    followers together could replace it, so to step down would just add an election to the pause.
   *    Ratis would not wait, so it is kept from both its own looks: when idle, and at a pre-vote.
   *
   * Ratis changes roles under the division's monitor, which also guards the fields here.
   */

  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

  /** Shorter time-outs made elections out of mere stalls; see journal/log-write-pauses.md. */
  private static final long SILENCE_MILLIS = 300;

  /** How late it may act. It looks this often only from {@link #CALM_MILLIS} of silence on. */
  private static final long POLL_MILLIS = 10;

  /** Nothing is due before this much silence. Looking all the time took 7 ms a second. */
  private static final long CALM_MILLIS = SILENCE_MILLIS / 2;

  /**
   * How long a leader waits for a follower that is only slow: longer than a busy machine pauses.
   */
  static final long PATIENCE_MILLIS = 1500;

  /** After a pause of its own this node must first read what the leader sent meanwhile. */
  private static final long PAUSE_MILLIS = 50;

  /** How long a candidate goes first. It ends, since that candidate may be unable to win. */
  private static final long RIGHT_OF_WAY_MILLIS = 150;

  /** Time for the other follower to hear the leader hang up too. */
  private static final long HANG_UP_MILLIS = 15;

  /** How a leader stands to its followers' silence. */
  private enum Patience {
    UNTRIED,
    WAITING,
    SPENT
  }

  private final RaftServer.Division division;
  private final DivisionInfo info;
  private final Method changeToCandidate;
  private final Method checkLeadership;
  private final Method checkStaging;
  private final AtomicReference<?> leadership;
  private final AtomicReference<?> election;
  private final Field electionThread;
  private final Thread watcher =
      Thread.ofPlatform()
          .daemon()
          .group(RatisThreads.GROUP)
          .name("raft-elections")
          .unstarted(this::run);
  private volatile boolean stopped;
  private long alertUntilMillis = nowMillis();
  private @Nullable Thread canvassing;
  private long waitUntilMillis = nowMillis();
  private long abandonedTerm = -1;
  private long ledTerm = -1;

  Elections(RaftServer.Division division) {
    this.division = division;
    info = division.getInfo();
    try {
      Class<?> server = division.getClass();
      changeToCandidate = RatisInternals.method(server, "changeToCandidate", boolean.class);
      Object role = RatisInternals.get(division, "role");
      election = (AtomicReference<?>) RatisInternals.get(role, "leaderElection");
      electionThread =
          RatisInternals.field(
              Class.forName(server.getPackageName() + ".LeaderElection"), "daemon");
      leadership = (AtomicReference<?>) RatisInternals.get(role, "leaderState");
      Class<?> leader = Class.forName(server.getPackageName() + ".LeaderStateImpl");
      checkStaging = RatisInternals.method(leader, "checkStaging");
      checkLeadership = RatisInternals.method(leader, "checkLeadership");
    } catch (ReflectiveOperationException e) {
      throw RatisInternals.changed(e);
    }
  }

  void start() {
    watcher.start();
  }

  void stop() {
    stopped = true;
  }

  /**
   * Has a leader give up filling a peer that has been silent for the staging time-out. Ratis looks
   * at that only when that peer answers, or when it has nothing else to do, which is never.
   */
  void dropSilentNewcomer() {
    synchronized (division) {
      Object leader = leadership.get();
      if (leader != null && isRunning()) {
        call(checkStaging, leader);
      }
    }
  }

  @Override
  public boolean admits(RequestVoteRequestProto request) {
    synchronized (division) {
      noteElection();
      alert();
      if (!request.getPreVote() || !isRunning() || !division.getRaftLog().isOpened()) {
        return true;
      }
      if (info.isLeader() && patience() == Patience.WAITING) {
        return false;
      }
      TermIndex own = division.getRaftLog().getLastEntryTermIndex();
      int order =
          own == null ? 1 : TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(own);
      String asker = request.getServerRequest().getRequestorId().toStringUtf8();
      if (order >= 0 && abandonedTerm == info.getCurrentTerm() && hasLostLeader()) {
        // As a follower it would refuse, for the sake of a leader that it heard a moment ago.
        stand();
      } else if (order >= 0) {
        waitUntilMillis = nowMillis() + RIGHT_OF_WAY_MILLIS;
      } else if (ledTerm == info.getCurrentTerm() && info.isFollower()) {
        // It has stepped down, and Ratis would have it sit out. But it hears again, and its log is
        // the longer, so the asker cannot win with its vote.
        abandonedTerm = ledTerm;
      }
      return order != 0
          || !info.isCandidate()
          || info.getRoleInfoProto().getRoleElapsedTimeMs() > RIGHT_OF_WAY_MILLIS
          || asker.compareTo(division.getId().toString()) < 0;
    }
  }

  @Override
  public void leaderHungUp(long term) {
    synchronized (division) {
      if (term == info.getCurrentTerm() && term != abandonedTerm) {
        abandonedTerm = term;
        alert();
        waitUntilMillis = Math.max(waitUntilMillis, nowMillis() + HANG_UP_MILLIS);
      }
    }
  }

  /** An election is in the air, whatever the silence says. */
  private void alert() {
    alertUntilMillis = nowMillis() + PATIENCE_MILLIS;
    LockSupport.unpark(watcher);
  }

  private void run() {
    for (long due = nowMillis(); !stopped; ) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(due - nowMillis()));
      synchronized (division) {
        long now = nowMillis();
        if (now - due > PAUSE_MILLIS - POLL_MILLIS) {
          waitUntilMillis = Math.max(waitUntilMillis, now + PAUSE_MILLIS);
        }
        due = now + POLL_MILLIS;
        if (isRunning()) {
          look(now);
          due = now < alertUntilMillis ? due : Math.max(due, now + CALM_MILLIS - silenceMillis());
        }
      }
    }
  }

  /** Since a follower heard its leader, or a leader a majority. A candidate is never calm. */
  private long silenceMillis() {
    RoleInfoProto role = info.getRoleInfoProto();
    return switch (role.getRole()) {
      case LEADER -> Math.min(silences(role).getMin(), CALM_MILLIS);
      case FOLLOWER -> role.getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
      default -> CALM_MILLIS;
    };
  }

  /** The followers' silences, but for the shortest, which are too few to make a majority. */
  private LongSummaryStatistics silences(RoleInfoProto role) {
    int needed = division.getRaftConf().getCurrentPeers().size() / 2;
    return role.getLeaderInfo().getFollowerInfoList().stream()
        .mapToLong(ServerRpcProto::getLastRpcElapsedTimeMs)
        .sorted()
        .skip(Math.max(0, needed - 1))
        .summaryStatistics();
  }

  private boolean isRunning() {
    return !stopped && info.getLifeCycleState() == LifeCycle.State.RUNNING;
  }

  private void look(long now) {
    if (info.isFollower() && canvassing != null) {
      // It has lost, so it is done with the disk, which an interrupt could close.
      canvassing.interrupt();
      canvassing = null;
    }
    Object leader = leadership.get();
    if (leader != null && ledTerm != info.getCurrentTerm()) {
      ledTerm = info.getCurrentTerm();
      keepBusy(leader);
    }
    if (now >= waitUntilMillis) {
      if (leader != null && patience() == Patience.SPENT) {
        call(checkLeadership, leader);
      } else if (leader == null && hasLostLeader()) {
        stand();
      }
    }
    noteElection();
  }

  /** Has a leader that finds nothing to do look at its commits, and so not at its followers. */
  @SuppressWarnings("unchecked")
  private static void keepBusy(Object leader) {
    Object chore = RatisInternals.get(leader, "updateCommitEvent");
    Object events = RatisInternals.get(leader, "eventQueue");
    var queue = (BlockingQueue<Object>) RatisInternals.get(events, "queue");
    RatisInternals.set(
        events,
        "queue",
        RatisInternals.wrap(
            BlockingQueue.class,
            queue,
            (method, _, call) -> {
              Object result = call.proceed();
              return result == null && method.equals("poll") ? chore : result;
            }));
    // It may already be waiting at the bare queue.
    call(RatisInternals.method(leader.getClass(), "submitUpdateCommitEvent"), leader);
  }

  private Patience patience() {
    RoleInfoProto role = info.getRoleInfoProto();
    LongSummaryStatistics silences = silences(role);
    if (silences.getCount() == 0 || silences.getMin() < CALM_MILLIS) {
      return Patience.UNTRIED;
    }
    return shouldGiveUp(role.getRoleElapsedTimeMs(), silences.getMin(), silences.getMax())
        ? Patience.SPENT
        : Patience.WAITING;
  }

  /** A leader that has gone deaf loses all followers within one heartbeat. */
  static boolean shouldGiveUp(long ledMillis, long leastSilence, long mostSilence) {
    boolean together = ledMillis >= PATIENCE_MILLIS && mostSilence - leastSilence < SILENCE_MILLIS;
    return leastSilence >= (together ? SILENCE_MILLIS : PATIENCE_MILLIS);
  }

  private void stand() {
    abandonedTerm = -1;
    call(changeToCandidate, division, /* force, with no pre-vote */ false);
    noteElection();
  }

  /** As in Ratis, a follower that is still storing the leader's entries does not stand. */
  private boolean hasLostLeader() {
    FollowerInfoProto follower = info.getRoleInfoProto().getFollowerInfo();
    return info.isFollower()
        && follower.getOutstandingOp() == 0
        && (abandonedTerm == info.getCurrentTerm()
            || follower.getLeaderInfo().getLastRpcElapsedTimeMs() >= SILENCE_MILLIS);
  }

  private static @Nullable Object call(Method method, Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error fatal) {
        throw fatal;
      }
      // A disk that refuses can cause this. The node restarts the server if it is no more use.
      LOG.warn("Ratis failed in {}", method.getName(), e.getCause());
      return null;
    } catch (IllegalAccessException e) {
      throw RatisInternals.changed(e);
    }
  }

  private void noteElection() {
    Object current = election.get();
    try {
      canvassing = current == null ? canvassing : (Thread) electionThread.get(current);
    } catch (IllegalAccessException e) {
      throw RatisInternals.changed(e);
    }
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
