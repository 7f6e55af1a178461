package org.nearwatch.store.index;

import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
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
        (a, b) ->
            a.place == b.place
                ? Long.compare(a.position, b.position)
                : Long.compare(a.place, b.place);

    Entry(long position, int doc, byte[] record) {
      this(placeOf(record), position, doc, record);
    }

    /** Hilbert's, which has no jumps to widen a box. Only the speed of a search depends on it. */
    private static long placeOf(byte[] record) {
      int x = Records.lonE7(record, 0) ^ Integer.MIN_VALUE;
      int y = Records.latE7(record, 0) ^ Integer.MIN_VALUE;
      long place = 0;
      for (int bit = Integer.SIZE - 1; bit >= 0; bit--) {
        int right = (x >>> bit) & 1;
        int up = (y >>> bit) & 1;
        place = (place << 2) | ((3 * right) ^ up);
        // The two lower quarters are mirrored, each in one of the diagonals.
        int change = (x ^ y ^ -right) & (up - 1);
        x ^= change;
        y ^= change;
      }
      return place ^ Long.MIN_VALUE;
    }
  }

  /** A search of some runs, which offers it every live post that could improve it. */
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

  abstract byte kind(int doc);

  /** The doc at a position, in whatever state, or -1. */
  abstract int find(long position) throws IOException;

  /**
   * Visits the docs that come after one key and position, up to the last of another key, in the
   * order of their keys and then of their positions. An id is asked for alone. Removed docs may be
   * left out, unless the key is their position.
   */
  abstract void visit(Key key, long least, long after, long most, Visitor visitor)
      throws IOException;

  /** That of its latest record, or 0. Any thread may call. */
  abstract long lastPosition();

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
