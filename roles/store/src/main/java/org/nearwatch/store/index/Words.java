package org.nearwatch.store.index;

import java.io.IOException;
import org.nearwatch.core.wire.WireReader;

/**
 * Which of a segment's docs have each term. The postings are not packed, since a search by place
 * halves them again and again, and reads only a few.
 *
 * <pre>
 *   a {@link KeyTable} of each term's first posting, with one more entry for the end
 *   each posting, by term and doc:  doc:4
 *   in the segment's last line:  that table  where the postings begin
 * </pre>
 */
record Words(KeyTable terms, long start) {
  /** The postings of one term, with a cursor of their own. */
  record Postings(BlockInput in, long start, int from, int to) {
    int size() {
      return to - from;
    }

    int doc(int posting) throws IOException {
      return in.at(start + (long) Integer.BYTES * posting).readInt();
    }

    /** The first of some postings whose doc is no less than this, or their end. */
    int first(int least, int begin, int end) throws IOException {
      int low = begin;
      for (int high = end; low < high; ) {
        int middle = (low + high) >>> 1;
        if (doc(middle) < least) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    boolean has(int doc) throws IOException {
      int posting = first(doc, from, to);
      return posting < to && doc(posting) == doc;
    }
  }

  static Words read(WireReader footer) {
    return new Words(KeyTable.read(footer), footer.varlong());
  }

  Postings of(int term, BlockInput in) throws IOException {
    int entry = terms.first(in, term);
    return terms.key(in, entry) == term
        ? new Postings(in, start, terms.value(in, entry), terms.value(in, entry + 1))
        : new Postings(in, start, 0, 0);
  }
}
