package org.nearwatch.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.feed.History;

/**
 * One of the nodes that keep the feed. Writes come in through the {@link EntryBatcher}, the
 * consensus orders them, {@link FeedState} turns them into ticks, the {@link Keeper} holds those on
 * disk, and a {@link FeedServer} and a {@link PlanServer} pass them on once they have left the
 * {@link Escrow}.
 */
public final class LogNode implements Node {
  /** Longer than an election, so that losing the leader leaves the others ready. */
  private static final long QUIET_MILLIS = 1000;

  private final Env env;
  private final Rules rules;
  private final PresenceBoard board;
  private final EntryClock clock;
  private final List<String> otherLogs;
  private final Hosts hosts;
  private final DiskSpace space;
  private final AlertRetention alerts;
  private final long retentionBytes;
  private final RaftRetention backlog;
  private final Trimming trimming;
  private final FeedErasure erasure;
  private final Keeper keeper;
  private final Escrow escrow;
  private final StoredTicks stored;
  private final HoleWatch holes;
  private final Backfill backfill;
  private final FetchServer copies;
  private final FeedServer readers;
  private final PlanServer plans;
  private final Consensus consensus;
  private final EntryBatcher gatherer;
  private final Shortfall shortfall;
  private final Shedding shedding;
  private final Succession succession;
  private long appliedAtMillis;

  /** The consensus has accepted this node's disk. */
  private boolean vouched;

  private byte[] namedKey = {};
  private long entries;
  private long records;
  private long duplicates;

  public LogNode(Env env, ClusterSpec spec, NodeSpec self, Consensus.Factory factory) {
    this.env = env;
    List<Address> peers =
        spec.logAddresses().stream().filter(other -> !other.equals(self.address())).toList();
    env.network().keepsLogOf(0, /* vouched= */ false);
    rules = Rules.proposed(spec.settings());
    board = new PresenceBoard(env);
    otherLogs =
        spec.withRole(Role.LOG).stream()
            .map(NodeSpec::name)
            .filter(name -> !name.equals(self.name()))
            .toList();
    hosts = new Hosts(spec, self, board);
    clock = new EntryClock(env.loop(), board, spec.nodes());
    backlog = new RaftRetention(spec.settings());
    trimming = new Trimming(board, spec);
    erasure = new FeedErasure(env, Erasure.of(spec.settings()), board, trimming);
    space = new DiskSpace(env, spec, self, board, this::holdOnSpace);
    alerts = new AlertRetention(spec.settings(), board, space);
    retentionBytes = spec.settings().get(Setting.RETENTION_BYTES);
    keeper = new Keeper(env, spec.settings(), peers, new Housekeeping());
    escrow = new Escrow(env, peers, keeper, new Members(), this::noteCommitted);
    stored = new StoredTicks(env.loop(), keeper, escrow);
    holes = new HoleWatch(env, peers, keeper, board);
    backfill =
        new Backfill(
            env, peers, otherLogs, board, keeper, ledger -> isReady() && alerts.wantsOlder(ledger));
    readers = new FeedServer(env, stored);
    plans = new PlanServer(env);
    consensus = factory.start(new State());

    shortfall = new Shortfall(board, this::appliedPosition);
    gatherer =
        new EntryBatcher(
            env,
            clock,
            consensus,
            spec.settings(),
            this::needsSealKey,
            this::refusalOf,
            this::appliedPosition,
            this::forgottenPosition,
            new TickStrain(env.loop(), board)::get,
            shortfall);
    copies = new FetchServer(env, keeper, escrow, () -> consensus.leadingTerm() > 0);
    DetourServer.start(env.network(), peers);
    appliedAtMillis = env.loop().nowMillis() - QUIET_MILLIS;
    shedding = new Shedding(env.loop(), spec, self, board, consensus, readers);
    succession =
        new Succession(
            env.loop(), board, self.name(), otherLogs, this::isLeader, gatherer::waitMillis);
  }

  /** Whether it is a full member that hears a leader and keeps up. */
  public boolean isReady() {
    return escrow.position() >= 0
        && consensus.hasJoined()
        && !consensus.isBehind()
        && env.loop().nowMillis() - appliedAtMillis < QUIET_MILLIS;
  }

  public boolean isLeader() {
    return consensus.leadingTerm() > 0;
  }

  /** The end of the feed as this node has it; 0 while its state is being opened or copied. */
  public long position() {
    return Math.max(0, stored.position());
  }

  /** The position after which this node still has the feed. */
  public long oldestPosition() {
    return stored.oldestPosition();
  }

  @Override
  public void report(NodeStatus.Builder status) {
    Ledger ledger = keeper.ledger();
    status.ready(isReady()).leader(isLeader()).position(position());
    status.figure(Signal.FEED_TRIMMED_POSITION, oldestPosition());
    status.figure(Signal.FEED_OLDEST_POSITION, Math.max(oldestPosition(), holes.end()));
    status.figure("feed_bytes", ledger == null ? 0 : ledger.ticks().bytes());
    status.figure("feed_entries_total", entries);
    status.figure("feed_records_total", records);
    status.figure("feed_duplicates_total", duplicates);
    status.figure("feed_readers", readers.readers());
    status.figure("feed_sent_bytes_total", readers.bytesSent());
    status.figure("feed_plan_followers", plans.followers());
    status.figure("feed_waiting_bytes", gatherer.waitingBytes());
    status.figure("feed_refused_busy_total", gatherer.refusedBusy());
    status.figure("feed_refused_disk_full_total", gatherer.refusedFull());
    status.figure("feed_copies_total", keeper.copies());
    status.figure("feed_damaged_files_total", keeper.damages());
    status.figure(Signal.FEED_LOST_GROUPS, trimming.lostGroups());
    status.figure("feed_plan_sent_bytes_total", plans.bytesSent());
    status.figure("roster_sent_bytes_total", board.bytesSent());
    keeper.report(status);
    erasure.report(status, ledger == null ? Long.MAX_VALUE : ledger.ticks().start());
    holes.report(status);
    backfill.report(status);
    copies.report(status);
    escrow.report(status);
    shortfall.report(status);
    shedding.report(status);
    succession.report(status);
    space.report(status);
    alerts.report(status);
    consensus.report(status);
  }

  /** Null unless the feed is longer than its retention asks for. */
  private Trimming.@Nullable Hold holdOnSpace() {
    Ledger ledger = keeper.ledger();
    return ledger == null || !ledger.exceedsRetention()
        ? null
        : trimming.hold(
            ledger.state().plan(),
            ledger.ticks().start(),
            ledger.state().position(),
            /* hasRoom= */ false);
  }

  /** Why the disk cannot take these writes, if it cannot. */
  private @Nullable String refusalOf(CheckedWrites writes) {
    return writes.goesBeyondPlan() && holes.impasse() != null
        ? holes.impasse()
        : writes.fit(space) ? null : space.refusal();
  }

  private void noteCommitted(LogPoint point) {
    consensus.noteCommitted(point);
  }

  private long forgottenPosition() {
    Ledger ledger = keeper.ledger();
    return ledger == null ? 0 : ledger.state().forgottenPosition();
  }

  private long appliedPosition() {
    Ledger ledger = keeper.ledger();
    return ledger == null ? 0 : ledger.state().position();
  }

  /** To be called before anything is served from a state. A backup's is of no cluster yet. */
  private void nameCluster(FeedState state) {
    byte[] key = state.sealKey();
    if (key.length > 0
        && !state.applied().equals(Restoration.POINT)
        && !Arrays.equals(key, namedKey)) {
      namedKey = key;
      showCluster();
    }
  }

  private void showCluster() {
    env.network().keepsLogOf(namedKey.length == 0 ? 0 : new ClusterKey(namedKey).name(), vouched);
  }

  private boolean needsSealKey() {
    Ledger ledger = keeper.ledger();
    return ledger == null || ledger.state().sealKey().length == 0;
  }

  private void apply(Ledger ledger, LogPoint point, byte[] entry) {
    FeedState state = ledger.state();
    if (consensus.leadingTerm() > 0) {
      escrow.foretell(point, entry.length);
    }
    long duplicatesBefore = state.duplicates();
    Publisher publisher = new Publisher(ledger);
    long beganNanos = env.loop().nowNanos();
    long id = state.apply(point, entry, publisher);
    succession.applied(entry.length, env.loop().nowNanos() - beganNanos);
    if (!gatherer.hasProposed(id)) {
      clock.follow();
    }
    nameCluster(state);
    backlog.applied(entry.length);
    shedding.applied(entry.length);
    entries++;
    duplicates += state.duplicates() - duplicatesBefore;
    escrow.hold(entry.length, publisher.finish(id));
  }

  /** Files what one entry gives, and keeps it for those who may hear of it later. */
  private final class Publisher implements FeedState.Effects {
    private final Ledger ledger;
    private final History before;
    private final List<Runnable> announcements = new ArrayList<>();
    private int planChecksum;

    Publisher(Ledger ledger) {
      this.ledger = ledger;
      before = ledger.state().history();
      planChecksum = ledger.state().planChecksum();
    }

    @Override
    public @Nullable WireWriter verdicts(long entryId, int request) {
      return gatherer.verdicts(entryId, request);
    }

    @Override
    public void tick(Tick tick, WireWriter keyRows, Plan plan) {
      if (tick.isPlan()) {
        env.level().follow(plan.level());
      }
      records += tick.count();
      ledger.add(tick, keyRows);
      if (isReady()) {
        ledger.ages().witness(clock.now().latestMillis());
      }
      announcements.add(() -> readers.publish(tick));
      if (tick.isPlan()) {
        int extended = planChecksum;
        announcements.add(() -> plans.changed(plan, tick, extended));
        planChecksum = tick.checksumAfter();
      }
    }

    /** What tells readers, writers and plan followers of the entry. */
    Runnable finish(long entryId) {
      FeedState state = ledger.state();
      Tick end = state.heartbeat();
      Plan plan = state.plan();
      History history = state.history();
      byte[] sealKey = state.sealKey();
      return () -> {
        if (announcements.isEmpty()) {
          readers.publish(end);
        }
        announcements.forEach(Runnable::run);
        gatherer.applied(entryId, before, history);
        appliedAtMillis = env.loop().nowMillis();
        // A plan from before a leap that has been applied would contradict its followers.
        boolean leapt = plan.losses().leaptTo() < state.plan().losses().leaptTo();
        if (isReady() && sealKey.length > 0 && !leapt) {
          plans.confirm(plan, planChecksum, sealKey, end, history.runs());
        }
      };
    }
  }

  private final class Members implements Escrow.Jury {
    @Override
    public boolean isAlone() {
      return consensus.isAlone();
    }

    @Override
    public int needed() {
      int members = 1;
      for (String other : otherLogs) {
        members += consensus.hasMember(other) ? 1 : 0;
      }
      return Math.max(1, members / 2);
    }

    @Override
    public List<NodeSpec> farNodes() {
      return hosts.elsewhereIfShared(needed()).stream()
          .filter(far -> consensus.hasMember(far.name()))
          .toList();
    }
  }

  private final class State implements Consensus.Replica {
    @Override
    public boolean apply(LogPoint point, byte[] entry) {
      Ledger ledger = keeper.writable();
      if (ledger != null && point.index() > ledger.state().applied().index()) {
        LogNode.this.apply(ledger, point, entry);
      }
      return ledger != null;
    }

    @Override
    public void reach(long index, Consumer<LogPoint> done) {
      vouched = true;
      showCluster();
      keeper.reach(
          index,
          point -> {
            clock.follow();
            done.accept(point);
          });
    }

    @Override
    public void makeRoom() {
      keeper.makeRoom(trimming.trimmedBy(otherLogs));
    }

    @Override
    public void reset(Runnable done) {
      backlog.clear();
      readers.dismissReaders();
      keeper.reset(done);
    }

    @Override
    public boolean hasGoneBack() {
      return keeper.hasGoneBack();
    }

    @Override
    public void leadershipChanged() {
      gatherer.restart();
    }

    @Override
    public byte[] leapEntry() {
      NodeStatus furthest = board.furthest();
      return Entry.leap(clock.millis(), rules, furthest == null ? 0 : furthest.position());
    }

    @Override
    public FeedSpan span() {
      Ledger ledger = keeper.ledger();
      return ledger == null ? FeedSpan.NONE : ledger.state().span();
    }

    @Override
    public void withhold() {
      vouched = false;
      showCluster();
      readers.dismissReaders();
      keeper.withhold();
    }

    @Override
    public void rehearse(FeedRehearsal.Entries entries, Consumer<FeedSpan> done) {
      keeper.rehearse(entries, done);
    }

    @Override
    public boolean isDraining(String node) {
      Ledger ledger = keeper.ledger();
      Member member = ledger == null ? null : ledger.state().plan().members().get(node);
      return member != null && member.draining();
    }

    @Override
    public boolean isShortOfRoom() {
      return space.isShortHere();
    }

    @Override
    public int logNodesKnownToAll() {
      return board.roster().sightings().values().stream()
          .filter(Roster.Sighting::up)
          .mapToInt(each -> PresenceReporter.logNodesListed(each.status()))
          .reduce(otherLogs.size() + 1, Math::min);
    }

    @Override
    public List<String> heirs() {
      return succession.heirs();
    }
  }

  private final class Housekeeping implements Keeper.Owner {
    @Override
    public long unneededPosition(Ledger ledger) {
      FeedState state = ledger.state();
      // A node whose disk is full applies nothing, so it may never be vouched for.
      long end = space.isShortHere() ? state.position() : position();
      long own =
          trimming.hold(state.plan(), ledger.ticks().start(), end, !space.isTightHere()).position();
      if (isReady() && state.plan().hasStore()) {
        return Math.max(own, Math.min(end, erasure.review(ledger)));
      }
      return isReady() || !space.isTightHere() ? own : Math.max(own, trimming.trimmedBy(otherLogs));
    }

    @Override
    public long unneededPosition(FeedState copied) {
      return trimming.hold(copied.plan(), 0, copied.position(), !space.isTightHere()).position();
    }

    @Override
    public double spareBytes() {
      return space.spareBytes();
    }

    @Override
    public TickAges.Now now() {
      return clock.now();
    }

    @Override
    public long keepBytes(Ledger ledger) {
      return Math.max(retentionBytes, alerts.keepBytes(ledger));
    }

    @Override
    public boolean isReady() {
      return LogNode.this.isReady();
    }

    @Override
    public boolean isDisputed() {
      return escrow.isDisputed();
    }

    @Override
    public boolean isShortOfRoom() {
      return space.isShortHere();
    }

    @Override
    public void opened(Ledger ledger) {
      env.level().follow(ledger.state().plan().level());
      nameCluster(ledger.state());
      holes.review(ledger);
      gatherer.restart();
    }

    @Override
    public void durable(LogPoint point) {
      LogPoint released = backlog.durable(point, env.loop().nowMillis());
      // Another node may need the entries to settle a dispute. And they may have a hole's writes.
      if (released != null && !escrow.isDisputed() && holes.impasse() == null) {
        consensus.release(released);
      }
      backfill.review();
    }
  }
}
