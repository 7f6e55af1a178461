package org.nearwatch.core.plan;

import java.util.Arrays;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A rule that sends each subscription to the low or the high side, by its key alone. */
public sealed interface Split {
  boolean isHigh(SubscriptionKey key);

  /** By area: at or north of a latitude is high. */
  record Latitude(int fromE7) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return key.latE7() >= fromE7;
    }
  }

  /** By area: at or east of a longitude is high. */
  record Longitude(int fromE7) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return key.lonE7() >= fromE7;
    }
  }

  /**
   * By keyword: the anchors in two sorted lists have their sides, and of all others a share of
   * {@code restHigh} in 256, picked by hash, is high.
   */
  record Keyword(int[] low, int[] high, int restHigh, int salt) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return Arrays.binarySearch(high, key.anchor()) >= 0
          || (Arrays.binarySearch(low, key.anchor()) < 0 && dice(key.anchor(), salt) < restHigh);
    }

    /** By content, since every node must find the same trees equal, however it came by them. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Keyword that
          && Arrays.equals(low, that.low)
          && Arrays.equals(high, that.high)
          && restHigh == that.restHigh
          && salt == that.salt;
    }

    @Override
    public int hashCode() {
      return salt;
    }
  }

  /** By a hash of the position, for subscriptions that nothing else separates. */
  record Hash(int salt) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return dice(key.position(), salt) < 128;
    }
  }

  /**
   * Like {@link Hash}, for a group that stands as deep as other splits may. Its sides grow alike,
   * whatever order subscriptions come in, so it adds few levels.
   */
  record Overflow(int salt) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return dice(key.position(), salt) < 128;
    }
  }

  /** By when it was made: at or after a position is high. */
  record Since(long position) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return key.position() >= position;
    }
  }

  /** By lane, in the {@link Annex}: this one and the later ones are high. */
  record Lane(int from) implements Split {
    @Override
    public boolean isHigh(SubscriptionKey key) {
      return key.lane() >= from;
    }
  }

  private static int dice(long value, int salt) {
    return (int) (Terms.mix(Terms.mix(salt) + value) >>> 56);
  }

  default void write(WireWriter out) {
    switch (this) {
      case Latitude(int fromE7) -> out.u8(0).i32(fromE7);
      case Longitude(int fromE7) -> out.u8(1).i32(fromE7);
      case Keyword(int[] low, int[] high, int restHigh, int salt) ->
          out.u8(2).ints(low, low.length).ints(high, high.length).u16(restHigh).i32(salt);
      case Hash(int salt) -> out.u8(3).i32(salt);
      case Since(long position) -> out.u8(4).varint(position);
      case Lane(int from) -> out.u8(5).varint(from);
      case Overflow(int salt) -> out.u8(6).i32(salt);
    }
  }

  static Split read(WireReader in) {
    return switch (in.u8()) {
      case 0 -> new Latitude(in.i32());
      case 1 -> new Longitude(in.i32());
      case 2 -> new Keyword(in.ints(), in.ints(), in.u16(), in.i32());
      case 3 -> new Hash(in.i32());
      case 4 -> new Since(in.varlong());
      case 5 -> new Lane(in.varint());
      case 6 -> new Overflow(in.i32());
      default -> throw new MalformedException("unknown kind of split");
    };
  }
}
