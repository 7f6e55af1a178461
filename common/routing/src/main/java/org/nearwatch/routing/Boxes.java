package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.SummarySink;

/** Terms and their boxes on their way from an engine to a {@code SummaryTable}. */
public final class Boxes implements SummarySink {
  private static final int PAIR_BYTES = Integer.BYTES + Long.BYTES;

  private final IntArrayList terms = new IntArrayList();
  private final LongArrayList boxes = new LongArrayList();

  @Override
  public void accept(int term, long box) {
    terms.add(term);
    boxes.add(box);
  }

  public Boxes clear() {
    terms.clear();
    boxes.clear();
    return this;
  }

  public int size() {
    return terms.size();
  }

  public void forEach(SummarySink sink) {
    for (int i = 0; i < size(); i++) {
      sink.accept(terms.getInt(i), boxes.getLong(i));
    }
  }

  public void write(WireWriter out, int from, int to) {
    out.varint(to - from);
    for (int i = from; i < to; i++) {
      out.i32(terms.getInt(i)).i64(boxes.getLong(i));
    }
  }

  /** Takes what one {@link #write} wrote, in place of what it had, from a link of this version. */
  public Boxes read(WireReader in, int version) {
    clear();
    for (int left = in.count(PAIR_BYTES); left > 0; left--) {
      int term = in.i32();
      long box = in.i64();
      accept(term, version >= RouteProtocol.DISCS ? box : Disc.plain(box));
    }
    return this;
  }
}
