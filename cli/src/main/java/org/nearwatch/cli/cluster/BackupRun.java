package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.matcher.transfer.GroupBackup;

/**
 * Copies a running cluster to this disk. It takes a snapshot of each group, each at its own
 * position, and follows the feed meanwhile. It is done once that feed leads on from a snapshot of
 * every group in its last plan, so groups may split and move as they like. Confined to its loop.
 */
final class BackupRun {
  /** Each round costs a log node one encoding of its state. */
  private static final long ROUND_MILLIS = 200;

  /** A matcher serves three fetches at a time, and repairs must not wait for a backup. */
  private static final int MOST_FETCHES = 2;

  /** All that was copied. The disk may hold other files, of tries that failed. */
  record Result(FeedBackup feed, FeedBackup.Extent extent, Map<Integer, GroupBackup> groups) {}

  private final Env env;
  private final List<Address> logs;
  private final long patienceMillis;
  private final CompletableFuture<Result> result;
  private final FeedBackup feed;
  private final Map<Integer, GroupBackup> groups = new HashMap<>();
  private final Map<Integer, Integer> failures = new HashMap<>();
  private final Set<Integer> fetching = new HashSet<>();
  private final Set<Integer> triedThisRound = new HashSet<>();
  private long leastEnd = FeedWriter.NO_ANSWER;
  private int tries;
  private int mostCovered = -1;
  private long advancedAtMillis;

  BackupRun(Env env, List<Address> logs, long patienceMillis, CompletableFuture<Result> result) {
    this.env = env;
    this.logs = logs;
    this.patienceMillis = patienceMillis;
    this.result = result;
    feed = new FeedBackup(env, logs);
    advancedAtMillis = env.loop().nowMillis();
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
    if (extent.plan().hasStore()) {
      result.completeExceptionally(
          new IOException(
              "no backup was made: this cluster has a store, which a backup cannot hold yet, and"
                  + " without it a restored cluster would lack its live posts"));
      return;
    }
    groups.keySet().retainAll(extent.plan().groups().keySet());
    groups
        .values()
        .removeIf(each -> each.position() <= extent.end() && !extent.leadsOnFrom(each.position()));
    List<Integer> lacking =
        extent.plan().groups().keySet().stream()
            .filter(id -> !groups.containsKey(id) || groups.get(id).position() > extent.end())
            .toList();
    if (lacking.isEmpty() && fetching.isEmpty()) {
      result.complete(new Result(feed, extent, Map.copyOf(groups)));
      return;
    }
    int covered = extent.plan().groups().size() - lacking.size();
    if (covered > mostCovered) {
      mostCovered = covered;
      advancedAtMillis = env.loop().nowMillis();
    }
    triedThisRound.clear();
    fetchMore();
    goOn("no matcher gave a copy of the groups " + lacking + "; see `nearwatch status`");
  }

  private void goOn(String obstacle) {
    if (env.loop().nowMillis() - advancedAtMillis > patienceMillis) {
      result.completeExceptionally(new IOException("no backup was made: " + obstacle));
    } else {
      env.loop().schedule(ROUND_MILLIS, () -> feed.catchUp(this::afterRound));
    }
  }

  private void fetchMore() {
    FeedBackup.Extent extent = Objects.requireNonNull(feed.extent());
    for (Group group : extent.plan().groups().values()) {
      int id = group.id();
      if (fetching.size() < MOST_FETCHES
          && !groups.containsKey(id)
          && !fetching.contains(id)
          && triedThisRound.add(id)) {
        fetch(group, extent);
      }
    }
  }

  private void fetch(Group group, FeedBackup.Extent extent) {
    int id = group.id();
    List<String> holders = group.matchers();
    String holder = holders.get((id + failures.getOrDefault(id, 0)) % holders.size());
    Address source = Objects.requireNonNull(extent.plan().members().get(holder)).node().address();
    fetching.add(id);
    GroupBackup.take(
        env,
        logs,
        ++tries,
        source,
        id,
        extent.start(),
        taken -> {
          fetching.remove(id);
          if (taken == null) {
            failures.merge(id, 1, Integer::sum);
          } else {
            groups.put(id, taken);
          }
          fetchMore();
        });
  }
}
