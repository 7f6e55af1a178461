package org.nearwatch.core.plan;

import java.util.List;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which subscriptions go on when their group is given up. The plan fixes that, so that all copies
 * of the new group agree.
 *
 * @param after those made after this position go on, since the feed has their whole lives
 * @param remnants so do the earlier ones of which any of these has the exact result
 * @param unreadable if there are any, the group is live but for these bodies, and all its
 *     subscriptions go on that name none of them
 */
public record Rescue(long after, List<Remnant> remnants, List<Long> unreadable) {
  /** Earlier releases ended every subscription. */
  public static final Rescue NONE = new Rescue(Long.MAX_VALUE, List.of());

  public Rescue(long after, List<Remnant> remnants) {
    this(after, remnants, List.of());
  }

  /** The plan then calls no subscription lost, since the new group knows which were. */
  public static Rescue without(List<Long> unreadable) {
    return new Rescue(0, List.of(), unreadable);
  }

  /** Whether the new group is made from the old one's running copies. */
  public boolean prunes() {
    return !unreadable.isEmpty();
  }

  /** Whether the feed after {@link #after} has all that goes on. */
  boolean isFeedAlone() {
    return remnants.isEmpty() && !prunes();
  }

  void write(WireWriter out) {
    out.varint(after).list(remnants, Remnant::write);
    out.list(unreadable, (position, _) -> out.varint(position));
  }

  static Rescue read(WireReader in) {
    return new Rescue(in.varlong(), in.list(Remnant::read), in.list(WireReader::varlong));
  }
}
