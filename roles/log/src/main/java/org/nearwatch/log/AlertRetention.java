package org.nearwatch.log;

import java.util.Objects;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.plan.Plan;

/**
 * Decides how much feed to keep for readers of alerts, which are found in it anew. That is all of
 * {@link Setting#ALERT_RETENTION_SECONDS} while any search alerts, or else as much as the disk can
 * spare. Erasure goes first.
 */
final class AlertRetention {
  private static final long UNCUT = Long.MAX_VALUE;

  private final PresenceBoard board;
  private final DiskSpace space;
  private final boolean erasesSooner;
  private boolean isShortened;

  /** Where the feed began before the disk was short, until it is as long as it should be again. */
  private long cutFrom = UNCUT;

  private long step;

  AlertRetention(Settings settings, PresenceBoard board, DiskSpace space) {
    this.board = board;
    this.space = space;
    erasesSooner =
        Erasure.of(settings).feedMillis() < 1000 * settings.get(Setting.ALERT_RETENTION_SECONDS);
  }

  /** How many of the newest bytes of a ledger's ticks to keep. */
  long keepBytes(Ledger ledger) {
    if (!anyAlerts(ledger.state().plan())) {
      cutFrom = UNCUT;
      isShortened = false;
      return 0;
    }
    long wanted = ledger.bytesForAlerts();
    long room = (long) Math.max(0, ledger.ticks().bytes() + space.spareBytes());
    long start = ledger.ticks().start();
    if (room < wanted) {
      cutFrom = Math.min(cutFrom, start);
    } else if (start <= Math.max(cutFrom, unowedThrough(ledger))) {
      cutFrom = UNCUT;
    }
    isShortened = erasesSooner || cutFrom != UNCUT;
    return mayTrimNow(ledger) ? Math.min(wanted, room) : Long.MAX_VALUE;
  }

  /** All log nodes trim in the same steps, however fast the files fill, unless room runs out. */
  private boolean mayTrimNow(Ledger ledger) {
    long last = step;
    step = ledger.state().heartbeat().wallMillis() / FeedAges.LEAST_ALERT_STEP_MILLIS;
    return step != last || space.isTightHere();
  }

  /** Whether the ticks before a ledger's first may be owed, and a segment of them would stay. */
  boolean wantsOlder(Ledger ledger) {
    return ledger.ticks().start() > unowedThrough(ledger)
        && space.spareBytes() > 2.0 * ledger.ticks().segmentBytes()
        && anyAlerts(ledger.state().plan());
  }

  private static long unowedThrough(Ledger ledger) {
    return Math.max(ledger.ages().oldForAlerts(), ledger.ages().oldForErasure());
  }

  /** A holder that has said nothing yet keeps all the feed anyway. */
  private boolean anyAlerts(Plan plan) {
    return plan.shards().stream()
        .flatMap(shard -> shard.stores().stream())
        .map(board::last)
        .filter(Objects::nonNull)
        .anyMatch(store -> store.get(Signal.ALERTING) > 0);
  }

  void report(NodeStatus.Builder status) {
    status.figure(Signal.ALERT_RETENTION_SHORT, isShortened ? 1 : 0);
  }
}
