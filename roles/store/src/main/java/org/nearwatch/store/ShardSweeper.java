package org.nearwatch.store;

import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Removal;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Due;

/**
 * One copy's part in the sweeping of its shard. See journal/one-sweeper.md.
 *
 * <p>A holder begins with a <em>trial</em>, a small sweep of the oldest that are due: the first
 * holder at once, and another only if those are late. If the trial is useful, nobody else was at
 * work, so the holder <em>streams</em>. That ends when one of its sweeps is in vain, and for any
 * but the first holder when it has caught up.
 */
final class ShardSweeper {
  /** For each live holder that is before this one. */
  static final long DEFER_MILLIS = 600;

  /** From one sweep to the next, however long their answers take. */
  private static final long PACE_MILLIS = 25;

  /** A busy loop may make up for so many sweeps at once. */
  private static final int MOST_MISSED = 3;

  /** The least rest after a sweep in vain. */
  private static final long REST_MILLIS = 100;

  private static final int TRIAL_POSTS = 128;

  private final Loop loop;
  private final FeedWriter writer;
  private final Runnable onStored;

  /** Those that the copy has yet to apply. */
  private final List<Sweep> open = new ArrayList<>();

  private boolean streams;
  private @Nullable Sweep trial;
  private long vainAtMillis = Long.MIN_VALUE / 2;
  private long sentAtMillis = Long.MIN_VALUE / 2;
  private long nextMillis = Long.MIN_VALUE / 2;

  /** Where the last sweep stopped. */
  private @Nullable Due last;

  /** The position of the first that was due at the last poll, or 0, and since when it has been. */
  private long head;

  private long headSinceMillis;

  /** How late the first post of the last useful sweep was removed. */
  private long behindMillis;

  ShardSweeper(Loop loop, FeedWriter writer, Runnable onStored) {
    this.loop = loop;
    this.writer = writer;
    this.onStored = onStored;
  }

  /** When it should be polled again. */
  long nextMillis() {
    return nextMillis;
  }

  long sentAtMillis() {
    return sentAtMillis;
  }

  boolean isLate() {
    long stayed = loop.nowMillis() - headSinceMillis;
    return head > 0 && Math.max(stayed, streams ? behindMillis : 0) > PostFacts.OVERDUE_MILLIS;
  }

  /**
   * Sends a sweep if it should.
   *
   * @param passedMillis what has expired by this time of day may go
   * @param turn how many live holders come before this one
   * @param most the posts in a full sweep
   */
  void poll(Contents contents, long position, long passedMillis, int turn, int most)
      throws IOException {
    long now = loop.nowMillis();
    long dueMillis = Math.max(nextMillis, now - MOST_MISSED * PACE_MILLIS);
    nextMillis = now + PACE_MILLIS;
    open.removeIf(sweep -> sweep.isOverAt(position));
    Due oldest = contents.firstExpired(passedMillis);
    long superseded = contents.firstSuperseded();
    long first = superseded > 0 || oldest == null ? superseded : oldest.stored().position();
    headSinceMillis = first == head ? headSinceMillis : now;
    head = first;
    if (head == 0) {
      behindMillis = 0;
      streams &= turn == 0;
      return;
    }
    long lateMillis =
        Math.max(now - headSinceMillis, oldest == null ? 0 : passedMillis - oldest.expiryMillis());
    if (writer.credit() <= 0 || !(streams || mayTry(lateMillis, turn * DEFER_MILLIS))) {
      return;
    }
    // A sweep may have failed, or a post have come with an earlier expiry than the last.
    last = oldest != null && isSent(oldest.stored().position()) ? last : null;
    Sweep sweep = new Sweep(streams ? most : Math.min(most, TRIAL_POSTS));
    long firstExpiry = gather(sweep, contents, passedMillis);
    if (!sweep.isEmpty()) {
      long dueAtMillis = now - (passedMillis - firstExpiry);
      boolean isTrial = !streams;
      boolean isSent =
          send(sweep, writer, position, result -> onResult(result, isTrial, dueAtMillis));
      trial = isTrial && isSent ? sweep : trial;
      sentAtMillis = now;
    }
    if (streams && sweep.isFull()) {
      nextMillis = dueMillis + PACE_MILLIS;
    } else {
      streams &= turn == 0;
    }
  }

  private boolean mayTry(long lateMillis, long deferMillis) {
    return (trial == null || trial.isAnswered())
        && lateMillis >= deferMillis
        && loop.nowMillis() - vainAtMillis >= Math.max(deferMillis, REST_MILLIS);
  }

  /** Adds the next that have not been sent, and gives the earliest of their expiries. */
  private long gather(Sweep sweep, Contents contents, long passedMillis) throws IOException {
    long[] earliest = {passedMillis};
    boolean hasRoom =
        contents.visitSuperseded(
            post -> {
              if (!isSent(post.position())) {
                sweep.add(post, Removal.Reason.REPLACED);
              }
              return !sweep.isFull();
            });
    if (hasRoom) {
      contents.visitExpired(
          last,
          passedMillis,
          due -> {
            last = due;
            if (!isSent(due.stored().position())) {
              sweep.add(due.stored(), Removal.Reason.EXPIRED);
              earliest[0] = Math.min(earliest[0], due.expiryMillis());
            }
            return !sweep.isFull();
          });
    }
    return earliest[0];
  }

  private void onResult(Sweep.Result result, boolean isTrial, long dueAtMillis) {
    if (result == Sweep.Result.USEFUL) {
      streams |= isTrial;
      behindMillis = loop.nowMillis() - dueAtMillis;
    } else if (result == Sweep.Result.VAIN) {
      streams = false;
      vainAtMillis = loop.nowMillis();
    }
  }

  /** Sweeps these posts out of turn, unless they are on their way already. */
  void hasten(Contents contents, long position, LongList posts, FeedWriter by) throws IOException {
    open.removeIf(sweep -> sweep.isOverAt(position));
    Sweep sweep = new Sweep(posts.size());
    for (int i = 0; i < posts.size() && !sweep.isFull(); i++) {
      long post = posts.getLong(i);
      Stored due = isSent(post) ? null : contents.soundOrStandIn(post);
      if (due != null) {
        sweep.add(due, Removal.Reason.EXPIRED);
      }
    }
    if (!sweep.isEmpty()) {
      var _ = send(sweep, by, position, _ -> {});
    }
  }

  private boolean send(Sweep sweep, FeedWriter by, long readAt, Consumer<Sweep.Result> done) {
    return sweep.send(by, readAt, done.andThen(this::count)) && open.add(sweep);
  }

  private void count(Sweep.Result result) {
    if (result == Sweep.Result.USEFUL) {
      onStored.run();
    }
  }

  private boolean isSent(long position) {
    for (Sweep sweep : open) {
      if (sweep.has(position)) {
        return true;
      }
    }
    return false;
  }
}
