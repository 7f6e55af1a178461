package org.nearwatch.core.record;

import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A bound in the order of a subscription's matches, which is by {@link Sphere#rank} and then by
 * position. It includes its edge.
 */
public record Reach(double rank, long position) implements Comparable<Reach> {
  /** Later than any post. */
  public static final long LAST_POSITION = (1L << 53) - 1;

  public static final Reach EVERYWHERE = through(Double.POSITIVE_INFINITY);

  /** Includes every post at this rank. */
  public static Reach through(double rank) {
    return new Reach(rank, LAST_POSITION);
  }

  public boolean includes(double postRank, long postPosition) {
    return postRank < rank || (postRank == rank && postPosition <= position);
  }

  @Override
  public int compareTo(Reach other) {
    return rank != other.rank
        ? Double.compare(rank, other.rank)
        : Long.compare(position, other.position);
  }

  public void write(WireWriter out) {
    out.f64(rank).varint(position);
  }

  public static Reach read(WireReader in) {
    return new Reach(readRank(in), readPosition(in));
  }

  static double readRank(WireReader in) {
    double rank = in.f64();
    if (Double.isNaN(rank) || Double.compare(rank, 0) < 0) {
      throw new MalformedException(rank + " is no rank");
    }
    return rank;
  }

  static long readPosition(WireReader in) {
    return checkPosition(in.varlong());
  }

  static long checkPosition(long position) {
    if (position < 0 || position > LAST_POSITION) {
      throw new MalformedException(position + " is no position");
    }
    return position;
  }
}
