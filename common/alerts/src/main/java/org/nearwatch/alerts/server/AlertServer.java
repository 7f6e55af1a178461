package org.nearwatch.alerts.server;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.AlertProtocol;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.WireReader;

/**
 * Hands each gateway's link to the {@link ShardAlerts} that it asks for. Confined to the loop. See
 * journal/alerts-in-the-store.md for why alerts are not the matchers' work.
 */
public final class AlertServer {
  /** The part of the heap that all passes may take. */
  private static final int HEAP_PART = 8;

  /** Beyond this, readers that are behind would only share the same cores. */
  private static final int MOST_PASSES = 8;

  private final Env env;
  private final List<Address> logs;
  private final long heapBytes;
  private final Map<Integer, ShardAlerts> shards = new TreeMap<>();

  public AlertServer(Env env, List<Address> logs, long heapBytes) {
    this.env = env;
    this.logs = logs;
    this.heapBytes = heapBytes;
    env.network().serve(AlertProtocol.SERVICE, _ -> new Caller());
  }

  /** Begins with an empty index for one of so many shards, in place of any that it had. */
  public ShardAlerts open(int shard, int ofShards) {
    close(shard);
    int passes = Math.clamp(heapBytes / HEAP_PART / ofShards / AlertPass.BYTES, 2, MOST_PASSES);
    var alerts = new ShardAlerts(env, logs, passes);
    shards.put(shard, alerts);
    return alerts;
  }

  public void close(int shard) {
    ShardAlerts old = shards.remove(shard);
    if (old != null) {
      old.close();
    }
  }

  /** How many readings of the feed are under way. */
  public int passes() {
    return shards.values().stream().mapToInt(ShardAlerts::passes).sum();
  }

  private final class Caller implements LinkHandler {
    private @Nullable ShardAlerts shard;
    private @Nullable AlertCursor cursor;

    @Override
    public void onMessage(Link link, WireReader in) {
      if (shard != null && cursor != null) {
        cursor.grant(in.varint());
        shard.serve(cursor);
        return;
      }
      var order = AlertProtocol.Order.read(in);
      cursor = new AlertCursor(link, order);
      shard = shards.get(order.shard());
      if (shard == null) {
        cursor.close();
      } else {
        shard.add(cursor);
      }
    }

    @Override
    public void onClosed(Link link) {
      if (shard != null && cursor != null) {
        shard.remove(cursor);
      }
    }
  }
}
