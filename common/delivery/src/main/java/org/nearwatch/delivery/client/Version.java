package org.nearwatch.delivery.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.delivery.EventSink.Ending;
import org.nearwatch.delivery.Post;

/** One state of a watched subscription: a result, or its end. */
final class Version {
  private static final long[] NO_POSTS = {};

  /** The positions of the result's posts, nearest first. */
  final long[] order;

  /** The bodies that the reader will need, by rank. */
  final @Nullable Post[] posts;

  final @Nullable Ending ending;

  /** The tick at whose end a copy saw it. */
  final long tick;

  /** It is exact from this position on: that of its newest post, since no post ever returns. */
  final long from;

  /** The version before it was exact through this position. Between the two nothing is known. */
  long before;

  /** While it waits beyond a cut: that cut's tick, and the watch's version beyond a further one. */
  long cutTick;

  @Nullable Version next;

  /** The length of its bodies. */
  int bytes;

  private Version(
      long[] order, @Nullable Post[] posts, @Nullable Ending ending, long tick, long from) {
    this.order = order;
    this.posts = posts;
    this.ending = ending;
    this.tick = tick;
    this.from = from;
  }

  static Version result(long tick, long[] order, @Nullable Post[] posts) {
    long from = 0;
    for (long post : order) {
      from = Math.max(from, post);
    }
    return new Version(order, posts, null, tick, from);
  }

  static Version empty(long since, long tick) {
    return new Version(NO_POSTS, new Post[0], null, tick, since);
  }

  static Version end(Ending ending, long tick, long position) {
    return new Version(NO_POSTS, new Post[0], ending, tick, position);
  }

  /**
   * Takes from the version before it the bodies that it lacks of the posts after a position, and
   * says whether that had them all.
   */
  boolean inherit(@Nullable Version base, long after) {
    int old = 0;
    for (int rank = 0; rank < order.length; rank++) {
      Post post = posts[rank];
      if (post == null && order[rank] > after) {
        while (base != null && old < base.order.length && base.order[old] != order[rank]) {
          old++;
        }
        post = base == null || old == base.order.length ? null : base.posts[old];
        if (post == null) {
          return false;
        }
        posts[rank] = post;
      }
      bytes += post == null ? 0 : post.record().length;
    }
    return true;
  }

  /** Adds the bodies of its posts after a position, nearest first. */
  void addPostsAfter(long position, List<Post> to) {
    for (int rank = 0; rank < order.length; rank++) {
      Post post = posts[rank];
      if (post != null && order[rank] > position) {
        to.add(post);
      }
    }
  }
}
