package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.wire.WireWriter;

/** Gathers a segment's {@link Words} on the heap. Docs are numbered as they are added. */
final class WordWriter {
  /** Terms are numbered as they are first met. */
  private final Int2IntOpenHashMap numbers = new Int2IntOpenHashMap();

  /** For each term's number, how many docs have it, and then the last of them. */
  private final IntArrayList tallies = new IntArrayList();

  /** For each doc, the numbers of its terms, and then -1. */
  private final IntArrayList uses = new IntArrayList();

  private int docs;

  /** Adds the next doc. It can be found by its words only if it is searched. */
  void add(byte[] record, boolean searched) {
    if (searched) {
      IndexTerms.ofPost(record, this::use);
    }
    uses.add(-1);
    docs++;
  }

  private void use(int term) {
    int number = numbers.getOrDefault(term, -1);
    if (number < 0) {
      number = numbers.size();
      numbers.put(term, number);
      tallies.add(0);
      tallies.add(-1);
    }
    if (tallies.set(2 * number + 1, docs) != docs) {
      tallies.elements()[2 * number]++;
      uses.add(number);
    }
  }

  void finish(BlockWriter out, WireWriter footer) throws IOException {
    int[] terms = numbers.keySet().toIntArray();
    IntArrays.radixSort(terms);
    int[] starts = new int[terms.length + 1];
    int[] next = new int[terms.length];
    for (int i = 0; i < terms.length; i++) {
      int number = numbers.get(terms[i]);
      next[number] = starts[i];
      starts[i + 1] = starts[i] + tallies.getInt(2 * number);
    }
    KeyTable.write(
        starts.length,
        i -> i < terms.length ? terms[i] : Long.MAX_VALUE,
        i -> starts[i],
        out,
        footer);
    footer.varint(out.length());
    WireWriter some = new WireWriter();
    for (int doc : postings(next)) {
      if (some.i32(doc).size() >= SegmentFile.BLOCK_BYTES) {
        out.drain(some);
      }
    }
    out.drain(some);
  }

  /** Given where the postings of each term's number begin. */
  private int[] postings(int[] next) {
    int[] postings = new int[uses.size() - docs];
    for (int i = 0, doc = 0; i < uses.size(); i++) {
      int number = uses.getInt(i);
      if (number < 0) {
        doc++;
      } else {
        postings[next[number]++] = doc;
      }
    }
    return postings;
  }
}
