package org.nearwatch.alerts.protocol;

import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One link carries one reader's alerts from one shard. Any copy of the shard can go on from any
 * {@link AlertPlace}, so a failover is only a new link. A copy that cannot serve closes the link.
 *
 * <pre>
 *   gateway     first an {@link Order}, and then credits: so many more bytes of frames may come
 *   store node  FRAME  an {@link AlertFrame}. The first says that the feed goes on from the place
 *               GONE   a log node has trimmed what follows the place, and no other has served it
 * </pre>
 */
public final class AlertProtocol {
  public static final Format SERVICE = new Format("nearwatch-alerts", 1);

  /** The first byte of a store node's message. */
  public enum Kind {
    FRAME,
    GONE
  }

  /** Asks for the alerts that follow a place. */
  public record Order(int shard, AlertPlace after, Part part) {
    public WireWriter write() {
      return after.write(new WireWriter().varint(shard)).varint(part.index()).varint(part.count());
    }

    public static Order read(WireReader in) {
      int shard = in.varint();
      AlertPlace after = AlertPlace.read(in);
      int index = in.varint();
      int count = in.varint();
      if (index >= count || count > Part.MAX_COUNT) {
        throw new MalformedException("there is no part " + index + "/" + count);
      }
      return new Order(shard, after, new Part(index, count));
    }
  }

  private AlertProtocol() {}
}
