package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;

/** Writes the file of a {@link Segment}, from entries that come in order. It blocks. */
final class SegmentWriter {
  private final BlockWriter out;
  private final int size;
  private final WireWriter buffer = new WireWriter();
  private final WireWriter rows = new WireWriter();
  private final long[][] keys;
  private final BoxTree boxes;
  private final WordWriter words = new WordWriter();
  private final BitSet subscribes = new BitSet();
  private final ColumnWriter columns = new ColumnWriter();
  private final double[] vector = new double[3];
  private int docs;

  SegmentWriter(BlockWriter out, int size) {
    this.out = out;
    this.size = size;
    keys = new long[Key.ALL.size()][size];
    boxes = new BoxTree(size);
  }

  /** Gives the doc's number. One that is not live can be found by its position alone. */
  int add(long position, byte[] record, boolean live) throws IOException {
    int latE7 = Records.latE7(record, 0);
    int lonE7 = Records.lonE7(record, 0);
    rows.i32(latE7).i32(lonE7).i64(position).i64(out.length());
    out.drain(buffer.i64(position).i32(record.length).raw(record, 0, record.length));
    for (Key key : Key.ALL) {
      keys[key.ordinal()][docs] = live || key == Key.POSITION ? key.of(position, record) : Key.NONE;
    }
    boolean searched = live && Records.kind(record, 0) == Records.POST;
    if (searched) {
      Sphere.unitVector(latE7, lonE7, vector, 0);
      boxes.add(docs, vector, position);
      columns.add(docs, record);
    }
    words.add(record, searched);
    if (Records.kind(record, 0) == Records.SUBSCRIBE) {
      subscribes.set(docs);
    }
    return docs++;
  }

  void finish(long wallMillis) throws IOException {
    long[] positions = keys[Key.POSITION.ordinal()];
    LongSummaryStatistics range = Arrays.stream(positions).summaryStatistics();
    WireWriter footer = Segment.FORMAT.write(new WireWriter()).i64(wallMillis);
    footer.varint(size).varint(range.getMin()).varint(range.getMax()).varint(out.length());
    out.drain(rows);
    for (long[] values : keys) {
      int[] order = IntStream.range(0, size).filter(doc -> values[doc] != Key.NONE).toArray();
      LongArrays.radixSortIndirect(order, values, positions, 0, order.length, /* stable= */ false);
      KeyTable.write(order.length, i -> values[order[i]], i -> order[i], out, footer);
    }
    words.finish(out, footer);
    columns.finish(size, out, footer);
    boxes.write(footer);
    IdFilter ids = new IdFilter(size);
    Arrays.stream(keys[Key.ID.ordinal()]).forEach(ids::add);
    footer.longs(ids.cells(), ids.cells().length);
    long[] kinds = subscribes.toLongArray();
    footer.longs(kinds, kinds.length);
    out.drain(footer.i32(footer.size()));
    out.finish();
  }
}
