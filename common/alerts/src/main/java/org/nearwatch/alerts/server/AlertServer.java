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
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireReader;

/**
 * Hands each gateway's link to the {@link ShardAlerts} that it asks for. Confined to the loop. See
 * journal/alerts-in-the-store.md for why alerts are not the matchers' work.
 */
public final class AlertServer {
  /** The part of the heap that all readings may take, and that all passes may. */
  private static final int HEAP_PART = 16;

  private final Loop loop;
  private final long passesBytes;
  private final FeedReadings readings;
  private final Map<Integer, ShardAlerts> shards = new TreeMap<>();

  public AlertServer(Env env, List<Address> logs, long heapBytes) {
    loop = env.loop();
    passesBytes = heapBytes / HEAP_PART;
    readings = new FeedReadings(env, logs, heapBytes / HEAP_PART);
    env.network().serve(AlertProtocol.SERVICE, _ -> new Caller());
  }

  /** Begins with an empty index for a shard, in place of any that it had. */
  public ShardAlerts open(int shard) {
    close(shard);
    var alerts = new ShardAlerts(loop, readings, () -> passesBytes / shards.size());
    shards.put(shard, alerts);
    return alerts;
  }

  /** Call it many times a second. */
  public void review() {
    readings.review();
  }

  public void close(int shard) {
    ShardAlerts old = shards.remove(shard);
    if (old != null) {
      old.close();
    }
  }

  /** How many readings of the feed are under way. */
  public int readings() {
    return readings.size();
  }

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
