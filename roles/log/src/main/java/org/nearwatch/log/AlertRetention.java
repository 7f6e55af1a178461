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
  private final PresenceBoard board;
  private final DiskSpace space;
  private final boolean erasesSooner;
  private boolean isShortened;

  AlertRetention(Settings settings, PresenceBoard board, DiskSpace space) {
    this.board = board;
    this.space = space;
    erasesSooner =
        Erasure.of(settings).feedMillis() < 1000 * settings.get(Setting.ALERT_RETENTION_SECONDS);
  }

  /** How many of the newest bytes of a ledger's ticks to keep. */
  long keepBytes(Ledger ledger) {
    boolean alerts = anyAlerts(ledger.state().plan());
    long wanted = alerts ? ledger.bytesForAlerts() : 0;
    long room = (long) Math.max(0, ledger.ticks().bytes() + space.spareBytes());
    isShortened = alerts && (erasesSooner || room < wanted);
    return Math.min(wanted, room);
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
