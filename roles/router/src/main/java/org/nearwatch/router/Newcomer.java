package org.nearwatch.router;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;

/**
 * A young subscription, and how near its k nearest matches are among the posts that this router has
 * routed. Its result is among all posts, so it reaches no further.
 */
final class Newcomer {
  final long position;

  /** The number of the tick that made it. */
  final long tick;

  private final byte[] keywords;
  private final double[] pin = new double[3];
  private final int k;

  /** For each of {@link Screens#turns}: k ranks, of which the least is first. */
  private final double[] nearest;

  private long countedThrough;

  /** From a subscribe whose words are all keywords. */
  Newcomer(long position, long tick, byte[] data, int at, int turns) {
    this.position = position;
    this.tick = tick;
    keywords = Arrays.copyOfRange(data, Records.wordsFrom(data, at), Records.wordsTo(data, at));
    Sphere.unitVector(Records.latE7(data, at), Records.lonE7(data, at), pin, 0);
    k = Records.k(data, at);
    nearest = new double[k * turns];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
    countedThrough = position;
  }

  /** As the engine works it out, to the bit. */
  double rank(double[] vectors, int at) {
    return Sphere.rank(pin[0] - vectors[at], pin[1] - vectors[at + 1], pin[2] - vectors[at + 2]);
  }

  /** Whether a post may be in the result. A tie may. */
  boolean mayTake(long post, double rank, int turn) {
    return post > position && rank <= nearest[k * turn + k - 1];
  }

  /** Counts a post, if this term of it is a keyword. Posts must come in the order of the feed. */
  void count(RecordBatch batch, int post, int term, double rank, int turn) {
    int place = k * turn + k - 1;
    if (rank < nearest[place] && batch.position(post) > countedThrough && has(batch, post, term)) {
      countedThrough = batch.position(post);
      for (; place > k * turn && nearest[place - 1] > rank; place--) {
        nearest[place] = nearest[place - 1];
      }
      nearest[place] = rank;
    }
  }

  /** Different words may share a term, so it goes by their bytes. */
  private boolean has(RecordBatch batch, int post, int term) {
    for (int from = 0, to; from < keywords.length; from = to + 1) {
      to = Terms.fieldEnd(keywords, from, keywords.length);
      if (batch.spells(post, term, keywords, from, to)) {
        return true;
      }
    }
    return false;
  }
}
