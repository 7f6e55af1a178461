package org.nearwatch.core.plan;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which subscriptions go on when their group is given up. The plan fixes that, so that all copies
 * of the new group agree.
 *
 * @param after those made after this position go on, since the feed has their whole lives
 * @param remnant so do the earlier ones of which this has the exact results
 */
public record Rescue(long after, @Nullable Remnant remnant) {
  /** Earlier releases ended every subscription. */
  public static final Rescue NONE = new Rescue(Long.MAX_VALUE, null);

  void write(WireWriter out) {
    out.varint(after).bool(remnant != null);
    if (remnant != null) {
      remnant.write(out);
    }
  }

  static Rescue read(WireReader in) {
    return new Rescue(in.varlong(), in.bool() ? Remnant.read(in) : null);
  }
}
