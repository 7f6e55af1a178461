package org.nearwatch.faults.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.History;

/** The validators of when, and whether, the cluster answers. */
final class ServicePromises {
  private static final long FRESH_MILLIS = 2000;

  private ServicePromises() {}

  static void answersAreAllowed(Truth truth, Verdict verdict) {
    truth.history.acks.forEach(ack -> verdict.expect(ack.position() > 0, "a position", ack));
    truth.history.surprises.forEach(surprise -> verdict.expect(false, "unexpected", surprise));
  }

  /** Every write was acknowledged in the end, and every subscription shown after the last one. */
  static void recovers(Truth truth, Verdict verdict) {
    verdict.expect(
        truth.history.pending.isEmpty() && !truth.history.acks.isEmpty(),
        "writes went unacknowledged (how many, the last failure)",
        truth.history.pending.size(),
        truth.history.failedWrites.stream().reduce("none", (_, last) -> last));
    long last = truth.history.acks.stream().mapToLong(History.Ack::position).max().orElse(0);
    Set<String> shown = new HashSet<>();
    truth
        .events()
        .forEach(
            event -> {
              switch (event) {
                case Event.End end -> shown.add(end.id());
                case Event.Delta delta when delta.position() >= last -> shown.add(delta.id());
                case Event.Result result when result.position() >= last -> shown.add(result.id());
                default -> {}
              }
            });
    for (String id : truth.subscriptions.keySet()) {
      verdict.expect(shown.contains(id), "not shown after the last write", id);
    }
  }

  static void fresh(Truth truth, Verdict verdict) {
    for (long millis : lagsMillis(truth.history)) {
      verdict.expect(millis <= FRESH_MILLIS, "a stream was behind by ms", millis);
    }
  }

  static void uninterrupted(Truth truth, Verdict verdict) {
    truth.history.failedWrites.forEach(why -> verdict.expect(false, "a write failed", why));
    for (History.Stream stream : truth.history.streams) {
      verdict.expect(!stream.broken(), "a stream broke, of subscriptions", stream.ids().size());
    }
  }

  /**
   * At each event, and when a stream closed, how long it had owed the next acknowledged write.
   * Sorted.
   */
  static List<Long> lagsMillis(History history) {
    NavigableMap<Long, Long> ackedNanos = new TreeMap<>();
    history.acks.forEach(ack -> ackedNanos.merge(ack.position(), ack.atNanos(), Math::min));
    List<Long> lags = new ArrayList<>();
    for (History.Stream stream : history.streams) {
      List<Event> events = new ArrayList<>(stream.events());
      events.add(new Event.Progress(stream.closedNanos(), Long.MAX_VALUE));
      long reached = 0;
      for (Event event : events) {
        var owed = ackedNanos.higherEntry(reached);
        if (owed != null && owed.getKey() <= event.position()) {
          long dueNanos = Math.max(owed.getValue(), stream.sentNanos());
          lags.add(Math.max(0, event.atNanos() - dueNanos) / 1_000_000);
        }
        reached = event.position();
      }
    }
    Collections.sort(lags);
    return lags;
  }
}
