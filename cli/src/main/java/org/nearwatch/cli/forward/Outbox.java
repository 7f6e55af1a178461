package org.nearwatch.cli.forward;

import java.util.ArrayDeque;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.cli.forward.EventBatch.Stage;
import org.nearwatch.client.AlertQuery;

/**
 * One stream's events from the first that has not been taken, and the place before which all have
 * been. One thread adds, and waits while it is full. Others deliver.
 */
final class Outbox {
  private final ArrayDeque<EventBatch> batches = new ArrayDeque<>();
  private final long mostChars;
  private long chars;
  private AlertQuery place;
  private boolean hasEnded;

  /** It holds enough to keep so many deliveries under way. */
  Outbox(AlertQuery start, int deliveries) {
    place = start;
    mostChars = (deliveries + 2L) * EventBatch.MOST_CHARS;
  }

  void add(String json) {
    try {
      add(EventBatch.Event.of(json));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the stream was closed");
    }
  }

  private synchronized void add(EventBatch.Event event) throws InterruptedException {
    while (chars >= mostChars) {
      wait();
    }
    if (batches.isEmpty() || !batches.getLast().hasRoomFor(event)) {
      batches.add(new EventBatch());
      notifyAll();
    }
    batches.getLast().add(event);
    chars += event.json().length();
  }

  /** Every event before this place has been added. */
  synchronized void reached(AlertQuery next) {
    if (batches.isEmpty()) {
      place = next;
    } else {
      batches.getLast().then = next;
    }
  }

  /** Nothing more will be added. */
  synchronized void end() {
    hasEnded = true;
    notifyAll();
  }

  /** Waits for a batch to deliver. Null once it has ended, and all have been taken. */
  synchronized @Nullable EventBatch next() throws InterruptedException {
    while (!(hasEnded && batches.isEmpty())) {
      EventBatch batch = nextNow();
      if (batch != null) {
        return batch;
      }
      wait();
    }
    return null;
  }

  /** Only a full batch goes beside others, so that a recipient which keeps up has one at a time. */
  synchronized @Nullable EventBatch nextNow() {
    EventBatch next =
        batches.stream().filter(each -> each.stage == Stage.WAITING).findFirst().orElse(null);
    if (next == null
        || !batches.stream()
            .filter(each -> each.stage == Stage.UNDER_WAY)
            .allMatch(earlier -> !next.equals(batches.getLast()) && next.mayOvertake(earlier))) {
      return null;
    }
    next.stage = Stage.UNDER_WAY;
    return next;
  }

  synchronized void taken(EventBatch batch) {
    batch.stage = Stage.TAKEN;
    while (!batches.isEmpty() && batches.getFirst().stage == Stage.TAKEN) {
      EventBatch first = batches.remove();
      chars -= first.chars;
      place = first.then == null ? place : first.then;
    }
    notifyAll();
  }

  /** A stream that goes on from here misses nothing that has not been taken. */
  synchronized AlertQuery place() {
    return place;
  }
}
