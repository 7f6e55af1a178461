package org.nearwatch.matcher;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.matcher.ChangeServer;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.TimeSheet;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.copy.Lineage;
import org.nearwatch.matcher.copy.Stalls;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.Provenance;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.disk.StretchEnds;
import org.nearwatch.matcher.mending.BodyMender;
import org.nearwatch.matcher.rebuild.RebuildHost;
import org.nearwatch.matcher.refill.Borrower;
import org.nearwatch.matcher.refill.ExpiryWitnesses;
import org.nearwatch.matcher.refill.LongPosts;
import org.nearwatch.matcher.refill.RefillWiring;
import org.nearwatch.matcher.refill.StorePast;
import org.nearwatch.matcher.room.RoomMeter;
import org.nearwatch.matcher.room.Unloader;
import org.nearwatch.matcher.room.WakeRoom;
import org.nearwatch.matcher.sleep.SleepWriter;
import org.nearwatch.matcher.storeless.LastCopies;
import org.nearwatch.placement.LoadMeter;
import org.nearwatch.routing.RouteClient;
import org.nearwatch.routing.RouteStep;
import org.nearwatch.storage.StoreClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the copies: each step of the feed goes to the engines, the body store and the watchers. */
final class Matching implements RouteClient.Listener, LoadMeter.Copies, RebuildHost {
  private static final Logger LOG = LoggerFactory.getLogger(Matching.class);

  /** A copy that has caught up is served this much later at most: small beside the 2 s promised. */
  private static final long REVIEW_MILLIS = 50;

  /** A live copy whose route has been behind for this long makes the matcher not ready. */
  private static final long LAG_MILLIS = 2000;

  /** Longer than most replays, which are left to turn retired copies into their heirs. */
  private static final long LINGER_MILLIS = 30_000;

  /** A question is put again after this long, and a reader's wait for a body begins anew. */
  private static final long STORE_PATIENCE_MILLIS = 2000;

  private final Env env;
  private final ClusterSpec cluster;
  private final List<Address> logs;
  private final Loop loop;
  private final BodyStore bodies;
  private final BodyMender mender;
  private final Provenance provenance;
  private final StoreClient store;
  private final Borrower borrower;
  private final ExpiryWitnesses expiries;
  private final LongPosts longPosts;
  private final RefillWiring refills;
  private final LastCopies lastCopies;
  private final FeedMark feedMark;
  private final StretchEnds stretchEnds;
  private final Copies copies;
  private final Runnable changed;
  private final RouteClient routes;
  private final DeliveryServer delivery;
  private final ChangeServer changes;
  private final LoadMeter meter;
  private final TimeSheet sheet;
  private final EngineWork work;
  private final RoomMeter room;
  private final WakeRoom wakeRoom;
  private final Lineage lineage;
  private final Unloader unloader;

  /**
   * With this much waiting for the disk no step is taken. Nothing is lost: the log keeps the feed
   * from the last checkpoint, and watchers turn to the other copies.
   */
  private final long maxUnwrittenBytes;

  /** The running copies. Each step looks up all of them, with cold caches, so it is no tree. */
  private final Int2ObjectMap<Copy> started = new Int2ObjectOpenHashMap<>();

  /** The groups that the feed has retired and the plan has yet to, with the position. */
  private final Map<Integer, Long> retiredAt = new HashMap<>();

  /** Null unless the cluster has a store. */
  private @Nullable SleepWriter sleepWriter;

  private long planPosition;
  private int shards;
  private Losses losses = Plan.EMPTY.losses();
  private BooleanSupplier shortOfDisk = () -> false;
  private LongConsumer leapt = _ -> {};
  private long countDiskAtMillis = Long.MIN_VALUE;
  private boolean hasDiskLeft;
  private long abandoned;
  private long withdrawn;

  /** {@code changed} is run when a copy starts, retires or breaks. */
  Matching(
      Env env,
      ClusterSpec cluster,
      String self,
      Storage storage,
      Copies copies,
      RoomMeter room,
      Runnable changed) {
    this.env = env;
    this.cluster = cluster;
    logs = cluster.logAddresses();
    loop = env.loop();
    sheet = new TimeSheet(loop);
    bodies = storage.bodies();
    feedMark = storage.feedMark();
    stretchEnds = storage.stretchEnds();
    this.copies = copies;
    this.changed = changed;
    this.room = room;
    maxUnwrittenBytes =
        Math.min(cluster.settings().get(Setting.UNWRITTEN_BYTES), room.heap().unwrittenBytes());
    bodies.limitFilesTo(room.heap().fileBytes());
    routes = new RouteClient(env, cluster, self, this);
    provenance = storage.provenance();
    store = newStoreClient(STORE_PATIENCE_MILLIS);
    mender = new BodyMender(env, logs, store, self, storage, copies, this::holdsMending);
    longPosts = new LongPosts(room.heap().recentPostBytes());
    borrower = new Borrower(loop, store, mender, bodies, longPosts);
    wakeRoom = new WakeRoom(loop, room, routes.wakeCredit());
    refills = new RefillWiring(env, logs, store, routes, bodies, this::mayStock);
    room.countWants(refills::bytes);
    lastCopies = new LastCopies(env, logs, self, storage, copies, changed);
    delivery =
        new DeliveryServer(
            env,
            borrower,
            new StorePast(loop, store::past, refills::backlog),
            room.heap().requests());
    expiries = new ExpiryWitnesses(env, cluster, store, delivery.overdue());
    delivery.overdue().goBy(expiries);
    delivery.tellWhether(store::reachesEveryShard);
    room.countRequests(delivery::requests);
    changes =
        new ChangeServer(
            env,
            delivery,
            borrower,
            bodies::readInBulk,
            room.heap().historyBytes(),
            room::idleBytes);
    meter = new LoadMeter(env, this, room::engineRoomBytes);
    changes.countWith(meter::sentChanges);
    work =
        new EngineWork(loop, meter, sheet, group -> running(group).engine(), refills::afterApply);
    lineage = new Lineage(loop, copies, this::start);
    unloader = new Unloader(loop, self, copies, room, this::stop);
    new Stalls(env, logs, this::running, this::onHole);
    loop.every(REVIEW_MILLIS, this::review);
  }

  @Override
  public StoreClient newStoreClient(long patienceMillis) {
    return new StoreClient(env, patienceMillis, provenance::runs);
  }

  void follow(Plan plan) {
    planPosition = plan.position();
    shards = plan.shards().size();
    losses = plan.losses();
    retiredAt.values().removeIf(position -> position <= planPosition);
    delivery.leapt(plan.losses().leaptTo());
    changes.levelIs(plan.level(), plan.position());
    routes.follow(plan);
    unloader.follow(plan);
    store.onPlan(plan);
    expiries.follow(plan);
    mender.follow(plan);
    if (!refills.hasBegun() && plan.hasStore()) {
      sleepWriter =
          new SleepWriter(
              env, cluster, plan, this::running, routes::isSource, changes::isRead, wakeRoom);
      refills.begin(running(), wakeRoom, room.heap().refillBytes());
    }
    refills.follow(plan);
    if (sleepWriter != null) {
      sleepWriter.follow(plan);
    }
  }

  /** What cannot be written would be missed and mended again and again, and then fill the disk. */
  private boolean holdsMending() {
    return isHeld() || bodies.isFailing();
  }

  private boolean mayStock() {
    // Counting goes through every copy, and each step asks for each shard.
    if (loop.nowMillis() >= countDiskAtMillis) {
      countDiskAtMillis = loop.nowMillis() + 2 * REVIEW_MILLIS;
      hasDiskLeft = room.hasDiskLeft();
    }
    return hasDiskLeft && !isHeld() && !bodies.isShedding();
  }

  /** Follows the feed from the copy's position. It is served once it has caught up. */
  void start(Copy copy, Engine engine) {
    copy.engine = engine;
    copy.state = Copy.State.RUNNING;
    started.put(copy.group, copy);
    copy.currentAtMillis = loop.nowMillis();
    copy.steppedAtMillis = loop.nowMillis();
    meter.add(copy.group, engine);
    offerIfDue(copy);
    if (!copy.isAheadOfBasis()) {
      copy.storedAtBasis = bodies.storedBytes();
    }
    routes.open(copy.group, copy.position, copy.exactAt, engine);
    if (sleepWriter != null) {
      sleepWriter.add(copy);
    }
    refills.add(copy);
    unloader.makeRoom();
    changed.run();
  }

  void stop(Copy copy) {
    if (copy.isRunning()) {
      started.remove(copy.group);
      routes.close(copy.group);
      delivery.remove(copy.group);
      meter.remove(copy.group);
      refills.remove(copy.group);
      if (sleepWriter != null) {
        sleepWriter.remove(copy.group);
      }
    }
    copy.offered = false;
    copy.engine = null;
    copy.state = Copy.State.BROKEN;
    changed.run();
  }

  /** Takes a copy out of service, so that it is got anew if the plan still wants it. */
  void abandon(Copy copy, String reason) {
    if (copies.contains(copy) && !copy.isBroken()) {
      LOG.warn("the copy of group {} is out of service: {}", copy.group, reason);
      abandoned++;
      stop(copy);
    }
  }

  @Override
  public void onStep(RouteStep step) {
    sheet.beginBatch();
    feedMark.saw(step.position(), step.checksum());
    leapt.accept(step.leaptTo());
    delivery.leapt(step.leaptTo());
    expiries.stepped(step.position(), step.wallMillis());
    int records = step.records();
    meter.received(records);
    for (int i = 0; i < step.copies(); i++) {
      begin(step, i);
    }
    while (step.nextBatch()) {
      RecordBatch batch = step.batch();
      LongPosts.leaveToStore(batch, shards);
      work.run(step);
      storeBodies(batch);
    }
    int ticksWaiting = step.ticksWaiting();
    for (int i = 0; i < step.copies(); i++) {
      delivery.advanced(step.group(i), step.tick(), step.position(), ticksWaiting);
    }
    delivery.flush();
    sheet.endBatch();
    refills.review();
    unloader.afterStep(records);
  }

  @Override
  public void storeBodies(RecordBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      if (batch.isKept(i) && Records.isLong(batch.array(i), batch.offset(i))) {
        byte[] post = Records.shortened(batch.array(i), batch.offset(i), batch.length(i));
        storeBody(batch, i, post, 0, post.length);
      } else if (batch.isKept(i)) {
        storeBody(batch, i, batch.array(i), batch.offset(i), batch.length(i));
      }
    }
  }

  private void storeBody(RecordBatch batch, int i, byte[] data, int from, int length) {
    if (batch.shard(i) == RankedMatch.NO_SHARD) {
      bodies.put(batch.position(i), data, from, length);
    } else {
      longPosts.put(batch.position(i), data, from, length);
    }
  }

  /** The listener hears, before each step is applied, where the last leap of any route landed. */
  void onLeap(LongConsumer listener) {
    leapt = listener;
  }

  void holdWhile(BooleanSupplier condition) {
    shortOfDisk = condition;
  }

  @Override
  public boolean isLoading() {
    return copies.all().stream().anyMatch(copy -> copy.state == Copy.State.FORMING);
  }

  @Override
  public boolean isHeld() {
    return bodies.unwrittenBytes() > maxUnwrittenBytes || shortOfDisk.getAsBoolean();
  }

  private void begin(RouteStep step, int index) {
    Copy copy = running(step.group(index));
    if (step.position() < copy.position) {
      throw new IllegalStateException(
          "group %d got position %d after %d"
              .formatted(copy.group, step.position(), copy.position));
    }
    copy.exactAt = step.exactAt(index);
    if (step.position() < copy.exactAt && copy.offered) {
      copy.offered = false;
      delivery.remove(copy.group);
      withdrawn++;
    }
    copy.position = step.position();
    copy.steppedAtMillis = loop.nowMillis();
    FeedMark.Point reached = new FeedMark.Point(step.position(), step.checksum());
    stretchEnds.step(requireNonNull(copy.lastStep), reached, step.run());
    copy.lastStep = reached;
    copy.witness = copy.witness == null ? copy.lastStep : copy.witness;
  }

  @Override
  public void onRetired(int group, long position, Step step) {
    Copy copy = running(group);
    if (copy.position != position || !copy.isExact()) {
      throw new IllegalStateException(
          "group %d retired at %d, but stands at %d and is exact from %d"
              .formatted(group, position, copy.position, copy.exactAt));
    }
    Engine engine = copy.engine();
    if (position > planPosition) {
      retiredAt.put(group, position);
    }
    changes.retires(group, step);
    stop(copy);
    LOG.debug("group {} retired at position {}", group, position);
    lineage.retire(copy, engine, step);
  }

  @Override
  public boolean onLocated(int group, int checksum) {
    Copy copy = running(group);
    FeedMark.Point located = new FeedMark.Point(copy.position, checksum);
    if (copy.lastStep == null || copy.lastStep.position() != copy.position) {
      copy.lastStep = located;
    }
    return located.equals(copy.lastStep);
  }

  @Override
  public void onTrimmed(int group) {
    Copy copy = running(group);
    abandon(copy, "a router has no feed that goes on from position " + copy.position);
    // Under positions that were used again, the stored bodies are wrong for every copy. Only a
    // start, with its HistoryCheck, sorts that out.
    FeedMark.Point seen = copy.lastStep;
    if (seen != null) {
      var _ = FeedCheck.orStop(env, logs, seen.position(), seen.checksum(), () -> {});
    }
    lastCopies.onRefused(copy);
  }

  private void onHole(Copy copy) {
    abandon(copy, "every log node has a hole in its feed after position " + copy.position);
    copy.setback = Copy.Setback.HOLE;
  }

  /** Whether the plan, which is older than the feed, still has a group that is no more. */
  boolean hasRetired(int group) {
    return retiredAt.containsKey(group);
  }

  @Override
  public StretchEnds stretchEnds() {
    return stretchEnds;
  }

  RefillWiring refills() {
    return refills;
  }

  LastCopies lastCopies() {
    return lastCopies;
  }

  BodyMender mender() {
    return mender;
  }

  /** It runs on a timer, since a route can catch up with a resting feed and take no step. */
  private void review() {
    sheet.waited(isHeld() ? REVIEW_MILLIS : 0);
    boolean isServed = routes.isServed();
    boolean cannotStep = !isServed || isHeld();
    for (Copy copy : running()) {
      // Its router refuses it only with the next tick, which a resting feed does not make.
      if (losses.isLost(copy.position)) {
        onTrimmed(copy.group);
        continue;
      }
      if (isServed && routes.isCaughtUp(copy.group)) {
        copy.currentAtMillis = loop.nowMillis();
        copy.caughtUp = true;
      }
      if (cannotStep || routes.isCaughtUp(copy.group)) {
        copy.steppedAtMillis = loop.nowMillis();
      }
      offerIfDue(copy);
    }
    refills.review();
  }

  /** A copy that has once caught up is served whenever it is exact, however far behind it is. */
  private void offerIfDue(Copy copy) {
    if (copy.caughtUp && copy.isExact() && !copy.offered) {
      copy.offered = true;
      delivery.add(copy.group, copy.engine(), copy.position);
    }
  }

  private Copy running(int group) {
    return requireNonNull(started.get(group));
  }

  private List<Copy> running() {
    List<Copy> running = copies.all();
    running.removeIf(copy -> !copy.isRunning());
    return running;
  }

  boolean hasRoom() {
    return room.hasHeapLeft();
  }

  @Override
  public long spareBytes() {
    return room.spareBytes();
  }

  boolean fits(Copy stored) {
    return unloader.fits(stored);
  }

  boolean isOverdue(Copy copy) {
    return unloader.isOverdue(copy);
  }

  @Override
  public void onOverflow(int group) {
    unloader.onOverflow(group);
  }

  boolean rests(int group) {
    return unloader.rests(group);
  }

  boolean isOutgrown(int group) {
    return unloader.isOutgrown(group);
  }

  /** Whether a copy has been replaying for long. */
  boolean lingers(Copy copy) {
    return copy.isRunning()
        && !copy.caughtUp
        && loop.nowMillis() - copy.currentAtMillis >= LINGER_MILLIS;
  }

  /** Whether the feed is arriving, and no live copy has fallen far behind it. */
  boolean keepsUp() {
    long now = loop.nowMillis();
    return running().stream()
        .allMatch(copy -> !copy.caughtUp || now - copy.currentAtMillis < LAG_MILLIS);
  }

  @Override
  public boolean isLive(int group) {
    Copy copy = copies.get(group);
    return copy != null && copy.isLive();
  }

  @Override
  public boolean isDurable(int group) {
    Copy copy = copies.get(group);
    return copy != null && copy.isRunning() && copy.hasOwnCheckpoint;
  }

  @Override
  public int watchers(int group) {
    return delivery.watchers(group);
  }

  @Override
  public long planPosition() {
    return planPosition;
  }

  void report(NodeStatus.Builder status) {
    List<Engine> engines = running().stream().map(Copy::engine).toList();
    status
        .figure("copies", engines.size())
        .figure("copies_durable", running().stream().filter(copy -> copy.hasOwnCheckpoint).count())
        .figure("copies_stranded", copies.all().stream().filter(Copy::isStranded).count())
        .figure("copies_abandoned_total", abandoned)
        .figure("copies_withdrawn_total", withdrawn)
        .figure("subscriptions", engines.stream().mapToLong(Engine::size).sum())
        .figure("engine_bytes", engines.stream().mapToLong(Engine::bytes).sum())
        .figure("work_seconds_total", meter.countedWork())
        .figure("core_share", meter.core())
        .figure("expected_load", meter.expectedLoad())
        .figure("measured_load", meter.measuredLoad());
    work.report(status);
    sheet.report(status);
    unloader.report(status);
    mender.report(status);
    if (refills.hasBegun()) {
      status.figure("subscriptions_asleep", engines.stream().mapToLong(Engine::sleepers).sum());
      status.figure("heap_waking_bytes", engines.stream().mapToLong(Engine::wakingBytes).sum());
      refills.report(status);
      wakeRoom.report(status);
      borrower.report(status);
    }
    lastCopies.report(status);
    routes.report(status);
    delivery.report(status);
    changes.report(status);
  }
}
