package org.nearwatch.matcher.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Which stored bodies are still needed, and which checkpoints name one that is not stored.
 *
 * <p>A post that has left a result never returns to it. So a copy that stood at {@code p} can later
 * name only what it named then, and records after {@code p}. The checkpoints' lists and a floor, at
 * or before every running copy's checkpoint, therefore cover all that any copy needs now or after a
 * restart, and the census has no need to look into an engine.
 *
 * @param segments each file, with its needed bodies
 * @param incomplete the checkpoints that cannot be used
 */
record Census(List<Usage> segments, List<Checkpoint> incomplete) {
  /** The indexes of a file's needed bodies, and the room that they take. */
  record Usage(Segment segment, BitSet needed, long neededBytes) {}

  /** Takes about a second for ten million bodies. Of repeats, the first file's is kept. */
  static Census take(List<Segment> segments, List<Checkpoint> checkpoints, long floor) {
    long[] named =
        PositionList.union(checkpoints.stream().map(Checkpoint::bodies).toList()).toArray();
    BitSet found = new BitSet(named.length);
    List<Usage> usages = new ArrayList<>();
    for (Segment segment : segments) {
      usages.add(mark(segment, named, found, floor));
    }
    List<Checkpoint> incomplete =
        found.cardinality() == named.length
            ? List.of()
            : checkpoints.stream().filter(each -> lacksBodies(each, named, found)).toList();
    return new Census(usages, incomplete);
  }

  private static Usage mark(Segment segment, long[] named, BitSet found, long floor) {
    BitSet needed = new BitSet(segment.count());
    long bytes = 0;
    int at = 0;
    for (int i = 0; i < segment.count(); i++) {
      long position = segment.position(i);
      at = seek(named, at, position);
      boolean first = at < named.length && named[at] == position && !found.get(at);
      if (first) {
        found.set(at);
      }
      if (first || position > floor) {
        needed.set(i);
        bytes += segment.bytes(i);
      }
    }
    return new Usage(segment, needed, bytes);
  }

  /** The first index at or after {@code from} whose value is at least the target. It gallops. */
  private static int seek(long[] sorted, int from, long target) {
    long reach = 1;
    while (from + reach < sorted.length && sorted[(int) (from + reach)] < target) {
      reach *= 2;
    }
    int to = (int) Math.min(sorted.length, from + reach + 1);
    int at = Arrays.binarySearch(sorted, from, to, target);
    return at >= 0 ? at : -at - 1;
  }

  private static boolean lacksBodies(Checkpoint checkpoint, long[] named, BitSet found) {
    return Arrays.stream(checkpoint.bodies().toArray())
        .anyMatch(position -> !found.get(Arrays.binarySearch(named, position)));
  }
}
