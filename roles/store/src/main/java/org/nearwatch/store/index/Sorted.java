package org.nearwatch.store.index;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** A pass over docs in the order of some key of theirs. It blocks. */
abstract class Sorted {
  long key;
  int doc;

  /** Moves to the next, or says that there is none. */
  abstract boolean next() throws IOException;

  final boolean take(long nextKey, int nextDoc) {
    key = nextKey;
    doc = nextDoc;
    return true;
  }

  final Sorted without(BitSet docs) {
    Sorted all = this;
    return new Sorted() {
      @Override
      boolean next() throws IOException {
        while (all.next()) {
          if (!docs.get(all.doc)) {
            return take(all.key, all.doc);
          }
        }
        return false;
      }
    };
  }

  /** The passes over several runs, as one. Of equal keys, an earlier run's come first. */
  static final class Merged extends Sorted {
    /** Whose doc it is. */
    int run = -1;

    /** Those that have not ended, with their numbers and their keys. */
    private final Sorted[] parts;

    private final int[] runs;
    private final long[] keys;
    private int count;

    /** The one that the doc in hand is of. */
    private int last = -1;

    Merged(List<? extends Sorted> passes) throws IOException {
      parts = new Sorted[passes.size()];
      runs = new int[parts.length];
      keys = new long[parts.length];
      for (int i = 0; i < parts.length; i++) {
        if (passes.get(i).next()) {
          parts[count] = passes.get(i);
          keys[count] = parts[count].key;
          runs[count++] = i;
        }
      }
    }

    @Override
    boolean next() throws IOException {
      if (last >= 0 && !parts[last].next()) {
        count--;
        System.arraycopy(parts, last + 1, parts, last, count - last);
        System.arraycopy(runs, last + 1, runs, last, count - last);
        System.arraycopy(keys, last + 1, keys, last, count - last);
      } else if (last >= 0) {
        keys[last] = parts[last].key;
        if (keys[last] == key) {
          return take(key, parts[last].doc);
        }
      }
      if (count == 0) {
        last = -1;
        return false;
      }
      // Which is least cannot be foreseen, so this has no branch on that.
      long least = keys[0];
      int first = 0;
      for (int i = 1; i < count; i++) {
        int isLess = keys[i] < least ? 1 : 0;
        first += isLess * (i - first);
        least = Math.min(least, keys[i]);
      }
      last = first;
      run = runs[first];
      return take(least, parts[first].doc);
    }
  }
}
