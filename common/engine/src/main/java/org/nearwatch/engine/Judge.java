package org.nearwatch.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Terms;

/** The exact test, and the only way into a result. It also counts the work. */
final class Judge {
  /** The post entered the result. */
  static final int TAKEN = 0;

  /** It is no nearer than the worst of a full result; nor is any later post from its place. */
  static final int TOO_FAR = 1;

  /** It is in the result already, is older than the subscription, or mentions no keyword. */
  static final int UNFIT = 2;

  final Changes changes = new Changes();
  Trail.@Nullable Recorder trail;
  long candidates;
  long insertions;

  /**
   * Offers a post to the subscription at {@code page[at]}.
   *
   * @param hasListWord whether the post has the very word of the list that led here
   */
  int offer(byte[] page, int at, RecordBatch batch, int post, boolean hasListWord) {
    candidates++;
    double[] vector = batch.vectors();
    double rank =
        Sphere.rank(
            Subscriptions.part(page, at, 0) - vector[3 * post],
            Subscriptions.part(page, at, 1) - vector[3 * post + 1],
            Subscriptions.part(page, at, 2) - vector[3 * post + 2]);
    long position = batch.position(post);
    long key = Results.key(rank);
    int results = at + Subscriptions.RESULTS;
    int k = Subscriptions.k(page, at);
    if (Results.compare(page, results, k, Subscriptions.worstMark(page, at), key, position) <= 0) {
      return TOO_FAR;
    }
    boolean spelled = Subscriptions.has(page, at, Subscriptions.SPELLED);
    if (position < Subscriptions.position(page, at)
        || !(spelled ? mentions(batch, post, page, at) : hasListWord)) {
      return UNFIT;
    }
    int filled = Subscriptions.filled(page, at);
    long leaving = trail != null && filled == k ? Subscriptions.post(page, at, k - 1) : 0;
    if (!Results.insert(page, results, k, key, position)) {
      return UNFIT;
    }
    Subscriptions.setFilled(page, at, Math.min(k, filled + 1));
    insertions++;
    batch.keep(post);
    changes.note(page, at);
    if (trail != null) {
      trail.changed(page, at, leaving);
    }
    return TAKEN;
  }

  /** A subscription that shares a term with another keyword is held to its own bytes. */
  private static boolean mentions(RecordBatch batch, int post, byte[] page, int at) {
    byte[] data = batch.array(post);
    int start = Subscriptions.keywordsFrom(page, at);
    int last = start + Subscriptions.keywordsLength(page, at);
    for (int end; start < last; start = end + 1) {
      end = Terms.fieldEnd(page, start, last);
      int term = Terms.of(page, start, end);
      for (int t = batch.firstTerm(post); t < batch.firstTerm(post + 1); t++) {
        if (batch.term(t) == term
            && Arrays.equals(data, batch.termFrom(t), batch.termTo(t), page, start, end)) {
          return true;
        }
      }
    }
    return false;
  }
}
