package org.nearwatch.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.nearwatch.alerts.client.AlertClient;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Health;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;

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
    oldest = Math.max(Math.max(kept, leaptTo), horizon(plan, roster));
    feedEnd = end;
    clients.forEach(client -> client.feedTrimmed(trimmed));
    long whole = roster.oldestPosition().orElse(0);
    long holes = whole > roster.trimmedPosition().orElse(0) ? whole : 0;
    clients.forEach(client -> client.feedHasHolesThrough(holes));
  }

  /** Before this, no holder of some shard knows what the searches were. One that is down may. */
  private static long horizon(Plan plan, Roster roster) {
    long horizon = 0;
    for (Shard shard : plan.shards()) {
      LongStream each =
          shard.stores().stream()
              .map(roster::get)
              .mapToLong(seen -> seen == null ? 0 : (long) seen.status().get(Signal.ALERT_HORIZON));
      horizon = Math.max(horizon, each.min().orElse(0));
    }
    return horizon;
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

  static List<String> warnings(Plan plan, Roster roster) {
    List<String> warnings = new ArrayList<>();
    List<String> logs = saying(Signal.ALERT_RETENTION_SHORT, Role.LOG, plan, roster);
    if (!logs.isEmpty()) {
      warnings.add(
          Health.are(logs)
              + " keeping less feed for readers of alerts than alert_retention_seconds: add disk,"
              + " or see that erase_seconds is at least twice as long");
    }
    List<String> stores = saying(Signal.ALERT_PAST_SHORT, Role.STORE, plan, roster);
    if (!stores.isEmpty()) {
      warnings.add(
          Health.are(stores)
              + " short of heap for searches that have been changed or ended, so readers of alerts"
              + " cannot go back as far as the feed does: add heap");
    }
    return warnings;
  }

  private static List<String> saying(Signal flag, Role role, Plan plan, Roster roster) {
    List<String> names = new ArrayList<>();
    for (Member member : plan.withRole(role)) {
      Roster.Sighting seen = roster.get(member.name());
      if (seen != null && seen.up() && seen.status().get(flag) > 0) {
        names.add(member.name());
      }
    }
    return names;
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
