package org.nearwatch.bench.check;

/** The coming or going of a post, and when that was due. */
record Change(long position, Cause cause, int dueMillis, boolean leavesInHeap) {
  /** The departure of a post that stays to the end of the run. */
  static final Change NEVER = new Change(Long.MAX_VALUE, Cause.EXPIRY, Integer.MAX_VALUE, false);

  enum Cause {
    POST,
    EDIT,
    WITHDRAWAL,
    EXPIRY,
    FLOOD
  }

  Change at(long other) {
    return new Change(other, cause, dueMillis, leavesInHeap);
  }

  Change orEarlier(Change other) {
    return other.position < position ? other : this;
  }
}
