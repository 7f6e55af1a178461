package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.SummarySink;

/** Terms and their boxes on their way from an engine to a router. */
final class Boxes implements SummarySink {
  private static final int PAIR_BYTES = Integer.BYTES + Long.BYTES;

  private final IntArrayList terms = new IntArrayList();
  private final LongArrayList boxes = new LongArrayList();
  private int written;

  @Override
  public void accept(int term, long box) {
    terms.add(term);
    boxes.add(box);
  }

  int remaining() {
    return terms.size() - written;
  }

  /** Writes the next {@code count} pairs. */
  void write(WireWriter out, int count) {
    out.varint(count);
    for (int end = written + count; written < end; written++) {
      out.i32(terms.getInt(written)).i64(boxes.getLong(written));
    }
  }

  /**
   * Reads what one {@link #write} wrote, and returns the number of pairs. Their terms are fetched
   * ahead on the shelf that the sink will change.
   *
   * @throws MalformedException before any pair is given, if they are cut short
   */
  static int read(WireReader in, Shelf shelf, SummarySink sink) {
    int count = in.count(PAIR_BYTES);
    int[] terms = new int[Math.min(count, Shelf.PREFETCH_TERMS)];
    long[] boxes = new long[terms.length];
    for (int left = count; left > 0; left -= terms.length) {
      int some = Math.min(left, terms.length);
      for (int i = 0; i < some; i++) {
        terms[i] = in.i32();
        boxes[i] = in.i64();
      }
      shelf.prefetch(terms, some);
      for (int i = 0; i < some; i++) {
        sink.accept(terms[i], boxes[i]);
      }
    }
    return count;
  }
}
