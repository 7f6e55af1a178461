package org.nearwatch.gateway.share;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;

/** Finds the writers whose subscribes make up the matchers' backlogs of fills. */
final class FillDebtors {
  /** About 5 MB. */
  private static final int MOST_SPANS = 50_000;

  /** A subscribe that no matcher has named by then has been filled, or is nobody's burden. */
  private static final long UNNAMED_MILLIS = 1500;

  private static final long PROMPT_MILLIS = 250;

  private record Span(long last, Account writer, long storedAtMillis) {}

  private final NavigableMap<Long, Span> byFirst = new TreeMap<>();

  private final Map<Account, Integer> samples = new LinkedHashMap<>();

  /** By the last reports, the subscribes that were stored before this time have been filled. */
  private long filledThroughMillis;

  private boolean areAny;
  private double longestWaitMillis;

  /** Since when no result has waited for long, or the end of time. */
  private long quietSinceMillis = Long.MAX_VALUE;

  static boolean needsFill(Write write) {
    byte[] record = write.subject();
    return RecordKind.REVISE.isAt(record, 0)
        ? Records.bringsKeywords(record, 0)
        : RecordKind.SUBSCRIBE.isAt(record, 0) && SubscribeFacts.existing(record, 0);
  }

  void note(Account writer, long first, long last, long nowMillis) {
    byFirst.put(first, new Span(last, writer, nowMillis));
    if (byFirst.size() > MOST_SPANS) {
      byFirst.pollFirstEntry();
    }
  }

  /**
   * A debtor has at least half of an even part, both among the gateways and within its own. So one
   * who merely waits behind a flood, a mass removal or a rebuild is none.
   */
  void read(Roster roster, int gateways, long nowMillis) {
    long[] arrears =
        roster.sightings().values().stream()
            .filter(Roster.Sighting::up)
            .flatMapToLong(each -> Arrays.stream(each.status().arrears()))
            .sorted()
            .toArray();
    areAny = arrears.length > 0 && arrears[arrears.length - 1] > 0;
    filledThroughMillis = filledThrough(roster, arrears, nowMillis);
    longestWaitMillis =
        roster.sightings().values().stream()
            .filter(Roster.Sighting::up)
            .mapToDouble(each -> each.status().get(Signal.SHORT_WAIT_MILLIS))
            .max()
            .orElse(0);
    quietSinceMillis =
        longestWaitMillis < PROMPT_MILLIS ? Math.min(nowMillis, quietSinceMillis) : Long.MAX_VALUE;
    samples.clear();
    for (long position : arrears) {
      Map.Entry<Long, Span> entry = byFirst.floorEntry(position);
      if (entry != null && position <= entry.getValue().last()) {
        samples.merge(entry.getValue().writer(), 1, Integer::sum);
      }
    }
    int here = samples.values().stream().mapToInt(Integer::intValue).sum();
    int writers = samples.size();
    if (2 * here * gateways < arrears.length) {
      samples.clear();
    }
    samples.values().removeIf(count -> 2 * count * writers < here);
  }

  /**
   * Matchers fill in order, so their arrears show how far they have come. A few that are stuck, and
   * results that wait for another cause, say nothing of that.
   */
  private long filledThrough(Roster roster, long[] arrears, long nowMillis) {
    long[] subscribes = Arrays.stream(arrears).filter(position -> position > 0).toArray();
    if (subscribes.length > 0) {
      Map.Entry<Long, Span> span = byFirst.floorEntry(subscribes[subscribes.length / 4]);
      span = span == null ? byFirst.firstEntry() : span;
      return span == null ? nowMillis : span.getValue().storedAtMillis();
    }
    long unnamed = nowMillis - UNNAMED_MILLIS;
    return roster.sightings().values().stream()
        .filter(each -> each.up() && each.status().says(Signal.SHORT_WAIT_MILLIS))
        .mapToLong(
            each ->
                nowMillis - each.ageMillis() - (long) each.status().get(Signal.SHORT_WAIT_MILLIS))
        .map(since -> Math.max(since, unnamed))
        .min()
        .orElse(unnamed);
  }

  /** Whether the reports show how far the fills have come. An old result that is stuck hides it. */
  boolean showProgress() {
    return areAny || longestWaitMillis < FairShare.PATIENCE_MILLIS;
  }

  /** Whether the backlog has gone, and what was let in then has been filled at once too. */
  boolean keepUp() {
    return filledThroughMillis - PROMPT_MILLIS >= quietSinceMillis;
  }

  boolean has(Account writer) {
    return samples.containsKey(writer);
  }

  /** How long ago the oldest subscribes that may still wait were stored. */
  long lagMillis(long nowMillis) {
    return nowMillis - filledThroughMillis;
  }
}
