package org.nearwatch.faults.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import org.nearwatch.faults.check.TrueResults.Known;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.Event.Match;
import org.nearwatch.faults.history.RunHistory;

/**
 * The validator of {@code /v1/changes}, for a history that has followed every part. Each connection
 * is judged alone: it owes all that came after its {@code after}, whatever others have sent.
 */
final class ChangePromises {
  private final Truth truth;
  private final Verdict verdict;
  private final RunHistory.Changes stream;

  /** The positions of the posts that this connection has sent, by subscription. */
  private final Map<String, Set<Long>> added = new HashMap<>();

  private ChangePromises(Truth truth, Verdict verdict, RunHistory.Changes stream) {
    this.truth = truth;
    this.verdict = verdict;
    this.stream = stream;
  }

  static void missNothing(Truth truth, Verdict verdict) {
    Map<String, Integer> partOf = new HashMap<>();
    Map<Integer, Long> reached = new HashMap<>();
    for (RunHistory.Changes stream : truth.history.changes) {
      reached.putIfAbsent(stream.part(), 0L);
      for (Event event : stream.events()) {
        if (event instanceof Event.Delta change) {
          int part = partOf.computeIfAbsent(change.id(), _ -> stream.part());
          verdict.expect(part == stream.part(), "a subscription in two parts", change);
        } else {
          reached.merge(stream.part(), event.position(), Math::max);
        }
      }
    }
    for (RunHistory.Changes stream : truth.history.changes) {
      new ChangePromises(truth, verdict, stream)
          .check(
              partOf.keySet().stream()
                  .filter(id -> partOf.getOrDefault(id, -1) == stream.part())
                  .toList());
    }
    if (!reached.isEmpty()) {
      // The part of one that was in no change is not known, but all parts have come this far.
      long common = reached.values().stream().mapToLong(at -> at).min().orElseThrow();
      long start =
          truth.history.changes.stream().mapToLong(RunHistory.Changes::after).min().orElseThrow();
      var silent = new ChangePromises(truth, verdict, new RunHistory.Changes(0, start, List.of()));
      truth.subscriptions.keySet().stream()
          .filter(id -> !partOf.containsKey(id))
          .forEach(id -> silent.requireAdded(id, common));
      verdict.expect(common >= truth.lastAcknowledged(), "some part stopped at", common);
    }
  }

  private void check(List<String> own) {
    var due = new PriorityQueue<Map.Entry<Long, String>>(Map.Entry.comparingByKey());
    own.forEach(id -> due.add(Map.entry(truth.nextChange(id, stream.after()), id)));
    long floor = stream.after();
    for (Event event : stream.events()) {
      long position = event.position();
      verdict.expect(position >= floor, "an event fell short of", floor, event);
      floor = position;
      if (event instanceof Event.Delta change) {
        check(change);
        continue;
      }
      while (!due.isEmpty() && due.element().getKey() <= position) {
        String id = due.remove().getValue();
        if (position < truth.endedBy(id)) {
          requireAdded(id, position);
          due.add(Map.entry(truth.nextChange(id, position), id));
        }
      }
    }
  }

  private void check(Event.Delta change) {
    Set<Long> sent = added.computeIfAbsent(change.id(), _ -> new HashSet<>());
    change.added().forEach(match -> sent.add(match.position()));
    verdict.expect(
        change.order().stream().allMatch(post -> post <= stream.after() || sent.contains(post))
            && change.added().stream().map(Match::position).allMatch(change.order()::contains),
        "a change's order and what was added do not agree (after, change)",
        stream.after(),
        change);
    verdict.expect(change.position() < truth.endedBy(change.id()), "past its end", change);
    if (truth.knows(change.id())) {
      Map<Long, Match> bodies =
          truth.matches(change.id(), change.position()).stream()
              .collect(Collectors.toMap(Match::position, match -> match));
      verdict.expect(bodies.keySet().containsAll(change.order()), "a wrong order", change);
      change.added().forEach(match -> bodies.put(match.position(), match));
      List<Match> shown =
          change.order().stream().filter(bodies::containsKey).map(bodies::get).toList();
      ResultPromises.compare(truth, verdict, change.id(), change.position(), shown);
    }
  }

  /** A retried unsubscribe may stand anywhere after what was seen when it was first sent. */
  private void requireAdded(String id, long position) {
    Long endingNanos = truth.unsubscribeSentNanos.get(id);
    if (truth.knows(id) && (endingNanos == null || position <= truth.seenBefore(endingNanos))) {
      Set<Long> sent = added.getOrDefault(id, Set.of());
      List<Known> held = truth.result(id, stream.after());
      verdict.expect(
          truth.result(id, position).stream()
              .allMatch(post -> sent.contains(post.position()) || held.contains(post)),
          "progress passed a match that was not sent (id, after, progress)",
          id,
          stream.after(),
          position);
    }
  }
}
