package org.nearwatch.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.LongStream;
import org.nearwatch.faults.check.TrueResults.Known;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.RunHistory.Ack;
import org.nearwatch.faults.history.RunHistory.Lookup;
import org.nearwatch.faults.history.RunHistory.Removal;

/** The validators of posts that leave. The others take the feed's removals on trust. */
final class RemovalPromises {
  private RemovalPromises() {}

  /** Each removal has its cause, and each put, withdrawal and expiry has its removal. */
  static void leaveWhenAsked(Truth truth, Verdict verdict) {
    Map<String, List<Removal>> removals =
        truth.history.removals.stream().collect(groupingBy(Removal::id));
    NavigableMap<Long, Long> firstSeenNanos = truth.firstSeenNanos();
    Map<String, List<Ack>> edits = editsById(truth);
    for (Map.Entry<String, List<Ack>> ofId : edits.entrySet()) {
      List<Removal> unexplained = new ArrayList<>(removals.getOrDefault(ofId.getKey(), List.of()));
      List<Ack> acks = ofId.getValue();
      for (int i = 0; i < acks.size(); i++) {
        Ack ack = acks.get(i);
        Ack next = i + 1 < acks.size() ? acks.get(i + 1) : null;
        Removal removal =
            unexplained.stream()
                .filter(each -> each.post() == ack.position())
                .findFirst()
                .orElse(null);
        unexplained.remove(removal);
        String owed = "";
        if (next != null && truth.history.removers.contains(next.write())) {
          owed = next.write() instanceof ClientWrite.Put ? "replaced" : "withdrawn";
        } else if (ack.write() instanceof ClientWrite.Put(_, _, Instant expiry) && expiry != null) {
          owed = "expired";
          var seen = removal == null ? null : firstSeenNanos.ceilingEntry(removal.position());
          // The history's time of day is rounded down.
          verdict.expect(
              seen == null
                  || truth.history.timeOfDay(seen.getValue()).plusMillis(1).isAfter(expiry),
              "expired early",
              ack);
        } else if (next != null && ack.write() instanceof ClientWrite.Put) {
          verdict.expect(false, "an edit missed the live post (that, the edit)", ack, next);
        }
        verdict.expect(
            removal == null
                ? owed.isEmpty()
                : (removal.reason().equals(owed)
                    && ack.write() instanceof ClientWrite.Put
                    && (next == null || removal.position() <= next.position())),
            "a post did not leave as it should (its put, the reason owed, the removal)",
            ack,
            owed,
            String.valueOf(removal));
      }
      verdict.expect(unexplained.isEmpty(), "removed twice, or never put", unexplained);
    }
  }

  /** The answer was true somewhere past all that was seen before, and before all sent later. */
  static void lookupsAreExact(Truth truth, Verdict verdict) {
    Map<String, List<Known>> posts = new HashMap<>();
    Set<Long> gaps = gaps(truth);
    Map<String, List<Ack>> edits = editsById(truth);
    for (Lookup lookup : truth.history.lookups) {
      List<Ack> acks = edits.getOrDefault(lookup.id(), List.of());
      List<Known> ofId = posts.computeIfAbsent(lookup.id(), _ -> posts(truth, acks));
      long least = truth.seenBefore(lookup.sentNanos());
      long past =
          acks.stream()
              .filter(ack -> ack.sentNanos() > lookup.atNanos())
              .mapToLong(Ack::position)
              .min()
              .orElse(TrueResults.NEVER);
      LongStream moments =
          ofId.stream().flatMapToLong(post -> LongStream.of(post.position(), post.until()));
      verdict.expect(
          LongStream.concat(LongStream.of(least), moments)
              .filter(at -> at >= least && at < past && !gaps.contains(at))
              .anyMatch(at -> wasTrue(lookup, ofId, at)),
          "not the live post (the read, its least position)",
          lookup,
          least);
    }
  }

  private static boolean wasTrue(Lookup lookup, List<Known> ofId, long at) {
    return ofId.stream()
        .filter(post -> post.isLiveAt(at))
        .findAny()
        .map(post -> post.position() == lookup.position() && post.post().equals(lookup.post()))
        .orElse(lookup.post() == null);
  }

  static void editsAreWhole(Truth truth, Verdict verdict) {
    Set<Long> gaps = gaps(truth);
    truth
        .events()
        .filter(event -> gaps.contains(event.position()))
        .forEach(event -> verdict.expect(false, "shown in the middle of an edit", event));
  }

  /** The positions in the middle of edits, where neither version is live. */
  private static Set<Long> gaps(Truth truth) {
    return truth.history.removals.stream()
        .filter(removal -> removal.reason().equals("replaced"))
        .map(Removal::position)
        .collect(toSet());
  }

  private static List<Known> posts(Truth truth, List<Ack> acks) {
    return acks.stream()
        .filter(ack -> ack.write() instanceof ClientWrite.Put)
        .map(ack -> truth.known(((ClientWrite.Put) ack.write()).post(), ack.position()))
        .toList();
  }

  /** The puts and withdrawals of each id, in the order of their positions. */
  private static Map<String, List<Ack>> editsById(Truth truth) {
    return truth.firstAcks.values().stream()
        .filter(
            ack ->
                ack.write() instanceof ClientWrite.Put
                    || ack.write() instanceof ClientWrite.Withdraw)
        .sorted(Comparator.comparingLong(Ack::position))
        .collect(groupingBy(Ack::id));
  }
}
