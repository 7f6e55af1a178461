package org.nearwatch.store;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.index.OutputSample;
import org.nearwatch.alerts.index.PostSampler;
import org.nearwatch.alerts.server.AlertServer;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;

/**
 * Keeps a {@link ShardIndex} beside each copy, and all of them within their part of the heap.
 * Former searches have the room that live ones leave. New contents get a new index.
 */
final class AlertKeeper {
  /** The part of the heap that gateways let the indexes fill. */
  private static final int HEAP_PART = 3;

  /** Of that room. Beyond this, the rest of the node would not fit. */
  private static final double MOST_OVERFILL = 1.2;

  /** An estimate of the output takes a thousand posts through each index. */
  private static final long ESTIMATE_MILLIS = 5000;

  /** Well within the time between the sampler's glances. */
  private static final long SAMPLE_MILLIS = 250;

  /** Former searches are dated to within so small a part of the time for which they may be kept. */
  private static final int MARKS = 64;

  private final Loop loop;
  private final NodeSpec self;
  private final RosterClient rosters;
  private final Map<Integer, ShardCopy> copies;
  private final AlertServer server;
  private final long roomBytes;
  private final long longestKeptMillis;
  private final Map<Integer, ShardIndex> indexes = new TreeMap<>();
  private final PostSampler sampler;

  /** How far the furthest copy was at some times. */
  private final NavigableMap<Long, Long> marks = new TreeMap<>();

  private Plan plan = Plan.EMPTY;
  private long trimmed;

  /** Through where former searches have been forgotten for want of room. */
  private long crowdedThrough;

  private long estimatedAtMillis = Long.MIN_VALUE / 2;
  private boolean isEstimating;

  /** Negative while it has no whole index to tell it by. */
  private double output = -1;

  AlertKeeper(
      Env env,
      ClusterSpec cluster,
      NodeSpec self,
      RosterClient rosters,
      Map<Integer, ShardCopy> copies,
      long heapBytes) {
    this.self = self;
    this.rosters = rosters;
    this.copies = copies;
    loop = env.loop();
    server = new AlertServer(env, cluster.logAddresses(), heapBytes);
    roomBytes = heapBytes / HEAP_PART;
    longestKeptMillis = Erasure.of(cluster.settings()).feedMillis();
    sampler = new PostSampler(env, cluster.logAddresses(), heapBytes);
    loop.every(SAMPLE_MILLIS, this::estimateOutput);
    loop.every(SAMPLE_MILLIS, this::forgetTheOld);
  }

  /** A hash deals searches to shards, so this node's stand for all. */
  private void estimateOutput() {
    List<AlertIndex> whole =
        indexes.values().stream().filter(ShardIndex::isLoaded).map(each -> each.index).toList();
    if (whole.stream().allMatch(each -> each.size() == 0)) {
      output = whole.isEmpty() ? -1 : 0;
      return;
    }
    var _ = sampler.review();
    if (!isEstimating && loop.nowMillis() - estimatedAtMillis >= ESTIMATE_MILLIS) {
      isEstimating = true;
      estimatedAtMillis = loop.nowMillis();
      OutputSample sample = sampler.sample();
      loop.compute(
          Loop.Haste.SPARE,
          () -> whole.stream().mapToDouble(sample::outputOf).average().orElseThrow(),
          mean -> {
            isEstimating = false;
            output = mean * copies.size();
          });
    }
  }

  /**
   * A former search goes with the feed that it would judge. Where the log keeps that for an absent
   * node, it goes when the feed should have, since it must be erased all the same.
   */
  private void forgetTheOld() {
    if (indexes.values().stream().allMatch(each -> each.isLoaded() && !each.index.hasAny())) {
      return;
    }
    long now = loop.nowMillis();
    if (marks.isEmpty() || now - marks.lastKey() >= longestKeptMillis / MARKS) {
      marks.put(now, copies.values().stream().mapToLong(ShardCopy::position).max().orElse(0));
    }
    var due = marks.headMap(now - longestKeptMillis, true);
    trimmed = rosters.roster().trimmedByMostOf(plan.withRole(Role.LOG).size()).orElse(trimmed);
    long through =
        due.values().stream().reduce(Math.max(trimmed, plan.losses().leaptTo()), Math::max);
    due.clear();
    indexes.values().forEach(each -> each.forgetThrough(through));
  }

  /**
   * Call it between ticks.
   *
   * @param overdueMillis what has expired by this time of day should be gone
   */
  void review(Plan latest, long overdueMillis) {
    plan = latest;
    for (ShardCopy copy : copies.values()) {
      ShardIndex old = indexes.get(copy.shard);
      if (old == null || !old.isCurrent()) {
        begin(copy, ShardIndex.State.READING_SUBSCRIBES);
      }
    }
    makeRoom();
    for (ShardIndex each : indexes.values()) {
      each.index.setOverdueMillis(overdueMillis);
      each.review();
    }
    server.review();
  }

  private void begin(ShardCopy copy, ShardIndex.State state) {
    ShardIndex old = indexes.remove(copy.shard);
    if (old != null) {
      old.close();
    }
    server.close(copy.shard);
    var _ =
        copy.read(
            contents ->
                indexes.put(
                    copy.shard,
                    new ShardIndex(loop, copy, contents, server.open(copy.shard), state)));
  }

  /**
   * The oldest former searches go first, and those that a reader here still needs last. Live ones
   * are too many only after more losses than room was kept for, or if an earlier release took them.
   */
  private void makeRoom() {
    long bytes = sum(AlertIndex::bytes);
    long liveBytes = sum(AlertIndex::liveBytes);
    if (liveBytes > MOST_OVERFILL * roomBytes) {
      indexes.values().stream()
          .filter(each -> each.index.liveBytes() > 0)
          .map(each -> each.copy)
          .max(Comparator.comparingInt(this::turnToServe))
          .ifPresent(copy -> begin(copy, ShardIndex.State.CROWDED_OUT));
    } else if (bytes > Math.max(roomBytes, liveBytes)) {
      double share = (double) (bytes - roomBytes) / (bytes - liveBytes);
      boolean sparesReaders = bytes <= MOST_OVERFILL * roomBytes;
      for (ShardIndex each : indexes.values()) {
        long through =
            each.index.throughWhichToForget(
                (long) Math.ceil(share * (each.index.bytes() - each.index.liveBytes())),
                sparesReaders ? each.hindmost() : Long.MAX_VALUE);
        each.forgetThrough(through);
        crowdedThrough = Math.max(crowdedThrough, through);
      }
    }
  }

  /** Each shard counts from another holder, so that overfull nodes give up different ones. */
  private int turnToServe(ShardCopy copy) {
    List<String> holders = plan.shards().get(copy.shard).stores();
    int own = holders.indexOf(self.name());
    return own < 0 ? holders.size() : Math.floorMod(own - copy.shard, holders.size());
  }

  private long sum(ToLongFunction<AlertIndex> figure) {
    long sum = 0;
    for (ShardIndex each : indexes.values()) {
      sum += figure.applyAsLong(each.index);
    }
    return sum;
  }

  /**
   * While a search may alert, this says so no later than it tells the log what it may trim. Call it
   * just after a {@link #review}.
   */
  void report(NodeStatus.Builder status) {
    var all = indexes.values();
    boolean mayAlert = all.stream().anyMatch(each -> !each.isLoaded() || each.index.hasAny());
    status.figure(Signal.ALERTING, mayAlert ? 1 : 0);
    status.figure("alert_searches", sum(AlertIndex::size));
    status.figure("alert_index_bytes", sum(AlertIndex::liveBytes));
    status.figure("alert_former_bytes", sum(each -> each.bytes() - each.liveBytes()));
    status.figure("alert_passes", server.passes()).figure("alert_readings", server.readings());
    status.figure(
        Signal.ALERT_HORIZON, all.stream().mapToLong(ShardIndex::horizon).max().orElse(0));
    status.figure(Signal.ALERT_PAST_SHORT, crowdedThrough > trimmed ? 1 : 0);
    if (output >= 0) {
      status.figure(Signal.ALERT_OUTPUT, Math.rint(output));
    }
    if (all.stream().anyMatch(ShardIndex::isCrowdedOut)) {
      status.figure(Signal.ROOM_LEFT_BYTES, -1);
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its heap is too small for the searches that alert, so it gives no alerts for some of its"
              + " shards: give it more heap, or end searches");
    } else if (all.stream().allMatch(ShardIndex::isLoaded)) {
      status.figure(Signal.ROOM_LEFT_BYTES, Math.rint(roomBytes - worstBytes()));
    } else if (all.stream().anyMatch(ShardIndex::hasMetDamage)) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "it cannot read a search that alerts, and gives none of that shard's alerts until the"
              + " search is mended or unsubscribed");
    } else {
      status.trouble(Trouble.Harm.PASSING, "it is still reading the searches that alert");
    }
  }

  /** What it would have to keep once it has taken over from a node, a host or a zone. */
  private double worstBytes() {
    long bytes = 0;
    for (ShardIndex each : indexes.values()) {
      bytes += each.index.unsettledBytes() + each.index.bytesNeededAfter(each.hindmost());
    }
    return bytes == 0
        ? 0
        : bytes * Math.max(1, (double) Inheritance.mostShards(plan, self) / indexes.size());
  }
}
