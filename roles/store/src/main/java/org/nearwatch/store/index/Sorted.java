package org.nearwatch.store.index;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Null where it has ended. */
    private final @Nullable Sorted[] parts;

    Merged(List<? extends Sorted> passes) throws IOException {
      parts = new Sorted[passes.size()];
      for (int i = 0; i < parts.length; i++) {
        parts[i] = passes.get(i).next() ? passes.get(i) : null;
      }
    }

    @Override
    boolean next() throws IOException {
      Sorted last = run < 0 ? null : parts[run];
      if (last != null && !last.next()) {
        parts[run] = null;
      } else if (last != null && last.key == key) {
        return take(key, last.doc);
      }
      Sorted least = null;
      for (int i = 0; i < parts.length; i++) {
        Sorted part = parts[i];
        if (part != null && (least == null || part.key < least.key)) {
          least = part;
          run = i;
        }
      }
      return least != null && take(least.key, least.doc);
    }
  }
}
