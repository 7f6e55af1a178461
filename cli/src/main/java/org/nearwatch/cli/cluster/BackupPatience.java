package org.nearwatch.cli.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells when a backup has made no progress for too long. A part that is arriving is progress,
 * unless it has often arrived in vain.
 */
final class BackupPatience {
  /** Twice from each of three holders. */
  static final int ARRIVALS = 6;

  private final long patienceMillis;
  private final Set<Integer> arriving = new HashSet<>();
  private final Map<Integer, Integer> arrivals = new HashMap<>();
  private int mostCovered = -1;
  private long advancedAtMillis;

  BackupPatience(long patienceMillis, long nowMillis) {
    this.patienceMillis = patienceMillis;
    advancedAtMillis = nowMillis;
  }

  /** Takes how many parts have a snapshot that will do, and which are arriving. */
  void review(int covered, Set<Integer> receiving, long nowMillis) {
    arriving.addAll(receiving);
    if (covered > mostCovered
        || receiving.stream().anyMatch(part -> arrivals.getOrDefault(part, 0) < ARRIVALS)) {
      mostCovered = Math.max(mostCovered, covered);
      advancedAtMillis = nowMillis;
    }
  }

  void fetchEnded(int part) {
    if (arriving.remove(part)) {
      arrivals.merge(part, 1, Integer::sum);
    }
  }

  boolean isOver(long nowMillis) {
    return nowMillis - advancedAtMillis > patienceMillis;
  }
}
