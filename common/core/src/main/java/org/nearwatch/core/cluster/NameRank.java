package org.nearwatch.core.cluster;

import java.util.Comparator;
import org.nearwatch.core.io.Address;

/**
 * Says which of two running processes keeps a name that both have. A process's rank never changes,
 * so everyone who compares them, at any time, picks the same one.
 *
 * @param value positive if it took the name over from a node that was down: how often that has
 *     happened. Otherwise the time of its start, negated, so that the earlier is the higher.
 * @param turn orders processes that give one address, as when a host name has been pointed at a new
 *     machine. One that saw the last go down is above it, and any other is just below.
 */
record NameRank(long value, Address address, long turn) {

  static final Comparator<NameRank> ORDER =
      Comparator.comparingLong(NameRank::value)
          .thenComparing(rank -> rank.address().toString())
          .thenComparingLong(NameRank::turn);

  static NameRank of(NodeStatus status) {
    return new NameRank(
        (long) status.get(Signal.NAME_RANK),
        status.node().address(),
        (long) status.get(Signal.NAME_TURN));
  }

  NodeStatus.Builder addTo(NodeStatus.Builder status) {
    return status.figure(Signal.NAME_RANK, value).figure(Signal.NAME_TURN, turn);
  }

  /** Whether the process with the other rank must stop for this one. */
  boolean displaces(NameRank other) {
    return ORDER.compare(this, other) > 0;
  }

  /** The rank of a process that has seen this one's go down. */
  NameRank takenOverAt(Address other) {
    return new NameRank(Math.max(0, value) + 1, other, 0);
  }

  /**
   * The rank of the next process at this address. The time of day leaves room for its own quick
   * restarts, each one lower, to stay above the process that was seen to go down.
   */
  NameRank restarted(boolean seenDown, long wallMillis) {
    return new NameRank(value, address, seenDown ? Math.max(turn + 1, wallMillis) : turn - 1);
  }
}
