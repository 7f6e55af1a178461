package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.nearwatch.alerts.client.AlertClient;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Health;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/** What a gateway knows of its readers of alerts, and of how far back they can read. */
public final class AlertReaders {
  /**
   * A reader is about to be overtaken if it is in the oldest of so many parts of a trimmed feed.
   */
  private static final int PARTS = 10;

  final AtomicInteger streams = new AtomicInteger();
  private final List<AlertClient> clients = new ArrayList<>();
  private final HistoryGuard history;
  private long trimmed;
  private long feedEnd;
  private volatile long oldest;

  AlertReaders(HistoryGuard history) {
    this.history = history;
  }

  void add(AlertClient client) {
    clients.add(client);
  }

  void review(Plan plan, Roster roster, long end) {
    long leaptTo = plan.losses().leaptTo();
    long kept = roster.trimmedByMostOf(plan.withRole(Role.LOG).size()).orElse(oldest);
    trimmed = kept > leaptTo ? kept : 0;
    oldest = Math.max(kept, leaptTo);
    feedEnd = end;
  }

  /**
   * The least position after which the feed could lately be read. Only this tells that any is gone,
   * since a reader that one log node has refused may have found the others merely slow. Safe on any
   * thread.
   */
  public long oldest() {
    // The history tells of a leap, and refuses readers for it, before the plan does.
    return Math.max(oldest, history.leaptTo());
  }

  static Optional<String> warning(Plan plan, Roster roster) {
    List<String> cutShort = new ArrayList<>();
    for (Member log : plan.withRole(Role.LOG)) {
      Roster.Sighting seen = roster.get(log.name());
      if (seen != null && seen.up() && seen.status().get(Signal.ALERT_RETENTION_SHORT) > 0) {
        cutShort.add(log.name());
      }
    }
    return cutShort.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Health.are(cutShort)
                + " keeping less feed for readers of alerts than alert_retention_seconds: add disk,"
                + " or see that erase_seconds is at least twice as long");
  }

  void report(NodeStatus.Builder status) {
    status.figure("alert_streams", streams.get());
    List<AlertClient.Outlook> all = clients.stream().map(AlertClient::outlook).toList();
    all.stream()
        .mapToInt(AlertClient.Outlook::stalledShard)
        .filter(shard -> shard >= 0)
        .min()
        .ifPresent(
            shard ->
                status.trouble(
                    Trouble.Harm.LATE,
                    "its readers of alerts wait for the store's shard " + shard));
    long hindmost =
        all.stream().mapToLong(AlertClient.Outlook::hindmost).min().orElse(Long.MAX_VALUE);
    if (trimmed > 0 && hindmost < trimmed + (feedEnd - trimmed) / PARTS) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "one of its readers of alerts is about to be overtaken by the trimming of the feed: share"
              + " its work out in parts, or keep more by alert_retention_seconds and the log's"
              + " disks");
    }
  }
}
