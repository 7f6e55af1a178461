package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.Post;

/** One stream of standing subscriptions. It keeps each result until the history can judge it. */
final class Watcher implements EventSink {
  private record Event(SubscriptionKey key, long position, List<Post> matches) {}

  private final List<SubscriptionKey> keys;
  private final List<Event> unchecked = new ArrayList<>();
  private final Event[] latest;
  private long position;
  private long progress;

  Watcher(List<SubscriptionKey> keys) {
    this.keys = keys;
    latest = new Event[keys.size()];
  }

  long progress() {
    return progress;
  }

  void assertExact(History history) {
    unchecked.forEach(event -> history.assertExact(event.key(), event.position(), event.matches()));
    unchecked.clear();
    for (Event event : latest) {
      history.assertExact(event.key(), Math.max(progress, event.position()), event.matches());
    }
  }

  @Override
  public void result(int index, long at, long[] order, List<Post> matches) {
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
    throw new AssertionError(keys.get(index) + " was said to have ended at " + at);
  }

  @Override
  public void flush() {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void finished() {
    throw new AssertionError("the stream finished");
  }

  @Override
  public void refused(String reason) {
    throw new AssertionError(reason);
  }
}
