package org.nearwatch.faults.check;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.nearwatch.faults.check.TrueResults.Changes;
import org.nearwatch.faults.check.TrueResults.Known;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.history.RunHistory.Ack;

/** What follows from the acknowledgements, for the validators to hold the rest to. */
final class Truth {
  /** A wait of 1 s makes a cluster unhealthy. The rest is for that news to reach a gateway. */
  private static final long NOTICE_NANOS = 10_000_000_000L;

  final RunHistory history;

  /** The first answer to each write, by what the feed lists of it. */
  final Map<ClientWrite, Ack> firstAcks = new LinkedHashMap<>();

  /** The first answer to each subscribe, by the id that it issued. */
  final Map<String, Ack> subscriptions = new LinkedHashMap<>();

  /** The earliest that an unsubscribe was sent, by id. */
  final Map<String, Long> unsubscribeSentNanos = new HashMap<>();

  /** Where each post that has left was removed, by its position. */
  private final Map<Long, Long> removedAt = new HashMap<>();

  private final Map<Long, Long> expiredAtOnce = new HashMap<>();
  private final Map<String, Long> endedBy = new HashMap<>();
  private final NavigableMap<Long, Long> highestSeen = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
  private final Map<String, Changes> changes = new ConcurrentHashMap<>();
  private final TrueResults stored;
  private final TrueResults perhapsStored;

  Truth(RunHistory history) {
    this.history = history;
    for (Ack ack : history.acks) {
      firstAcks.putIfAbsent(ack.write().listed(), ack);
      if (ack.write() instanceof ClientWrite.Subscribe) {
        subscriptions.putIfAbsent(ack.id(), ack);
      } else if (ack.write() instanceof ClientWrite.Unsubscribe(String id)) {
        endedBy.merge(id, ack.position(), Math::min);
        unsubscribeSentNanos.merge(id, ack.sentNanos(), Math::min);
      }
      seen(ack.atNanos(), ack.position());
    }
    for (ClientWrite write : history.pending) {
      if (write instanceof ClientWrite.Unsubscribe(String id)) {
        unsubscribeSentNanos.put(id, Long.MIN_VALUE + 1);
      }
    }
    Stream.concat(events(), history.changes.stream().flatMap(stream -> stream.events().stream()))
        .forEach(event -> seen(event.atNanos(), event.position()));
    history.removals.forEach(removal -> removedAt.putIfAbsent(removal.post(), removal.position()));
    Set<Long> expiredByAck = new HashSet<>();
    for (Ack ack : history.acks) {
      if (ack.write() instanceof ClientWrite.Put(_, _, Instant expiry)
          && expiry != null
          && !expiry.isAfter(history.timeOfDay(ack.atNanos()))) {
        expiredByAck.add(ack.position());
      }
    }
    history.removals.stream()
        .filter(each -> expiredByAck.contains(each.post()))
        .filter(each -> each.reason().equals("expired") && each.position() <= each.post() + 2)
        .forEach(each -> expiredAtOnce.put(each.post(), each.position()));

    stored = posts(firstAcks.keySet().stream());
    perhapsStored =
        posts(
            history.pending.stream()
                .map(ClientWrite::listed)
                .filter(w -> !firstAcks.containsKey(w)));
    // Most of the judging is here, so it is done at once and on all cores.
    List.copyOf(subscriptions.keySet()).parallelStream()
        .forEach(id -> changes.put(id, stored.changes(subscribe(id), since(id), endedBy(id))));
  }

  /** Everything shown, by a read or a stream. */
  Stream<Event> events() {
    return Stream.concat(
        history.reads.stream().map(RunHistory.Read::result),
        history.streams.stream().flatMap(stream -> stream.events().stream()));
  }

  /** The highest position acknowledged or shown to any client before a moment. */
  long seenBefore(long nanos) {
    return highestSeen.lowerEntry(nanos).getValue();
  }

  /** When the highest position that any client had seen rose to each of these. */
  NavigableMap<Long, Long> firstSeenNanos() {
    NavigableMap<Long, Long> nanos = new TreeMap<>();
    highestSeen.forEach((at, position) -> nanos.put(position, at));
    return nanos;
  }

  /** A position by which a subscription had ended. A retried unsubscribe may stand earlier too. */
  long endedBy(String id) {
    return endedBy.getOrDefault(id, Long.MAX_VALUE);
  }

  /** False if a post that was never acknowledged might be in the result. */
  boolean knows(String id) {
    return history.pending.isEmpty() || !perhapsStored.anyMentions(subscribe(id));
  }

  ClientWrite.Subscribe subscribe(String id) {
    return (ClientWrite.Subscribe) subscribeAck(id).write();
  }

  long since(String id) {
    return subscribeAck(id).position();
  }

  List<Known> result(String id, long position) {
    return changes(id).resultAt(position);
  }

  /** A result as it should be shown. */
  List<Event.Match> matches(String id, long position) {
    Geometry pin = Geometry.of(subscribe(id).location());
    return result(id, position).stream()
        .map(known -> new Event.Match(known.post(), known.position(), pin.meters(known.at())))
        .toList();
  }

  long lastAcknowledged() {
    return history.acks.stream().mapToLong(Ack::position).max().orElse(0);
  }

  /** The first position after this one at which the result is another, or is no more. */
  long nextChange(String id, long position) {
    return changes(id).nextAfter(position, endedBy(id));
  }

  /**
   * The same, but for posts that came expired. Their removes follow at once, or after a put's note,
   * and no client is shown a position in between.
   */
  long nextChangeToShow(String id, long position) {
    long next = nextChange(id, position);
    Long gone = expiredAtOnce.get(next);
    return gone != null && result(id, gone).equals(result(id, position))
        ? nextChangeToShow(id, gone)
        : next;
  }

  /**
   * Whether its last change by a position may have begun a wait for the store that lasted so long.
   */
  boolean mayWaitAt(String id, long position) {
    long last = changes(id).lastThrough(position);
    boolean mayBegin =
        last == since(id)
            ? subscribe(id).existing()
            : result(id, last - 1).stream().anyMatch(post -> post.until() == last);
    // A rebuild begins it anew.
    long from =
        history.rebuilds.stream()
            .map(RunHistory.Rebuild::position)
            .filter(at -> at <= position)
            .reduce(last, Math::max);
    return mayBegin && !wasReadBetween(id, from, position) && !wasHealthyBetween(from, position);
  }

  /** A read is never answered from the store's past, so the result was whole. */
  private boolean wasReadBetween(String id, long from, long through) {
    return history.reads.stream()
        .filter(read -> read.id().equals(id))
        .map(read -> read.result().position())
        .anyMatch(at -> at >= from && at <= through);
  }

  /** Whether a gateway was healthy long after one position, and before the other was written. */
  private boolean wasHealthyBetween(long from, long through) {
    long unwrittenNanos =
        history.acks.stream()
            .filter(
                ack ->
                    ack.write() instanceof ClientWrite.Post
                        && !ack.duplicate()
                        && ack.position() <= through)
            .mapToLong(Ack::sentNanos)
            .max()
            .orElse(Long.MIN_VALUE);
    return history.healthy.stream()
        .anyMatch(
            answer ->
                answer.atNanos() < unwrittenNanos
                    && seenBefore(answer.sentNanos() - NOTICE_NANOS) >= from);
  }

  Known known(ClientWrite.Post post, long position) {
    return new Known(post, position, removedAt.getOrDefault(position, TrueResults.NEVER));
  }

  private Ack subscribeAck(String id) {
    return Objects.requireNonNull(subscriptions.get(id), () -> "no one was issued " + id);
  }

  private Changes changes(String id) {
    return Objects.requireNonNull(changes.get(id), () -> "no one was issued " + id);
  }

  private TrueResults posts(Stream<ClientWrite> writes) {
    return new TrueResults(
        writes
            .filter(ClientWrite.Post.class::isInstance)
            .map(
                write -> {
                  Ack ack = firstAcks.get(write);
                  return known((ClientWrite.Post) write, ack == null ? 0 : ack.position());
                })
            .toList());
  }

  /** Keeps only the moments at which the highest position rose. */
  private void seen(long nanos, long position) {
    if (highestSeen.floorEntry(nanos).getValue() < position) {
      highestSeen.put(nanos, position);
      var later = highestSeen.tailMap(nanos, false).values().iterator();
      while (later.hasNext() && later.next() <= position) {
        later.remove();
      }
    }
  }
}
