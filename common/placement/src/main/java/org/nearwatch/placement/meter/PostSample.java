package org.nearwatch.placement.meter;

import java.util.ArrayDeque;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Picks;

/**
 * A few hundred of the posts that a group was sent in the last seconds, each with its place and the
 * words and phrases for which it was sent. Every post that could change one of the group's results
 * was sent to it, so this is all that the chance of such a change depends on.
 */
final class PostSample {
  /** Every group has a sample, so it is small. A split needs only rough shares. */
  private static final int CAPACITY = 512;

  /**
   * More than a post of 2,000 characters has, and it bounds a sample to half a MiB. A longer post
   * is thinned evenly, since its phrases come last.
   */
  private static final int MAX_TERMS = 256;

  /** A small group keeps fewer long posts, so that its sample stays small beside its engine. */
  private static final int TERMS_A_SUBSCRIPTION = 2;

  /** Eight for each post of a full sample. */
  private static final int LEAST_TERMS = 4096;

  /** Short, so that a split is priced for the hotspot as it is now. */
  private static final double SPAN_SECONDS = 3;

  /** A sampled post. */
  record Post(int latE7, int lonE7, int[] terms) {}

  private final ArrayDeque<Post> posts = new ArrayDeque<>();
  private int heldTerms;
  private int stride = 1;
  private int skipped;

  /** Thins the sampling so that the sample spans a few seconds at this rate. */
  void expect(double postsASecond) {
    stride = (int) Math.clamp(postsASecond * SPAN_SECONDS / CAPACITY, 1, 1 << 20);
  }

  /** Takes every so many of the picked posts, and does not look at the others. */
  void offer(RecordBatch batch, Picks picks, int subscriptions) {
    long mostTerms = Math.max(LEAST_TERMS, (long) TERMS_A_SUBSCRIPTION * subscriptions);
    int i = Math.max(0, stride - 1 - skipped);
    skipped += picks.postCount();
    for (; i < picks.postCount(); i += stride) {
      take(batch, picks.post(i), picks, picks.firstTerm(i), picks.firstTerm(i + 1));
      skipped = picks.postCount() - 1 - i;
      while (posts.size() > CAPACITY || heldTerms > mostTerms) {
        heldTerms -= posts.removeFirst().terms().length;
      }
    }
  }

  private void take(RecordBatch batch, int post, Picks picks, int from, int to) {
    int[] terms = new int[Math.min(MAX_TERMS, to - from)];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = batch.term(picks.term(from + (int) ((long) i * (to - from) / terms.length)));
    }
    posts.add(new Post(batch.latE7(post), batch.lonE7(post), terms));
    heldTerms += terms.length;
  }

  List<Post> posts() {
    return List.copyOf(posts);
  }
}
