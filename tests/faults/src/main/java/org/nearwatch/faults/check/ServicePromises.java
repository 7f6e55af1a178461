package org.nearwatch.faults.check;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;

/** The validators of when, and whether, the cluster answers. */
final class ServicePromises {
  private static final long FRESH_MILLIS = 2000;
  private static final long POSITIONS = 1L << 53;
  private static final Pattern URL_SAFE = Pattern.compile("[A-Za-z0-9_.~-]+");

  /** A wait that began at a moment. */
  record Wait(long fromNanos, long untilNanos) {
    long millis() {
      return Math.max(0, untilNanos - fromNanos) / 1_000_000;
    }
  }

  private ServicePromises() {}

  static void answersAreAllowed(Truth truth, Verdict verdict) {
    for (RunHistory.Ack ack : truth.history.acks) {
      verdict.expect(ack.position() > 0 && ack.position() < POSITIONS, "no position", ack);
      boolean named =
          switch (ack.write()) {
            case ClientWrite.Post post -> post.id().equals(ack.id());
            case ClientWrite.Put put -> put.post().id().equals(ack.id());
            case ClientWrite.Withdraw withdraw -> withdraw.id().equals(ack.id());
            case ClientWrite.Unsubscribe(String id) -> id.equals(ack.id());
            case ClientWrite.Subscribe _ -> URL_SAFE.matcher(ack.id()).matches();
          };
      verdict.expect(named, "a wrong id", ack);
    }
    truth.history.surprises.forEach(surprise -> verdict.expect(false, "unexpected", surprise));
    for (RunHistory.Silence silence : truth.history.silences) {
      verdict.expect(
          !silence.healthy(),
          "a healthy gateway left a stream silent (which, until)",
          silence.gateway(),
          truth.history.timeOfDay(silence.droppedNanos()));
    }
  }

  /** Every write was acknowledged in the end, and every subscription shown after the last one. */
  static void recovers(Truth truth, Verdict verdict) {
    verdict.expect(
        truth.history.pending.isEmpty() && !truth.history.acks.isEmpty(),
        "writes went unacknowledged (how many, the last failure)",
        truth.history.pending.size(),
        truth.history.failedWrites.stream()
            .map(RunHistory.FailedWrite::why)
            .reduce("none", (_, last) -> last));
    long last = truth.lastAcknowledged();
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
    for (Wait lag : lags(truth.history)) {
      verdict.expect(
          lag.millis() <= FRESH_MILLIS,
          "a stream was behind (ms, from)",
          lag.millis(),
          truth.history.timeOfDay(lag.fromNanos()));
    }
  }

  static void uninterrupted(Truth truth, Verdict verdict) {
    truth.history.failedWrites.forEach(each -> verdict.expect(false, "a write failed", each.why()));
    truth.history.failedReads.forEach(why -> verdict.expect(false, "a read failed", why));
    for (RunHistory.Stream stream : truth.history.streams) {
      verdict.expect(!stream.broken(), "a stream broke, of subscriptions", stream.ids().size());
    }
  }

  /**
   * At each event, and when a stream closed, how long it had owed the next acknowledged write. The
   * wait on a silent stream goes on through the connections that replace it.
   */
  static List<Wait> lags(RunHistory history) {
    NavigableMap<Long, Long> ackedNanos = ackedNanos(history);
    List<Wait> lags = new ArrayList<>();
    for (RunHistory.Stream stream : history.streams) {
      List<Event> events = new ArrayList<>(stream.events());
      events.add(new Event.Progress(stream.closedNanos(), Long.MAX_VALUE));
      lags.addAll(lags(ackedNanos, stream.sentNanos(), events));
    }
    for (RunHistory.Silence silence : history.silences) {
      var owed = ackedNanos.higherEntry(silence.position());
      if (owed != null) {
        lags.add(new Wait(Math.max(owed.getValue(), silence.openedNanos()), silence.untilNanos()));
      }
    }
    return lags;
  }

  private static List<Wait> lags(
      NavigableMap<Long, Long> ackedNanos, long openedNanos, List<Event> events) {
    List<Wait> lags = new ArrayList<>();
    long reached = 0;
    for (Event event : events) {
      var owed = ackedNanos.higherEntry(reached);
      if (owed != null && owed.getKey() <= event.position()) {
        lags.add(new Wait(Math.max(owed.getValue(), openedNanos), event.atNanos()));
      }
      reached = event.position();
    }
    return lags;
  }

  /**
   * How long a stream had owed a write when its own gateway was asked, and said that it was
   * healthy. Only a wait that an event ended counts: any other connection may have been to a
   * process that had died.
   */
  static List<Wait> lagsWhileHealthy(RunHistory history) {
    NavigableMap<Long, Long> ackedNanos = ackedNanos(history);
    Map<URI, NavigableMap<Long, Long>> askedByAnswered = new HashMap<>();
    for (RunHistory.Healthy answer : history.healthy) {
      askedByAnswered
          .computeIfAbsent(answer.gateway(), _ -> new TreeMap<>())
          .put(answer.atNanos(), answer.sentNanos());
    }
    List<Wait> waits = new ArrayList<>();
    for (RunHistory.Stream stream : history.streams) {
      var answers = askedByAnswered.getOrDefault(stream.gateway(), new TreeMap<>());
      for (Wait lag : lags(ackedNanos, stream.sentNanos(), stream.events())) {
        var last = answers.lowerEntry(lag.untilNanos());
        if (last != null && last.getValue() > lag.fromNanos()) {
          waits.add(new Wait(lag.fromNanos(), last.getValue()));
        }
      }
    }
    return waits;
  }

  /** At each progress that repeated the one before, how long a later write had been owed. */
  static List<Wait> falseRests(RunHistory history) {
    NavigableMap<Long, Long> ackedNanos = ackedNanos(history);
    List<Wait> waits = new ArrayList<>();
    for (RunHistory.Stream stream : history.streams) {
      long last = 0;
      for (Event event : stream.events()) {
        if (event instanceof Event.Progress(long atNanos, long position)) {
          var owed = ackedNanos.higherEntry(position);
          if (position == last && owed != null && owed.getValue() < atNanos) {
            waits.add(new Wait(owed.getValue(), atNanos));
          }
          last = position;
        }
      }
    }
    return waits;
  }

  private static NavigableMap<Long, Long> ackedNanos(RunHistory history) {
    NavigableMap<Long, Long> ackedNanos = new TreeMap<>();
    history.acks.forEach(ack -> ackedNanos.merge(ack.position(), ack.atNanos(), Math::min));
    return ackedNanos;
  }
}
