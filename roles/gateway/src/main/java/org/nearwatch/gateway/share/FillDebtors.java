package org.nearwatch.gateway.share;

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
  static final long UNNAMED_MILLIS = 1500;

  private record Span(long last, Account writer) {}

  private final NavigableMap<Long, Span> byFirst = new TreeMap<>();
  private final Map<Account, Integer> samples = new LinkedHashMap<>();

  /** No result that began to wait before this time still did at the last reports. */
  private long filledThroughMillis;

  static boolean needsFill(Write write) {
    byte[] record = write.subject();
    return RecordKind.REVISE.isAt(record, 0)
        ? Records.bringsKeywords(record, 0)
        : RecordKind.SUBSCRIBE.isAt(record, 0) && SubscribeFacts.existing(record, 0);
  }

  void note(Account writer, long first, long last) {
    byFirst.put(first, new Span(last, writer));
    if (byFirst.size() > MOST_SPANS) {
      byFirst.pollFirstEntry();
    }
  }

  /**
   * A debtor has at least half of an even part, both among the gateways and within its own. So one
   * who merely waits behind a flood, a mass removal or a rebuild is none.
   */
  void read(Roster roster, int gateways, long nowMillis) {
    filledThroughMillis =
        roster.sightings().values().stream()
            .filter(each -> each.up() && each.status().says(Signal.SHORT_WAIT_MILLIS))
            .mapToLong(
                each ->
                    nowMillis
                        - each.ageMillis()
                        - (long) each.status().get(Signal.SHORT_WAIT_MILLIS))
            .min()
            .orElse(nowMillis - UNNAMED_MILLIS);
    samples.clear();
    int all = 0;
    for (Roster.Sighting each : roster.sightings().values()) {
      for (long position : each.up() ? each.status().arrears() : new long[0]) {
        all++;
        Map.Entry<Long, Span> entry = byFirst.floorEntry(position);
        if (entry != null && position <= entry.getValue().last()) {
          samples.merge(entry.getValue().writer(), 1, Integer::sum);
        }
      }
    }
    int here = samples.values().stream().mapToInt(Integer::intValue).sum();
    int writers = samples.size();
    if (2 * here * gateways < all) {
      samples.clear();
    }
    samples.values().removeIf(count -> 2 * count * writers < here);
  }

  boolean has(Account writer) {
    return samples.containsKey(writer);
  }

  /** How long ago the oldest of a writer's subscribes that may still wait was stored. */
  long lagMillis(Account writer, long nowMillis) {
    long millis = nowMillis - filledThroughMillis;
    return has(writer) ? millis : Math.min(UNNAMED_MILLIS, millis);
  }
}
