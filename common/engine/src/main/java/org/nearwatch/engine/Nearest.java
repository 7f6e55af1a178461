package org.nearwatch.engine;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;

/**
 * One word's posts in a batch, sorted by distance from a pivot, for a crowd to {@link Pull} from.
 *
 * <p>By the triangle inequality a post is at least its distance from the pivot, less the
 * subscription's own, away from that subscription. So the subscription can stop at the first post
 * for which this exceeds its radius. That holds for any pivot; a near one makes it stop after about
 * k posts. Subscriptions come in curve order, and the pivot moves to the current one when futile
 * offers have cost as much as sorting again does.
 */
final class Nearest {
  /** Covers the rounding of the three distances, each good to 1e-15. */
  private static final double MARGIN = 1e-12;

  /** Sorting costs as much as this many futile offers for each post. */
  private static final int SORT_COST = 8;

  private final RecordBatch batch;
  private final List<Pull.Probe> probes;
  private final Scan scan;
  private final Candidates candidates;
  private final Gates gates = Queues.ofThisThread().gates;
  private final int count;
  private final int term;

  /** The posts as the smallest of {@link Balls}, in columns. */
  private final int[] balls;

  private final double[] pivot = new double[3];
  private long futile = Long.MAX_VALUE;

  // In sorted order.
  private final int[] posts;
  private final boolean[] hasListWord;
  private final float[] leastDistance;
  private final int[] nextPlace;

  /** The probes are in position order. */
  Nearest(RecordBatch batch, List<Pull.Probe> probes, Scan scan, Candidates candidates) {
    this.batch = batch;
    this.probes = probes;
    this.scan = scan;
    this.candidates = candidates;
    count = probes.size();
    term = batch.term(probes.getFirst().word());
    posts = new int[count];
    hasListWord = new boolean[count];
    leastDistance = new float[count];
    nextPlace = new int[count];
    balls = new int[3 * count + Slab.OVERRUN];
    for (int i = 0; i < count; i++) {
      int post = probes.get(i).post();
      for (int axis = 0; axis < 3; axis++) {
        int value = Balls.coordinate(batch.vectors()[3 * post + axis]);
        balls[axis * count + i] = axis == 2 ? Balls.withCode(value, 0) : value;
      }
    }
  }

  /** Whether some post may lie inside this ball. */
  boolean anyInside(Ball ball) {
    for (int first = 0; first < count; first += Scan.WIDTH) {
      int width = Math.min(Scan.WIDTH, count - first);
      if (scan.touching(balls, first, count, width, ball.x(), ball.y(), ball.z(), ball.radius())
          != 0) {
        return true;
      }
    }
    return false;
  }

  /** Offers the subscription every post that could stay in its result. */
  void offerTo(byte[] page, int record) {
    int at = Arena.at(record);
    long gate = Picky.gate(page, at);
    double x = Subscriptions.part(page, at, 0);
    double y = Subscriptions.part(page, at, 1);
    double z = Subscriptions.part(page, at, 2);
    if (futile > (long) SORT_COST * count) {
      sortFrom(x, y, z);
    }
    double offset = distanceFromPivot(x, y, z) + MARGIN;
    double limit = Math.sqrt(Subscriptions.roughBound(page, at)) + offset;
    for (int i = 0; i < count && leastDistance[i] <= limit; ) {
      int verdict =
          gate == Gates.NONE || gates.admits(batch, posts[i], gate)
              ? candidates.offer(page, record, posts[i], term, hasListWord[i])
              : Judge.UNFIT;
      if (verdict == Judge.TOO_FAR) {
        futile++;
        i = nextPlace[i];
      } else {
        limit = Math.sqrt(Subscriptions.roughBound(page, at)) + offset;
        i++;
      }
    }
  }

  private void sortFrom(double x, double y, double z) {
    pivot[0] = x;
    pivot[1] = y;
    pivot[2] = z;
    futile = 0;
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      int post = probes.get(i).post();
      double[] vector = batch.vectors();
      double distance =
          distanceFromPivot(vector[3 * post], vector[3 * post + 1], vector[3 * post + 2]);
      float least = Math.max(0, Math.nextDown((float) distance));
      keys[i] = (long) Float.floatToRawIntBits(least) << 32 | i;
    }
    Arrays.sort(keys);
    for (int i = count - 1; i >= 0; i--) {
      Pull.Probe probe = probes.get((int) keys[i]);
      posts[i] = probe.post();
      hasListWord[i] = probe.hasListWord();
      leastDistance[i] = Float.intBitsToFloat((int) (keys[i] >>> 32));
      nextPlace[i] = i + 1 < count && samePlace(posts[i], posts[i + 1]) ? nextPlace[i + 1] : i + 1;
    }
  }

  private boolean samePlace(int post, int other) {
    return batch.latE7(post) == batch.latE7(other) && batch.lonE7(post) == batch.lonE7(other);
  }

  private double distanceFromPivot(double x, double y, double z) {
    return Math.sqrt(Sphere.rank(x - pivot[0], y - pivot[1], z - pivot[2]));
  }
}
