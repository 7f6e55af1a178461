package org.nearwatch.delivery.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Edition;
import org.nearwatch.delivery.EventSink.Ending;
import org.nearwatch.delivery.SharedPost;

/** A version that has its result's whole order, or that is the subscription's end. */
final class Whole extends Version {
  static final long[] NO_POSTS = {};

  /** The positions of the result's posts, nearest first. */
  final long[] order;

  /** The bodies that the reader will need, by rank. */
  final @Nullable SharedPost[] posts;

  final @Nullable Ending ending;

  /** Posts can leave it and come back, so their positions do not say which of them are news. */
  final boolean isDated;

  /** Null unless its subscription has been revised. */
  @Nullable Edition edition;

  private Whole(
      long[] order,
      @Nullable SharedPost[] posts,
      @Nullable Ending ending,
      long tick,
      long from,
      boolean isDated) {
    super(tick, from);
    this.order = order;
    this.posts = posts;
    this.ending = ending;
    this.isDated = isDated;
  }

  /** A result that only ever gains posts, and so last changed at its newest. */
  static Whole result(long tick, long[] order, @Nullable SharedPost[] posts) {
    long from = 0;
    for (long post : order) {
      from = Math.max(from, post);
    }
    return new Whole(order, posts, null, tick, from, /* isDated= */ false);
  }

  static Whole dated(long tick, long changedAt, long[] order, @Nullable SharedPost[] posts) {
    return new Whole(order, posts, null, tick, changedAt, /* isDated= */ true);
  }

  static Whole empty(long since, long tick) {
    return new Whole(NO_POSTS, new SharedPost[0], null, tick, since, /* isDated= */ false);
  }

  static Whole end(Ending ending, long tick, long position) {
    return new Whole(NO_POSTS, new SharedPost[0], ending, tick, position, /* isDated= */ false);
  }

  @Override
  long touch() {
    return from + before + posts.length + (order.length == 0 ? 0 : order[order.length / 2]);
  }

  /**
   * Takes the bodies that it lacks from the version before it, and says whether each of its posts
   * now has one or is the reader's already.
   *
   * @param known the reader has the bodies of the result as of this position; 0 if it needs all
   */
  boolean inherit(@Nullable Whole base, long known) {
    int old = 0;
    for (int rank = 0; rank < order.length; rank++) {
      // A post that came back is news however old it is, and then the base has its body.
      if (posts[rank] == null && (order[rank] > known || isDated) && base != null) {
        while (old < base.order.length && base.order[old] != order[rank]) {
          old++;
        }
        if (old == base.order.length) {
          return false;
        }
        posts[rank] = base.posts[old];
      }
      SharedPost post = posts[rank];
      if (post == null && order[rank] > known) {
        return false;
      }
      bytes += post == null ? 0 : post.record().length;
    }
    return true;
  }

  /**
   * Drops the bodies that the reader holds, by the word of the unsent version before it. A sleep
   * between the two dates every match anew.
   */
  void omitHeld(Whole unsent) {
    if (!isDated || !Objects.equals(edition, unsent.edition)) {
      return;
    }
    for (int old = 0; old < unsent.order.length; old++) {
      for (int rank = 0; unsent.posts[old] == null && rank < order.length; rank++) {
        if (order[rank] == unsent.order[old]) {
          posts[rank] = null;
        }
      }
    }
  }

  /** Adds the bodies that it has of its posts after a position, nearest first. */
  void addPostsAfter(long position, List<SharedPost> to) {
    for (int rank = 0; rank < order.length; rank++) {
      SharedPost post = posts[rank];
      if (post != null && order[rank] > position) {
        to.add(post);
      }
    }
  }

  /**
   * Adds the bodies that an earlier result lacked, nearest first. The posts of both are in the same
   * order in both.
   *
   * @param resends also those that lie past the first of its posts that is gone
   */
  void addPostsSince(long[] earlier, boolean resends, List<SharedPost> to) {
    int next = 0;
    for (int rank = 0; rank < order.length; rank++) {
      int found = next;
      while (found < earlier.length && earlier[found] != order[rank]) {
        found++;
      }
      if (found < earlier.length && (found == next || !resends)) {
        next = found + 1;
      } else {
        to.add(Objects.requireNonNull(posts[rank], "the body of a match that is news"));
      }
    }
  }
}
