package org.nearwatch.core.cluster;

import java.util.Comparator;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What a store node says of its copy of a shard.
 *
 * @param since the position of the plan record by which it holds the copy, so that a word from an
 *     earlier spell as a holder is not taken for this one; 0 if the copy is only a spare
 * @param live it is of the log's history, has caught up, and answers
 * @param position how far it has followed the feed
 * @param durablePosition how far it has a sound checkpoint; 0 if it has none
 * @param claim what it has to offer while the shard is not settled
 */
public record ShardState(
    int shard, long since, boolean live, long position, long durablePosition, Claim claim) {
  /**
   * What a node has brought across the feed's last leap, and has on its disk.
   *
   * @param asOf the position of the plan that it goes by; 0 if it cannot say yet
   * @param trail equal for copies that have seen the same lost writes; 0 if it has none that can go
   *     on
   * @param sound others can fetch it
   * @param chosen it descends from the plan's last choice
   * @param lostWrites how many records it has seen that the feed has lost
   */
  public record Claim(long asOf, long trail, boolean sound, boolean chosen, long lostWrites) {
    public static final Claim UNKNOWN = unusable(0, 0);

    /** The best is the greatest. */
    public static final Comparator<Claim> ORDER =
        Comparator.comparing(Claim::chosen)
            .thenComparingLong(Claim::lostWrites)
            .thenComparing(Claim::sound)
            .thenComparingLong(Claim::trail);

    /** It has no copy, or one that has seen so many lost records and cannot be chosen. */
    public static Claim unusable(long asOf, long lostWrites) {
      return new Claim(asOf, 0, false, false, lostWrites);
    }

    private void write(WireWriter out) {
      out.varint(asOf);
      if (asOf > 0) {
        out.i64(trail).bool(sound).bool(chosen).varint(lostWrites);
      }
    }

    private static Claim read(WireReader in) {
      long asOf = in.varlong();
      return asOf == 0 ? UNKNOWN : new Claim(asOf, in.i64(), in.bool(), in.bool(), in.varlong());
    }
  }

  /** Of a settled shard. */
  public ShardState(int shard, long since, boolean live, long position, long durablePosition) {
    this(shard, since, live, position, durablePosition, Claim.UNKNOWN);
  }

  void write(WireWriter out) {
    out.varint(shard).varint(since).bool(live).varint(position).varint(durablePosition);
    claim.write(out);
  }

  static ShardState read(WireReader in) {
    return new ShardState(
        in.varint(), in.varlong(), in.bool(), in.varlong(), in.varlong(), Claim.read(in));
  }
}
