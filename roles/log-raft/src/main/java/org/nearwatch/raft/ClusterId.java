package org.nearwatch.raft;

import java.util.random.RandomGenerator;

/**
 * Tells one cluster's log from another's. Raft cannot: all number their terms, entries and first
 * peers alike. The founders agree on it before Ratis first starts, and it never changes.
 */
record ClusterId(long number) implements Comparable<ClusterId> {
  /** Of an empty disk. */
  static final ClusterId UNKNOWN = new ClusterId(0);

  static ClusterId draw(RandomGenerator random) {
    return new ClusterId(random.nextLong() | 1);
  }

  /** An id for one restore of the backup that has this one. The upper half is the backup's. */
  ClusterId drawRestored(RandomGenerator random) {
    return new ClusterId(backup() << Integer.SIZE | Integer.toUnsignedLong(random.nextInt()) | 1);
  }

  /** What the ids of all restores of one backup share. */
  long backup() {
    return number >>> Integer.SIZE;
  }

  boolean isKnown() {
    return number != 0;
  }

  @Override
  public int compareTo(ClusterId other) {
    return Long.compare(number, other.number);
  }
}
