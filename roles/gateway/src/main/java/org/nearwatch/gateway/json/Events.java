package org.nearwatch.gateway.json;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Edition;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.Seal;

/**
 * Renders one stream's server-sent events. It is built on any thread, which does the work that
 * grows with the number of ids, and then used on its connection's event loop.
 */
public final class Events {
  private static final byte[] ENDED = {};

  private final List<@Nullable SubscriptionKey> keys;
  private final byte[][] quotedIds;
  private final double[] pins;

  /** The ids of a lost history. Delivery takes them for ids that were never issued. */
  private final BitSet lost = new BitSet(0);

  private final boolean delta;
  private final boolean compact;
  private @Nullable CompactRun run;

  public Events(WatchRequest request, Seal seal) {
    int count = request.ids().size();
    keys = new ArrayList<>(count);
    quotedIds = new byte[count][];
    pins = new double[3 * count];
    delta = request.delta();
    compact = request.compact();
    var scratch = new JsonOut();
    for (int i = 0; i < count; i++) {
      String id = request.ids().get(i);
      SubscriptionKey key = seal.open(id);
      lost.set(i, Seal.LOST.equals(key));
      keys.add(lost.get(i) ? null : key);
      quotedIds[i] = scratch.clear().string(id).toBytesForLineReaders();
      if (key != null) {
        Sphere.unitVector(key.latE7(), key.lonE7(), pins, 3 * i);
      }
    }
  }

  /** The key of each id in turn, or null for one that was never issued, is lost or has ended. */
  public List<@Nullable SubscriptionKey> keys() {
    return keys;
  }

  public boolean isDelta() {
    return delta;
  }

  public boolean isCompact() {
    return compact;
  }

  /** Loads a subscription's place into the processor's cache. The value means nothing. */
  public long touch(int index) {
    return Double.doubleToRawLongBits(pins[3 * index] + pins[3 * index + 2]);
  }

  /** Its results are seen from this pin from now on. */
  public void revised(int index, Edition edition) {
    Sphere.unitVector(edition.latE7(), edition.lonE7(), pins, 3 * index);
  }

  public void result(
      JsonOut out,
      Results results,
      int index,
      long position,
      long[] order,
      List<SharedPost> matches) {
    if (compact) {
      runAt(out, position).add(out, results, index, order, matches, pins);
      return;
    }
    begin(out, "event: result\nid: ", index, position);
    if (delta) {
      out.raw(",\"order\":[");
      for (int i = 0; i < order.length; i++) {
        if (i > 0) {
          out.raw(',');
        }
        out.number(order[i]);
      }
      out.raw("],\"added\":");
    } else {
      out.raw(",\"matches\":");
    }
    results.matches(out, matches, pins, 3 * index, /* inStream= */ true);
    out.raw("}\n\n");
  }

  /** Completes the last event. It must precede a progress, and any other use of the buffer. */
  public void flush(JsonOut out) {
    if (run != null) {
      run.finish(out);
      run = null;
    }
  }

  /** The bytes that {@link #flush} would add, near enough. */
  public int pendingBytes() {
    return run == null ? 0 : run.postBytes();
  }

  /** A subscription's last event, which lets go of its id. */
  public void end(JsonOut out, int index, long position, EventSink.Ending reason) {
    flush(out);
    begin(out, "event: end\nid: ", index, position);
    quotedIds[index] = ENDED;
    keys.set(index, null);
    out.raw(
        switch (lost.get(index) ? EventSink.Ending.LOST : reason) {
          case UNSUBSCRIBED -> ",\"reason\":\"unsubscribed\"}\n\n";
          case EXPIRED -> ",\"reason\":\"expired\"}\n\n";
          case LOST ->
              ",\"reason\":\"lost\",\"detail\":\"it may have been unsubscribed before the loss;"
                  + " subscribe again only if it is still wanted\"}\n\n";
          case UNKNOWN -> ",\"reason\":\"unknown\"}\n\n";
        });
  }

  public static void progress(JsonOut out, long position, @Nullable String run) {
    out.raw("event: progress\nid: ").number(position);
    close(out.raw("\ndata: {\"position\":").number(position), run);
  }

  /** Ends an event, with the run as its last field if there is one. */
  static void close(JsonOut out, @Nullable String run) {
    (run == null ? out : out.raw(",\"run\":\"").raw(run).raw('"')).raw("}\n\n");
  }

  private CompactRun runAt(JsonOut out, long position) {
    if (run == null || !run.hasRoom(out, position)) {
      flush(out);
      run = new CompactRun(out, position);
    }
    return run;
  }

  private void begin(JsonOut out, String head, int index, long position) {
    out.raw(head).number(position).raw("\ndata: {\"id\":").raw(quotedIds[index]);
    out.raw(",\"position\":").number(position);
  }
}
