package org.nearwatch.store.index;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;

/** Writes the file of a {@link IndexSegment}: its docs in order, and then the rest. It blocks. */
final class SegmentWriter {
  private final BlockWriter out;
  private final int size;
  private final int[] offsets;
  private final long[] places;
  private final long[] positions;
  private final BoxTree boxes;
  private final BitSet subscribes = new BitSet();
  private final BitSet renewals = new BitSet();
  private final ColumnWriter columns = new ColumnWriter();
  private final double[] vector = new double[3];
  private int docs;

  /** Gives a table's entries, with the docs' new numbers. */
  interface Tables {
    Sorted of(Key key) throws IOException;
  }

  SegmentWriter(BlockWriter out, int size) {
    this.out = out;
    this.size = size;
    offsets = new int[size];
    places = new long[size];
    positions = new long[size];
    boxes = new BoxTree(size);
  }

  /** Gives the doc's number. */
  int add(long position, byte[] record) throws IOException {
    int latE7 = Records.latE7(record, 0);
    int lonE7 = Records.lonE7(record, 0);
    offsets[docs] = Math.toIntExact(out.length());
    places[docs] = (long) lonE7 << Integer.SIZE | Integer.toUnsignedLong(latE7);
    positions[docs] = position;
    out.next().raw(record, 0, record.length);
    if (Records.kind(record, 0) == Records.SUBSCRIBE) {
      subscribes.set(docs);
    } else if (Records.kind(record, 0) == Records.NOTE) {
      renewals.set(docs);
    } else {
      Sphere.unitVector(latE7, lonE7, vector, 0);
      boxes.add(docs, vector, position);
      columns.add(docs, record);
    }
    return docs++;
  }

  void finish(long wallMillis, Tables tables, Sorted postings) throws IOException {
    LongSummaryStatistics range = Arrays.stream(positions).summaryStatistics();
    WireWriter footer =
        IndexSegment.FORMAT
            .at(IndexSegment.level(!renewals.isEmpty()))
            .write(new WireWriter())
            .i64(wallMillis);
    int rows = Math.toIntExact(out.length());
    footer.varint(size).varint(range.getMin()).varint(range.getMax()).varint(rows);
    for (int doc = 0; doc < size; doc++) {
      out.next().i32(offsets[doc]).i64(places[doc]).i64(positions[doc]);
    }
    out.next().i32(rows);
    IdFilter ids = new IdFilter(size - subscribes.cardinality());
    for (Key key : Key.ALL) {
      writeTable(tables.of(key), key == Key.ID ? ids : null, footer);
    }
    TermPostings.write(postings, out, footer);
    columns.finish(size, out, footer);
    boxes.write(footer);
    footer.longs(ids.cells(), ids.cells().length);
    long[] kinds = subscribes.toLongArray();
    footer.longs(kinds, kinds.length);
    if (!renewals.isEmpty()) {
      kinds = renewals.toLongArray();
      footer.longs(kinds, kinds.length);
    }
    out.next().raw(footer.array(), 0, footer.size()).i32(footer.size());
    out.finish();
  }

  private void writeTable(Sorted entries, @Nullable IdFilter filter, WireWriter footer)
      throws IOException {
    KeyTable.Writer table = new KeyTable.Writer(out);
    while (entries.next()) {
      table.add(entries.key, entries.doc);
      if (filter != null) {
        filter.add(entries.key);
      }
    }
    table.finish(footer);
  }
}
