package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;

/** One stream of standing subscriptions. It keeps each result until the history can judge it. */
final class Watcher implements EventSink {
  private record Event(SubscriptionKey key, long position, List<SharedPost> matches) {}

  private final List<SubscriptionKey> keys;
  private final List<Event> unchecked = new ArrayList<>();
  private final Event[] latest;
  private final Set<SubscriptionKey> lost = new HashSet<>();
  private long position;
  private long progress;

  Watcher(List<SubscriptionKey> keys) {
    this.keys = keys;
    latest = new Event[keys.size()];
  }

  long progress() {
    return progress;
  }

  boolean hasReached(long at) {
    return progress >= at || lost.size() == keys.size();
  }

  void assertExact(History history) {
    unchecked.forEach(event -> history.assertExact(event.key(), event.position(), event.matches()));
    unchecked.clear();
    assertThat(lost).containsExactlyInAnyOrderElementsOf(history.lost());
    for (int i = 0; i < latest.length; i++) {
      if (lost.contains(keys.get(i))) {
        continue;
      }
      Event event = latest[i];
      history.assertExact(event.key(), Math.max(progress, event.position()), event.matches());
    }
  }

  @Override
  public void result(int index, long at, long[] order, List<SharedPost> matches) {
    rise(at);
    latest[index] = new Event(keys.get(index), at, List.copyOf(matches));
    unchecked.add(latest[index]);
  }

  @Override
  public void progress(long at) {
    rise(at);
    progress = at;
  }

  private void rise(long at) {
    assertThat(at).isGreaterThanOrEqualTo(position);
    position = at;
  }

  @Override
  public void end(int index, long at, Ending reason) {
    rise(at);
    assertThat(reason).as("the end of %s at %d", keys.get(index), at).isEqualTo(Ending.LOST);
    lost.add(keys.get(index));
  }

  @Override
  public void flush() {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void finished() {
    assertThat(lost).as("a stream that finished").hasSameSizeAs(keys);
  }

  @Override
  public void refused(String reason) {
    throw new AssertionError(reason);
  }
}
