package org.nearwatch.engine;

import java.util.Arrays;

/**
 * For some busy terms, a cuboid round all the balls of their lists. It is a cache: a term that it
 * lacks may be wanted anywhere.
 *
 * <pre>
 * entry: | the term's high half | least x | y | z |    | its low half | greatest x | y | z |
 * </pre>
 *
 * <p>Each coordinate has 15 bits, about 400 m to the step, under a bit that takes the borrow. So
 * one subtraction compares all three.
 */
final class Vicinities {
  private static final long BORROWS = 0x8000_8000_8000L;
  private static final int TERM_SHIFT = 48;
  private static final int STEP_BITS = 16;
  private static final int LAST_STEP = (1 << 15) - 1;

  /** The longs in a cache line. */
  private static final int LINE = 8;

  /** Rarer words than so many make few probes. */
  private static final int MOST_TERMS = 4096;

  private final TermIndex index;
  private final int[] least = new int[3];
  private final int[] greatest = new int[3];

  /** Zeros are the vicinity of no place on the globe, so the term 0 must never seem to be here. */
  private long[] entries = {-1, -1, 0, 0};

  @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
  private long warmed;

  Vicinities(TermIndex index) {
    this.index = index;
  }

  /** A point of the {@link Balls}, as {@link #mayHold} takes it. */
  static long point(int x, int y, int z) {
    return pack(step(x), step(y), step(z));
  }

  /** Pulls it all into the cache, if so many look-ups would miss on most of it. */
  void warm(int lookUps) {
    long sum = 0;
    for (int at = 0; lookUps * LINE > entries.length && at < entries.length; at += LINE) {
      sum += entries[at];
    }
    warmed = sum;
  }

  /** 1 or 0. That cannot be foreseen, so it takes no branch. */
  int mayHold(int term, long point) {
    int at = entry(term);
    long low = entries[at];
    long high = entries[at + 1];
    long other = (((low >>> TERM_SHIFT) << 16) | (high >>> TERM_SHIFT)) ^ (term & 0xffffffffL);
    long outside = ~(((point | BORROWS) - low) & ((high | BORROWS) - point)) & BORROWS;
    return (int) ((-other | (outside - 1)) >>> 63);
  }

  /** Call it when one of a term's balls has come or grown. */
  void forget(int term) {
    put(entry(term), ~term, 0, 0);
  }

  /** Works out the vicinity of a term, if it has a list, and returns how many balls it read. */
  int survey(int term) {
    int list = index.lists.get(term);
    if (list == Blocks.NONE) {
      return 0;
    }
    int room = Math.min(MOST_TERMS, Integer.highestOneBit(index.lists.size()) / 2);
    if (2 * room > entries.length) {
      entries = new long[2 * room];
      forget(0);
    }
    Arrays.fill(least, LAST_STEP);
    Arrays.fill(greatest, 0);
    int root = index.labels.root(list);
    boolean deep = index.labels.hasDirectory(list);
    int balls = deep ? index.directories.count(root) : index.leaves.count(root);
    for (int i = 0; i < balls; i++) {
      Ball ball = deep ? index.directories.ball(root, i) : index.leaves.ball(root, i);
      long radius = (long) ball.radius() + 1;
      stretch(0, ball.x(), radius);
      stretch(1, ball.y(), radius);
      stretch(2, ball.z(), radius);
    }
    put(
        entry(term),
        term,
        pack(least[0], least[1], least[2]),
        pack(greatest[0], greatest[1], greatest[2]));
    return balls;
  }

  private void stretch(int axis, int centre, long radius) {
    least[axis] = Math.min(least[axis], step(centre - radius));
    greatest[axis] = Math.max(greatest[axis], step(centre + radius));
  }

  long bytes() {
    return (long) Long.BYTES * entries.length;
  }

  private void put(int at, int term, long low, long high) {
    entries[at] = ((long) (term >>> 16) << TERM_SHIFT) | low;
    entries[at + 1] = ((long) term << TERM_SHIFT) | high;
  }

  private int entry(int term) {
    return (2 * term) & (entries.length - 1);
  }

  private static int step(long coordinate) {
    return Math.clamp((coordinate + (1 << 30)) >> STEP_BITS, 0, LAST_STEP);
  }

  private static long pack(long x, long y, long z) {
    return (x << 32) | (y << 16) | z;
  }
}
