package org.nearwatch.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.History;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.Testimony;
import org.nearwatch.replica.ClusterMark;
import org.nearwatch.replica.KeptFolders;
import org.slf4j.LoggerFactory;

/**
 * A store node. It reads its disk, then learns the plan, then keeps the copies that it should have.
 */
public final class StoreNode implements Node {
  /** Bounds how long a copy waits after the disk has made room, and an ask after its time is up. */
  private static final long REVIEW_MILLIS = 25;

  private static final long SECOND_MILLIS = 1000;

  /** A copy that is so far behind the feed stops answering. */
  private static final int LIVE_WITHIN_SECONDS = 5;

  private record Found(KeptFolders folders, ClusterMark mark, List<String> files) {}

  private final Env env;
  private final ClusterSpec cluster;
  private final NodeSpec self;
  private final IntFunction<StoreSizes> sizes;
  private final Reworder reworder;
  private final LostFinalize lostFinalize;
  private final SortedMap<Integer, ShardCopy> copies = new TreeMap<>();
  private final StoreServer server;
  private final RosterClient rosters;

  /** Null until the disk has been read, and there is a plan. */
  private @Nullable Parts parts;

  private @Nullable PlanFollower plans;

  /** Starts on the loop, with all of this process's heap. */
  public StoreNode(Env env, ClusterSpec cluster, NodeSpec self, PostSpeller speller) {
    this(env, cluster, self, speller, shards -> StoreSizes.of(RoleHeap.bytes(Role.STORE), shards));
  }

  /** {@code sizes} is given the number of shards. */
  public StoreNode(
      Env env,
      ClusterSpec cluster,
      NodeSpec self,
      PostSpeller speller,
      IntFunction<StoreSizes> sizes) {
    this.env = env;
    this.cluster = cluster;
    this.self = self;
    this.sizes = sizes;
    rosters = new RosterClient(env, cluster);
    lostFinalize = new LostFinalize(env, cluster.logAddresses(), rosters);
    server =
        new StoreServer(
            env, copies, () -> Objects.requireNonNull(parts).sweeper, lostFinalize::isLost);
    reworder = new Reworder(env, cluster.logAddresses(), rosters, copies, speller);
    env.network().serve(Testimony.SERVICE, _ -> new Witness(env, copies));
    KeptFolders.open(env, cluster.logAddresses(), Shelf::isState, this::readDisk);
  }

  private void readDisk(KeptFolders folders) {
    env.loop()
        .offload(
            () -> {
              // A crash may have left a checkpoint that a power cut would still take back.
              env.disk().syncNames();
              return new Found(folders, new ClusterMark(env), env.disk().list());
            },
            this::followPlan,
            cause -> {
              LoggerFactory.getLogger(StoreNode.class)
                  .error("cannot read the disk: {}", cause.getMessage());
              env.loop().schedule(SECOND_MILLIS, () -> readDisk(folders));
            });
  }

  /** The node outlives a plan that is lost, since its heap may have writes that no disk has. */
  private void followPlan(Found found) {
    plans = new PlanFollower(env, cluster.logAddresses(), plan -> onPlan(plan, found), () -> {});
  }

  private void onPlan(Plan plan, Found found) {
    PlanFollower follower = Objects.requireNonNull(plans);
    if (plan.barsStores()) {
      throw new IllegalStateException(
          "this cluster was made without a store, so it has not kept its posts, and takes no store"
              + " nodes; restore its backup into a cluster that lists them");
    }
    ClusterKey key = Objects.requireNonNull(follower.cluster());
    found.mark().require(key, plan.losses(), plan.shards());
    found.folders().follow(plan.losses(), key.restoredAt());
    if (plan.hasStore()) {
      parts = parts == null ? new Parts(follower, found) : parts;
      parts.shards.onPlan(plan, key);
      reworder.follow(plan);
      lostFinalize.follow(plan);
    }
  }

  @Override
  public void report(NodeStatus.Builder status) {
    server.report(status);
    if (parts != null) {
      parts.shop.report(status);
      parts.shards.report(status);
      parts.sweeper.report(status);
      reworder.report(status);
      parts.reviewAlerts();
      parts.alerts.report(status);
      parts.erasure.report(status, copies.values());
    }
  }

  private final class Parts implements FeedReader.Listener {
    final Workshop shop;
    final Shards shards;
    final Sweeper sweeper;
    final AlertKeeper alerts;
    final ErasureWatch erasure;
    private final PlanFollower follower;
    private final FeedReader probe;

    /** Where the feed ended in each of the last seconds, oldest first. */
    private final ArrayDeque<Long> ends = new ArrayDeque<>(List.of(0L));

    /** Where it ended when this node started. Until that is known, no copy has caught up. */
    private long firstEnd = Long.MAX_VALUE;

    Parts(PlanFollower follower, Found found) {
      this.follower = follower;
      shop =
          new Workshop(
              found.folders(), cluster.settings(), sizes.apply(follower.plan().shards().size()));
      shards =
          new Shards(
              shop,
              cluster.logAddressesFor(self),
              rosters,
              self,
              found.files(),
              copies,
              this::onProgress);
      follower.onHistory(this::onHistory);
      sweeper = new Sweeper(env, cluster, rosters, self);
      alerts = new AlertKeeper(env, cluster, self, rosters, copies, shop.sizes.heapBytes());
      erasure = new ErasureWatch(shop);
      probe = FeedReader.ofOutlines(env, cluster.logAddresses(), FeedReader.NEWEST, this);
      env.loop().every(REVIEW_MILLIS, this::review);
      env.loop().every(SECOND_MILLIS, this::eachSecond);
    }

    private void onHistory(History log) {
      Ancestry.Told told = new Ancestry.Told(log, follower.historyChecksum());
      copies.values().forEach(copy -> copy.onHistory(told));
    }

    private void review() {
      if (follower.hasGoneBack()) {
        shards.review(Long.MAX_VALUE, Long.MAX_VALUE);
      } else {
        shards.review(Math.max(firstEnd, follower.completeThrough()), ends.getFirst());
      }
      onProgress();
    }

    private void onProgress() {
      server.review();
      reviewAlerts();
      sweeper.review(shards.plan(), copies.values());
    }

    void reviewAlerts() {
      alerts.review(shards.plan(), sweeper.overdueMillis());
    }

    private void eachSecond() {
      ends.addLast(follower.completeThrough());
      if (ends.size() > LIVE_WITHIN_SECONDS) {
        ends.removeFirst();
      }
      shards.offerSpares();
    }

    @Override
    public void onTick(Tick tick) {
      firstEnd = tick.endPosition();
      probe.close();
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      firstEnd = oldestPosition;
    }
  }
}
