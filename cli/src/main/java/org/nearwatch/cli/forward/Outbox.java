package org.nearwatch.cli.forward;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.AlertQuery;

/**
 * The events that one stream has sent and the recipient has not taken yet, and the place before
 * which it has taken all. One thread adds, and waits while it is full. Another delivers.
 */
final class Outbox {
  static final int BATCH_EVENTS = 500;

  /** A webhook parts a batch that is too long for it. */
  static final int BATCH_CHARS = 900_000;

  /** Enough for the next batches to be full by the time that one has been taken. */
  static final int MOST_CHARS = 4 * BATCH_CHARS;

  private static final class Entry {
    final String event;

    /** The last place that came between this event and the next. */
    @Nullable AlertQuery then;

    Entry(String event) {
      this.event = event;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long chars;
  private AlertQuery place;
  private boolean hasEnded;

  Outbox(AlertQuery start) {
    place = start;
  }

  synchronized void add(String event) {
    try {
      while (chars >= MOST_CHARS) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the stream was closed");
    }
    entries.add(new Entry(event));
    chars += event.length();
    notifyAll();
  }

  /** Every event before this place has been added. */
  synchronized void reached(AlertQuery next) {
    if (entries.isEmpty()) {
      place = next;
    } else {
      entries.getLast().then = next;
    }
  }

  /** Nothing more will be added. */
  synchronized void end() {
    hasEnded = true;
    notifyAll();
  }

  synchronized boolean isDone() {
    return hasEnded && entries.isEmpty();
  }

  /** The first events, which stay until they are {@link #taken}. Empty if none came in time. */
  @SuppressWarnings("WaitNotInLoop") // An early return is as good as any.
  synchronized List<String> batch(Duration wait) throws InterruptedException {
    if (entries.isEmpty() && !hasEnded) {
      wait(wait.toMillis());
    }
    List<String> batch = new ArrayList<>();
    long length = 0;
    for (Entry entry : entries) {
      length += entry.event.length();
      if (batch.size() == BATCH_EVENTS || (length > BATCH_CHARS && !batch.isEmpty())) {
        break;
      }
      batch.add(entry.event);
    }
    return batch;
  }

  synchronized void taken(int count) {
    for (int i = 0; i < count; i++) {
      Entry entry = entries.remove();
      chars -= entry.event.length();
      place = entry.then == null ? place : entry.then;
    }
    notifyAll();
  }

  /** A stream that goes on from here misses nothing that has not been taken. */
  synchronized AlertQuery place() {
    return place;
  }
}
