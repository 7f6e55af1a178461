package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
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
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;

/**
 * Writes the removes of posts that have expired, and of those whose id a later post has taken, and
 * the unsubscribes of searches that have expired. Any copy may, however often, since the log
 * removes a post only once. The first live holder does, and each other one steps in if a post stays
 * due for long.
 *
 * <p>It also ends a long rest of the feed with a sweep of nothing. The log never trims its last
 * tick, which may have a removed post's words.
 */
final class Sweeper {
  /** The other holders and clocks are looked at so often. */
  private static final long ROSTER_MILLIS = 100;

  /** For each live holder that is before this one. */
  private static final long DEFER_MILLIS = 600;

  /**
   * For the sweeps of all shards, so that a heap leaves room in each tick; or of one that is late.
   */
  private static final int MOST_POSTS = 6000;

  /** The longest post after so much still fits into an edit. */
  private static final int ENOUGH_BYTES = Write.MAX_EDIT_BYTES / 2;

  /** A {@link BlindExpiry} counts as this, since the log repeats it for every group. */
  private static final int BLIND_BYTES = ENOUGH_BYTES / 8;

  /** The sweeping of one shard. */
  private final class Round {
    boolean writing;

    /** Where the last sweep ended. Until the copy is there, it would find the same posts. */
    long sweptAt;

    /** The first post that was due at the last poll, or 0, and since when it has been. */
    long head;

    long headSinceMillis;

    /** Since when each sweep has been full. */
    @Nullable Long backlogSinceMillis;

    /** The time of day then. Posts that expire later need not wait for that heap. */
    long backlogTime;

    boolean isLate() {
      long since = backlogSinceMillis == null ? headSinceMillis : backlogSinceMillis;
      return head > 0 && loop.nowMillis() - since > PostFacts.OVERDUE_MILLIS;
    }
  }

  private final Loop loop;
  private final NodeSpec self;
  private final FeedWriter writer;
  private final RosterClient rosters;
  private final Map<Integer, Round> rounds = new HashMap<>();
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
    writer = new FeedWriter(env, cluster.logAddresses());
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
    for (ShardCopy copy : copies) {
      Shard shard = plan.shards().get(copy.shard);
      if (!copy.isLive() || shard.holder(self.name()) == null) {
        rounds.remove(copy.shard);
        continue;
      }
      endLongRest(copy.position());
      Round round = rounds.computeIfAbsent(copy.shard, _ -> new Round());
      if (!round.writing && copy.position() >= round.sweptAt) {
        var _ =
            copy.read(
                contents ->
                    poll(round, copy, contents, plan.shards().size(), () -> turn(plan, shard)));
      }
    }
  }

  private void endLongRest(long position) {
    long now = loop.nowMillis();
    if (position > restPosition) {
      restPosition = position;
      restSinceMillis = now;
    } else if (now - restSinceMillis >= longestRestMillis) {
      restSinceMillis = now;
      byte[] edit = Edit.sweep(position, List.of()).toRecord();
      var _ = writer.append(List.of(new Write(edit, null)), _ -> {});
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

  /** How many live holders come before this one. Each shard counts from another. */
  private int turn(Plan plan, Shard shard) {
    List<String> live = new ArrayList<>(new ShardCopies(plan, roster).liveHolders(shard));
    Collections.rotate(live, shard.number());
    return Math.max(0, live.indexOf(self.name()));
  }

  private void poll(Round round, ShardCopy copy, Contents contents, int shards, IntSupplier turn)
      throws IOException {
    long now = loop.nowMillis();
    long time = passedMillis();
    long head =
        due(contents, Long.MIN_VALUE, time, 1, ENOUGH_BYTES).keySet().stream()
            .findFirst()
            .orElse(0L);
    round.headSinceMillis = head == round.head ? round.headSinceMillis : now;
    round.head = head;
    if (head == 0) {
      round.backlogSinceMillis = null;
    } else if (round.backlogSinceMillis != null
        || now - round.headSinceMillis >= turn.getAsInt() * DEFER_MILLIS) {
      int most = round.isLate() ? MOST_POSTS : MOST_POSTS / shards;
      SortedMap<Long, byte[]> removes = due(contents, Long.MIN_VALUE, time, most, ENOUGH_BYTES);
      int room = ENOUGH_BYTES - removes.values().stream().mapToInt(each -> each.length).sum();
      if (removes.size() < most && room > 0) {
        round.backlogSinceMillis = null;
      } else if (round.backlogSinceMillis == null) {
        round.backlogSinceMillis = now;
        round.backlogTime = time;
      } else if (room > 0 && !round.isLate()) {
        removes.putAll(due(contents, round.backlogTime + 1, time, most, room));
      }
      sweep(round, copy.position(), removes);
    }
  }

  /** So many removes and unsubscribes at most, by the position of what they end. */
  private static SortedMap<Long, byte[]> due(
      Contents contents, long from, long time, int most, int enoughBytes) throws IOException {
    SortedMap<Long, byte[]> removes = new TreeMap<>();
    int[] bytes = {0};
    BiPredicate<Stored, Removal.Reason> add =
        (post, reason) -> {
          byte[] remove =
              switch (RecordKind.of(post.record(), 0)) {
                case SUBSCRIBE, REVISE ->
                    Records.expiry(Records.key(post.record(), 0, post.position()));
                case UNSUBSCRIBE -> post.record();
                case POST -> Removal.of(post.position(), post.record(), reason);
                case REMOVE, RESPELL, WIDEN, FILL, SLEEP, KEEP, NOTE, PLAN, EDIT, CLAIM, REPOST ->
                    throw RecordKind.of(post.record(), 0).outOfPlace();
              };
          int weight = BlindExpiry.is(remove, 0, remove.length) ? BLIND_BYTES : remove.length;
          bytes[0] += removes.putIfAbsent(post.position(), remove) == null ? weight : 0;
          return removes.size() < most && bytes[0] < enoughBytes;
        };
    if (contents.visitSuperseded(post -> add.test(post, Removal.Reason.REPLACED))) {
      var _ = contents.visitExpired(from, time, post -> add.test(post, Removal.Reason.EXPIRED));
    }
    return removes;
  }

  private void sweep(Round round, long readAt, SortedMap<Long, byte[]> removes) {
    List<Write> writes = new ArrayList<>();
    List<byte[]> ofPosts = new ArrayList<>();
    for (byte[] record : removes.values()) {
      if (RecordKind.REMOVE.isAt(record, 0)) {
        ofPosts.add(record);
      } else {
        // It must not end a search whose expiry has been put off since.
        writes.add(new Write(Edit.ofSearch(readAt, /* leads= */ false, record).toRecord(), null));
      }
    }
    writes.add(new Write(Edit.sweep(readAt, ofPosts).toRecord(), null));
    round.writing =
        writer.append(
            writes,
            outcomes -> {
              round.writing = false;
              if (outcomes.getLast().isInFeed()) {
                sweeps++;
                round.sweptAt = outcomes.getLast().position();
              }
            });
  }

  void report(NodeStatus.Builder status) {
    status.figure("sweeps_total", sweeps);
    if (rounds.values().stream().anyMatch(Round::isLate)) {
      status.trouble(
          Trouble.Harm.LATE,
          "posts and searches that have expired, or have been replaced, are removed over 2 s late");
    }
  }
}
