package org.nearwatch.delivery;

import org.jspecify.annotations.Nullable;

/**
 * One state of a watched subscription. It is exact as of {@link #at}, and the state before it was
 * exact as of {@link #from}. Of the positions strictly between, nothing is known.
 */
final class Version {
  private static final long[] NO_ORDER = {};
  private static final @Nullable Post[] NO_POSTS = {};

  final Watch watch;
  final long at;
  final long tick;
  final long[] order;
  final EventSink.@Nullable Ending ending;
  long from;

  /** The position that its event names: {@link #at}, or a later one at which it is still exact. */
  long shownAt;

  /** The bodies that are still needed, by rank. Empty once none is. */
  @Nullable Post[] posts;

  int bytes;
  @Nullable Version next;

  Version(Watch watch, long from, Step step, long[] order, @Nullable Post[] posts, int bytes) {
    this.watch = watch;
    this.from = from;
    this.at = step.position();
    this.tick = step.tick();
    this.order = order;
    this.posts = posts;
    this.bytes = bytes;
    this.ending = null;
  }

  Version(Watch watch, long from, Step step, EventSink.Ending ending) {
    this.watch = watch;
    this.from = from;
    this.at = step.position();
    this.tick = step.tick();
    this.order = NO_ORDER;
    this.posts = NO_POSTS;
    this.ending = ending;
  }

  void dropPosts() {
    posts = NO_POSTS;
    bytes = 0;
  }
}
