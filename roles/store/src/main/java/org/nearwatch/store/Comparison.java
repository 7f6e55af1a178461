package org.nearwatch.store;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** One copy's latest digests, and what has come of comparing them with the other copies'. */
final class Comparison {
  /** Of so many seconds, which is longer than a live copy may lag. */
  private static final int KEPT_MARKS = 8;

  /** A copy's digest after a tick, with the feed's checksum and the name of its trail. */
  record Mark(long position, int checksum, long trail, long digest) {
    void write(WireWriter out) {
      out.varint(position).i32(checksum).i64(trail).i64(digest);
    }

    static Mark read(WireReader in) {
      return new Mark(in.varlong(), in.i32(), in.i64(), in.i64());
    }
  }

  /** After the first tick in each second of the log's clock, so that all copies pick the same. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  /** By store node: whether its copy was equal when the two last had a mark in common. */
  private final SortedMap<String, Boolean> verdicts = new TreeMap<>();

  private final Set<Long> equalTrails = new HashSet<>();
  private @Nullable Mark latest;
  private long second;

  void note(Mark mark, long feedMillis) {
    if (feedMillis / 1000 != second) {
      second = feedMillis / 1000;
      marks.addLast(mark);
    }
    if (marks.size() > KEPT_MARKS) {
      marks.removeFirst();
    }
    latest = mark;
  }

  /** Oldest first. */
  List<Mark> marks() {
    return Stream.concat(marks.stream(), Stream.ofNullable(latest)).toList();
  }

  void hear(String store, List<Mark> theirs) {
    for (Mark own : marks()) {
      for (Mark other : theirs) {
        if (own.position != other.position || own.checksum != other.checksum) {
          continue;
        }
        if (own.trail == other.trail) {
          verdicts.put(store, own.digest == other.digest);
        } else if (own.digest == other.digest) {
          equalTrails.add(other.trail);
        }
      }
    }
  }

  /** That node has no copy any more. */
  void forget(String store) {
    verdicts.remove(store);
  }

  /** Whether a copy that crossed the leaps by another trail has come to the same contents. */
  boolean equalsThatOf(long trail) {
    return equalTrails.contains(trail);
  }

  /** Whether as many copies differ from it as are like it, itself included. */
  boolean isOdd() {
    return 2 * Collections.frequency(verdicts.values(), false) > verdicts.size();
  }
}
