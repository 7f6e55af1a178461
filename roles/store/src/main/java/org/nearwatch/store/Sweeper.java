package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.plan.ShardCopies;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Priority;
import org.nearwatch.store.index.Contents;

/**
 * Writes the removes of posts that have expired, and of those whose id a later post has taken, and
 * the unsubscribes of searches that have expired. Any copy may, however often, since the log
 * removes a post only once. Each {@link ShardSweeper} decides whether this one should.
 *
 * <p>It also ends a long rest of the feed with a sweep of nothing. The log never trims its last
 * tick, which may have a removed post's words.
 */
final class Sweeper {
  /** The other holders and clocks are looked at so often. */
  private static final long ROSTER_MILLIS = 100;

  /** In one sweep of each shard together, so that a heap leaves room in each tick. */
  private static final int MOST_POSTS = 6000;

  private final Loop loop;
  private final NodeSpec self;
  private final Supplier<FeedWriter> writers;
  private final FeedWriter writer;

  /** For the posts that answers wait for, which must not queue behind a heap. */
  private @Nullable FeedWriter hastyWriter;

  private final RosterClient rosters;
  private final Map<Integer, ShardSweeper> byShard = new HashMap<>();
  private Roster roster = Roster.empty();
  private long rosterAtMillis = Long.MIN_VALUE / 2;
  private final TimeOfDay hostsTime;
  private long sweeps;
  private final long longestRestMillis;
  private long restPosition;
  private long restSinceMillis;

  Sweeper(Env env, ClusterSpec cluster, RosterClient rosters, NodeSpec self) {
    this.self = self;
    loop = env.loop();
    hostsTime = new TimeOfDay(loop);
    writers = () -> new FeedWriter(env, cluster.logAddresses(), Priority.OWED);
    writer = writers.get();
    this.rosters = rosters;
    longestRestMillis = Erasure.of(cluster.settings()).stepMillis();
  }

  void review(Plan plan, Collection<ShardCopy> copies) {
    long now = loop.nowMillis();
    if (now - rosterAtMillis >= ROSTER_MILLIS) {
      roster = rosters.roster();
      rosterAtMillis = now;
      hostsTime.review(roster.clocks(), plan.nodes());
    }
    List<ShardCopy> due = new ArrayList<>();
    for (ShardCopy copy : copies) {
      if (!copy.isLive() || plan.shards().get(copy.shard).holder(self.name()) == null) {
        byShard.remove(copy.shard);
        continue;
      }
      endLongRest(copy.position());
      if (of(copy).nextMillis() <= now) {
        due.add(copy);
      }
    }
    // The credit may not be enough for all.
    due.sort(Comparator.comparingLong(copy -> of(copy).sentAtMillis()));
    due.forEach(copy -> poll(plan, copy));
  }

  private ShardSweeper of(ShardCopy copy) {
    return byShard.computeIfAbsent(copy.shard, _ -> new ShardSweeper(loop, writer, () -> sweeps++));
  }

  private void poll(Plan plan, ShardCopy copy) {
    ShardSweeper sweeper = of(copy);
    int turn = turn(plan, plan.shards().get(copy.shard));
    int most = Math.ceilDiv(MOST_POSTS, plan.shards().size());
    var _ =
        copy.read(
            contents -> {
              while (sweeper.nextMillis() <= loop.nowMillis()) {
                sweeper.poll(contents, copy.position(), passedMillis(), turn, most);
              }
            });
  }

  /** Sweeps these overdue posts at once, whoever sweeps their shard. */
  void hasten(ShardCopy copy, Contents contents, UnsweptMatches posts) throws IOException {
    hastyWriter = hastyWriter == null ? writers.get() : hastyWriter;
    of(copy).hasten(contents, copy.position(), posts.due(contents, passedMillis()), hastyWriter);
  }

  private void endLongRest(long position) {
    long now = loop.nowMillis();
    if (position > restPosition) {
      restPosition = position;
      restSinceMillis = now;
    } else if (now - restSinceMillis >= longestRestMillis) {
      restSinceMillis = now;
      var _ = writer.append(List.of(Sweep.ofNothing(position)), _ -> {});
    }
  }

  /**
   * What has expired by this time of day may go. A removal is for good, so both this node and all
   * hosts but one must have passed it. If this node is slow, the next holder steps in.
   */
  private long passedMillis() {
    return Math.min(loop.wallMillis(), hostsTime.earliestMillis());
  }

  /** What has expired by this time of day should be gone. */
  long overdueMillis() {
    return hostsTime.presumedMillis() - PostFacts.OVERDUE_MILLIS;
  }

  /**
   * How many live holders come before this one. Each shard counts from another, and all come before
   * one whose clock is slow.
   */
  private int turn(Plan plan, Shard shard) {
    List<String> live = new ArrayList<>(new ShardCopies(plan, roster).liveHolders(shard));
    Collections.rotate(live, shard.number());
    boolean isSlow = loop.wallMillis() + ShardSweeper.DEFER_MILLIS < hostsTime.earliestMillis();
    return Math.max(0, isSlow ? live.size() - 1 : live.indexOf(self.name()));
  }

  void report(NodeStatus.Builder status) {
    status.figure("sweeps_total", sweeps);
    if (byShard.values().stream().anyMatch(ShardSweeper::isLate)) {
      status.trouble(
          Trouble.Harm.LATE,
          "posts and searches that have expired, or have been replaced, are removed over 2 s late");
    }
  }
}
