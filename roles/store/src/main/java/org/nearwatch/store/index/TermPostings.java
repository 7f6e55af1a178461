package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which of a segment's docs have each term. The postings are not packed, since a search by place
 * jumps into the middle of them, and reads only a few.
 *
 * <pre>
 *   each posting, by term and doc:  doc:4
 *   a {@link KeyTable} of each term's first posting, with one more entry for the end
 *   in the segment's last line:  that table  where the postings begin
 * </pre>
 */
record TermPostings(KeyTable terms, long start, int docs) {
  private static final long END = Integer.MAX_VALUE + 1L;

  /** The postings of one term. */
  final class Postings implements Interpolation.Keys {
    private final BlockInput in;
    private final int from;
    private final int to;

    /** The last search and its answer, since the next is seldom far from it. */
    private int sought;

    private int found;

    private Postings(BlockInput in, int from, int to) {
      this.in = in;
      this.from = from;
      this.to = to;
      found = from;
    }

    int size() {
      return to - from;
    }

    int doc(int posting) throws IOException {
      return in.at(start + (long) Integer.BYTES * posting).readInt();
    }

    @Override
    public long at(int posting) throws IOException {
      return doc(posting);
    }

    /** The first posting whose doc is no less than this, or their end. */
    int first(int least) throws IOException {
      if (least > sought) {
        found = Interpolation.first(this, least, found, to, sought, docs);
      } else if (least < sought) {
        found = Interpolation.first(this, least, from, found, 0, sought);
      }
      sought = least;
      return found;
    }

    boolean has(int doc) throws IOException {
      int posting = first(doc);
      return posting < to && doc(posting) == doc;
    }
  }

  /** The docs of one term may come in any order. */
  static void write(Sorted postings, BlockWriter out, WireWriter footer) throws IOException {
    long start = out.length();
    IntArrayList terms = new IntArrayList();
    IntArrayList firsts = IntArrayList.of(0);
    IntArrayList docs = new IntArrayList();
    for (boolean more = postings.next(); more; docs.clear()) {
      long term = postings.key;
      for (; more && postings.key == term; more = postings.next()) {
        docs.add(postings.doc);
      }
      Arrays.sort(docs.elements(), 0, docs.size());
      for (int i = 0; i < docs.size(); i++) {
        out.next().i32(docs.getInt(i));
      }
      terms.add((int) term);
      firsts.add(firsts.topInt() + docs.size());
    }
    KeyTable.Writer table = new KeyTable.Writer(out);
    for (int i = 0; i < firsts.size(); i++) {
      table.add(i < terms.size() ? terms.getInt(i) : END, firsts.getInt(i));
    }
    table.finish(footer);
    footer.varint(start);
  }

  static TermPostings read(int docs, WireReader footer) {
    return new TermPostings(KeyTable.read(footer), footer.varlong(), docs);
  }

  Postings of(int term, BlockInput in) throws IOException {
    int entry = terms.first(in, term);
    return terms.key(in, entry) == term
        ? new Postings(in, terms.value(in, entry), terms.value(in, entry + 1))
        : new Postings(in, 0, 0);
  }

  /** Gives the postings that are not spoilt, and adds the ranges of the terms that lack any. */
  void salvage(BlockInput forTerms, BlockInput forPostings, KeyTable.Visitor visitor, Doubt lost)
      throws IOException {
    long least = Long.MIN_VALUE;
    boolean lacks = false;
    for (int entry = 0; entry + 1 < terms.size(); entry++) {
      try {
        long term = terms.key(forTerms, entry);
        if (lacks && least < term) {
          lost.addRange(least, term - 1);
        }
        least = term;
        lacks = false;
        var own =
            new Postings(
                forPostings, terms.value(forTerms, entry), terms.value(forTerms, entry + 1));
        for (int posting = own.from; posting < own.to; posting++) {
          visitor.visit(term, own.doc(posting));
        }
        least = term + 1;
      } catch (DamageException e) {
        SpoiltDoc.requireSpoilt(e);
        lacks = true;
      }
    }
    if (lacks) {
      lost.addRange(least, END);
    }
  }

  Sorted all(BlockInput forTerms, BlockInput forPostings) {
    Sorted heads = terms.entries(forTerms);
    forPostings.at(start);
    return new Sorted() {
      private int passed;

      @Override
      boolean next() throws IOException {
        while (passed == heads.doc) {
          key = heads.key;
          if (!heads.next()) {
            return false;
          }
        }
        passed++;
        return take(key, forPostings.readInt());
      }
    };
  }
}
