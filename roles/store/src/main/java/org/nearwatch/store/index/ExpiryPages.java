package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;

/** A pass over a run's table of expiries. Most end early, so it reads pages that grow. */
final class ExpiryPages extends Sorted {
  private static final int GROWTH = 4;

  private final Run run;
  private final long most;
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList docs = new IntArrayList();
  private long least;
  private long after;
  private int pageSize = 1;
  private int taken;
  private boolean mayHaveMore = true;

  ExpiryPages(Run run, long least, long after, long most) {
    this.run = run;
    this.least = least;
    this.after = after;
    this.most = most;
  }

  @Override
  boolean next() throws IOException {
    if (taken == docs.size() && mayHaveMore) {
      readPage();
    }
    return taken < docs.size() && take(keys.getLong(taken), docs.getInt(taken++));
  }

  private void readPage() throws IOException {
    if (taken > 0) {
      least = key;
      after = run.position(doc);
    }
    keys.clear();
    docs.clear();
    taken = 0;
    pageSize *= GROWTH;
    run.visit(
        Key.EXPIRY,
        least,
        after,
        most,
        (expiry, each) -> {
          if (run.states.mayExpire(each)) {
            keys.add(expiry);
            docs.add(each);
          }
          return docs.size() < pageSize;
        });
    mayHaveMore = docs.size() == pageSize;
  }
}
