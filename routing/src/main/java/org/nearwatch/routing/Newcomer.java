package org.nearwatch.routing;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;

/**
 * A new subscription whose radius the router works out for itself.
 *
 * <p>The k-th nearest of any set of true matches is at least as far as the k-th nearest of them
 * all. So the bound is safe as long as it counts only posts that come after the subscribe, really
 * mention a keyword, and are counted once. It need not see every match.
 */
final class Newcomer {
  final long position;
  final double x;
  final double y;
  final double z;

  private final double[] nearest;
  private double bound = Double.POSITIVE_INFINITY;
  private long countedThrough;

  Newcomer(RecordBatch batch, int subscribe) {
    position = batch.position(subscribe);
    countedThrough = position;
    double[] vectors = batch.vector(subscribe);
    x = vectors[3 * subscribe];
    y = vectors[3 * subscribe + 1];
    z = vectors[3 * subscribe + 2];
    nearest = new double[Records.k(batch.array(subscribe), batch.offset(subscribe))];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
  }

  /** No post of a higher rank can enter the result. */
  double bound() {
    return bound;
  }

  /** Whether a post could enter the result through this keyword. If so, it is counted. */
  boolean offer(RecordBatch batch, int post, byte[] keyword) {
    double[] at = batch.vector(post);
    double rank = Sphere.rank(at[3 * post] - x, at[3 * post + 1] - y, at[3 * post + 2] - z);
    if (rank > bound || batch.position(post) <= countedThrough) {
      return false;
    }
    byte[] data = batch.array(post);
    int from = Records.wordsFrom(data, batch.offset(post));
    int to = Records.wordsTo(data, batch.offset(post));
    if (!Terms.mentions(data, from, to, keyword, 0, keyword.length)) {
      return false;
    }
    countedThrough = batch.position(post);
    count(rank);
    return true;
  }

  private void count(double rank) {
    int last = nearest.length - 1;
    if (rank < nearest[last]) {
      int slot = last;
      for (; slot > 0 && nearest[slot - 1] > rank; slot--) {
        nearest[slot] = nearest[slot - 1];
      }
      nearest[slot] = rank;
      // Rounded outward, so that ties are always left to the matcher.
      bound = Math.nextUp((float) nearest[last]);
    }
  }
}
