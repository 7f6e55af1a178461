package org.nearwatch.gateway.share;

import static org.nearwatch.gateway.share.FairShare.FRESH_MILLIS;
import static org.nearwatch.gateway.share.FeedQueue.LONGEST_WAY_MILLIS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.feed.Write;

/**
 * Holds subscribes back for what they cost after they are matched, which no debt covers. A newcomer
 * takes every post with its keywords until its result is full, and one with {@code existing} needs
 * a fill. So each writer has a window on its young subscribes, which narrows as the usual posts get
 * late, and one on its unfilled ones, while fills are overdue.
 *
 * <p>A window widens gradually for as long as subscribes wait for it, or they would all come at
 * once. When none waits, a slow moment has left no trace. See journal/door-windows.md.
 */
final class SubscribePace {
  /** While posts are this late, only the churn gets in. At half of it, four times as many do. */
  private static final double CHURN_ONLY_MILLIS = 1500;

  /**
   * While subscribes wait, a window widens by one churn in this time: a whole surge in a second.
   */
  private static final double WIDENING_MILLIS = 100;

  /** Bridges the time between two requests that show how late the posts are. */
  private static final double CROWDED_MILLIS = 100;

  /** How long a subscribe counts as young. */
  private static final double YOUNG_MILLIS = 500;

  /** How long a fill may take, which leaves its result the rest of the promised time. */
  private static final double FILL_MILLIS = 1600;

  /** One batch now and then is never held. */
  private static final int OCCASIONAL_FILLS = 1000;

  /** A writer's single subscribes have windows of their own, so a person passes a bulk load. */
  private record Entrance(Account writer, boolean isBulk) {
    static Entrance of(Account account, List<Write> writes) {
      return new Entrance(account.writer(), account.isGreedy() || writes.size() > 1);
    }
  }

  private static final class Windows {
    final PacedWindow unfilled;
    long owesFillsUntilMillis = Long.MIN_VALUE;

    /** The subscribes that it has sent, fading. */
    double young;

    long usedAtMillis;

    Windows(long nowMillis) {
      unfilled = new PacedWindow(FILL_MILLIS, nowMillis);
    }
  }

  private final Map<Entrance, Windows> byEntrance = new LinkedHashMap<>();
  private final FillDebtors debtors = new FillDebtors();
  private int gateways = 1;
  private double crowdedMillis;
  private double crowdedElsewhereMillis;

  /** The width of the windows on young subscribes, as a multiple of the churn. */
  private double churns = Double.POSITIVE_INFINITY;

  private long heldAtMillis;

  /** How many subscribes a writer may have unmatched, in all gateways. Overload sets it. */
  private double mostUnmatched = Double.POSITIVE_INFINITY;

  private long reviewedAtMillis;

  SubscribePace(long nowMillis) {
    reviewedAtMillis = nowMillis;
    heldAtMillis = nowMillis - FRESH_MILLIS;
  }

  void read(Roster roster, int writingGateways) {
    gateways = writingGateways;
    crowdedElsewhereMillis =
        roster.sightings().values().stream()
            .filter(Roster.Sighting::up)
            .mapToDouble(each -> each.status().get(Signal.POSTS_CROWDED_MILLIS))
            .max()
            .orElse(0);
    debtors.read(roster, gateways, reviewedAtMillis);
  }

  /** Notes that posts are so late, though they come no faster than they used to. */
  void onCrowded(double millis) {
    crowdedMillis = Math.max(crowdedMillis, millis);
  }

  boolean hasLatelyHeld() {
    return reviewedAtMillis - heldAtMillis < FRESH_MILLIS;
  }

  long crowdedMillis() {
    return (long) crowdedMillis;
  }

  /**
   * Sets the windows.
   *
   * @param overloadMillis how far most groups are behind for want of time, or 0. Routers learn of a
   *     newcomer's circle that much later, so fewer may come, or lateness would feed itself
   * @param fullness see {@link Allowance#fullness}. With no queue at the nodes, posts wait only for
   *     a price that is out of date, and to hold subscribes would gain them nothing
   * @param held the callers who wait for a window
   */
  void review(long overloadMillis, double fullness, Set<Account> held, long nowMillis) {
    double millis = (double) (nowMillis - reviewedAtMillis);
    double kept = YOUNG_MILLIS / (YOUNG_MILLIS + millis);
    reviewedAtMillis = nowMillis;
    heldAtMillis = held.isEmpty() ? heldAtMillis : nowMillis;
    boolean isHolding = nowMillis - heldAtMillis < LONGEST_WAY_MILLIS;
    if (overloadMillis > (Double.isFinite(mostUnmatched) ? 0 : FRESH_MILLIS)) {
      mostUnmatched = BulkPace.CHURN_A_MILLI * LONGEST_WAY_MILLIS;
    } else {
      mostUnmatched += isHolding ? millis : Double.POSITIVE_INFINITY;
    }
    double lateMillis = fullness * fullness * Math.max(crowdedMillis, crowdedElsewhereMillis);
    double haste = Math.max(1, CHURN_ONLY_MILLIS / lateMillis);
    churns = isHolding ? Math.min(haste * haste, churns + millis / WIDENING_MILLIS) : haste * haste;
    crowdedMillis *= CROWDED_MILLIS / (CROWDED_MILLIS + millis);
    byEntrance.values().removeIf(each -> nowMillis - each.usedAtMillis > ShareLedger.FORGET_MILLIS);
    byEntrance.forEach(
        (entrance, windows) -> {
          windows.young *= kept;
          windows.unfilled.review(debtors.lagMillis(nowMillis), nowMillis);
          if (debtors.keepUp()) {
            windows.owesFillsUntilMillis = Long.MIN_VALUE;
          } else if (debtors.has(entrance.writer())
              || (debtors.showProgress()
                  && owesFills(windows)
                  && held.stream().anyMatch(each -> each.writer().equals(entrance.writer())))) {
            windows.owesFillsUntilMillis = nowMillis + FRESH_MILLIS;
          }
        });
  }

  private boolean owesFills(Windows windows) {
    return reviewedAtMillis < windows.owesFillsUntilMillis;
  }

  /** How many of these writes may go now, from the first on. */
  int room(Account account, List<Write> writes) {
    Entrance entrance = Entrance.of(account, writes);
    Windows windows = byEntrance.get(entrance);
    if (windows == null) {
      return writes.size();
    }
    double newcomers = roomForNewcomers(entrance, windows);
    double fills =
        owesFills(windows)
            ? Math.max(OCCASIONAL_FILLS, windows.unfilled.width()) - windows.unfilled.waiting()
            : Double.POSITIVE_INFINITY;
    int count = 0;
    for (Write write : writes) {
      if ((Revision.hasSearch(write.subject()) && --newcomers < 0)
          || (FillDebtors.needsFill(write) && --fills < 0)) {
        break;
      }
      count++;
    }
    return count;
  }

  /** Which window is full, for writes that have not all got {@link #room}. */
  WaitCause holdOf(Account account, List<Write> writes) {
    Entrance entrance = Entrance.of(account, writes);
    Windows windows = byEntrance.get(entrance);
    return windows != null && roomForNewcomers(entrance, windows) < Write.countSearches(writes)
        ? WaitCause.POSTS
        : WaitCause.FILLS;
  }

  private double roomForNewcomers(Entrance entrance, Windows windows) {
    return Math.min(
        churns * BulkPace.CHURN_A_MILLI * YOUNG_MILLIS / gateways - windows.young,
        (entrance.isBulk() ? 1 : 2) * mostUnmatched / gateways - entrance.writer().unmatchedWrites);
  }

  /** Notes that the first so many of these writes go. */
  void send(Account account, List<Write> writes, int count) {
    List<Write> sent = writes.subList(0, count);
    int subscribes = Write.countSearches(sent);
    if (subscribes > 0) {
      Windows windows =
          byEntrance.computeIfAbsent(
              Entrance.of(account, writes), _ -> new Windows(reviewedAtMillis));
      windows.usedAtMillis = reviewedAtMillis;
      windows.young += subscribes;
      windows.unfilled.send((int) sent.stream().filter(FillDebtors::needsFill).count());
    }
  }

  /** Takes the first and the last position that some writes have got. */
  void stored(Account account, List<Write> writes, long first, long last) {
    if (writes.stream().anyMatch(FillDebtors::needsFill)) {
      debtors.note(account.writer(), first, last, reviewedAtMillis);
    }
  }
}
