package org.nearwatch.delivery.client;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.delivery.SharedPost;

/**
 * A version that is given by what it inserts into the one before it, whose last posts may fall out.
 * Where posts never leave, that is every change, and most insert one post.
 */
final class Gain extends Version {
  private final int size;

  /** A bit for each rank that has a new post. */
  private int ranks;

  /** Those posts, nearest first. */
  private SharedPost[] posts;

  Gain(long tick, int size, int ranks, SharedPost[] posts) {
    super(tick, newestOf(posts));
    this.size = size;
    this.ranks = ranks;
    this.posts = posts;
    for (SharedPost post : posts) {
      bytes += post.record().length;
    }
  }

  private static long newestOf(SharedPost[] posts) {
    long newest = 0;
    for (SharedPost post : posts) {
      newest = Math.max(newest, post.position());
    }
    return newest;
  }

  @Override
  long touch() {
    return from + posts.length;
  }

  /** Takes over the insertions of the version before it, which will not be sent. */
  void absorb(Gain earlier) {
    // The earlier result's posts fill the other ranks, in order.
    int carried = Integer.expand(earlier.ranks, ~ranks) & ((1 << size) - 1);
    ranks |= carried;
    SharedPost[] all = new SharedPost[Integer.bitCount(ranks)];
    int own = 0;
    for (int left = ranks, i = 0; left != 0; left &= left - 1, i++) {
      boolean isCarried = (Integer.lowestOneBit(left) & carried) != 0;
      all[i] = isCarried ? earlier.posts[i - own] : posts[own++];
      bytes += isCarried ? all[i].record().length : 0;
    }
    posts = all;
  }

  void addPosts(List<SharedPost> to) {
    for (SharedPost post : posts) {
      to.add(post);
    }
  }

  /** Gives its order, in the array of the one before it if that is as long. */
  long[] applyTo(long[] earlier) {
    long[] order = earlier.length == size ? earlier : Arrays.copyOf(earlier, size);
    for (int rank = size - 1, nearer = posts.length; nearer > 0; rank--) {
      order[rank] = isNew(rank) ? posts[--nearer].position() : order[rank - nearer];
    }
    return order;
  }

  /** The same version with its order, given the one before it. It has yet to inherit bodies. */
  Whole whole(long[] earlier) {
    @Nullable SharedPost[] byRank = new SharedPost[size];
    for (int rank = 0, i = 0; rank < size; rank++) {
      byRank[rank] = isNew(rank) ? posts[i++] : null;
    }
    return Whole.result(tick, applyTo(earlier.clone()), byRank);
  }

  /** Gives its order with 0 for all posts but the new, in the array of its size. */
  long[] newRanks(long[][] bySize) {
    long[] order = bySize[size];
    Arrays.fill(order, 0);
    for (int left = ranks, i = 0; left != 0; left &= left - 1, i++) {
      order[Integer.numberOfTrailingZeros(left)] = posts[i].position();
    }
    return order;
  }

  /** Gives its bodies to a later version, as far as that still has their posts. */
  void lendTo(Whole later) {
    for (SharedPost post : posts) {
      for (int rank = 0; rank < later.order.length; rank++) {
        if (later.order[rank] == post.position()) {
          later.posts[rank] = post;
        }
      }
    }
  }

  private boolean isNew(int rank) {
    return (ranks & (1 << rank)) != 0;
  }
}
