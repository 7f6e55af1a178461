package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Stored;
import org.slf4j.LoggerFactory;

/**
 * While a plan has {@link Plan#oldSpellings}, goes through the posts of the live copies, and
 * replaces each that lacks today's words. All holders of a shard do so, since the log takes such an
 * edit only while its post is live. See journal/rewording-posts.md.
 */
final class Reworder {
  /** A page is read on the loop, perhaps from a cold disk. */
  private static final int PAGE_POSTS = 200;

  private static final int PAGE_BYTES = 128 << 10;
  private static final long PAUSE_MILLIS = 10;
  private static final int EDITS_A_MILLISECOND = 2;
  private static final long REST_MILLIS = 500;

  /** How far the posts of one shard have been seen to. */
  private static final class Progress {
    /** The last position that the present pass has come to. */
    long at;

    /** The first post that it had to leave, and that the next pass begins with; or 0. */
    long firstLeft;

    void leave(long post) {
      firstLeft = firstLeft == 0 ? post : Math.min(firstLeft, post);
    }
  }

  private record Rewording(long post, long expiresAtMillis, Write edit) {}

  private final Env env;
  private final List<Address> logs;
  private final RosterClient rosters;
  private final SortedMap<Integer, ShardCopy> copies;
  private final PostSpeller speller;
  private final Map<Integer, Progress> shards = new HashMap<>();

  /**
   * The first plan that called for this, or null while none does. The log takes no post with old
   * words after it.
   */
  private @Nullable Plan cause;

  private int current = -1;
  private long reworded;

  /** Null while it rests. */
  private @Nullable FeedWriter writer;

  Reworder(
      Env env,
      List<Address> logs,
      RosterClient rosters,
      SortedMap<Integer, ShardCopy> copies,
      PostSpeller speller) {
    this.env = env;
    this.logs = logs;
    this.rosters = rosters;
    this.copies = copies;
    this.speller = speller;
  }

  void follow(Plan plan) {
    if (!plan.oldSpellings()) {
      cause = null;
    } else if (cause == null
        || plan.level() > cause.level()
        || plan.losses().leaptTo() > cause.losses().leaptTo()) {
      // A leap may have lost rewordings.
      cause = plan;
      shards.clear();
      if (writer == null) {
        writer = new FeedWriter(env, logs);
        goOnIn(PAUSE_MILLIS);
      }
    }
  }

  private void goOnIn(long millis) {
    env.loop().schedule(millis, this::goOn);
  }

  private void goOn() {
    if (cause == null) {
      Objects.requireNonNull(writer).close();
      writer = null;
      return;
    }
    ShardCopy copy = isDiskFull() ? null : nextCopy();
    if (copy == null) {
      goOnIn(REST_MILLIS);
    } else {
      readPage(copy, progressOf(copy), cause);
    }
  }

  /** Gateways refuse posts then, and an old version keeps its space for a while. */
  private boolean isDiskFull() {
    return rosters.roster().sightings().values().stream()
        .anyMatch(node -> node.up() && node.status().get(Signal.DISK_SHEDDING) > 0);
  }

  /** It is drawn, so that a shard's holders seldom work on it at once. */
  private @Nullable ShardCopy nextCopy() {
    ShardCopy copy = copies.get(current);
    if (copy == null || !isToDo(copy)) {
      List<ShardCopy> left = copies.values().stream().filter(this::isToDo).toList();
      copy = left.isEmpty() ? null : left.get(env.loop().random().nextInt(left.size()));
      current = copy == null ? -1 : copy.shard;
    }
    return copy;
  }

  private boolean isToDo(ShardCopy copy) {
    Progress progress = progressOf(copy);
    return copy.isLive()
        && (progress.at < Objects.requireNonNull(cause).position() || progress.firstLeft > 0);
  }

  private Progress progressOf(ShardCopy copy) {
    return shards.computeIfAbsent(copy.shard, _ -> new Progress());
  }

  private void readPage(ShardCopy copy, Progress progress, Plan since) {
    long readAt = copy.position();
    long through = Math.min(since.position(), readAt);
    List<Stored> page = new ArrayList<>();
    boolean[] isWhole = {false};
    boolean hasRead =
        progress.at < through
            && copy.read(
                contents ->
                    isWhole[0] =
                        contents.visitPosts(
                            progress.at,
                            through,
                            post ->
                                page.add(post)
                                    && page.size() < PAGE_POSTS
                                    && Stored.bytes(page) < PAGE_BYTES,
                            progress::leave));
    if (!hasRead) {
      endPass(progress);
      return;
    }
    long reached = isWhole[0] ? through : page.getLast().position();
    env.loop()
        .offloadChore(
            () -> rewordingsOf(page, readAt, since.level()),
            rewordings -> write(rewordings, progress, reached),
            e -> {
              LoggerFactory.getLogger(Reworder.class)
                  .error(
                      "cannot split a post of shard {} up to position {}: {}",
                      copy.shard,
                      reached,
                      e.getMessage());
              progress.leave(page.getFirst().position());
              write(List.of(), progress, reached);
            });
  }

  /** The copy has no more to give just now, so another gets its turn. */
  private void endPass(Progress progress) {
    if (progress.firstLeft > 0) {
      progress.at = Math.min(progress.at, progress.firstLeft - 1);
      progress.firstLeft = 0;
    }
    current = -1;
    goOnIn(REST_MILLIS);
  }

  private List<Rewording> rewordingsOf(List<Stored> page, long readAt, int level)
      throws IOException {
    List<Rewording> rewordings = new ArrayList<>();
    for (Stored old : page) {
      Edit edit = Edit.rewording(readAt, old.position(), old.putAt(), old.record(), speller, level);
      if (edit != null) {
        rewordings.add(
            new Rewording(
                old.position(),
                PostFacts.expiresAtMillis(old.record(), 0),
                new Write(edit.toRecord(), null).preparedFor(level)));
      }
    }
    return rewordings;
  }

  /** A post that has expired is left to the sweep, or it would enter results after its end. */
  private void write(List<Rewording> rewordings, Progress progress, long reached) {
    List<Rewording> due = new ArrayList<>();
    for (Rewording each : rewordings) {
      if (each.expiresAtMillis() > env.loop().wallMillis()) {
        due.add(each);
      } else {
        progress.leave(each.post());
      }
    }
    if (due.isEmpty()) {
      progress.at = reached;
      goOnIn(PAUSE_MILLIS);
      return;
    }
    Objects.requireNonNull(writer)
        .appendAdmitted(
            due.stream().map(Rewording::edit).toList(),
            null,
            outcomes -> {
              for (int i = 0; i < due.size(); i++) {
                if (outcomes.get(i).isInFeed()) {
                  reworded++;
                } else {
                  progress.leave(due.get(i).post());
                }
              }
              progress.at = reached;
              goOnIn(PAUSE_MILLIS + due.size() / EDITS_A_MILLISECOND);
            });
  }

  void report(NodeStatus.Builder status) {
    status.figure("posts_reworded_total", reworded);
    if (cause != null && copies.values().stream().noneMatch(this::isToDo)) {
      status.figure(Signal.RESPELLED_LEVEL, cause.level());
    }
  }
}
