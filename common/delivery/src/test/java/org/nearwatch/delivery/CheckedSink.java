package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.testkit.SimWorld;

/** Holds every event of a stream to the promises, against the brute force. */
final class CheckedSink implements EventSink {
  final List<Long> progressMillis = new ArrayList<>();
  final Map<Integer, Ending> endings = new HashMap<>();
  WatchStream stream;
  long position;
  long progress;
  int results;
  int writes;
  boolean finished;
  String refusal;

  /** Whether it applies deltas as the clients of the compact form do. */
  boolean compact;

  /** The posts whose bodies came with the last result. */
  List<Long> added = List.of();

  /** How many more events the reader takes. */
  long room = Long.MAX_VALUE;

  private final SimWorld world;
  private final TestFeed feed;
  private final List<SubscriptionKey> keys;
  private final boolean delta;
  private final Map<Integer, List<Long>> latest = new HashMap<>();

  /** What it was opened with as {@code known_at}, and the results that it has had no event for. */
  private long knownAt;

  private final Set<Integer> carried = new HashSet<>();

  CheckedSink(
      SimWorld world, TestFeed feed, List<SubscriptionKey> keys, long minPosition, boolean delta) {
    this.world = world;
    this.feed = feed;
    this.keys = keys;
    this.delta = delta;
    position = minPosition;
  }

  /** Gives the reader room, and says so, as a socket would. */
  void allow(long events) {
    room = events;
    stream.wake();
  }

  /** Whether some result lacks a change that had happened by a position. */
  boolean isBehind(long at) {
    return latest.entrySet().stream()
        .anyMatch(
            shown ->
                feed.result(keys.get(shown.getKey()), at).stream()
                    .anyMatch(post -> shown.getValue().stream().allMatch(had -> had < post)));
  }

  boolean hasEveryResult() {
    return latest.size() == keys.size();
  }

  CheckedSink resumed() {
    CheckedSink next = new CheckedSink(world, feed, keys, position, delta);
    next.compact = compact;
    next.knownAt = Math.max(progress, knownAt);
    if (next.knownAt > 0) {
      next.latest.putAll(latest);
      next.carried.addAll(latest.keySet());
    }
    return next;
  }

  Watching request() {
    return new Watching(keys, position, knownAt, delta, compact, 50);
  }

  @Override
  public void result(int index, long at, long[] order, List<SharedPost> matches) {
    event(index, at);
    results++;
    Iterator<Long> old = latest.getOrDefault(index, List.of()).iterator();
    List<Long> shown =
        Arrays.stream(order).map(post -> compact && post == 0 ? old.next() : post).boxed().toList();
    requireExact(index, shown, at);
    List<Long> before = latest.put(index, shown);
    added = matches.stream().map(SharedPost::position).toList();
    boolean isCarried = carried.remove(index);
    if (isCarried && feed instanceof MarketFeed) {
      // It may repeat what came since known_at, and so need only bring the reader up to date.
      assertThat(shown).allMatch(post -> added.contains(post) || before.contains(post));
      assertThat(added).isEqualTo(delta ? shown.stream().filter(added::contains).toList() : shown);
    } else if (isCarried) {
      assertThat(shown).as("it has changed since known_at").anyMatch(post -> post > knownAt);
      requireJustTheNews(before.stream().filter(post -> post <= knownAt).toList(), shown);
    } else {
      requireJustTheNews(before, shown);
    }
    if (compact) {
      List<Long> held = new ArrayList<>(before == null ? List.of() : before);
      held.removeAll(added);
      added.forEach(post -> held.add(shown.indexOf(post), post));
      assertThat(held.subList(0, shown.size())).as("insertions give the result").isEqualTo(shown);
    }
    for (SharedPost post : matches) {
      assertThat(Arrays.equals(post.record(), feed.record(post.position()))).isTrue();
    }
  }

  private void requireJustTheNews(List<Long> before, List<Long> shown) {
    assertThat(shown).as("a result is sent only on change").isNotEqualTo(before);
    List<Long> lacked = new ArrayList<>(shown);
    if (delta && before != null) {
      lacked.removeAll(compact ? before.stream().takeWhile(shown::contains).toList() : before);
    }
    assertThat(added).isEqualTo(lacked);
  }

  @Override
  public void end(int index, long at, Ending reason) {
    event(index, at);
    SubscriptionKey key = keys.get(index);
    assertThat(reason).isEqualTo(key == null ? Ending.UNKNOWN : Ending.UNSUBSCRIBED);
    assertThat(key == null || feed.isGone(key, at)).as("it is gone at %d", at).isTrue();
    endings.put(index, reason);
    latest.remove(index);
  }

  @Override
  public void progress(long at) {
    event(-1, at);
    assertThat(latest.size() + endings.size()).as("all have had an event").isEqualTo(keys.size());
    latest.forEach((index, shown) -> requireExact(index, shown, at));
    progress = at;
    progressMillis.add(world.nowMillis());
  }

  @Override
  public void flush() {
    writes++;
  }

  @Override
  public boolean isWritable() {
    return room > 0;
  }

  @Override
  public void finished() {
    assertThat(endings).hasSameSizeAs(keys);
    finished = true;
  }

  @Override
  public void refused(String reason) {
    refusal = reason;
  }

  private void event(int index, long at) {
    assertThat(room--).as("the reader has room").isPositive();
    assertThat(at).as("positions never fall").isBetween(position, feed.position());
    assertThat((index >= 0 && keys.get(index) == null) || !feed.isInsideEdit(at))
        .as("%d is not inside an edit", at)
        .isTrue();
    assertThat(finished || refusal != null || endings.containsKey(index)).isFalse();
    position = at;
  }

  private void requireExact(int index, List<Long> shown, long at) {
    SubscriptionKey key = keys.get(index);
    List<Long> expected = feed.result(key, at);
    if (at < key.position() || feed.isGone(key, at) || !shown.equals(expected)) {
      throw new AssertionError(
          "%s as of %d: shown %s, expected %s, gone %s"
              .formatted(key, at, shown, expected, feed.isGone(key, at)));
    }
  }
}
