package org.nearwatch.core.plan;

import java.util.List;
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
 * @param unreadable if there are any, the group is live but for these bodies, and all its
 *     subscriptions go on that name none of them
 */
public record Rescue(long after, @Nullable Remnant remnant, List<Long> unreadable) {
  /** Earlier releases ended every subscription. */
  public static final Rescue NONE = new Rescue(Long.MAX_VALUE, null);

  public Rescue(long after, @Nullable Remnant remnant) {
    this(after, remnant, List.of());
  }

  /** Whether the new group is made from the old one's running copies. */
  public boolean prunes() {
    return !unreadable.isEmpty();
  }

  /** Whether the feed after {@link #after} has all that goes on. */
  boolean isFeedAlone() {
    return remnant == null && !prunes();
  }

  void write(WireWriter out) {
    out.varint(after).bool(remnant != null);
    if (remnant != null) {
      remnant.write(out);
    }
    out.list(unreadable, (position, _) -> out.varint(position));
  }

  static Rescue read(WireReader in) {
    return new Rescue(
        in.varlong(), in.bool() ? Remnant.read(in) : null, in.list(WireReader::varlong));
  }
}
