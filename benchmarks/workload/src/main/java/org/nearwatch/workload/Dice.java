package org.nearwatch.workload;

/**
 * The random numbers of one item: SplitMix64 (Steele, Lea and Flood, 2014), started from a hash of
 * the seed and the item's number. It is spelled out because a run must be reproducible on any JDK.
 */
final class Dice {
  /** Keeps the items of different kinds independent when their numbers are equal. */
  enum Purpose {
    CITY(1),
    POST(2),
    SUBSCRIPTION(3),
    HOTSPOT(4),
    CROWD(5),
    DIALECT(6),
    DATA(7),
    PHRASE(8),
    DEALER(9),
    ATTRIBUTES(10),
    FILTER(11),
    SAVED_SEARCH(12),
    CATEGORY(13);

    private final int salt;

    Purpose(int salt) {
      this.salt = salt;
    }
  }

  static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private long state;

  Dice(long seed, Purpose purpose, long number) {
    state = mix(mix(seed * GOLDEN_GAMMA + purpose.salt) + number);
  }

  long bits() {
    state += GOLDEN_GAMMA;
    return mix(state);
  }

  /** Returns a number in [0, 1). */
  double unit() {
    return (bits() >>> 11) * 0x1.0p-53;
  }

  int below(int bound) {
    return (int) Math.unsignedMultiplyHigh(bits(), bound);
  }

  int between(int least, int most) {
    return least + below(most - least + 1);
  }

  boolean chance(double share) {
    return share > 0 && unit() < share;
  }

  private static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
