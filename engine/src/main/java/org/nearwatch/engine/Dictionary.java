package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The words of a {@link TermIndex} on their way to a new one: a count, then each word after its
 * length as a u16.
 */
final class Dictionary {
  private final byte[] data;

  /** Where each term's word starts. */
  private final AddressTable words;

  /** The terms that came with two different words. The first one stands. */
  final IntSet disputed = new IntOpenHashSet(0);

  /** Reads a dictionary, and goes on referring to the reader's array. */
  Dictionary(WireReader in) {
    data = in.array();
    int count = in.count(2);
    words = new AddressTable(count);
    for (int i = 0; i < count; i++) {
      int length = in.u16();
      int from = in.skip(length);
      int term = Terms.ofWord(data, from, from + length);
      int known = words.get(term);
      if (known == Arena.NONE) {
        words.add(term, from);
      } else if (!Arrays.equals(data, known, known + length(known), data, from, from + length)) {
        disputed.add(term);
      }
    }
  }

  static Dictionary of(TermIndex... indexes) {
    WireWriter out = new WireWriter();
    write(out, indexes);
    return new Dictionary(new WireReader(out.array(), 0, out.size()));
  }

  static void write(WireWriter out, TermIndex... indexes) {
    out.varint(Arrays.stream(indexes).mapToInt(index -> index.lists.size()).sum());
    for (TermIndex index : indexes) {
      Arena arena = index.runs.arena;
      index.lists.forEachWarmed(
          arena,
          2,
          0,
          index.lists.size(),
          list -> {
            int length = Runs.wordLength(arena.page(list), Arena.at(list));
            out.u16(length).raw(arena.page(list), Arena.at(list) + Runs.WORD, length);
          });
    }
  }

  /** Makes the first run of a term's list, which keeps its word. */
  int createRun(Runs runs, int term, int count, boolean directory) {
    int word = words.get(term);
    if (word == Arena.NONE) {
      throw new MalformedException("an engine snapshot has no word for term " + term);
    }
    return runs.create(count, directory, data, word, length(word));
  }

  private int length(int word) {
    return Bytes.getU16(data, word - 2);
  }
}
