package org.nearwatch.raft;

import java.util.random.RandomGenerator;
import org.nearwatch.core.wire.Bytes;

/**
 * Tells one cluster's log from another's. Raft cannot: all number their terms, entries and first
 * peers alike. The founders agree on it before Ratis first starts, and it never changes.
 */
record ClusterId(long number) implements Comparable<ClusterId> {
  /** Of an empty disk, and of a node of 0.1.0 or a disk of its that has no sound checkpoint. */
  static final ClusterId UNKNOWN = new ClusterId(0);

  static ClusterId draw(RandomGenerator random) {
    return new ClusterId(random.nextLong() | 1);
  }

  /** For a log that was founded with no id. Its nodes all come to the same one. */
  static ClusterId ofSealKey(byte[] key) {
    return key.length == 0
        ? UNKNOWN
        : new ClusterId(Bytes.getLong(Bytes.sha256().digest(key), 0) | 1);
  }

  boolean isKnown() {
    return number != 0;
  }

  @Override
  public int compareTo(ClusterId other) {
    return Long.compare(number, other.number);
  }
}
