package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.ONLY_A_RESTING_FEED_REPEATS_PROGRESS;
import static org.nearwatch.sim.Promise.PROGRESS_IS_TRUE;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Edition;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;

/** One connection's events, each held to the promises as it arrives. */
final class CheckedStream implements EventSink {
  private final Feed feed;
  private final Trace trace;
  private final List<@Nullable Subscription> watched;
  private final boolean delta;
  private final long[] @Nullable [] latest;
  private final long[] shownAt;
  private final boolean[] ended;
  private long position;
  private long progress;

  /** What it was opened with as {@code known_at}, and the results that it has had no event for. */
  private long resumedAt;

  private final BitSet carried = new BitSet();
  private boolean over;
  private boolean stalled;
  private int repeats;
  private int matchesSent;
  private @Nullable Edition edition;

  private final List<Ending> endings = new ArrayList<>();

  /** Since its last progress. The next may then have waited for the reader, as in a socket. */
  private boolean hasStalled;

  /** A null subscription is an id that was never issued. No event may be before {@code owed}. */
  CheckedStream(
      Feed feed, Trace trace, List<@Nullable Subscription> watched, boolean delta, long owed) {
    this.feed = feed;
    this.trace = trace;
    this.watched = watched;
    this.delta = delta;
    latest = new long[watched.size()][];
    shownAt = new long[watched.size()];
    ended = new boolean[watched.size()];
    position = owed;
  }

  List<Ending> endings() {
    return endings;
  }

  long position() {
    return position;
  }

  long progress() {
    return progress;
  }

  /** The position as of which, or of a later one, it holds every result; or 0. */
  long knownAt() {
    return Math.max(progress, resumedAt);
  }

  /** The next connection of a client that keeps its results, and says so. */
  CheckedStream resumed() {
    CheckedStream next = new CheckedStream(feed, trace, unended(), delta, position);
    next.resumedAt = knownAt();
    for (int i = 0, to = 0; i < ended.length; i++) {
      if (!ended[i]) {
        next.carried.set(to);
        next.shownAt[to] = shownAt[i];
        next.latest[to++] = latest[i];
      }
    }
    trace.count("stream: resumed with known_at");
    return next;
  }

  /** How often a progress has named the position of the one before. */
  int repeats() {
    return repeats;
  }

  /** How many posts have come with its results. */
  int matchesSent() {
    return matchesSent;
  }

  /** Whether some result that it has shown had changed by a position, and it has not said so. */
  boolean isBehind(long owed) {
    return IntStream.range(0, ended.length)
        .filter(i -> !ended[i] && latest[i] != null && shownAt[i] < owed)
        .anyMatch(i -> !Arrays.equals(latest[i], watched.get(i).resultAt(owed)));
  }

  boolean isOver() {
    return over;
  }

  void setStalled(boolean value) {
    stalled = value;
    hasStalled |= value;
  }

  List<@Nullable Subscription> unended() {
    List<@Nullable Subscription> left = new ArrayList<>();
    for (int i = 0; i < ended.length; i++) {
      if (!ended[i]) {
        left.add(watched.get(i));
      }
    }
    return left;
  }

  @Override
  public void revised(int index, Edition told) {
    edition = told;
  }

  @Override
  public void result(int index, long at, long[] order, List<SharedPost> matches) {
    advance("stream: result", at);
    Subscription subscription = watched.get(index);
    RESULTS_ARE_EXACT.require(
        subscription != null && !ended[index], () -> "a result came for " + subscription);
    feed.checkResult(RESULTS_ARE_EXACT, subscription, at, order);
    feed.checkBodies(matches);
    long version = subscription.versionAt(at);
    byte[] search = subscription.searchAt(at).record;
    RESULTS_ARE_EXACT.require(
        version == subscription.key.position()
            ? edition == null
            : new Edition(version, Records.latE7(search, 0), Records.lonE7(search, 0))
                .equals(edition),
        () -> subscription + " came at " + at + " as " + edition);
    edition = null;
    long[] had =
        delta && latest[index] != null && subscription.versionAt(shownAt[index]) == version
            ? latest[index]
            : new long[0];
    boolean resumes = carried.get(index);
    carried.clear(index);
    if (resumes && subscription.hasSpares()) {
      long[] known = subscription.resultAt(resumedAt);
      // Only the store can date what a rebuild or a wait has hidden, and it may have forgotten.
      RESULTS_ARE_EXACT.require(
          subscription.wasRebuiltBetween(resumedAt, at)
              || subscription.versionAt(at) > resumedAt
              || subscription.naps.beganBetween(resumedAt, at)
              || LongStream.rangeClosed(resumedAt + 1, at)
                  .anyMatch(p -> !Arrays.equals(subscription.resultAt(p), known))
              || new Replay(feed, subscription).isShortAt(resumedAt),
          () -> subscription + " came again, though it has not changed since " + resumedAt);
      // The cluster may date a match later than it entered, and so send one that the client has.
      had =
          Arrays.stream(had)
              .filter(post -> matches.stream().noneMatch(sent -> sent.position() == post))
              .toArray();
    } else if (resumes) {
      RESULTS_ARE_EXACT.require(
          Arrays.stream(order).anyMatch(post -> post > resumedAt),
          () -> subscription + " came again, though it has not changed since " + resumedAt);
      had = Arrays.stream(had).filter(post -> post <= resumedAt).toArray();
    }
    long[] held = had;
    long[] owed =
        Arrays.stream(order)
            .filter(post -> Arrays.stream(held).noneMatch(p -> p == post))
            .toArray();
    RESULTS_ARE_EXACT.require(
        Arrays.equals(owed, matches.stream().mapToLong(SharedPost::position).toArray()),
        () -> subscription + " at " + at + " should come with " + Arrays.toString(owed));
    latest[index] = order.clone();
    shownAt[index] = at;
    matchesSent += matches.size();
  }

  @Override
  public void end(int index, long at, Ending reason) {
    advance("stream: end", at);
    Subscription subscription = watched.get(index);
    RESULTS_ARE_EXACT.require(
        !ended[index] && (reason == Ending.UNKNOWN) == (subscription == null),
        () -> subscription + " ended as " + reason);
    if (reason == Ending.LOST) {
      trace.count("stream: lost");
      feed.checkLost(subscription, at);
    } else if (subscription != null) {
      feed.checkGone(subscription, at);
    }
    ended[index] = true;
    endings.add(reason);
  }

  @Override
  public void progress(long at) {
    advance("stream: progress", at);
    if (at == progress) {
      repeats++;
      ONLY_A_RESTING_FEED_REPEATS_PROGRESS.require(
          hasStalled || feed.millisPast(at) <= Recovery.FRESH_MILLIS,
          () -> at + " came again, " + feed.millisPast(at) + " ms after the feed had passed it");
    }
    hasStalled = false;
    progress = at;
    for (int i = 0; i < ended.length; i++) {
      Subscription subscription = watched.get(i);
      if (!ended[i]) {
        PROGRESS_IS_TRUE.require(latest[i] != null, () -> subscription + " has had no event");
        feed.checkResult(PROGRESS_IS_TRUE, subscription, at, latest[i]);
        PROGRESS_IS_TRUE.require(
            subscription.versionAt(at) <= subscription.versionAt(shownAt[i]),
            () -> subscription + " has had no event since its revision, by " + at);
      }
    }
  }

  private void advance(String kind, long at) {
    RESULTS_ARE_EXACT.require(!over, () -> "an event came after the stream was over");
    RESULTS_ARE_EXACT.require(
        trace.unflushed == null || trace.unflushed.equals(this),
        () -> "another stream's events were not flushed, and would go to this one's reader");
    trace.unflushed = this;
    trace.count(kind);
    feed.show(at, position);
    position = at;
  }

  @Override
  public void flush() {
    trace.unflushed = null;
  }

  @Override
  public boolean isWritable() {
    return !stalled;
  }

  @Override
  public void finished() {
    RESULTS_ARE_EXACT.require(unended().isEmpty(), () -> "a stream left out " + unended());
    over = true;
  }

  @Override
  public void refused(String reason) {
    RESULTS_ARE_EXACT.require(!reason.contains("does not follow"), () -> reason);
    trace.count("stream: refused");
    over = true;
  }
}
