package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.replica.Download;
import org.nearwatch.replica.Fetcher;
import org.nearwatch.replica.Handover;
import org.nearwatch.replica.Lender;
import org.nearwatch.replica.Message;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.Stretches;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this node's copies those that the plan gives it, and lends them to other store nodes. */
final class Shards implements Fetcher.Client, Handover.Listener, Lender.Holdings {
  private static final Logger LOG = LoggerFactory.getLogger(Shards.class);

  /** Between two tries to mend a shard, beside four times as long as the first took. */
  private static final long MEND_PAUSE_MILLIS = 2000;

  private static final String GONE_BACK =
      ". A recovery was taken back: if it lacks the files/kept-* from before that, return to the"
          + " recovered log, whose files it keeps";

  private final SortedMap<Integer, ShardCopy> copies;
  private final Workshop shop;
  private final Env env;
  private final List<Address> logs;
  private final RosterClient rosters;
  private final String self;
  private final FeedFollowers followers;
  private final Fetcher fetcher;
  private final FetchPauses pauses;
  private final Handover handover;
  private final FeedOrigin origin;
  private final DigestExchange digests;
  private final List<String> filesAtStart;

  /** The spares that are being searched for records that a holder lacks. */
  private final Set<Integer> beingCompared = new HashSet<>();

  private final Map<Integer, Long> mendAtMillis = new HashMap<>();

  /** How the last mend of each copy has ended, for as long as that needs replacing. */
  private final Map<Integer, ShardMend.Result> mends = new HashMap<>();

  private Plan plan = Plan.EMPTY;
  private long restoredAt;

  /** It keeps the map of copies up to date, and runs {@code progress} when one has moved on. */
  Shards(
      Workshop shop,
      List<Address> logs,
      RosterClient rosters,
      NodeSpec spec,
      List<String> filesAtStart,
      SortedMap<Integer, ShardCopy> copies,
      Runnable progress) {
    this.shop = shop;
    this.logs = logs;
    this.rosters = rosters;
    this.copies = copies;
    this.filesAtStart = filesAtStart;
    env = shop.env;
    self = spec.name();
    followers = new FeedFollowers(env, logs, () -> plan.shards().size(), progress);
    fetcher = new Fetcher(env, self, this);
    pauses = new FetchPauses(env.loop());
    handover = new Handover(env, spec, this);
    origin = new FeedOrigin(env, logs);
    digests = new DigestExchange(env, self, copies);
    env.network().serve(ExcerptLender.SERVICE, _ -> new ExcerptLender(env, copies));
    Lender.Slots slots = new Lender.Slots();
    env.network().serve(Message.SERVICE, _ -> new Caller(slots));
  }

  /** Takes a plan that has a store. */
  void onPlan(Plan latest, ClusterKey cluster) {
    plan = latest;
    restoredAt = cluster.restoredAt();
    for (Shard shard : plan.shards()) {
      ShardCopy copy =
          copies.computeIfAbsent(
              shard.number(),
              number ->
                  new ShardCopy(
                      number,
                      plan,
                      shop,
                      new Shelf(env, shop.work, number, filesAtStart),
                      followers));
      copy.onPlan(plan);
    }
    digests.onPlan(plan);
    seekCopies();
  }

  Plan plan() {
    return plan;
  }

  /** Call it several times a second. See {@link ShardCopy#review}. */
  void review(long end, long oldEnd) {
    copies.values().forEach(copy -> copy.review(end, oldEnd));
    followers.resume();
    seekCopies();
  }

  private void seekCopies() {
    List<Integer> lacking =
        copies.values().stream()
            .filter(copy -> holds(copy.shard) && copy.needsReplacing())
            .map(copy -> copy.shard)
            .toList();
    mends.keySet().retainAll(lacking);
    for (ShardCopy copy : copies.values()) {
      copy.isSourceless &= lacking.contains(copy.shard);
      copy.hasNoRoomToFetch &= lacking.contains(copy.shard);
      if (copy.hasNoRoomToFetch && hasRoomToMend(copy)) {
        mendIfDue(copy);
      }
    }
    // Such a fetch is called off once the checkpoint's head has come.
    Stream<Integer> uncompared =
        copies.values().stream()
            .filter(copy -> isSpare(copy) && copy.isSettled() && copy.custody.needsToSeeTheChosen())
            .map(copy -> copy.shard);
    fetcher.want(plan, Stream.concat(lacking.stream().filter(pauses::isOver), uncompared).toList());
  }

  /** Asks the holders whether the copies that the plan has taken from this node may go. */
  void offerSpares() {
    Map<Integer, List<String>> spares = new TreeMap<>();
    for (ShardCopy copy : copies.values()) {
      if (isSpare(copy)) {
        spares.put(copy.shard, holders(copy.shard));
      }
    }
    handover.offer(plan, spares);
  }

  private boolean holds(int shard) {
    return plan.shards().get(shard).holder(self) != null;
  }

  private boolean isSpare(ShardCopy copy) {
    return !holds(copy.shard) && copy.exists();
  }

  @Override
  public void onSafeElsewhere(int shard, long planVersion) {
    if (planVersion == plan.version() && copy(shard).custody.mayBeDeleted()) {
      LOG.info("shard {} is safe on {}, and is deleted here", shard, holders(shard));
      copy(shard).close();
      copy(shard).shelf.clear();
    }
  }

  @Override
  public void onSafeElsewhereBut(byte[] lacking, int shard, long planVersion) {
    if (beingCompared.add(shard)) {
      copy(shard)
          .checkLacksAll(
              Stretches.read(new WireReader(lacking)),
              lacksAll -> {
                beingCompared.remove(shard);
                if (lacksAll) {
                  onSafeElsewhere(shard, planVersion);
                }
              },
              _ -> beingCompared.remove(shard));
    }
  }

  @Override
  public List<String> holders(int shard) {
    return plan.shards().get(shard).stores();
  }

  @Override
  public Download download(
      int shard, boolean half, Address source, Consumer<Download.Outcome> done) {
    long began = env.loop().nowMillis();
    Consumer<Download.Outcome> pause =
        outcome -> {
          if (outcome == Download.Failure.OWN_DISK || outcome instanceof ShardDownload.Fetched) {
            pauses.onSent(shard, began);
          }
        };
    boolean takesScars = copy(shard).isSourceless && isBeyondMending(copy(shard));
    return new ShardDownload(
        shop, copy(shard), source, copy(shard).leastPosition(), takesScars, pause.andThen(done));
  }

  private boolean isBeyondMending(ShardCopy copy) {
    ShardMend.Result last = mends.get(copy.shard);
    return copy.mendable() == null
        || copy.isPassedOver()
        || (last != null && (last.gaveUp() || copy.phase().hasFailed() || copy.hasBlanks()));
  }

  @Override
  public void onFetched(Download.Outcome outcome) {
    ShardDownload.Fetched fetched = (ShardDownload.Fetched) outcome;
    ShardCheckpoint checkpoint = fetched.checkpoint();
    LOG.info("fetched shard {} at position {}", checkpoint.shard(), checkpoint.position());
    copy(checkpoint.shard()).begin(checkpoint, fetched.contents());
    mends.remove(checkpoint.shard());
    if (fetched.isScarred()) {
      copy(checkpoint.shard()).onDamage(new IOException("it came with bad blocks"));
    }
  }

  /**
   * An empty shard at the start of the feed is right, but of use only if the log has all of it,
   * with no hole.
   */
  @Override
  public void onNoSource(int shard) {
    OptionalLong oldest = rosters.roster().oldestPosition();
    if (oldest.isEmpty() || !holds(shard) || !copy(shard).needsReplacing()) {
      return;
    }
    if (oldest.getAsLong() > 0
        || !copy(shard).custody.wouldTakeTheFeed(restoredAt >= plan.losses().leaptTo())
        || mayAnotherHaveLostWrites(shard)
        || !origin.hadStore(plan)) {
      copy(shard).isSourceless = true;
      mendIfDue(copy(shard));
    } else if (!copy(shard).hasUnknownPromise()) {
      copy(shard).begin(ShardCheckpoint.atStart(shard), Contents.empty(shard));
      seekCopies();
    }
  }

  /** A copy that is made from the feed would take the place of one that an operator is choosing. */
  private boolean mayAnotherHaveLostWrites(int shard) {
    return rosters.roster().sightings().values().stream()
        .filter(Roster.Sighting::up)
        .map(Roster.Sighting::status)
        .filter(other -> other.node().role() == Role.STORE && !other.node().name().equals(self))
        .anyMatch(other -> mayHaveLostWrites(other, shard));
  }

  private boolean mayHaveLostWrites(NodeStatus store, int shard) {
    long leaptTo = plan.losses().leaptTo();
    boolean isStarting = !store.ready() && store.shards().isEmpty();
    return (isStarting && leaptTo > 0)
        || store.shards().stream()
            .filter(state -> state.shard() == shard)
            .anyMatch(state -> state.claim().lostWrites() > 0 || state.claim().asOf() < leaptTo);
  }

  private boolean hasRoomToMend(ShardCopy copy) {
    ShardCheckpoint damaged = copy.mendable();
    return damaged != null
        && damaged.image().files().stream().allMatch(file -> shop.hasRoomFor(file.diskBytes()));
  }

  private void mendIfDue(ShardCopy copy) {
    ShardCheckpoint damaged = copy.mendable();
    long began = env.loop().nowMillis();
    if (damaged == null || shop.merging || began < mendAtMillis.getOrDefault(copy.shard, began)) {
      return;
    }
    Consumer<ShardMend.Result> rest =
        result -> {
          long now = env.loop().nowMillis();
          mendAtMillis.put(copy.shard, now + MEND_PAUSE_MILLIS + 4 * (now - began));
          mends.put(copy.shard, result);
        };
    FeedLoan.Source feed = new FeedLoan.Source(env, logs, restoredAt);
    boolean holdersAreUp = holders(copy.shard).stream().allMatch(this::isUp);
    new ShardMend(shop, copy, damaged, plan.losses(), lenders(), holdersAreUp, feed, rest).start();
  }

  private boolean isUp(String store) {
    Roster.Sighting sighting = rosters.roster().sightings().get(store);
    return sighting != null && sighting.up();
  }

  private List<Address> lenders() {
    return rosters.roster().sightings().values().stream()
        .filter(each -> each.up())
        .map(each -> each.status().node())
        .filter(node -> node.role() == Role.STORE && !node.name().equals(self))
        .map(NodeSpec::address)
        .toList();
  }

  /** Whether every store node that is up has been asked for what a copy lacks. */
  private boolean hasAskedAll(int shard) {
    ShardMend.Result last = mends.get(shard);
    return last != null && last.heard().containsAll(lenders());
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean mayHave(int shard) {
    ShardCopy copy = copies.get(shard);
    return copies.isEmpty() || (copy != null && copy.isFit());
  }

  /** Two nodes never drop a shard on each other's word: each speaks only by a plan as new. */
  @Override
  public boolean onOffer(int shard, NodeSpec from, long planVersion) {
    fetcher.offer(shard, from.address());
    return replaces(from, shard, planVersion) && copy(shard).couldServe();
  }

  @Override
  public byte @Nullable [] lacks(int shard, NodeSpec from, long planVersion) {
    if (!replaces(from, shard, planVersion) || !copy(shard).isOnlyScarred()) {
      return null;
    }
    WireWriter positions = new WireWriter();
    Scar.positionsOf(copy(shard).scars()).write(positions);
    return positions.toBytes();
  }

  private boolean replaces(NodeSpec other, int shard, long planVersion) {
    return copies.containsKey(shard)
        && plan.version() >= planVersion
        && holds(shard)
        && !holders(shard).contains(other.name())
        && copy(shard).isLive();
  }

  private ShardCopy copy(int shard) {
    return Objects.requireNonNull(copies.get(shard));
  }

  void report(NodeStatus.Builder status) {
    followers.report(status);
    List<ShardState> states = new ArrayList<>();
    long[] held = new long[3];
    for (ShardCopy copy : copies.values()) {
      Shard.Holder holder = plan.shards().get(copy.shard).holder(self);
      if (holder != null || isSpare(copy) || !copy.isSettled()) {
        long since = holder == null ? 0 : holder.since();
        states.add(
            new ShardState(
                copy.shard, since, copy.isLive(), copy.position(), copy.promise(), copy.claim()));
        copy.read(
            contents -> {
              held[0] += contents.posts();
              held[1] += contents.subscribes();
              held[2] += contents.files().stream().mapToLong(SegmentFile::diskBytes).sum();
            });
      }
    }
    List<ShardState> own = states.stream().filter(state -> state.since() > 0).toList();
    boolean ready = own.stream().allMatch(ShardState::live);
    // By the furthest that a waiting copy has seen, a log that has lost writes finds that out.
    LongStream positions = own.stream().mapToLong(state -> copy(state.shard()).seen().position());
    status
        .shards(states)
        .ready(ready)
        .position((ready ? positions.min() : positions.max()).orElse(plan.position()))
        .durablePosition(
            own.stream().mapToLong(ShardState::durablePosition).min().orElse(Long.MAX_VALUE))
        .figure(Signal.SHARDS, own.size())
        .figure("shards_live", own.stream().filter(ShardState::live).count())
        .figure("shards_sourceless", copies.values().stream().filter(c -> c.isSourceless).count())
        .figure("stored_posts", held[0])
        .figure("stored_subscribes", held[1])
        .figure(Signal.STORED_BYTES, held[2])
        .figure("copies_fetched_total", fetcher.fetched());
    listBy(copy -> copy.isSourceless ? copy.lack() : null)
        .forEach(
            (lack, shards) ->
                status.trouble(
                    Trouble.Harm.NO_READS,
                    ("it needs a copy of %s (%s), no store node that is up has one, and the feed"
                            + " cannot make it: start a store node on a disk that has it%s")
                        .formatted(shards, lack, shop.folders.hasGoneBack() ? GONE_BACK : "")));
    listBy(copy -> copy.hasNoRoomToFetch && copy.mendable() != null ? "damaged" : null)
        .forEach(
            (state, shards) ->
                status.trouble(
                    Trouble.Harm.AT_RISK,
                    ("its copy of %s is %s, and its disk has no room for a sound one, so the log"
                         + " must keep ever more feed for it: if that lasts, free space, or drain"
                         + " it")
                        .formatted(shards, state)));
    listBy(ShardCopy::hold)
        .forEach((hold, shards) -> status.trouble(Trouble.Harm.NO_READS, hold.words(shards)));
  }

  /** Names the shards for which there is each reason. */
  private <T> Map<T, String> listBy(Function<ShardCopy, @Nullable T> reasons) {
    Map<T, String> lists = new LinkedHashMap<>();
    for (ShardCopy copy : copies.values()) {
      T reason = reasons.apply(copy);
      if (reason != null) {
        lists.merge(reason, "shard " + copy.shard, (some, more) -> some + ", " + more);
      }
    }
    return lists;
  }

  private final class Caller extends Lender {
    Caller(Slots slots) {
      super(slots, Shards.this);
    }

    @Override
    protected @Nullable Upload upload(Link link, int shard, long leastPosition) {
      ShardCopy copy = copies.get(shard);
      ShardCheckpoint offered =
          copy == null
              ? null
              : (takesScars() && hasAskedAll(shard))
                  ? copy.bestCheckpoint()
                  : copy.soundCheckpoint();
      if (copy == null || offered == null) {
        return null;
      } else if (offered.position() < leastPosition) {
        copy.saveIfAt(leastPosition);
        return null;
      }
      return new ShardUpload(env, link, copy, offered);
    }
  }
}
