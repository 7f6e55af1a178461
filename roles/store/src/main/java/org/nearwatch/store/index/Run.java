package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;

/** Records from one stretch of the feed, each a <em>doc</em> with a number, and with a state. */
abstract sealed class Run permits Tail, IndexSegment {
  /** Receives docs, and says whether it wants more. */
  interface Visitor {
    boolean visit(long key, int doc) throws IOException;
  }

  /** A pass over all docs, by their places on the curve and then by position. */
  abstract static class Docs extends Sorted {
    long position;
    byte[] record = {};

    /** The post's {@link PostDigests}, if the run has them at hand. */
    byte @Nullable [] digests;

    /**
     * Four steps down the curve at once. By how the square is mirrored and four bits each of x and
     * y, it has eight bits of the place and how the next square is mirrored.
     */
    private static final short[] STEPS = steps();

    /** Hilbert's, which has no jumps to widen a box. Only the speed of a search depends on it. */
    static long placeOf(byte[] data, int at) {
      int x = Records.lonE7(data, at) ^ Integer.MIN_VALUE;
      int y = Records.latE7(data, at) ^ Integer.MIN_VALUE;
      long place = 0;
      for (int bit = Integer.SIZE - 4, mirror = 0; bit >= 0; bit -= 4) {
        int step = STEPS[mirror << 8 | (x >>> bit & 15) << 4 | (y >>> bit & 15)];
        place = place << 8 | step >> 2;
        mirror = step & 3;
      }
      return place ^ Long.MIN_VALUE;
    }

    /** A square's x and y may be swapped, which is 1, and inverted, which is 2. */
    private static short[] steps() {
      short[] steps = new short[4 << 8];
      for (int from = 0; from < steps.length; from++) {
        int mirror = from >> 8;
        int place = 0;
        for (int bit = 3; bit >= 0; bit--) {
          int x = (from >> (4 + bit) ^ mirror >> 1) & 1;
          int y = (from >> bit ^ mirror >> 1) & 1;
          int right = (mirror & 1) == 0 ? x : y;
          int up = (mirror & 1) == 0 ? y : x;
          place = place << 2 | ((3 * right) ^ up);
          // The two lower quarters are mirrored, each in one of the diagonals.
          mirror ^= up == 0 ? 1 | right << 1 : 0;
        }
        steps[from] = (short) (place << 2 | mirror);
      }
      return steps;
    }
  }

  /** A search of some runs, which offers it every live post that could improve it. */
  interface Probe {
    /** Goes on until the search is tired, and says whether it has come to the end. */
    boolean advance() throws IOException;
  }

  /** All that a rewrite reads of a run. */
  interface Pass extends Closeable {
    Docs docs();

    /** The docs that have this key, by that and then by position. */
    Sorted table(Key key);

    /** By term. */
    Sorted postings();

    @Override
    default void close() throws IOException {}
  }

  States states = States.allLive(0);

  boolean hasRenewals;
  private int users = 1;

  /** It then stays open for one more {@link #close}. */
  final void retain() {
    users++;
  }

  final void close() {
    if (--users == 0) {
      release();
    }
  }

  abstract void release();

  abstract int size();

  abstract long position(int doc) throws IOException;

  abstract byte[] record(int doc) throws IOException;

  /** That of a post, of a subscribe, or of a note for a renewal or a revision. */
  abstract RecordKind kind(int doc);

  /** The {@link #kind} of a record's doc. */
  static RecordKind kindOf(byte[] data, int at) {
    RecordKind kind = RecordKind.of(data, at);
    return switch (kind) {
      case POST, SUBSCRIBE, NOTE -> kind;
      case REVISE -> RecordKind.NOTE;
      case UNSUBSCRIBE, REMOVE, RESPELL, WIDEN, FILL, SLEEP, KEEP, PLAN, EDIT, CLAIM, REPOST ->
          throw kind.outOfPlace();
    };
  }

  /** A doc's key as the index has it, or 0 if that is damaged. It may read a whole table. */
  abstract long key(Key key, int doc);

  /**
   * Whether a post has an id. It throws if damage keeps it from being sure.
   *
   * @param onDamage hears of a record that it has done without
   */
  boolean hasId(int doc, byte[] id, Consumer<IOException> onDamage) throws IOException {
    byte[] post = record(doc);
    return Arrays.equals(Records.id(post, 0, post.length), id);
  }

  /** A post's {@link PostDigests}, if it has them. */
  byte @Nullable [] digests(int doc) throws IOException {
    return null;
  }

  /**
   * The live docs of a kind that may have a key in a range, though {@link #visit} does not give
   * them. See {@link IndexDoubts}.
   */
  int[] unfiled(RecordKind kind, Key key, long least, long most) {
    return IntArrays.EMPTY_ARRAY;
  }

  /** From when a live doc may be due though it is not filed so, or {@link Key#NONE}. */
  long earliestDoubtedExpiry() {
    return Key.NONE;
  }

  /** The doc at a position, in whatever state, or -1. */
  abstract int find(long position) throws IOException;

  /**
   * Visits the docs that come after one key and position, up to the last of another key, in the
   * order of their keys and then of their positions. An id is asked for alone. Removed docs may be
   * left out, unless the key is their position.
   */
  abstract void visit(Key key, long least, long after, long most, Visitor visitor)
      throws IOException;

  /** The docs that {@link #visit} would give by their expiries. It lasts until the next change. */
  Sorted expiries(long least, long after, long most) {
    return new ExpiryPages(this, least, after, most);
  }

  /** That of its latest record, or 0. Any thread may call. */
  abstract long lastPosition();

  /** For any thread, once the run takes no more records. */
  abstract Pass pass(Disk disk) throws IOException;
}
