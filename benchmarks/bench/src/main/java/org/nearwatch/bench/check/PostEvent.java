package org.nearwatch.bench.check;

/** The coming or going of a post, and when that was due. */
record PostEvent(long position, Cause cause, int dueMillis, boolean leavesInHeap) {
  /** The departure of a post that stays to the end of the run. */
  static final PostEvent NEVER =
      new PostEvent(Long.MAX_VALUE, Cause.EXPIRY, Integer.MAX_VALUE, false);

  enum Cause {
    POST,
    EDIT,
    WITHDRAWAL,
    EXPIRY,
    FLOOD
  }

  PostEvent at(long other) {
    return new PostEvent(other, cause, dueMillis, leavesInHeap);
  }

  PostEvent orEarlier(PostEvent other) {
    return other.position < position ? other : this;
  }
}
