package org.nearwatch.engine;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The lowest terms of a group's sleepers. Terms are hashes, so from the samples of many groups a
 * router can tell how many distinct terms they have together.
 *
 * @param distinct about how many terms the sleepers have in all
 * @param below it has each of their terms from 0 up to this one
 * @param phraseBytes for each term, the heap that its phrase takes, or 0 if it is none
 */
public record TermSample(int distinct, int below, int[] terms, int[] phraseBytes) {
  public static final long ALL_TERMS = 1L << Integer.SIZE;

  /** A total is then within about a sixteenth, and closer where groups differ. */
  static final int MOST = 256;

  public void write(WireWriter out) {
    out.varint(distinct).varint(below).varint(terms.length);
    for (int i = 0; i < terms.length; i++) {
      out.i32(terms[i]).varint(phraseBytes[i]);
    }
  }

  public static TermSample read(WireReader in) {
    int distinct = in.varint();
    int below = in.varint();
    int[] terms = new int[in.count(Integer.BYTES + 1)];
    int[] phraseBytes = new int[terms.length];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = in.i32();
      phraseBytes[i] = in.varint();
    }
    if (below <= 0 || terms.length > MOST) {
      throw new MalformedException("a sample has " + terms.length + " terms below " + below);
    }
    return new TermSample(distinct, below, terms, phraseBytes);
  }
}
