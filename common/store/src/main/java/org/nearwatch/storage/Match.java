package org.nearwatch.storage;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A live post that answers a {@link Question}. Matches are ordered by rank, and then by position.
 *
 * @param rank by {@code Sphere.rank}, from the question's pin
 */
public record Match(double rank, long position, int latE7, int lonE7, int shard)
    implements Comparable<Match> {
  @Override
  public int compareTo(Match other) {
    return rank != other.rank
        ? Double.compare(rank, other.rank)
        : Long.compare(position, other.position);
  }

  public void write(WireWriter out) {
    out.f64(rank).varint(position).i32(latE7).i32(lonE7);
  }

  static Match read(int shard, WireReader in) {
    return new Match(in.f64(), in.varlong(), in.i32(), in.i32(), shard);
  }
}
