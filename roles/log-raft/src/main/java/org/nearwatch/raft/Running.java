package org.nearwatch.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a log node does while its Ratis server runs. Confined to the loop. */
final class Running {
  private static final Logger LOG = LoggerFactory.getLogger(Running.class);

  /** Readers would leave by themselves only after 300 ms of silence; see journal/log-faults.md. */
  private static final long SLOW_MILLIS = 200;

  /** With the hand-over that follows, writes resume within a second. */
  private static final long STUCK_MILLIS = 250;

  /** The 2 s that a result may be behind. */
  private static final long STALLED_MILLIS = 2000;

  /** Two polls. A longer gap was this node's own pause. */
  private static final long LONGEST_POLL_MILLIS = 100;

  /** A try stops writes for up to 500 ms, so tries that fail cost at most a tenth. */
  private static final long HAND_OVER_EVERY_MILLIS = 5000;

  /** Half of the second within which writes must resume. */
  private static final long PAUSE_MILLIS = 500;

  /** Four good answers in a row. */
  private static final long STEADY_MILLIS = 1000;

  /** About one sync of a sound disk. */
  private static final long SYNC_POLL_MILLIS = 2;

  /** The asker has asked again long before, so older answers need not pile up. */
  private static final long SYNC_PATIENCE_MILLIS = 2000;

  private interface Call {
    CompletableFuture<RaftClientReply> start() throws IOException;
  }

  private final Loop loop;
  private final Executor control;
  private final RatisRun ratis;
  private final PeerStore store;
  private final LogPoint joinPoint;
  private final long id;
  private final Heirs heirs;
  private final UnreachedPeers unreached = new UnreachedPeers();
  private final ConditionTimer unsynced = new ConditionTimer(LONGEST_POLL_MILLIS);
  private final ConditionTimer heldUp = new ConditionTimer(LONGEST_POLL_MILLIS);
  private final SyncWait syncWait = new SyncWait(LONGEST_POLL_MILLIS);
  private FeedSpan feed = FeedSpan.NONE;
  private long doubts;
  private long awaitedIndex = -1;
  private long handedOverAtMillis;
  private long wishedSinceMillis;
  private long wishedAtMillis;
  private long knockedAtMillis;
  private long lastApplied;
  private long appliedAtMillis;
  private long lookedAtMillis;
  private boolean explained;
  private boolean swapping;
  private boolean releasing;

  /** Set off the loop. */
  private volatile @Nullable String undeleted;

  /** {@code joinPoint} is at or past all that was committed when this run began. */
  Running(Loop loop, Executor control, RatisRun ratis, PeerStore store, LogPoint joinPoint) {
    this.loop = loop;
    this.control = control;
    this.ratis = ratis;
    this.store = store;
    this.joinPoint = joinPoint;
    id = loop.random().nextLong() | 1;
    heirs = new Heirs(peer -> ratis.isLeading() ? ratis.acknowledgedBy(peer) : -1);
    appliedAtMillis = loop.nowMillis();
    lookedAtMillis = loop.nowMillis();
    knockedAtMillis = loop.nowMillis();
    wishedSinceMillis = loop.nowMillis();
    wishedAtMillis = loop.nowMillis();
    handedOverAtMillis = loop.nowMillis() - HAND_OVER_EVERY_MILLIS;
  }

  RatisRun ratis() {
    return ratis;
  }

  long appliedIndex() {
    return ratis.relay().applied().index();
  }

  boolean hasJoined() {
    return ratis.isSettledMember() && !ratis.relay().applied().isBefore(joinPoint);
  }

  /** {@code lost} runs once for all the proposals that are outstanding when one fails. */
  void propose(byte[] entry, Runnable lost) {
    long doubtsBefore = doubts;
    Runnable doubt =
        () -> {
          if (doubts == doubtsBefore) {
            doubts++;
            lost.run();
          }
        };
    callOffLoop(
        () -> ratis.propose(entry),
        succeeded -> {
          if (!succeeded) {
            ratis.relay().onLoop(doubt);
          }
        });
  }

  /** A replica that was mended is ahead of Ratis for a while, and Ratis must not skip entries. */
  void release(LogPoint point) {
    if (releasing || point.index() > appliedIndex()) {
      return;
    }
    releasing = true;
    loop.offload(
        () -> {
          undeleted = ratis.finishPurges();
          store.release(ratis.peer(), point);
          return ratis.unneededIndex();
        },
        unneeded -> {
          if (ratis.relay().allowPurge(unneeded)) {
            call(ratis::purge, _ -> releasing = false);
          } else {
            releasing = false;
          }
        },
        _ -> releasing = false);
  }

  /** Says so if a purged segment has outlasted a second try to delete it. */
  @Nullable String undeletedSegments() {
    String cause = undeleted;
    return cause == null ? null : Trouble.cannotDelete(cause);
  }

  /** The last span is kept, since mending the feed may need a node that waits to hear of it. */
  void noteFeed(FeedSpan span) {
    if (hasJoined() && !span.equals(FeedSpan.NONE)) {
      feed = span;
    }
  }

  /** {@code welcome} says whether the node of that name may become a member. */
  void answer(
      Members.Question question,
      LogPoint floor,
      boolean fit,
      Predicate<String> welcome,
      Consumer<Answer> reply) {
    Standing standing = isStalled() ? ratis.promised() : ratis.standing();
    if (standing == null) {
      return;
    }
    // To swap in a peer of another descent would have Ratis overwrite its log.
    Peer asker =
        question.asker().descent().equals(store.descent()) ? question.asker().peer() : null;
    boolean leading = ratis.isLeading();
    if (leading
        && asker != null
        && question.starved()
        && !standing.members().contains(asker)
        && welcome.test(asker.name())) {
      swapIn(asker);
    }
    long acknowledged = leading && asker != null ? ratis.acknowledgedBy(asker) : -1;
    Answer answer = answerOf(standing, floor, leading, acknowledged, fit);
    replyOnceSynced(answer, reply, loop.nowMillis() + SYNC_PATIENCE_MILLIS);
  }

  private Answer answerOf(
      Standing standing, LogPoint floor, boolean leading, long acknowledged, boolean fit) {
    return new Answer(
        standing,
        floor,
        leading,
        acknowledged,
        appliedIndex(),
        id,
        fit,
        store.cluster(),
        false,
        feed);
  }

  /**
   * The end may become a floor, which nobody could meet if a crash then took it from this disk. But
   * a disk that hangs is not waited for, since no other node can start without an answer. A
   * follower then names what it has synced, which is all that it has acknowledged. A leader cannot,
   * since it may yet commit the rest by what the asker has acknowledged and forgotten.
   */
  private void replyOnceSynced(Answer answer, Consumer<Answer> reply, long deadlineMillis) {
    if (ratis.hasSynced(answer.standing().end().index()) || (isStalled() && ratis.mayCommit())) {
      reply.accept(answer);
    } else if (loop.nowMillis() < deadlineMillis) {
      loop.schedule(SYNC_POLL_MILLIS, () -> replyOnceSynced(answer, reply, deadlineMillis));
    }
  }

  void noticeReturn(Answer answer, @Nullable Answer before, long silenceMillis) {
    Peer other = answer.standing().peer();
    if (other == null || before == null || answer.run() == 0) {
      return;
    }
    // A leader's own tries find a restarted peer only if its old address has refused them.
    boolean restarted = answer.run() != before.run();
    if (restarted ? !ratis.isAnsweredBy(other) : silenceMillis > Link.SILENCE_MILLIS) {
      ratis.reconnect(other);
    }
  }

  /** Keeps a follower's channels open, so that an election finds them ready. */
  void keepChannels(Collection<Answer> answers) {
    if (loop.nowMillis() - knockedAtMillis < UnreachedPeers.EVERY_MILLIS) {
      return;
    }
    knockedAtMillis = loop.nowMillis();
    List<Peer> others = new ArrayList<>();
    for (Answer answer : answers) {
      Peer other = answer.standing().peer();
      if (!ratis.isLeading() && answer.run() != 0 && other != null && ratis.hasMember(other)) {
        others.add(other);
      }
    }
    unreached.sent(others.stream().map(Peer::name).toList());
    for (Peer other : others) {
      if (unreached.needsNewChannels(other.name())) {
        ratis.reconnect(other);
      }
      control.execute(() -> ratis.knock(other, () -> unreached.answered(other.name())));
    }
  }

  /** Says which nodes answer this follower, but not on their Raft ports, if any do. */
  @Nullable String unreachedPorts() {
    return unreached.trouble();
  }

  /**
   * Whether the others have gone on without this peer, which still believes that it is a member or
   * is about to be one.
   *
   * @param nodes how many log nodes the cluster has
   */
  boolean isLeftOut(Collection<Answer> answers, int nodes) {
    Standing own = ratis.standing();
    if (own == null) {
      return false;
    }
    Answer self = answerOf(own, LogPoint.NONE, ratis.isLeading(), -1, false);
    return !own.descent().equals(Descent.prevailing(self, answers, nodes))
        || (own.isMember()
            && answers.stream()
                .filter(answer -> answer.leading() && answer.isOf(own.descent()))
                .map(Answer::standing)
                .anyMatch(
                    leader ->
                        leader.term() > own.term() && !leader.members().contains(own.peer())));
  }

  /**
   * Times this node's disk, many times a second. A leader's counts as late only for an entry that a
   * majority has synced without it: with fewer followers, no other leader would do better.
   */
  void watchDisk() {
    long now = loop.nowMillis();
    LogPoint end = Objects.requireNonNullElse(ratis.end(), LogPoint.NONE);
    long latest = ratis.isLeading() ? ratis.acknowledgedByMost() : end.index();
    boolean late = !ratis.hasSynced(Math.min(awaitedIndex, latest));
    awaitedIndex = late ? awaitedIndex : latest;
    unsynced.note(late, now);
    syncWait.look(end.index(), ratis::hasSynced, now);
    heldUp.note(ratis.relay().isHeldUp(), now);
    heirs.mark(end.index(), appliedIndex(), now);
  }

  /**
   * Says once what a leader is waiting for, since a pause with no election leaves no other trace.
   */
  void explainPause() {
    long now = loop.nowMillis();
    boolean leading = ratis.isLeading();
    if (leading && !explained && now - appliedAtMillis >= PAUSE_MILLIS) {
      explained = true;
      LOG.warn(
          "this leader has applied nothing after {} for {} ms, and last looked {} ms ago: {}",
          lastApplied,
          now - appliedAtMillis,
          now - lookedAtMillis,
          ratis.progress());
    }
    if (!leading || appliedIndex() != lastApplied) {
      lastApplied = appliedIndex();
      appliedAtMillis = now;
      explained = false;
    }
    lookedAtMillis = now;
  }

  double syncWaitMillis() {
    return syncWait.millis();
  }

  boolean isSlow() {
    return unsynced.millis() >= SLOW_MILLIS;
  }

  /** Whether an entry has waited for this node's disk for longer than results may be late. */
  boolean isStalled() {
    return unsynced.millis() >= STALLED_MILLIS;
  }

  /** Whether it is this node's own disk, and not Ratis, that keeps entries from being applied. */
  boolean isBusy() {
    return isSlow() || ratis.relay().isHeldUp() || ratis.relay().isCopying();
  }

  /**
   * Ratis commits nothing that its leader has not synced. So a leader whose own disk is slow, full
   * or being mended holds up every write, and its heartbeats keep anyone else from standing.
   */
  boolean isStuck() {
    return Math.max(unsynced.millis(), heldUp.millis()) >= STUCK_MILLIS;
  }

  /** Notes, from a fresh answer, whether that node keeps up with this one. */
  void judgeHeir(Answer answer) {
    heirs.hear(answer, loop.nowMillis());
  }

  /**
   * Writes are held up or soon may be, so any node that could serve will do. A drained one is the
   * last choice, and will not hand the lead back until this node keeps up again.
   */
  void handOverNow(String reason, Collection<Answer> undrained, Collection<Answer> all) {
    Peer heir = heirs.best(undrained, 0);
    handOver(reason, heir != null ? heir : heirs.best(all, 0));
  }

  /**
   * Nothing is wrong, so this waits for a node that has kept up for a while, and has answered since
   * the wish arose: its disk may have gone bad just before. Call it at each poll while the wish
   * lasts.
   */
  void handOverAtLeisure(String reason, Collection<Answer> undrained) {
    long now = loop.nowMillis();
    if (now - wishedAtMillis > LONGEST_POLL_MILLIS) {
      wishedSinceMillis = now;
    }
    wishedAtMillis = now;
    List<Answer> fresh =
        undrained.stream().filter(each -> heirs.wasHeardAfter(each, wishedSinceMillis)).toList();
    handOver(reason, heirs.best(fresh, STEADY_MILLIS));
  }

  /** Offers the lead, unless it was offered a moment ago. */
  private void handOver(String reason, @Nullable Peer heir) {
    long now = loop.nowMillis();
    if (heir != null && now - handedOverAtMillis >= HAND_OVER_EVERY_MILLIS) {
      handedOverAtMillis = now;
      call(() -> ratis.handOver(heir), _ -> {});
      // Only now, since the line may go to the very disk that is slow.
      LOG.warn("{}; handing the lead to {}", reason, heir.name());
    }
  }

  private void swapIn(Peer fresh) {
    if (swapping) {
      // Ratis fills one peer at a time, and that one may be dead, or this node's last.
      control.execute(ratis::dropSilentNewcomer);
      return;
    }
    swapping = true;
    call(
        () -> ratis.swapIn(fresh),
        succeeded -> {
          swapping = false;
          if (succeeded) {
            LOG.info("{} is a member, as {} at {}", fresh.name(), fresh.id(), fresh.address());
          }
        });
  }

  private void call(Call call, Consumer<Boolean> done) {
    callOffLoop(call, succeeded -> ratis.relay().onLoop(() -> done.accept(succeeded)));
  }

  /** Calls start in order, off the loop. {@code done} runs on any thread. */
  private void callOffLoop(Call call, Consumer<Boolean> done) {
    control.execute(
        () -> {
          CompletableFuture<RaftClientReply> reply;
          try {
            reply = call.start();
          } catch (IOException e) {
            reply = CompletableFuture.failedFuture(e);
          } catch (IllegalStateException e) {
            if (!RatisThreads.metClosedLog(e)) {
              throw e;
            }
            reply = CompletableFuture.failedFuture(e);
          }
          reply.whenComplete(
              (answer, failure) -> done.accept(failure == null && answer.isSuccess()));
        });
  }
}
