package org.nearwatch.matcher;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Speller;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.PlanRelay;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.history.BodyCheck;
import org.nearwatch.matcher.history.HistoryCheck;
import org.nearwatch.matcher.history.RunCheck;
import org.nearwatch.matcher.room.DiskMeter;
import org.nearwatch.matcher.room.HeapShares;
import org.nearwatch.matcher.room.RoomMeter;
import org.nearwatch.matcher.saving.Checkpointer;
import org.nearwatch.matcher.saving.Reclaimer;
import org.nearwatch.matcher.storeless.LastCopies;
import org.nearwatch.matcher.transfer.TransferServer;
import org.nearwatch.replica.KeptFolders;

/** A matcher. It reads its disk, then learns the plan, then runs the copies that it should have. */
public final class MatcherNode implements Node {
  /** Null while the disk is being read. */
  private @Nullable Parts parts;

  /** Starts on the loop, with all of this process's heap, and respells nothing. */
  public MatcherNode(Env env, ClusterSpec cluster, NodeSpec self) {
    this(env, cluster, self, HeapShares.of(Runtime.getRuntime().maxMemory()));
  }

  public MatcherNode(Env env, ClusterSpec cluster, NodeSpec self, HeapShares heap) {
    this(env, cluster, self, heap, Speller.NONE);
  }

  public MatcherNode(
      Env env, ClusterSpec cluster, NodeSpec self, HeapShares heap, Speller speller) {
    KeptFolders.open(
        env,
        cluster.logAddresses(),
        Storage::isState,
        kept ->
            Storage.open(
                kept.env(),
                storage -> parts = new Parts(kept, cluster, self, heap, storage, speller)));
  }

  /** Until it has read its disk and the plan, a matcher is not ready and needs all of the feed. */
  @Override
  public void report(NodeStatus.Builder status) {
    if (parts != null) {
      parts.report(status);
    }
  }

  private static final class Parts {
    private final String self;
    private final KeptFolders folders;
    private final Storage storage;
    private final Copies copies;
    private final DiskMeter disk;
    private final RoomMeter room;
    private final long heapRoomBytes;
    private final Reclaimer reclaimer;
    private final Erasure erasure;
    private final Matching matching;
    private final Reconciler reconciler;
    private final PlanFollower plans;
    private final RunCheck runs;
    private final Respeller respeller;
    private final Env env;
    private final List<Address> logs;

    /** How far the folder had come at the start. */
    private final long reached;

    /** Null before the first plan, and again once the log has vouched for the disk. */
    private @Nullable HistoryCheck check;

    private boolean asked;
    private boolean vouched;

    /** The latest plan waits until its log has shown that it has the folder's history. */
    private boolean planWaits;

    Parts(
        KeptFolders folders,
        ClusterSpec cluster,
        NodeSpec spec,
        HeapShares heap,
        Storage storage,
        Speller speller) {
      this.self = spec.name();
      this.storage = storage;
      this.folders = folders;
      env = folders.env();
      logs = cluster.logAddresses();
      reached = HistoryCheck.reached(storage);
      copies = new Copies(storage);
      disk = new DiskMeter(env, spec, storage);
      heapRoomBytes = heap.roomBytes();
      room = new RoomMeter(heap, disk, storage, copies);
      matching = new Matching(env, cluster, self, storage, copies, room, this::onChange);
      LastCopies lastCopies = matching.lastCopies();
      reconciler = new Reconciler(env, logs, spec, storage, copies, matching, lastCopies);
      room.countRebuilds(reconciler.rebuilder()::weight);
      long period = Erasure.checkpointMillis(cluster.settings());
      erasure = Erasure.of(cluster.settings());
      reclaimer = new Reclaimer(env, storage, disk, copies, reconciler, period, erasure);
      matching.onLeap(folders::leapt);
      matching.holdWhile(reclaimer::holdsFeed);
      matching.mender().countClaims(reconciler::claims);
      new Checkpointer(
          env.loop(),
          env.level(),
          storage,
          copies,
          self,
          period,
          reconciler::plan,
          reclaimer,
          matching.mender());
      lastCopies.watchHalves(reconciler::plan);
      new TransferServer(
          env,
          storage,
          new Peers(self, copies, matching.mender(), reconciler, lastCopies, env.level()));
      respeller = new Respeller(env, logs, copies, storage.bodies(), speller);
      runs = new RunCheck(env, logs, storage, this::onFollowed);
      plans = new PlanFollower(env, cluster.logAddresses(), this::onPlan);
      PlanRelay.serve(env, logs);
    }

    /** No checkpoint is loaded before the reconciler has a plan. */
    private void onPlan(Plan plan) {
      ClusterKey cluster = Objects.requireNonNull(plans.cluster());
      storage.mark().require(cluster);
      if (vouched) {
        folders.follow(plan.losses(), Math.max(reached, cluster.restoredAt()));
        if (plan.hasStore()) {
          folders.ageBy(erasure);
        }
        planWaits = !plans.isHistoryCurrent() || !runs.hasRuns();
        if (planWaits) {
          return;
        }
        if (reconciler.hasPlan()
            && plan.losses().leaptTo() > reconciler.plan().losses().leaptTo()) {
          checkBodiesAtLeap(plan.losses());
        }
        disk.follow(plan);
        reconciler.onPlan(plan);
        respeller.follow(plan);
      } else if (!asked) {
        asked = true;
        if (storage.checkpoints().isEmpty() && Math.max(reached, folders.history()) == 0) {
          onChecked(0);
        } else {
          check =
              new HistoryCheck(
                  env, logs, storage, folders.history(), heapRoomBytes, plans, this::onChecked);
        }
      }
    }

    /** It may have slept while the log used positions again, and its checksums are in the gap. */
    private void checkBodiesAtLeap(Losses losses) {
      Claims.Span kept = new Claims.Span(0, losses.gaps().getLast().after());
      Runnable compare =
          () ->
              new BodyCheck(
                  env,
                  logs,
                  storage.bodies(),
                  kept,
                  losses,
                  BodyCheck.Depth.LAST,
                  same -> {
                    if (!same) {
                      throw new IllegalStateException(
                          "the log has lost acknowledged writes, and gave their positions out again"
                              + " before it was forced on. Start this node again, on an empty"
                              + " folder if it then serves nothing");
                    }
                  });
      storage.bodies().whenSynced(compare, compare);
    }

    private void onChecked(long through) {
      check = null;
      storage.trustThrough(through, this::onVouched);
    }

    private void onVouched() {
      plans.onHistory(runs::onHistory);
      vouched = true;
      onPlan(plans.plan());
    }

    private void onFollowed() {
      if (planWaits) {
        onPlan(plans.plan());
      }
    }

    private void onChange() {
      reconciler.passSoon();
    }

    void report(NodeStatus.Builder status) {
      storage.report(status);
      matching.report(status);
      room.report(status);
      reclaimer.report(status);
      folders.report(status, reclaimer.isShedding() || !room.hasDiskLeft());
      if (storage.isFailing() && copies.all().stream().anyMatch(Copy::isRunning)) {
        status.trouble(
            Trouble.Harm.AT_RISK,
            "its disk takes no writes, so the log must keep ever more feed for it: free space, or"
                + " drain it");
      } else if (storage.hasJustFailed()) {
        status.trouble(
            Trouble.Harm.AT_RISK,
            "its disk takes no writes, so it can take no copies: mend the disk");
      }
      if (check != null) {
        check.report(status);
      }
      if (!reconciler.hasPlan()) {
        return;
      }
      reconciler.reportComing(status);
      respeller.report(status);
      long planPosition = reconciler.plan().position();
      List<Group> lacking = reconciler.lacking();
      long awaited =
          reconciler.plan().groups().values().stream()
              .filter(group -> group.holder(self) != null && !matching.isLive(group.id()))
              .count();
      List<Copy> live = copies.all().stream().filter(Copy::isLive).toList();
      status
          .ready(matching.keepsUp())
          .position(live.stream().mapToLong(copy -> copy.position).min().orElse(planPosition))
          .durablePosition(reconciler.durablePosition())
          .liveGroups(
              live.stream().mapToInt(copy -> copy.group).toArray(),
              room.heapShares(live),
              room.diskShares(live))
          .figure(Signal.COPIES_AWAITED, awaited)
          .figure("copies_lacking", lacking.size())
          .figure(Signal.COPIES_LENDING, reconciler.lending())
          .figure("copies_rebuilt_total", reconciler.rebuilder().rebuiltCount())
          .figure("copies_fetched_total", reconciler.fetcher().fetched());
    }
  }
}
