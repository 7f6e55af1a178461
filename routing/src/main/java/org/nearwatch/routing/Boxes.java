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
   * Reads what one {@link #write} wrote, and returns the number of pairs.
   *
   * @throws MalformedException before any pair is given, if they are cut short
   */
  static int read(WireReader in, SummarySink sink) {
    int count = in.count(PAIR_BYTES);
    for (int i = 0; i < count; i++) {
      sink.accept(in.i32(), in.i64());
    }
    return count;
  }
}
