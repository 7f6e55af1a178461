package org.nearwatch.log;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ReadProtocol;
import org.nearwatch.feed.ReadProtocol.Reply;
import org.nearwatch.feed.TickFetcher;

/** Serves single ticks to {@link TickFetcher}s: the newest from memory, others from the files. */
final class TickServer {
  /**
   * A router asks within milliseconds, and 12 MB are a quarter of a second of the heaviest feed. A
   * small heap needs its room for the entries that are being written.
   */
  private static final long RECENT_BYTES = Math.min(12 << 20, RoleHeap.bytes(Role.LOG) / 128);

  /** Keeps the number of small ticks that are remembered to about a thousand. */
  private static final int TICK_OVERHEAD_BYTES = 8 << 10;

  private final TickSource source;
  private final Long2ObjectLinkedOpenHashMap<Tick> recentByEnd =
      new Long2ObjectLinkedOpenHashMap<>();
  private final WireWriter message = new WireWriter();
  private long recentBytes;
  private long bytesSent;

  TickServer(Env env, TickSource source) {
    this.source = source;
    env.network().serve(ReadProtocol.SINGLE_TICKS, _ -> (link, in) -> serve(link, in.varlong()));
  }

  void remember(Tick tick) {
    if (!tick.isHeartbeat() && recentByEnd.put(tick.endPosition(), tick) == null) {
      recentBytes += tick.length() + TICK_OVERHEAD_BYTES;
      while (recentBytes > RECENT_BYTES) {
        recentBytes -= recentByEnd.removeFirst().length() + TICK_OVERHEAD_BYTES;
      }
    }
  }

  void forget() {
    recentByEnd.clear();
    recentBytes = 0;
  }

  long bytesSent() {
    return bytesSent;
  }

  private void serve(Link link, long end) {
    if (end < 1 || end > source.position()) {
      reply(link, Reply.ELSEWHERE, end, null);
    } else if (!source.holds(end - 1)) {
      reply(link, Reply.TRIMMED, end, null);
    } else if (recentByEnd.containsKey(end)) {
      reply(link, Reply.TICKS, end, recentByEnd.get(end));
    } else {
      source.read(end - 1, 1, ticks -> sendFirst(link, end, ticks));
    }
  }

  private void sendFirst(Link link, long end, List<Tick> ticks) {
    Tick tick = ticks.isEmpty() ? null : ticks.getFirst();
    reply(link, tick == null ? Reply.ELSEWHERE : Reply.TICKS, end, tick);
  }

  private void reply(Link link, Reply reply, long end, @Nullable Tick tick) {
    message.clear().u8(reply.ordinal()).varint(end);
    if (tick != null) {
      tick.write(message);
    }
    bytesSent += message.size();
    link.send(message);
  }
}
