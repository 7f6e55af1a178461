package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.wire.WireWriter;

/** Gathers the attributes of a segment's posts, and writes them as {@link Columns}. */
final class ColumnWriter {
  /** A name that one doc in so many has gets a column, which then takes at most 32 bytes a use. */
  private static final int COMMON = 8;

  private final IntArrayList names = new IntArrayList();
  private final IntArrayList docs = new IntArrayList();
  private final IntArrayList codes = new IntArrayList();

  void add(int doc, byte[] post) {
    AttributeCodes.forEach(
        post,
        (name, code) -> {
          names.add(name);
          docs.add(doc);
          codes.add(code);
        });
  }

  void finish(int size, BlockWriter out, WireWriter footer) throws IOException {
    int[][] rows = {names.toIntArray(), docs.toIntArray(), codes.toIntArray()};
    IntArrays.radixSort(rows);
    footer.varint(out.length());
    WireWriter buffer = new WireWriter();
    WireWriter rare = new WireWriter();
    IntArrayList common = new IntArrayList();
    for (int from = 0, to = 0; from < rows[0].length; from = to) {
      while (to < rows[0].length && rows[0][to] == rows[0][from]) {
        to++;
      }
      if (to - from >= Math.ceilDiv(size, COMMON)) {
        int[] column = new int[size];
        Arrays.fill(column, AttributeCodes.ABSENT);
        for (int row = from; row < to; row++) {
          int doc = rows[1][row];
          column[doc] = column[doc] == AttributeCodes.ABSENT ? rows[2][row] : AttributeCodes.ANY;
        }
        Arrays.stream(column).forEach(buffer::i32);
        out.drain(buffer);
        common.add(rows[0][from]);
      } else {
        for (int row = from; row < to; row++) {
          boolean clashes = row + 1 < to && rows[1][row + 1] == rows[1][row];
          rare.i64(Columns.key(rows[0][row], rows[1][row]));
          rare.i32(clashes ? AttributeCodes.ANY : rows[2][row]);
        }
      }
    }
    footer.list(common, (name, _) -> footer.i32(name)).varint(rare.size() / Columns.ENTRY_BYTES);
    out.drain(rare);
  }
}
