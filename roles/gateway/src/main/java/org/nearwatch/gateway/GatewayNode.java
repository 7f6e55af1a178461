package org.nearwatch.gateway;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.client.AlertClient;
import org.nearwatch.changes.gateway.ChangeClient;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.delivery.DeliveryLimits;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.client.Trunks;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.share.FairShare;
import org.nearwatch.gateway.share.Payer;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

/**
 * The logic of a gateway. Confined to its loop, but for {@link #loop}, {@link #seal}, {@link
 * #history} and {@link #addStreamer}.
 */
public final class GatewayNode implements Node {
  /** In place of a least position: past every write acknowledged and every position shown. */
  public static final long NEWEST = -1;

  /** How long a read or a batch may take. Clients take a gateway for dead at twice this. */
  public static final long PATIENCE_MILLIS = 5000;

  static final String NO_LEADER = "the log has no leader just now";
  static final String LOG_IS_BEHIND = "too many writes are waiting for the log; nothing was stored";

  /** It leaves a write time for the log, before its client gives the gateway up. */
  private static final long STORE_PATIENCE_MILLIS = 3000;

  private static final Outcome TOO_MANY =
      new Outcome(
          Outcome.Status.OVER_SHARE,
          0,
          null,
          "the cluster has no room for so many subscriptions at once; nothing was stored");

  private static final long REVIEW_MILLIS = 50;

  /** Writes that take less than this part of a node's time cannot make the store late. */
  private static final double SLIGHT_USE = 0.05;

  /** Twice as often as the roster changes. */
  private static final long ROSTER_MILLIS = 250;

  private final Problem logRefusal = Problem.busy(LOG_IS_BEHIND);
  private final Loop loop;
  private final FormatLevel level;
  private final NodeSpec self;
  private final List<NodeSpec> inFile;
  private final FeedWriter writer;
  private final HistoryGuard history;
  private final LateWrites lateWrites;
  private final int seat;
  private final DeliveryLimits limits;
  private final AtomicInteger watches = new AtomicInteger();
  private final Trunks trunks;
  private final List<Streamer> streamers = new ArrayList<>();
  private final Supplier<DeliveryClient> newDelivery;
  private final EventTimes eventTimes = new EventTimes();
  private final PlanFollower plans;
  private final AtomicInteger changeStreams = new AtomicInteger();
  private final AlertReaders alertReaders;
  private final AlertOutputGate alertOutput;
  private final RosterClient roster;
  private final FeedPages pages;
  private final PlanChanger changer;
  private final WaitingReads defaultReads;
  private final Freshness freshness;
  private final OwnDelay ownDelay;
  private final FairShare shares;
  private final StoreProgress storeProgress;
  private final RoomGate room = new RoomGate();
  private final FullDisks fullDisks = new FullDisks();
  private final LostGroups lostGroups = new LostGroups();
  private final WriteCoalescer singles;
  private final StoreClient store;
  private final Editor editor;
  private final StoreLag storeLag;
  private final TimeOfDay time;
  private final Expiries expiries;
  private final List<Node> parts = new ArrayList<>();

  /** Serves reads, and tells how far every copy has come. */
  private DeliveryClient delivery;

  /** It outlasts a leap, at which the plan is dropped, for the writes that are under way. */
  private Plan lastPlan = Plan.EMPTY;

  private volatile @Nullable Seal seal;
  private volatile boolean logIsBehind;
  private volatile @Nullable Problem whileUninformed;
  private volatile boolean awaitsTheCluster = true;
  private volatile Keeping keeps = Keeping.UNDECIDED;

  /** Starts a gateway whose reads and watches may fill part of this process's heap. */
  public GatewayNode(Env env, ClusterSpec cluster, NodeSpec self) {
    this(env, cluster, self, PostSpeller.NONE);
  }

  /** The same, for a cluster whose posts may have an earlier release's words. */
  public GatewayNode(Env env, ClusterSpec cluster, NodeSpec self, PostSpeller speller) {
    this(env, cluster, self, limitsForHeap(RoleHeap.bytes(Role.GATEWAY)), speller);
  }

  public GatewayNode(
      Env env, ClusterSpec cluster, NodeSpec self, DeliveryLimits limits, PostSpeller speller) {
    this.loop = env.loop();
    level = env.level();
    this.self = self;
    inFile = cluster.nodes();
    int listed = cluster.withRole(Role.GATEWAY).indexOf(self);
    writer = new FeedWriter(env, cluster.logAddresses());
    history = new HistoryGuard(loop, writer, this::dropResults);
    alertReaders = new AlertReaders(history);
    alertOutput = new AlertOutputGate(env, cluster);
    this.limits = limits;
    seat = listed >= 0 ? listed : loop.random().nextInt(1 << 16);
    trunks = new Trunks(env);
    newDelivery = () -> new DeliveryClient(trunks.own(), seat, limits, watches);
    delivery = newDelivery.get();
    store = new StoreClient(env, STORE_PATIENCE_MILLIS, history::runs);
    storeLag = new StoreLag(cluster.settings());
    time = new TimeOfDay(loop);
    expiries = new Expiries(time, cluster.settings());
    plans = new PlanFollower(env, cluster.logAddresses(), this::follow, this::startOver);
    lateWrites = new LateWrites(writer, plans::plan);
    roster = new RosterClient(env, cluster);
    editor =
        new Editor(
            loop,
            store::lookUp,
            store::shardOf,
            writer::position,
            () -> lastPlan,
            speller,
            time,
            writer::mayBeAbandoned);
    plans.relayWhile(roster::isCutOff);
    pages = new FeedPages(env, cluster.logAddresses(), writer, alertReaders::oldest);
    defaultReads = new WaitingReads(loop);
    freshness = new Freshness(loop, this::proofBarrier, this::served);
    ownDelay = new OwnDelay(loop.nowMillis());
    changer = new PlanChanger(loop, plans, writer);
    singles = new WriteCoalescer(loop, writer::append);
    storeProgress = new StoreProgress(store);
    shares =
        new FairShare(loop, this::progress, writer::mayBeAbandoned, this::credit, writer::grant);
    loop.every(REVIEW_MILLIS, this::reviewLag);
    loop.every(REVIEW_MILLIS, this::vouchForPlan);
    loop.every(ROSTER_MILLIS, this::reviewGroups);
    loop.every(ROSTER_MILLIS, this::reviewRoom);
  }

  public Loop loop() {
    return loop;
  }

  /**
   * What makes and opens ids.
   *
   * @throws Problem until a log node has answered
   */
  public Seal seal() {
    Seal known = seal;
    if (known == null) {
      throw Problem.unavailable("this gateway has not heard from the log yet");
    }
    return known;
  }

  /** Safe on any thread. */
  public Keeping keeping() {
    return keeps;
  }

  /** The time of day, even if this machine's clock is wrong. Safe on any thread. */
  public InstantSource clock() {
    return time;
  }

  /**
   * Gives the newest live post with an id, or null, as of {@code minPosition} or later. {@link
   * #NEWEST} is past all that was acknowledged or shown before. The cluster must have a store.
   */
  public void livePost(
      byte[] id, long minPosition, Consumer<@Nullable Stored> done, Consumer<Problem> failed) {
    this.<List<Stored>>askStore(
        minPosition,
        (position, reply) -> store.lookUp(id, position, reply),
        live ->
            done.accept(
                live.stream()
                    .max(
                        Comparator.comparingLong(
                            post -> PostFacts.since(post.record(), 0, post.position())))
                    .orElse(null)),
        failed);
  }

  /** The same for a page of the live subscribes after a position, of one owner or of any. */
  public void subscriptions(
      byte @Nullable [] owner,
      long after,
      int limit,
      Consumer<Listing> done,
      Consumer<Problem> failed) {
    askStore(
        NEWEST,
        (position, reply) -> store.list(owner, after, position, limit, reply),
        done,
        failed);
  }

  private <T> void askStore(
      long minPosition,
      BiConsumer<Long, StoreClient.Reply<T>> ask,
      Consumer<T> done,
      Consumer<Problem> failed) {
    StoreClient.Reply<T> reply =
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(T answer, long position) {
            done.accept(answer);
          }

          @Override
          public void onUnavailable(int shard) {
            failed.accept(Problem.unavailable(Editor.noCopyOf(shard)));
          }
        };
    resolve(
        minPosition,
        position -> ask.accept(position, reply),
        () -> failed.accept(Problem.unavailable(NO_LEADER)));
  }

  /**
   * Appends writes in order, and gives an outcome for each.
   *
   * @return null, or why they are refused, with nothing stored and no callback to come
   */
  public @Nullable Problem write(List<Write> writes, Consumer<List<Outcome>> done) {
    return write(Payer.ofToken(""), writes, 0, () -> true, done);
  }

  /** The same, for one of several callers, whose request has taken so long already. */
  public @Nullable Problem write(
      Payer payer,
      List<Write> writes,
      long takenMillis,
      BooleanSupplier isAwaited,
      Consumer<List<Outcome>> done) {
    Problem noTime = expiries.refusal(writes, plans.plan());
    if (plans.plan().lanes().isEmpty()) {
      return noTime == null ? Keeping.noPlan() : noTime;
    }
    if (!fitPlan(writes)) {
      // Whole, or some would stand before those that their sender must prepare again.
      Outcome outdated = new Outcome(Outcome.Status.OUTDATED, 0, null);
      loop.execute(() -> done.accept(Collections.nCopies(writes.size(), outdated)));
      return null;
    }
    int posts = Write.count(writes, RecordKind.POST);
    logIsBehind = writer.isFull();
    if (logIsBehind) {
      return logRefusal;
    }
    Problem ofPosts = fullDisks.refusal() == null ? storeLag.refusal() : fullDisks.refusal();
    if (posts > 0 && ofPosts != null) {
      return ofPosts;
    }
    if (noTime != null) {
      return noTime;
    }
    int subscribes = Write.countSearches(writes);
    RoomGate.Price price = RoomGate.Price.of(writes);
    int fitting = room.fitting(writes, price);
    if (fitting < writes.size()) {
      List<Outcome> rest = Collections.nCopies(writes.size() - fitting, TOO_MANY);
      return write(
          payer,
          writes.subList(0, fitting),
          takenMillis,
          isAwaited,
          outcomes -> done.accept(Stream.concat(outcomes.stream(), rest.stream()).toList()));
    }
    RoomGate.Refusal ofStore = subscribes == 0 ? null : fullDisks.refusalOfSubscribes();
    RoomGate.Refusal noRoom = ofStore == null ? refusalOf(writes, price) : ofStore;
    boolean admits = noRoom == null || noRoom.groups() != null;
    boolean allNew = subscribes == writes.size() && writes.stream().noneMatch(Write::isKeyed);
    // A subscribe that is refused singly loses its place in the order, which a start must not cost.
    if (noRoom != null && !admits && (allNew || !room.isInformed())) {
      Problem refusal = Problem.busy(noRoom.reason());
      whileUninformed = room.isInformed() ? null : refusal;
      return refusal;
    }
    long beganMillis = loop.nowMillis() - takenMillis;
    FairShare.Log log = (run, answered) -> send(run, noRoom, answered);
    long doubtful = expiries.lastDoubtful(writes, plans.plan());
    FairShare.Log edits =
        (piece, answered) ->
            editor.send(
                expiries.dated(piece, lastPlan, doubtful),
                beganMillis,
                isAwaited,
                revision -> objectionTo(revision, noRoom),
                log,
                answered);
    Consumer<List<Outcome>> charged = admits ? room.charge(price, writer::position, done) : done;
    Runnable submit = () -> shares.send(payer, writes, beganMillis, isAwaited, edits, charged);
    if (doubtful == Long.MIN_VALUE) {
      submit.run();
    } else {
      loop.schedule(
          Math.max(0, doubtful - time.earliestMillis()),
          () -> {
            if (writer.mayBeAbandoned(loop.nowMillis() - beganMillis)) {
              Outcome unknown = new Outcome(Outcome.Status.UNKNOWN, 0, null);
              charged.accept(Collections.nCopies(writes.size(), unknown));
            } else {
              submit.run();
            }
          });
    }
    return null;
  }

  /** What the log does for a subscribe, which it cannot see in an edit. */
  private @Nullable Outcome objectionTo(byte[] revision, RoomGate.@Nullable Refusal noRoom) {
    Group group = lastPlan.locate(Records.key(revision, 0, 0));
    if (SubscribeFacts.expiresAtMillis(revision, Revision.searchAt(revision, 0)) <= time.millis()) {
      return new Outcome(Outcome.Status.EXPIRED, 0, null);
    }
    return noRoom != null
            && (noRoom.groups() == null || (group != null && noRoom.groups().contains(group.id())))
        ? new Outcome(Outcome.Status.REFUSED, 0, null, noRoom.reason())
        : null;
  }

  private RoomGate.@Nullable Refusal refusalOf(List<Write> writes, RoomGate.Price price) {
    RoomGate.Refusal ofRoom = room.refusal(price);
    boolean isSettled = price.store() == 0 || (ofRoom != null && ofRoom.groups() == null);
    RoomGate.Refusal ofOutput = isSettled ? null : alertOutput.admit(writes);
    return ofOutput == null ? ofRoom : ofOutput;
  }

  public HistoryGuard history() {
    return history;
  }

  public AlertReaders alertReaders() {
    return alertReaders;
  }

  public ClaimSender claims() {
    return new ClaimSender(writer, plans::plan, time);
  }

  public LateWrites lateWrites() {
    return lateWrites;
  }

  /**
   * Why {@link #write} would refuse any subscribe, or else any post, or null. Safe on any thread.
   */
  public @Nullable Problem refusal(boolean ofSubscribe) {
    return logIsBehind ? logRefusal : ofSubscribe ? whileUninformed : null;
  }

  /**
   * Whether it has yet to hear of live groups, and no other gateway is ready either, as after a
   * restart of everything. Safe on any thread.
   */
  public boolean awaitsTheCluster() {
    return awaitsTheCluster;
  }

  /** The log still answers the retries of stored subscribes that a refusal holds for. */
  private void send(
      List<Write> writes, RoomGate.@Nullable Refusal refusal, Consumer<List<Outcome>> done) {
    if (refusal != null && refusal.groups() != null) {
      writer.appendOutside(writes, refusal.groups(), refusal.reason(), done);
    } else if (refusal == null
        && writes.size() == 1
        && !Edit.leads(writes.getFirst().record(), 0)) {
      singles.add(writes.getFirst(), done);
    } else {
      writer.appendAdmitted(writes, refusal == null ? null : refusal.reason(), done);
    }
  }

  /** Reads a result at or past {@code minPosition}, which may be {@link #NEWEST}. */
  public void read(SubscriptionKey key, long minPosition, Consumer<ReadOutcome> done) {
    Consumer<ReadOutcome> answer = minPosition == NEWEST ? defaultReads.add(done) : done;
    long deadlineNanos = loop.nowNanos() + PATIENCE_MILLIS * 1_000_000;
    resolve(
        minPosition,
        position -> delivery.read(key, position, deadlineNanos - loop.nowNanos(), answer),
        () -> answer.accept(new ReadOutcome.Unavailable(NO_LEADER + "; min_position needs none")));
  }

  /**
   * Makes a thread serve streams. Call it on that thread's loop.
   *
   * @param threads how many share the gateway's memory
   */
  public Streamer addStreamer(Env env, int threads) {
    Trunks.Berth channels = trunks.lendTo(env);
    var alerts =
        new AlertClient(
            env, alertReaders.streams, alertReaders::oldest, RoleHeap.bytes(Role.GATEWAY));
    Streamer streamer =
        new Streamer(
            env.loop(),
            loop,
            done -> floor(/* urgent= */ true, done),
            () -> new DeliveryClient(channels, seat, limits.sharedBy(threads), watches),
            new ChangeClient(env, changeStreams, RoleHeap.bytes(Role.GATEWAY)),
            alerts);
    loop.execute(
        () -> {
          streamers.add(streamer);
          alertReaders.add(alerts);
          streamer.follow(plans.plan());
        });
    return streamer;
  }

  /**
   * Gives the ticks that hold the writes after a position: enough for {@code limit} of them, or
   * fewer at the feed's end or past a few megabytes. The first may begin before {@code after}.
   */
  public void feed(long after, int limit, Consumer<List<Tick>> done, Consumer<Problem> failed) {
    long kept = plans.plan().losses().lastKept(after);
    if (kept == after) {
      pages.read(after, limit, done, failed);
    } else {
      String words =
          "after must not lie in lost history, got %d; a restore or a forced recovery went on from %d"
              .formatted(after, kept);
      loop.execute(() -> failed.accept(new Problem(410, words)));
    }
  }

  /**
   * Changes the plan for an operator, and gives the position of the change.
   *
   * @param edit the steps to take from a plan; it may throw a problem, and is asked again if the
   *     planner got there first
   */
  public void changePlan(
      Function<Plan, List<Step>> edit, LongConsumer done, Consumer<Problem> failed) {
    changer.change(edit, done, failed);
  }

  /**
   * Raises the plan to this release's format level, unless some node may lack that.
   *
   * @param done is given the level, and the position of the change
   */
  public void finalizeUpgrade(ObjLongConsumer<Integer> done, Consumer<Problem> failed) {
    changer.change(
        _ -> List.of(view().finalStep()),
        position -> done.accept(level.newest(), position),
        failed);
  }

  /**
   * Gives up lost groups: those named, or all if none is. It fails if one of them is not lost.
   *
   * @param done is given the groups, and the position of the change
   */
  public void giveUp(
      List<Integer> named, ObjLongConsumer<List<Integer>> done, Consumer<Problem> failed) {
    List<Integer> chosen = new ArrayList<>();
    changer.change(
        plan -> {
          reviewGroups();

          chosen.clear();
          chosen.addAll(lostGroups.choose(plan, named));
          return IntStream.range(0, chosen.size())
              .mapToObj(
                  i ->
                      lostGroups.giveUp(
                          plan, roster.roster(), chosen.get(i), plan.nextGroupId() + i))
              .toList();
        },
        position -> done.accept(chosen, position),
        failed);
  }

  public ClusterView view() {
    return new ClusterView(
        plans.plan(),
        roster.roster(),
        position(),
        delivery.offers(),
        lostGroups.lost(),
        freshness.isProven(),
        eventTimes.byPosition(),
        level.newest(),
        inFile);
  }

  /** Why a load balancer should send nothing here, or null if it may. */
  public @Nullable String whyNotReady() {
    if (isDrained(self)) {
      return "this gateway is drained";
    }
    if (whyUnable() == null && room.isStarting()) {
      return "this gateway has yet to hear how much room there is for subscribes";
    }
    if (whyUnable() == null && expiries.awaitTheTime(plans.plan())) {
      return Expiries.NO_TIME;
    }
    return whyUnable() == null ? ownDelay.whyAside(loop.nowMillis()) : whyUnable();
  }

  /** Notes how long a task took to pass a thread that serves connections, and then this loop. */
  public void wasReachedAfter(long millis) {
    ownDelay.sample(millis, loop.nowMillis());
  }

  private boolean isDrained(NodeSpec node) {
    Member member = plans.plan().members().get(node.name());
    return member != null && member.draining();
  }

  /** Lets a part outside the logic, such as the HTTP server, add to each report. */
  public void reportAlso(Node part) {
    parts.add(part);
  }

  @Override
  public void report(NodeStatus.Builder status) {
    delivery.report(status);
    status.figure("change_streams", changeStreams.get());
    Map<String, Long> counts = delivery.counts();
    streamers.forEach(each -> each.counts().forEach((name, n) -> counts.merge(name, n, Long::sum)));
    counts.forEach(status::figure);
    status.figure(
        "linger_millis", streamers.stream().mapToInt(Streamer::lingerMillis).max().orElse(0));
    status.figure(Signal.OWN_DELAY_MILLIS, ownDelay.millis());
    shares.report(status);
    alertReaders.report(status);
    alertOutput.report(status);
    history.report(status);
    room.report(status);
    fullDisks.report(status);
    parts.forEach(part -> part.report(status));
    status.figure("edits_overtaken_total", editor.racesLost());
    status.figure("write_queue_bytes", writer.queuedBytes());
    boolean keepsUp =
        delivery.reachesEveryGroup() && !defaultReads.anyIsLate() && freshness.isProven();
    status.ready(whyUnable() == null && keepsUp && room.isInformed()).position(position());
  }

  /** Together with the server's share, delivery's defaults take about half of a 2 GiB heap. */
  private static DeliveryLimits limitsForHeap(long heapBytes) {
    return DeliveryLimits.DEFAULT.dividedBy(
        Math.max(1, Math.round((float) (2L << 30) / heapBytes)));
  }

  private long position() {
    return Math.max(writer.position(), delivery.position());
  }

  private long served() {
    return streamers.stream().mapToLong(Streamer::served).reduce(delivery.served(), Math::min);
  }

  private void reviewLag() {
    logIsBehind = writer.isFull();
    delivery.committed(writer.position());
    storeProgress.review(
        writer.position(), plans.plan().hasStore() && shares.demand() > SLIGHT_USE);
    shares.review();
  }

  /** Without a leader nothing competes, and a request may as well wait for one in the writer. */
  private long credit() {
    return writer.hasLeader() ? writer.credit() : writer.grant();
  }

  private FairShare.Headway progress() {
    return new FairShare.Headway(
        position(),
        Math.min(storeProgress.position(), delivery.matched()),
        delivery.lags().slowestCopy(),
        delivery.lags().medianGroup());
  }

  private void vouchForPlan() {
    if (changeStreams.get() > 0) {
      streamers.forEach(streamer -> streamer.planIsComplete(plans.completeThrough()));
    }
  }

  private void reviewRoom() {
    room.review(
        plans.plan(), roster.roster(), lostGroups.unserved(), writer.position(), loop.nowMillis());
    if (room.isInformed()) {
      whileUninformed = null;
    }
    awaitsTheCluster = !room.isInformed() && !roster.roster().hasReady(Role.GATEWAY);
  }

  private void reviewGroups() {
    Roster heard = roster.roster();
    time.review(heard.clocks(), plans.plan().nodes());
    history.lost.record(plans.plan(), changer);
    shares.read(heard);
    ownDelay.review(
        heard.sightings().values().stream()
            .filter(Roster.Sighting::up)
            .map(Roster.Sighting::status)
            .filter(each -> each.ready() && each.says(Signal.OWN_DELAY_MILLIS))
            .filter(each -> !each.node().name().equals(self.name()) && !isDrained(each.node()))
            .mapToDouble(each -> each.get(Signal.OWN_DELAY_MILLIS)),
        loop.nowMillis());
    alertReaders.review(plans.plan(), heard, writer.position());
    alertOutput.review(plans.plan(), heard);
    fullDisks.review(plans.plan(), heard);
    storeLag.review(plans.plan(), heard, writer.position(), loop.nowMillis());
    if (delivery.reachesEveryGroup()) {
      lostGroups.clear();
    } else {
      lostGroups.review(plans.plan(), roster.roster(), delivery.offers(), loop.nowMillis());
    }
    writer.closeGroups(lostGroups.unserved(), lostGroups.refusal());
  }

  private boolean fitPlan(List<Write> writes) {
    for (Write write : writes) {
      if (write.level() != Write.ANY_LEVEL && write.level() != lastPlan.level()) {
        return false;
      }
    }
    return true;
  }

  private @Nullable String whyUnable() {
    if (!writer.hasLeader()) {
      return NO_LEADER;
    }
    if (writer.mayBeAbandoned(0)) {
      return LateWrites.PAUSED;
    }
    return plans.plan().lanes().isEmpty() ? "the cluster has no plan yet" : null;
  }

  /** Whatever was acknowledged or shown was committed first, so a barrier is at or past it. */
  private void resolve(long minPosition, LongConsumer then, Runnable noLeader) {
    if (minPosition != NEWEST) {
      then.accept(Math.max(1, minPosition));
      return;
    }
    floor(
        /* urgent= */ false,
        position -> {
          if (position == FeedWriter.NO_ANSWER) {
            noLeader.run();
          } else {
            then.accept(Math.max(1, position));
          }
        });
  }

  /** The barriers that prove freshness also tell the streams whether the feed rests. */
  private void proofBarrier(LongConsumer done) {
    long askedAtMillis = loop.nowMillis();
    writer.barrier(
        position -> {
          if (position != FeedWriter.NO_ANSWER) {
            delivery.committed(position);
            plans.committed(position);
            streamers.forEach(streamer -> streamer.feedEnded(position, askedAtMillis));
          }
          done.accept(position);
        });
  }

  /** Asks the log for the least position that a default read or stream may have. */
  private void floor(boolean urgent, LongConsumer done) {
    writer.floor(
        urgent,
        position -> {
          if (position != FeedWriter.NO_ANSWER) {
            delivery.committed(position);
          }
          done.accept(position);
        });
  }

  /** The plan may have been lost, and the numbers of its groups are then used again. */
  private void startOver() {
    DeliveryClient old = delivery;
    delivery = newDelivery.get();
    old.close();
    streamers.forEach(Streamer::startOver);
  }

  /** The plan is guarded by its own checksum, but results have none. */
  private void dropResults() {
    startOver();
    follow(plans.plan());
  }

  private void follow(Plan plan) {
    history.lost.follow(plan);
    byte[] secret = plans.sealKey();
    if (seal == null && secret != null) {
      seal = history.unlock(secret);
    }
    store.onPlan(plan);
    if (!plan.lanes().isEmpty()) {
      lastPlan = plan;
      keeps =
          new Keeping(plan.hasStore() ? Keeping.Store.PRESENT : Keeping.Store.ABSENT, plan.level());
    }
    eventTimes.follow(plan, loop.wallMillis());
    delivery.follow(plan);
    streamers.forEach(streamer -> streamer.follow(plan));
  }
}
