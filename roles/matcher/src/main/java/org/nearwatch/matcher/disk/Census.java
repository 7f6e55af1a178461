package org.nearwatch.matcher.disk;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which stored bodies are still needed, and which needed ones are not stored.
 *
 * <p>A body is needed if a checkpoint names it, or it is among the {@link Claims}. Those cover all
 * that any copy needs now or after a restart, so the census need not look into a running engine.
 *
 * @param segments each file, with its needed bodies
 * @param absent the bodies that are named, and in no file
 */
record Census(List<Usage> segments, PositionList absent) {
  /** The indexes of a file's needed bodies, and the room that they take. */
  record Usage(BodySegment segment, BitSet needed, long neededBytes) {}

  /** The feed is taken this many positions at a time, so that a bit for each stays in the cache. */
  static final int WINDOW = 1 << 18;

  /** Each is looked for in many files. The errors cancel over a matcher's hundreds of groups. */
  private static final int SAMPLE = 512;

  /**
   * In each window the checkpoints set the bits of what they name, and the files clear those of
   * what they have. Of repeats, the first file's is kept.
   */
  static Census take(List<BodySegment> segments, List<GroupCheckpoint> checkpoints, Claims claims) {
    List<PositionList.Cursor> lists =
        Stream.concat(checkpoints.stream().map(GroupCheckpoint::bodies), claims.named())
            .map(PositionList::cursor)
            .toList();
    List<Marker> markers = segments.stream().map(segment -> new Marker(segment, claims)).toList();
    PositionList.Builder missing = new PositionList.Builder(0);
    long[] named = new long[WINDOW / Long.SIZE];
    for (long from = least(lists); from != PositionList.END; from = least(lists)) {
      for (PositionList.Cursor list : lists) {
        setBits(list, from, named);
      }
      for (Marker marker : markers) {
        marker.mark(from, named);
      }
      for (int word = 0; word < named.length; word++) {
        for (; named[word] != 0; named[word] &= named[word] - 1) {
          missing.add(from + (long) word * Long.SIZE + Long.numberOfTrailingZeros(named[word]));
        }
      }
    }
    return new Census(markers.stream().map(Marker::finish).toList(), missing.build());
  }

  /** The room that these bodies take, judged by an even sample of them. */
  static long bytesOf(PositionList bodies, List<BodySegment> segments) {
    int stride = Math.max(1, Math.ceilDiv(bodies.size(), SAMPLE));
    PositionList.Cursor list = bodies.cursor();
    FileFinder files = new FileFinder(segments);
    long bytes = 0;
    for (int i = 0; i < bodies.size(); i++) {
      long position = list.take();
      if (i % stride == 0) {
        bytes += (long) files.bytesOf(position) * Math.min(stride, bodies.size() - i);
      }
    }
    return bytes;
  }

  private static long least(List<PositionList.Cursor> lists) {
    return lists.stream().mapToLong(PositionList.Cursor::peek).min().orElse(PositionList.END);
  }

  private static void setBits(PositionList.Cursor list, long from, long[] bits) {
    while (list.peek() < from + WINDOW) {
      int bit = (int) (list.take() - from);
      bits[bit >>> 6] |= 1L << bit;
    }
  }

  /** The files in which nothing is needed. */
  List<BodySegment> unneeded() {
    return segments.stream().filter(usage -> usage.needed().isEmpty()).map(Usage::segment).toList();
  }

  /** Goes through one file's bodies, in order of position. */
  private static final class Marker {
    private final BodySegment segment;
    private final Claims claims;
    private int edgesPassed;
    private final long[] needed;
    private long bytes;
    private final BodyIndex.Cursor next;

    Marker(BodySegment segment, Claims claims) {
      this.segment = segment;
      this.claims = claims;
      next = segment.cursor();
      needed = new long[Math.ceilDiv(segment.count(), Long.SIZE)];
    }

    void mark(long from, long[] named) {
      passTo(from);
      for (; next.position < from + WINDOW; next.advance()) {
        int bit = (int) (next.position - from);
        note(named[bit >>> 6] >>> bit & 1);
        named[bit >>> 6] &= ~(1L << bit);
      }
    }

    private void passTo(long position) {
      for (; next.position < position; next.advance()) {
        note(0);
      }
    }

    /** Takes 1 or 0, since a branch on it could not be foreseen. */
    private void note(long isNamed) {
      while (next.position > claims.edge(edgesPassed)) {
        edgesPassed++;
      }
      long isNeeded = isNamed | (edgesPassed & 1);
      needed[next.number >>> 6] |= isNeeded << next.number;
      bytes += isNeeded * next.bytes;
    }

    Usage finish() {
      passTo(PositionList.END);
      return new Usage(segment, BitSet.valueOf(needed), bytes);
    }
  }
}
