package org.nearwatch.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.log.Consensus;
import org.nearwatch.log.LogPoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a log node from its disk to a running Ratis server, and round again whenever that server
 * fails. Confined to the loop; all that blocks runs, in order, on one thread of its own.
 *
 * <pre>
 *   inspect the disk ─► at the gate ─► start ─► running ─► stop ─► inspect the disk
 *                           └─► found, rejoin, or go on alone: edit the disk first
 * </pre>
 */
final class RaftConsensus implements Consensus {
  private static final Logger LOG = LoggerFactory.getLogger(RaftConsensus.class);

  /** A fifth of the time for which a leader's disk may hold up the log. */
  private static final long POLL_MILLIS = 50;

  /** So that a leader which must leave at once has fresh answers to pick an heir by. */
  private static final long ASK_RUNNING_MILLIS = 250;

  /** As often as the disk is probed. */
  private static final long RETRY_MILLIS = 1000;

  /** A node may wait at the gate for hours, and must not flood its output. */
  private static final long COMPLAIN_MILLIS = 10_000;

  /** Time for a node that is up to be dialled and to answer. */
  static final long GONE_AFTER_MILLIS = 3000;

  /** Longer than it takes to find that a leader has slowed. */
  private static final long WHOLE_MILLIS = 3000;

  private interface Step {
    void run() throws IOException;
  }

  private final Function<LogPoint, TailInquest> inquests;
  private final Loop loop;
  private final Network network;
  private final NodeSpec self;
  private final Settings settings;
  private final @Nullable Keys keys;
  private final List<String> nodes;
  private final Replica replica;
  private final PeerStore store;
  private final Entrance entrance;
  private final Members members;
  private final ConditionTimer whole = new ConditionTimer(ASK_RUNNING_MILLIS);
  private final DiskProbe probe;
  private final Watchdog watchdog = new Watchdog();
  private final RestartDeadline restartDeadline = new RestartDeadline();
  private final Whereabouts whereabouts = new Whereabouts();
  private final ExecutorService control =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("raft").factory());
  private volatile boolean closed;
  private volatile @Nullable RatisRun toClose;

  /** From when the server has stopped until the disk has been read. */
  private @Nullable Absence absence;

  private @Nullable Standing atGate;

  private HeldWrites holdings = HeldWrites.NONE;

  /** Why it waits at the gate for an operator. */
  private @Nullable String held;

  /** Why it did not go on alone, until it takes part all the same. */
  private @Nullable String droppedOrder;

  private @Nullable TailInquest inquest;
  private @Nullable Running running;
  private long leadingTerm;
  private long gateSinceMillis;
  private long complainedAtMillis;
  private long askedAtMillis;
  private long starts;
  private int stepsOffLoop;
  private boolean stopping;
  private boolean refused;
  private boolean borrowing;
  private boolean rehearsing;
  private boolean rehearsed;
  private boolean vouchedAtGate;

  RaftConsensus(
      Env env, ClusterSpec spec, NodeSpec self, Path folder, @Nullable Keys keys, Replica replica) {
    this.loop = env.loop();
    this.network = env.network();
    this.self = self;
    this.settings = spec.settings();
    this.keys = keys;
    this.replica = replica;
    List<NodeSpec> logs = spec.withRole(Role.LOG);
    List<NodeSpec> others = logs.stream().filter(log -> !log.name().equals(self.name())).toList();
    store =
        new PeerStore(self.name(), env.disk(), folder, logs.stream().map(Peer::founder).toList());
    nodes = logs.stream().map(NodeSpec::name).toList();
    inquests = end -> new TailInquest(env, spec, store, replica, end);
    entrance = new Entrance(self, others);
    members = new Members(env, others, new Conversation());
    probe = new DiskProbe(env, this::noteProbe);
    Loans.serve(network, this::lend);
    loop.every(POLL_MILLIS, this::poll);
    inspect();
  }

  @Override
  public long leadingTerm() {
    return leadingTerm;
  }

  @Override
  public void propose(byte[] entry) {
    if (running != null) {
      running.propose(entry, this::proposalsLost);
    }
  }

  @Override
  public void noteCommitted(LogPoint point) {
    if (running != null) {
      running.ratis().commits().hear(point);
    }
  }

  @Override
  public void release(LogPoint point) {
    if (running != null) {
      running.release(point);
    }
  }

  @Override
  public boolean hasJoined() {
    return running != null && running.hasJoined();
  }

  @Override
  public boolean isAlone() {
    return running != null && running.ratis().isAlone();
  }

  @Override
  public boolean hasMember(String node) {
    return running == null || running.ratis().memberNames().contains(node);
  }

  @Override
  public boolean isBehind() {
    long applied = running == null ? -1 : running.appliedIndex();
    return members.farAheadOf(applied).anyMatch(answer -> answer.isOf(store.descent()));
  }

  @Override
  public boolean isSlow() {
    return running != null && leadingTerm == 0 && running.isSlow();
  }

  @Override
  public void report(NodeStatus.Builder status) {
    status.figure("raft_term", running == null ? 0 : running.ratis().term());
    status.figure("raft_at_gate", atGate == null ? 0 : 1);
    status.figure("raft_starts_total", starts);
    status.figure(Signal.FEED_SYNC_WAIT_MILLIS, running == null ? 0 : running.syncWaitMillis());
    Stream.of(
            held,
            droppedOrder,
            inquest == null ? null : inquest.trouble(),
            running == null ? null : running.unreachedPorts(),
            running == null ? null : running.undeletedSegments())
        .filter(Objects::nonNull)
        .forEach(words -> status.trouble(Trouble.Harm.AT_RISK, words));
    boolean failing = refused || probe.isFailing() || (running != null && running.isStalled());
    status.figure(Signal.DISK_FAILING, failing ? 1 : 0);
    if (failing) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its disk fails or stalls on writes, so the log cannot count on it and stops unless most"
              + " nodes are sound: free space on that disk or replace it");
    }
    String overdue = restartDeadline.trouble();
    if (overdue != null) {
      status.trouble(Trouble.Harm.AT_RISK, overdue);
    }
  }

  /** Stops Ratis, and waits for that. Any thread but the loop's may call. */
  void close() throws IOException {
    closed = true;
    var closing = control.submit(this::closeRatis);
    try {
      closing.get(RestartDeadline.Stage.STOP.limitMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("the Raft server does not stop", e);
    } catch (ExecutionException e) {
      throw new IOException("cannot stop the Raft server", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean closeRatis() throws IOException {
    RatisRun run = toClose;
    toClose = null;
    if (run != null) {
      run.relay().detach();
      run.close();
    }
    return run != null;
  }

  private void inspect() {
    stopping = true;
    offLoop(this::closeRatis, _ -> readDisk());
  }

  private void readDisk() {
    stopping = false;
    if (absence == null) {
      absence = new Absence();
      members.forget();
    }
    absence.noteReadBegun();
    boolean mayGiveUp = absence.mayGiveUp(probe.isSound());
    offLoop(
        () -> store.inspect(mayGiveUp),
        standing -> {
          absence = null;
          vouchedAtGate = false;
          members.forget();
          entrance.arrive();
          holdings = store.holdings();
          rehearsed = false;
          inquest = null;
          atGate = standing;
          gateSinceMillis = loop.nowMillis();
          complainedAtMillis = gateSinceMillis - COMPLAIN_MILLIS + GONE_AFTER_MILLIS;
          poll();
        });
  }

  private void noteProbe(boolean passed) {
    if (absence != null) {
      absence.noteProbe(passed);
    }
  }

  private RestartDeadline.@Nullable Stage stage() {
    if (stopping) {
      return RestartDeadline.Stage.STOP;
    }
    boolean waits = stepsOffLoop > 0 || rehearsing || (running == null && atGate == null);
    return waits ? RestartDeadline.Stage.START : null;
  }

  private void poll() {
    restartDeadline.note(stage(), probe.isSound() && !closed, loop.nowMillis());
    // A node that cannot write or start still answers, since no other can start without that.
    refused &= atGate == null || loop.nowMillis() - gateSinceMillis < RETRY_MILLIS;
    if (atGate != null && couldStart() && !borrowing && !rehearsing) {
      tryGate(atGate);
    }
    if (atGate != null && probe.isFailing() && !vouchedAtGate) {
      trimIfOurs(atGate);
    }
    if (absence != null) {
      absence.hear(members.recentAnswers(_ -> true), members.allAnswer());
    }
    if (atGate != null || absence != null) {
      ask(
          Objects.requireNonNullElse(atGate, Standing.EMPTY),
          atGate == null ? LogPoint.NONE : entrance.floorToHand(),
          false);
    }
    if (running != null) {
      watch(running);
    }
  }

  private void ask(Standing own, LogPoint floorToHold, boolean starved) {
    members.ask(new Members.Question(own, floorToHold, starved, self.address()));
  }

  /** The feed may be what has filled the disk. One that is to be given up is not vouched for. */
  private void trimIfOurs(Standing own) {
    StartGate.Verdict verdict = decide(own);
    if (verdict instanceof StartGate.Resume) {
      vouchedAtGate = true;
      replica.reach(store.released().index(), _ -> {});
    } else if (verdict instanceof StartGate.Rejoin) {
      replica.makeRoom();
    }
  }

  private StartGate.Verdict decide(Standing own) {
    return entrance
        .gate()
        .decide(own, store.cluster(), holdings, members.answers(), store.without());
  }

  private boolean couldStart() {
    return probe.isSound() && !refused;
  }

  private void tryGate(Standing own) {
    boolean patient = loop.nowMillis() - gateSinceMillis < GONE_AFTER_MILLIS;
    if (patient && !store.without().isEmpty()) {
      return;
    }
    StartGate.Verdict verdict =
        entrance.next(decide(own), own, members.answers(), loop.nowMillis());
    if (verdict instanceof StartGate.Hold
        && !rehearsed
        && !holdings.lastWrite().equals(LogPoint.NONE)) {
      rehearse();
      return;
    }
    String heldBefore = held;
    held = verdict instanceof StartGate.Hold(String reason) ? reason : null;
    switch (verdict) {
      case StartGate.Hold(String reason) -> {
        if (!reason.equals(heldBefore)) {
          LOG.error("this node waits for an operator: {}", reason);
          vouchedAtGate = false;
          replica.withhold();
        }
      }
      case StartGate.Wait(String reason) -> complain(reason);
      case StartGate.DropOrder(String reason) -> {
        droppedOrder = "its forced recovery was dropped, since " + reason;
        LOG.error("{}", droppedOrder);
        atGate = null;
        offLoop(store::dropOrder, this::inspect);
      }
      case StartGate.Foreign() ->
          throw new PeerStore.ForeignDiskException(
              "another cluster than the other log nodes' folders do", self.name());
      case StartGate.Found(ClusterId heard) -> {
        ClusterId cluster = heard.isKnown() ? heard : ClusterId.draw(loop.random());
        replaceDisk(Peer.founder(self), cluster, Descent.FIRST, this::inspect);
      }
      case StartGate.JoinRestore(ClusterId cluster) -> {
        atGate = null;
        offLoop(() -> store.becomeRestored(cluster), this::inspect);
      }
      case StartGate.Rejoin rejoin -> {
        Peer fresh = Peer.successor(self, rejoin.known(), loop.random().nextLong());
        LOG.warn("{}: rejoining the log as {} at {}", rejoin.reason(), fresh.id(), fresh.address());
        replaceDisk(
            fresh, rejoin.cluster(), rejoin.descent(), () -> start(fresh, 0, rejoin.floor()));
      }
      case StartGate.Resume resume ->
          start(Objects.requireNonNull(own.peer()), resume.term(), resume.floor());
      case StartGate.Borrow(NodeSpec lender) -> {
        complain("this disk lacks entries of " + lender.name());
        borrow(lender, own.end());
      }
      case StartGate.GoOnAlone(long term, List<Peer> known) ->
          goOnAlone(own, term, Peer.successor(self, known, loop.random().nextLong()));
    }
  }

  /** Its last entries may give no position, as retries do not, and then need no operator. */
  private void rehearse() {
    rehearsing = true;
    rehearsed = true;
    vouchedAtGate = false;
    replica.withhold();
    replica.rehearse(
        store::dataAfter,
        span -> {
          rehearsing = false;
          holdings = holdings.rehearsedAs(span);
        });
  }

  private void borrow(NodeSpec lender, LogPoint end) {
    borrowing = true;
    Loans.borrow(
        network,
        lender.address(),
        end,
        entries -> {
          borrowing = false;
          if (!entries.isEmpty()) {
            LOG.info("taking the last entries of {}, which cannot lead", lender.name());
            atGate = null;
            offLoop(() -> store.adopt(end, entries), this::inspect);
          }
        });
  }

  private void lend(LogPoint end, Consumer<List<LogEntryProto>> reply) {
    RatisRun run = running == null ? null : running.ratis();
    if (run == null && (atGate == null || couldStart())) {
      reply.accept(List.of());
      return;
    }
    offLoop(
        () -> {
          try {
            return run == null ? store.lend(end) : run.entriesAfter(end);
          } catch (IOException e) {
            LOG.error("cannot read the Raft log for another node: {}", e.toString());
            return List.of();
          }
        },
        reply);
  }

  private void complain(String reason) {
    if (loop.nowMillis() - complainedAtMillis >= COMPLAIN_MILLIS) {
      complainedAtMillis = loop.nowMillis();
      LOG.warn(
          "not taking part in the log yet, since this disk might be an old copy or another"
              + " cluster's: {}",
          reason);
    }
  }

  private void replaceDisk(Peer fresh, ClusterId cluster, Descent descent, Runnable then) {
    atGate = null;
    offLoop(
        store::forget,
        () -> replica.reset(() -> offLoop(() -> store.become(fresh, cluster, descent), then)));
  }

  private void goOnAlone(Standing own, long term, Peer fresh) {
    if (inquest == null) {
      vouchedAtGate = false;
      replica.withhold();
      inquest = inquests.apply(own.end());
    }
    if (!inquest.isOver()) {
      return;
    }
    LogPoint kept = inquest.kept();
    LOG.warn(
        "going on without {}. The log will lack acknowledged writes that this node lacks, and"
            + " positions leap. The other log nodes will fetch this one's feed.",
        store.without());
    atGate = null;
    replica.reach(
        store.released().index(),
        feed -> {
          byte[] leap = replica.leapEntry();
          offLoop(
              () -> store.goOnAlone(fresh, kept, feed, term, leap),
              forced -> start(fresh, forced.term(), forced.end()));
        });
  }

  private void start(Peer peer, long term, LogPoint joinPoint) {
    atGate = null;
    replica.reach(store.released().index(), _ -> {});
    var _ = whereabouts.note(peer, self.address());
    Relay relay = new Relay(loop, replica, store, peer, this::poll);
    offLoop(
        () -> {
          store.enterTerm(peer, term);
          PortGuard guard = new PortGuard(peer, entrance::floor, members.fence());
          RatisRun run = new RatisRun(peer, relay, store, settings, keys, guard, whereabouts);
          toClose = run;
          return run;
        },
        run -> {
          running = new Running(loop, control, run, store, joinPoint);
          starts++;
          droppedOrder = null;
          poll();
        });
  }

  private void watch(Running run) {
    String failure = run.ratis().failure();
    if (failure != null) {
      restart(run, failure);
      return;
    }
    if (replica.hasGoneBack()) {
      restart(run, "this node must apply its entries again, to decide between two that differ");
      return;
    }
    if (noteLeadership()) {
      replica.leadershipChanged();
    }
    run.watchDisk();
    run.explainPause();
    // Without all, a late answer may be the fault of a follower, and an election has no vote to
    // spare.
    boolean allAtWork =
        members.allAnswer()
            && members.recentAnswers(_ -> true).stream().allMatch(each -> each.run() != 0);
    boolean isWhole = whole.note(allAtWork, loop.nowMillis()) >= WHOLE_MILLIS;
    if (leadingTerm > 0 && run.isStuck()) {
      handOverNow(run, "this node's disk is holding up the log");
    } else if (leadingTerm > 0 && !isFit()) {
      handOverNow(run, "this node's disk is failing or nearly full");
    } else if (leadingTerm > 0 && isWhole && !replica.heirs().isEmpty()) {
      List<Answer> heirs =
          members.recentAnswers(
              name -> replica.heirs().contains(name) && !replica.isDraining(name));
      run.handOverNow("this node answers late, and another may do better", heirs, heirs);
    } else if (leadingTerm > 0 && replica.isDraining(self.name())) {
      run.handOverAtLeisure("this node is draining", undrainedAnswers());
    }
    long now = loop.nowMillis();
    boolean couldReturn =
        run.ratis().hasMember(run.ratis().peer()) && (members.allAnswer() || othersGoOn());
    if (watchdog.shouldRestart(run.appliedIndex(), run.isBusy(), couldReturn, now)) {
      restart(run, "it commits nothing, though the other log nodes answer");
      return;
    }
    Standing own = now - askedAtMillis < ASK_RUNNING_MILLIS ? null : run.ratis().standing();
    if (own != null) {
      askedAtMillis = now;
      run.keepChannels(members.recentAnswers(_ -> true));
      boolean unfed = !own.isMember() && run.appliedIndex() < 0 && !run.isBusy();
      ask(own, LogPoint.NONE, unfed || watchdog.isStarved());
    }
  }

  private boolean othersGoOn() {
    List<Answer> answers = members.recentAnswers(_ -> true);
    return answers.stream().anyMatch(Answer::leading) && QuorumCheck.isInSight(answers);
  }

  /** A further member may come to lead, so every node must know where to find it. */
  private boolean isWelcome(Running run, String node) {
    Set<String> present = run.ratis().memberNames();
    return present.contains(node)
        || (nodes.contains(node) && present.size() < replica.logNodesKnownToAll());
  }

  private boolean isFit() {
    return !probe.isFailing() && !replica.isShortOfRoom();
  }

  private void handOverIfStarving(Running run, Members.Question question) {
    Peer asker = question.asker().peer();
    if (asker != null
        && run.ratis().hasMember(asker)
        && watchdog.shouldHandOver(
            asker.name(), question.starved(), leadingTerm > 0, loop.nowMillis())) {
      handOverNow(run, asker.name() + " gets no entries from this node");
    }
  }

  private void handOverNow(Running run, String reason) {
    run.handOverNow(reason, undrainedAnswers(), members.recentAnswers(_ -> true));
  }

  private List<Answer> undrainedAnswers() {
    return members.recentAnswers(name -> !replica.isDraining(name));
  }

  private boolean noteLeadership() {
    long before = leadingTerm;
    leadingTerm = running != null && running.ratis().isLeading() ? running.ratis().term() : 0;
    if (leadingTerm != before) {
      LOG.info(leadingTerm > 0 ? "leading the log" : "no longer leading the log");
    }
    return leadingTerm != before;
  }

  private void proposalsLost() {
    var _ = noteLeadership();
    replica.leadershipChanged();
  }

  private void restart(Running run, String reason) {
    if (!closed) {
      LOG.warn("restarting the Raft server: {}", reason);
    }
    run.ratis().relay().detach();
    running = null;
    proposalsLost();
    inspect();
  }

  private void offLoop(Step step, Runnable then) {
    offLoop(
        () -> {
          step.run();
          return step;
        },
        _ -> then.run());
  }

  /** A disk that refuses sends the node back to the start. Anything else is a bug, and stops it. */
  private <T> void offLoop(Loop.Work<T> work, Consumer<T> then) {
    stepsOffLoop++;
    control.execute(
        () -> {
          if (closed) {
            return;
          }
          try {
            T result = work.call();
            endStep(() -> then.accept(result));
          } catch (IOException e) {
            LOG.error("cannot take part in the log, and will try again: {}", e.toString());
            endStep(this::retryLater);
          } catch (RuntimeException | Error e) {
            loop.execute(
                () -> {
                  throw e;
                });
          }
        });
  }

  private void endStep(Runnable next) {
    loop.execute(
        () -> {
          stepsOffLoop--;
          restartDeadline.noteStepEnded(loop.nowMillis());
          next.run();
        });
  }

  private void retryLater() {
    if (absence != null) {
      absence.noteFailedRead();
    }
    members.forget();
    // The wait is spent at the gate if it can be, where this node answers.
    loop.schedule(refused ? RETRY_MILLIS : 0, this::inspect);
    refused = true;
  }

  private final class Conversation implements Members.Listener {
    @Override
    public void asked(Members.Question question, Consumer<Answer> reply) {
      if (question.asker().descent().equals(store.descent())) {
        entrance.holdFloor(question.floor());
      }
      LogPoint floor = entrance.floor();
      Peer asker = question.asker().peer();
      if (asker != null && whereabouts.note(asker, question.from()) && running != null) {
        running.ratis().reconnect(asker);
      }
      if (absence != null && absence.isExcused(probe.isSound())) {
        reply.accept(Answer.resting(Standing.EMPTY, floor, ClusterId.UNKNOWN, false));
      } else if (atGate != null) {
        reply.accept(
            Answer.resting(atGate, floor, store.cluster(), !store.without().isEmpty())
                .withFeed(store.holdings().checkpointed()));
      } else if (running != null) {
        Running run = running;
        run.noteFeed(replica.span());
        run.answer(question, floor, isFit(), node -> isWelcome(run, node), reply);
        handOverIfStarving(run, question);
      }
    }

    @Override
    public void answered(Answer answer, @Nullable Answer before, long silenceMillis) {
      if (running != null && running.isLeftOut(members.recentAnswers(_ -> true), nodes.size())) {
        restart(running, "the other log nodes have gone on without this one");
        replica.withhold();
      } else if (running != null) {
        running.noticeReturn(answer, before, silenceMillis);
        running.judgeHeir(answer);
      }
    }
  }
}
