package org.nearwatch.store.index;

import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.Records;

/** Records from one stretch of the feed, each a <em>doc</em> with a number, and with a state. */
abstract sealed class Run permits Tail, Segment {
  static final byte LIVE = 0;
  static final byte REMOVED = 1;

  /** It was removed before the last {@link #age}. */
  static final byte FADING = 2;

  /** It was removed before the one before, and the next rewrite leaves it out. */
  static final byte GONE = 3;

  /** Receives docs, and says whether it wants more. */
  interface Visitor {
    boolean visit(long key, int doc) throws IOException;
  }

  /** A doc, with its place on the curve. */
  record Entry(long place, long position, int doc, byte[] record) {
    static final Comparator<Entry> ORDER =
        Comparator.comparingLong(Entry::place).thenComparingLong(Entry::position);

    Entry(long position, int doc, byte[] record) {
      this(placeOf(record), position, doc, record);
    }

    /** Z-order. Only the speed of a search depends on it. */
    private static long placeOf(byte[] record) {
      int north = Records.latE7(record, 0) ^ Integer.MIN_VALUE;
      int east = Records.lonE7(record, 0) ^ Integer.MIN_VALUE;
      return BitUtil.interleave(north, east);
    }
  }

  /** One search of this run. */
  interface Probe {
    /** Goes on until the search is tired, and says whether it has come to the end. */
    boolean advance() throws IOException;
  }

  /** One pass through all docs, in the order of their entries. It blocks. */
  interface Pass extends Closeable {
    @Nullable Entry next() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  /** May be longer than the run. */
  byte[] states = {};

  abstract int size();

  abstract long position(int doc) throws IOException;

  abstract byte[] record(int doc) throws IOException;

  /** The doc at a position, in whatever state, or -1. */
  abstract int find(long position) throws IOException;

  /**
   * Visits the docs that come after one key and position, up to the last of another key, in the
   * order of their keys and then of their positions. An id is asked for alone. Removed docs may be
   * left out, unless the key is their position.
   */
  abstract void visit(Key key, long least, long after, long most, Visitor visitor)
      throws IOException;

  /** That of its latest record, or 0. */
  abstract long lastPosition();

  /** Begins to offer the search every live post that could improve it. */
  abstract Probe search(Search search) throws IOException;

  /** For any thread, once the run takes no more records. */
  abstract Pass pass(Disk disk) throws IOException;

  /** Brings every removed doc one state nearer to its end. */
  void age() {
    for (int doc = 0; doc < states.length; doc++) {
      if (states[doc] != LIVE && states[doc] != GONE) {
        states[doc]++;
      }
    }
  }
}
