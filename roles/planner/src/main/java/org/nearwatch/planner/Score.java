package org.nearwatch.planner;

/**
 * The one measure of a layout: the sum over its matchers of {@code work² + memory²}. A move is made
 * because it lowers this.
 *
 * <p><em>Work</em> is a matcher's load beyond its share, in units. <em>Memory</em> is nothing until
 * it holds much more than the others or nears its room, and then rises steeply. Equal loads alone
 * would pile cold groups on some matchers, which would be the first to run out of memory, the
 * slowest to replace, and overloaded as soon as traffic rises.
 */
final class Score {
  /**
   * Bytes count from this multiple of the mean on, and a tenth more weighs like a third more work.
   */
  private static final double BULKY = 1.2;

  /** Uneven memory is only untidy, so work can still outweigh it. */
  private static final double BULKY_WEIGHT = 3;

  /** A matcher may hold any multiple of the mean in this share of its room. */
  private static final double SLIGHT = 0.3;

  /** From this share of its room on, each twentieth weighs like twice the work. */
  private static final double FULL = 0.85;

  /** A full matcher stops subscribes, so this soon outweighs any imbalance of work. */
  private static final double FULL_WEIGHT = 20;

  /** A move is scored as if its group were this much larger, so that no error makes it a loss. */
  private static final double CAUTION = 4 / 3.0;

  /** Less load than this for each subscription moved, in cores, is not worth moving. */
  private static final double LEAST_LOAD_A_BULK = 10e-9;

  /** Up to this size a group is cheap enough to move before any hotspot has come. */
  private static final int CHEAP = 15_000;

  private Score() {}

  static double work(Layout layout, PlannedMatcher matcher, double moreLoad) {
    return (matcher.excess() + moreLoad * matcher.slowness) / layout.unit;
  }

  static double memory(Layout layout, PlannedMatcher matcher, long moreBytes) {
    return memory(layout, matcher.bytes + moreBytes, matcher.roomBytes);
  }

  private static double memory(Layout layout, long bytes, long roomBytes) {
    double usual = Math.max(1, Math.max(layout.meanBytes, SLIGHT * roomBytes));
    return BULKY_WEIGHT * Math.max(0, bytes / usual - BULKY)
        + FULL_WEIGHT * Math.max(0, bytes / (double) Math.max(1, roomBytes) - FULL);
  }

  /** Whether the matcher can take the group at no cost in memory. */
  static boolean isRoomy(Layout layout, PlannedMatcher matcher, PlannedGroup group) {
    return isRoomy(layout, matcher, group.bytes());
  }

  static boolean isRoomy(Layout layout, PlannedMatcher matcher, long moreBytes) {
    return memory(layout, matcher.bytes + moreBytes, matcher.leastRoomBytes) == 0;
  }

  /**
   * By how much moving the copy would lower the score. The receiver counts with its {@link
   * LeastRoom}, so a move for memory is still a gain when that comes round again.
   */
  static double gain(Layout layout, PlannedGroup group, PlannedMatcher from, PlannedMatcher to) {
    double least = layout.grain * LEAST_LOAD_A_BULK * group.bulk();
    double load = group.load < least ? 0 : CAUTION * group.load;
    long bytes = (long) (CAUTION * group.bytes());
    double relief =
        of(layout, from, 0, 0, from.roomBytes) - of(layout, from, -load, -bytes, from.roomBytes);
    double burden =
        of(layout, to, load, bytes, to.leastRoomBytes) - of(layout, to, 0, 0, to.leastRoomBytes);
    return (relief - burden) / CAUTION;
  }

  private static double of(
      Layout layout, PlannedMatcher matcher, double moreLoad, long moreBytes, long roomBytes) {
    double work = work(layout, matcher, moreLoad);
    double memory = memory(layout, matcher.bytes + moreBytes, roomBytes);
    return work * work + memory * memory;
  }

  /**
   * What it is worth to part the group from its neighbours on the matcher: as much as one matcher
   * at the edge of the dead band, or nothing.
   *
   * <p>A split leaves its pieces where they stand, so a town would grow up on one matcher. When a
   * hotspot came, all its results would refill there at once, faster than any move.
   */
  static double crowding(Layout layout, PlannedGroup group, PlannedMatcher matcher) {
    boolean crowded =
        layout.growing
            && !layout.surging
            && layout.working >= Splitting.FEW_MATCHERS
            && group.size() >= Splitting.SMALL / 4
            && group.size() <= CHEAP
            && layout.liking(group, matcher) < 0;
    return crowded ? layout.rules.deadBand() * layout.rules.deadBand() : 0;
  }
}
