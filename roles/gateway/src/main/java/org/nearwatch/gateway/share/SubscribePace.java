package org.nearwatch.gateway.share;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;

/**
 * Holds subscribes back for what they cost after they are matched, which no debt covers. A newcomer
 * takes every post with its keywords until its result is full, and one with {@code existing} needs
 * a fill. So each writer's subscribes pass two {@link Valve valves}: one is shut while the usual
 * posts cannot be matched in time, and the other while that writer's fills are overdue.
 */
final class SubscribePace {
  /** For a person who is caught beside a flood, and too few to keep a store busy. */
  private static final double LEAST_FILLS_A_MILLI = 0.02;

  /** Longer than the few turns that a large request takes anyway. */
  static final long CROWDED_MILLIS = 250;

  /** Results are promised within this time. */
  private static final long FRESH_MILLIS = 2000;

  /** One batch now and then is never held. */
  private static final int OCCASIONAL_FILLS = 1000;

  private static final class Valves {
    final Valve newcomers = new Valve(0);
    final Valve fills = new Valve(OCCASIONAL_FILLS);
    long usedAtMillis;
  }

  private final Map<Account, Valves> byWriter = new LinkedHashMap<>();
  private final FillDebtors debtors = new FillDebtors();
  private int gateways = 1;
  private long crowdedUntilMillis = Long.MIN_VALUE;
  private boolean isCrowdedElsewhere;
  private boolean isOverloaded;
  private long reviewedAtMillis;

  SubscribePace(long nowMillis) {
    reviewedAtMillis = nowMillis;
  }

  void read(Roster roster, int writingGateways) {
    gateways = writingGateways;
    isCrowdedElsewhere =
        roster.sightings().values().stream()
            .anyMatch(each -> each.up() && each.status().get(Signal.POSTS_CROWDED_OUT) > 0);
    debtors.read(roster, gateways);
  }

  /** Notes that posts have had to wait, though they come no faster than they used to. */
  void onCrowded() {
    crowdedUntilMillis = reviewedAtMillis + CROWDED_MILLIS;
  }

  boolean isCrowded() {
    return reviewedAtMillis < crowdedUntilMillis;
  }

  /**
   * Sets the valves.
   *
   * @param overloadMillis how far most groups are behind for want of time, or 0. Routers learn of a
   *     newcomer's circle that much later, so fewer may come, or lateness would feed itself
   */
  void review(long overloadMillis, long nowMillis) {
    double millis = (double) (nowMillis - reviewedAtMillis);
    reviewedAtMillis = nowMillis;
    isOverloaded = overloadMillis > (isOverloaded ? 0 : FRESH_MILLIS);
    double churn =
        BulkPace.CHURN_A_MILLI
            / Math.max(1, (double) overloadMillis / FeedQueue.LONGEST_WAY_MILLIS)
            / gateways;
    byWriter.values().removeIf(each -> nowMillis - each.usedAtMillis > ShareLedger.FORGET_MILLIS);
    byWriter.forEach(
        (writer, valves) -> {
          if (isCrowded() || isCrowdedElsewhere || isOverloaded) {
            valves.newcomers.shut(millis, churn);
          } else {
            valves.newcomers.open(millis, churn);
          }
          if (debtors.has(writer)) {
            valves.fills.shut(millis, LEAST_FILLS_A_MILLI);
          } else {
            valves.fills.open(millis, LEAST_FILLS_A_MILLI);
          }
        });
  }

  /** How many of these writes may go now, from the first on. */
  int room(Account account, List<Write> writes) {
    Valves valves = byWriter.get(account.writer());
    if (valves == null) {
      return writes.size();
    }
    boolean isBulk = account.isGreedy() || writes.size() > 1;
    int newcomers = valves.newcomers.room(isBulk);
    int fills = valves.fills.room(isBulk);
    int count = 0;
    for (Write write : writes) {
      if ((Records.kind(write.subject(), 0) == Records.SUBSCRIBE && --newcomers < 0)
          || (FillDebtors.needsFill(write) && --fills < 0)) {
        break;
      }
      count++;
    }
    return count;
  }

  void send(Account account, List<Write> writes) {
    int subscribes = Write.count(writes, Records.SUBSCRIBE);
    if (subscribes > 0) {
      Valves valves = byWriter.computeIfAbsent(account.writer(), _ -> new Valves());
      valves.usedAtMillis = reviewedAtMillis;
      valves.newcomers.pass(subscribes);
      valves.fills.pass((int) writes.stream().filter(FillDebtors::needsFill).count());
    }
  }

  /** Takes the first and the last position that some writes have got. */
  void stored(Account account, List<Write> writes, long first, long last) {
    if (writes.stream().anyMatch(FillDebtors::needsFill)) {
      debtors.note(account.writer(), first, last);
    }
  }
}
