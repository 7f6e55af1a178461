package org.nearwatch.engine;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordBatch;

/** The exact test, and the only way into a result. It also counts the work. */
final class Judge {
  /** The post entered the result. */
  static final int TAKEN = 0;

  /** It is no nearer than the worst of a full result; nor is any later post from its place. */
  static final int TOO_FAR = 1;

  /** It is in the result already, is older than the subscription, or does not match. */
  static final int UNFIT = 2;

  /** The same, and the filters have refused so many that it is time for a {@link Picky} gate. */
  static final int UNFIT_AGAIN = 3;

  /** A record with none of these takes whatever has its list's word. */
  private static final int SPECIAL = Subscriptions.SPELLED | Subscriptions.FILTERED;

  final WatchedChanges changes = new WatchedChanges();
  final Usage usage = new Usage();
  final Reaches reaches = new Reaches(this);
  Trail.@Nullable Recorder trail;
  long candidates;
  long insertions;
  long removals;
  long filterTests;
  long gated;
  long sleeps;
  long wakes;

  /**
   * Offers a post to the subscription at {@code page[at]}. With {@link Subscriptions#EXISTING}, the
   * posts before the subscribe in its own tick are left to the fill, like all older ones.
   *
   * @param hasListWord whether the post has the very word of the list that led here
   */
  int offer(byte[] page, int at, RecordBatch batch, int post, boolean hasListWord) {
    candidates++;
    batch.noteTest(post);
    long key = key(page, at, batch.vectors(), post);
    if (Subscriptions.compareWorst(page, at, key, batch.position(post)) <= 0) {
      return TOO_FAR;
    }
    int verdict = test(page, at, batch, post, hasListWord);
    return verdict == TAKEN ? take(page, at, batch, post, key) : verdict;
  }

  /** The part of an offer that does not depend on the list. It gives {@link #TAKEN} for a match. */
  private int test(byte[] page, int at, RecordBatch batch, int post, boolean hasListWord) {
    if (batch.position(post) < Subscriptions.position(page, at)) {
      return UNFIT;
    }
    boolean special = Subscriptions.has(page, at, SPECIAL);
    boolean passes = special ? Filters.pass(page, at, batch, post, hasListWord) : hasListWord;
    if (special && Subscriptions.has(page, at, Subscriptions.FILTERED)) {
      filterTests++;
      if (Picky.score(page, at, passes)) {
        return UNFIT_AGAIN;
      }
    }
    return passes ? TAKEN : UNFIT;
  }

  /**
   * Inserts a match that lies within the reach, unless the list has it, or it is an older post that
   * was reworded.
   */
  private int take(byte[] page, int at, RecordBatch batch, int post, long key) {
    long position = batch.position(post);
    boolean isNew =
        Subscriptions.has(page, at, Subscriptions.SPARED)
            ? PostFacts.since(batch.array(post), batch.offset(post), position)
                    > Subscriptions.after(page, at)
                && reaches.insert(page, at, key, position, batch.shard(post), position)
            : insert(page, at, key, position);
    if (!isNew) {
      return UNFIT;
    }
    insertions++;
    batch.keep(post);
    return TAKEN;
  }

  private boolean insert(byte[] page, int at, long key, long position) {
    int k = Subscriptions.places(page, at);
    boolean pushesOut = trail != null && Subscriptions.filled(page, at) == k;
    long leaving = pushesOut ? Subscriptions.post(page, at, k - 1) : 0;
    if (Subscriptions.insert(page, at, key, position) < 0) {
      return false;
    }
    noteChange(page, at, leaving);
    return true;
  }

  /** Offers a post that the store has found to match, and whose unit vector has this index. */
  void offerFilled(byte[] page, int at, Fill.Post post, double[] vectors, int index) {
    candidates++;
    long key = key(page, at, vectors, index);
    if (post.position() > Subscriptions.after(page, at)
        && Subscriptions.compareWorst(page, at, key, post.position()) > 0
        && reaches.insert(
            page, at, key, post.position(), post.shard(), reaches.tickEnd | Spares.WAITED)) {
      insertions++;
    }
  }

  /** Tells watchers and the trail. {@code leaving} is as in {@link Trail#entries}. */
  void noteChange(byte[] page, int at, long leaving) {
    changes.note(page, at);
    if (trail != null) {
      trail.changed(page, at, leaving);
    }
  }

  static long key(byte[] page, int at, double[] vectors, int index) {
    return ResultSlots.key(
        Sphere.rank(
            Subscriptions.part(page, at, 0) - vectors[3 * index],
            Subscriptions.part(page, at, 1) - vectors[3 * index + 1],
            Subscriptions.part(page, at, 2) - vectors[3 * index + 2]));
  }
}
