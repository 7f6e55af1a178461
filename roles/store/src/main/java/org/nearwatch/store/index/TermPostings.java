package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.ReadAhead;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which of a segment's docs have each term. The postings are not packed, since a search by place
 * jumps into the middle of them, and reads only a few.
 *
 * <pre>
 *   each term:  a {@link TermTree}; or before its level, each posting by doc:  doc:4
 *   a {@link KeyTable} of where each term begins, in postings' sizes, with one more entry for the end
 *   in the segment's last line:  that table  where the postings begin  [the box round all posts]
 * </pre>
 *
 * @param bounds that box of {@link Spots}, if they are trees
 */
record TermPostings(KeyTable terms, long start, int docs, int @Nullable [] bounds) {
  private static final long END = Integer.MAX_VALUE + 1L;

  /** The spots of so many postings are fetched at once, so that the misses overlap. */
  private static final int BATCH = 1024;

  /** The postings of one term. */
  final class Postings implements Interpolation.Keys {
    private final BlockInput in;
    private final long offset;
    private final int size;

    /** The last search and its answer, since the next is seldom far from it. */
    private int sought;

    private int found;

    /** Between two values of the table of terms. */
    private Postings(BlockInput in, int from, int to) {
      this.in = in;
      size = bounds == null ? to - from : TermTree.size(to - from);
      offset = start + (long) stride() * (to - size);
    }

    /** Reads what one box of the level above has, from its first on, and says where that begins. */
    int read(int level, int first, byte[] into) throws IOException {
      return in.readSpan(offsetOf(level, first), bytes(level) * count(level, first), into);
    }

    /** Asks for the same. */
    void warm(int level, int first, ReadAhead ahead) {
      in.warm(offsetOf(level, first), bytes(level) * count(level, first), ahead);
    }

    /** How many boxes or postings that is. */
    int count(int level, int first) {
      return Math.min(
          level == 0 ? TermTree.LEAF : TermTree.FAN, TermTree.count(size, level) - first);
    }

    private long offsetOf(int level, int item) {
      return offset - TermTree.depth(size, level) + (long) bytes(level) * item;
    }

    private static int bytes(int level) {
      return level == 0 ? TermTree.POSTING_BYTES : TermTree.BOX_BYTES;
    }

    int size() {
      return size;
    }

    int doc(int posting) throws IOException {
      return in.at(offset + (long) stride() * posting).readInt() & TermTree.DOC_MASK;
    }

    @Override
    public long at(int posting) throws IOException {
      return doc(posting);
    }

    /** The first posting whose doc is no less than this, or their end. */
    int first(int least) throws IOException {
      if (least > sought) {
        found = Interpolation.first(this, least, found, size, sought, docs);
      } else if (least < sought) {
        found = Interpolation.first(this, least, 0, found, 0, sought);
      }
      sought = least;
      return found;
    }

    boolean has(int doc) throws IOException {
      int posting = first(doc);
      return posting < size && doc(posting) == doc;
    }
  }

  private int stride() {
    return bounds == null ? Integer.BYTES : TermTree.POSTING_BYTES;
  }

  /** The docs of one term may come in any order. {@code spots} is null before the trees' level. */
  static void write(Sorted postings, @Nullable Spots spots, BlockWriter out, WireWriter footer)
      throws IOException {
    int stride = spots == null ? Integer.BYTES : TermTree.POSTING_BYTES;
    long start = out.length();
    IntArrayList terms = new IntArrayList();
    IntArrayList firsts = IntArrayList.of(0);
    IntArrayList docs = new IntArrayList();
    IntArrayList ends = new IntArrayList();
    for (boolean more = postings.next(); more; docs.clear(), ends.clear()) {
      while (more && docs.size() < BATCH) {
        terms.add((int) postings.key);
        more = readTerm(postings, docs);
        ends.add(docs.size());
      }
      int[] entries = spots == null ? docs.elements() : spots.gather(docs);
      for (int i = 0, from = 0; i < ends.size(); from = ends.getInt(i++)) {
        if (spots == null) {
          for (int posting = from; posting < ends.getInt(i); posting++) {
            out.next().i32(entries[posting]);
          }
        } else {
          TermTree.write(entries, from, ends.getInt(i) - from, spots, out);
        }
        firsts.add(Math.toIntExact((out.length() - start) / stride));
      }
    }
    KeyTable.Writer table = new KeyTable.Writer(out);
    for (int i = 0; i < firsts.size(); i++) {
      table.add(i < terms.size() ? terms.getInt(i) : END, firsts.getInt(i));
    }
    table.finish(footer);
    footer.varint(start);
  }

  /** Adds the docs of the term in hand, in order, and says whether another follows. */
  private static boolean readTerm(Sorted postings, IntArrayList docs) throws IOException {
    long term = postings.key;
    int from = docs.size();
    boolean more = true;
    for (; more && postings.key == term; more = postings.next()) {
      docs.add(postings.doc);
    }
    if (docs.size() - from > 1) {
      Arrays.sort(docs.elements(), from, docs.size());
    }
    return more;
  }

  static TermPostings read(int docs, WireReader footer) {
    return new TermPostings(KeyTable.read(footer), footer.varlong(), docs, null);
  }

  /** The same, as trees, whose box comes next. */
  TermPostings asTrees(WireReader footer) {
    int[] box = new int[Spots.EDGES];
    Arrays.setAll(box, _ -> footer.i32());
    return new TermPostings(terms, start, docs, box);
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
        for (int posting = 0; posting < own.size; posting++) {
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
    return new Sorted() {
      private @Nullable Postings own;
      private int passed;

      @Override
      boolean next() throws IOException {
        if (own == null || passed == own.size) {
          if (own == null && !heads.next()) {
            return false;
          }
          key = heads.key;
          int from = heads.doc;
          if (!heads.next()) {
            return false;
          }
          own = new Postings(forPostings, from, heads.doc);
          passed = 0;
        }
        return take(key, own.doc(passed++));
      }
    };
  }
}
