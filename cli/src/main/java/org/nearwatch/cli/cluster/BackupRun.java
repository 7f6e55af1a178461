package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.core.cluster.Clocks;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.log.FeedBackup;

/**
 * Copies a running cluster to this disk. It takes a snapshot of each of its {@link BackupParts
 * parts}, each at its own position, and follows the feed meanwhile. It is done once that feed leads
 * on from a snapshot of every part in its last plan, so they may split and move as they like.
 * Confined to its loop.
 */
final class BackupRun {
  /** Each round costs a log node one encoding of its state. */
  private static final long ROUND_MILLIS = 200;

  /** A node serves three fetches at a time, and repairs must not wait for a backup. */
  private static final int MOST_FETCHES = 2;

  /** All that was copied. The disk may hold other files, of tries that failed. */
  record Result(
      FeedBackup feed,
      FeedBackup.Extent extent,
      BackupParts parts,
      Map<Integer, BackupParts.Snapshot> snapshots,
      long takenAtMillis,
      long latestMillis) {}

  private final Env env;
  private final BackupParts groups;
  private final BackupParts shards;
  private final BackupPatience patience;
  private final CompletableFuture<Result> result;
  private final FeedBackup feed;
  private final RosterClient rosters;
  private final Map<Integer, BackupParts.Snapshot> snapshots = new HashMap<>();
  private final Map<Integer, Integer> failures = new HashMap<>();
  private final Set<Integer> fetching = new HashSet<>();
  private final Set<Integer> triedThisRound = new HashSet<>();
  private long leastEnd = FeedWriter.NO_ANSWER;

  BackupRun(Env env, ClusterSpec cluster, long patienceMillis, CompletableFuture<Result> result) {
    this.env = env;
    List<Address> logs = cluster.logAddresses();
    rosters = new RosterClient(env, cluster);
    groups = new BackupParts.Groups(env, logs, rosters);
    shards = new BackupParts.Shards(env);
    patience = new BackupPatience(patienceMillis, env.loop().nowMillis());
    this.result = result;
    feed = new FeedBackup(env, logs);
    askForEnd(new FeedWriter(env, logs));
    feed.catchUp(this::afterRound);
  }

  /** So that the backup holds every write that was acknowledged before it began. */
  private void askForEnd(FeedWriter writer) {
    writer.barrier(
        end -> {
          leastEnd = end;
          if (end == FeedWriter.NO_ANSWER) {
            askForEnd(writer);
          }
        });
  }

  private void afterRound() {
    FeedBackup.Extent extent = feed.extent();
    if (extent == null || leastEnd == FeedWriter.NO_ANSWER || extent.end() < leastEnd) {
      goOn("the log has no leader, or cannot be reached with this cluster file and these keys");
      return;
    }
    Plan plan = extent.plan();
    env.level().follow(plan.level());
    if (plan.lanes().isEmpty()) {
      goOn("the cluster has yet to start; see `nearwatch status`");
      return;
    }
    BackupParts parts = partsOf(plan);
    Set<Integer> all = parts.holders(plan).keySet();
    snapshots.keySet().retainAll(all);
    snapshots
        .entrySet()
        .removeIf(each -> isOutdated(each.getKey(), each.getValue().position(), extent));
    List<Integer> lacking =
        all.stream()
            .filter(id -> !snapshots.containsKey(id) || snapshots.get(id).position() > extent.end())
            .toList();
    if (lacking.isEmpty() && fetching.isEmpty()) {
      finish(extent, parts);
      return;
    }
    patience.review(
        all.size() - lacking.size(),
        parts.isReceiving() ? fetching : Set.of(),
        env.loop().nowMillis());
    triedThisRound.clear();
    fetchMore();
    goOn(
        feed.isStalled()
            ? "the feed that it followed has stopped. See `nearwatch status`, and after a forced"
                + " recovery or a restore, run it again"
            : "no node gave a copy of the %s %s; see `nearwatch status`"
                .formatted(parts.name(), lacking));
  }

  private void finish(FeedBackup.Extent extent, BackupParts parts) {
    Clocks clocks = rosters.roster().clocks();
    Clocks.Time time = clocks.time();
    if (time == null) {
      goOn("no log node told the time of day");
    } else {
      long takenAt = time.nearestTo(env.loop().wallMillis());
      long bound = clocks.bounds(List.of()).latestMillis();
      long latest = bound - takenAt > Clocks.TOLERANCE_MILLIS ? bound : takenAt;
      result.complete(new Result(feed, extent, parts, Map.copyOf(snapshots), takenAt, latest));
    }
  }

  private BackupParts partsOf(Plan plan) {
    return plan.hasStore() ? shards : groups;
  }

  private long leastPosition(Plan plan, int id) {
    return partsOf(plan).leastPosition(plan, id);
  }

  private boolean isOutdated(int id, long position, FeedBackup.Extent extent) {
    return position < leastPosition(extent.plan(), id)
        || (position <= extent.end() && !extent.leadsOnFrom(position));
  }

  private void goOn(String obstacle) {
    if (patience.isOver(env.loop().nowMillis())) {
      result.completeExceptionally(new IOException("no backup was made: " + obstacle));
    } else {
      env.loop().schedule(ROUND_MILLIS, () -> feed.catchUp(this::afterRound));
    }
  }

  private void fetchMore() {
    FeedBackup.Extent extent = Objects.requireNonNull(feed.extent());
    for (var part : partsOf(extent.plan()).holders(extent.plan()).entrySet()) {
      int id = part.getKey();
      if (fetching.size() < MOST_FETCHES
          && !snapshots.containsKey(id)
          && !fetching.contains(id)
          && triedThisRound.add(id)) {
        fetch(id, part.getValue(), extent);
      }
    }
  }

  private void fetch(int id, List<String> holders, FeedBackup.Extent extent) {
    Plan plan = extent.plan();
    BackupParts parts = partsOf(plan);
    String holder = holders.get((id + failures.getOrDefault(id, 0)) % holders.size());
    Address source = Objects.requireNonNull(plan.members().get(holder)).node().address();
    fetching.add(id);
    parts.take(
        plan,
        id,
        source,
        Math.max(extent.start(), leastPosition(plan, id)),
        taken -> {
          fetching.remove(id);
          patience.fetchEnded(id);
          if (taken == null) {
            failures.merge(id, 1, Integer::sum);
          } else {
            snapshots.put(id, taken);
          }
          fetchMore();
        });
  }
}
