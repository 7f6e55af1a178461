package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Whether a copy's subscriptions may sleep, and the news from which a matcher picks those that
 * shall. It changes no result, and no snapshot, split or merge carries it.
 */
public final class Usage {
  private boolean isLazy;
  private LongList arrived = new LongArrayList(0);
  private LongList watched = new LongArrayList(0);

  Usage() {}

  /** See {@link Engine#setLazy}. */
  public boolean isLazy() {
    return isLazy;
  }

  void setLazy(boolean on) {
    isLazy = on;
    arrived = new LongArrayList(0);
    watched = new LongArrayList(0);
  }

  void arrives(long subscription) {
    if (isLazy) {
      arrived.add(subscription);
    }
  }

  void isWatched(long subscription) {
    if (isLazy) {
      watched.add(subscription);
    }
  }

  /** Those that were made or revised since the last call, which is owed often while it is lazy. */
  public LongList takeArrived() {
    LongList taken = arrived;
    arrived = new LongArrayList(0);
    return taken;
  }

  /** The same for those that have begun to be watched. */
  public LongList takeWatched() {
    LongList taken = watched;
    watched = new LongArrayList(0);
    return taken;
  }
}
