package org.nearwatch.core.cluster;

import java.util.Comparator;
import org.nearwatch.core.io.Address;

/**
 * Says which of two running processes keeps a name that both have. A process's rank never changes
 * and no two are equal, so everyone who compares them, at any time, picks the same one.
 *
 * @param value positive if it took the name over from a node that was down: how often that has
 *     happened. Otherwise the time of its start, negated, so that the earlier is the higher.
 */
record NameRank(long value, Address address) {
  static final String FIGURE = "name_rank";

  static final Comparator<NameRank> ORDER =
      Comparator.comparingLong(NameRank::value).thenComparing(rank -> rank.address().toString());

  /** A node of a release without ranks has 0. */
  static NameRank of(NodeStatus status) {
    return new NameRank(
        status.figures().getOrDefault(FIGURE, 0.0).longValue(), status.node().address());
  }

  /** Whether the process with the other rank must stop for this one. */
  boolean displaces(NameRank other) {
    return !address.equals(other.address) && ORDER.compare(this, other) > 0;
  }

  /** The rank of a process that has seen this one's go down. */
  NameRank takenOverAt(Address other) {
    return new NameRank(Math.max(0, value) + 1, other);
  }
}
