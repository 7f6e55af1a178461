package org.nearwatch.planner;

import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

/**
 * The planner's choices that the placement simulator varies.
 *
 * @param largestGroup the number of subscriptions at which a group is split whatever its load
 * @param coldMillis how long siblings must stay cold and small to be merged
 * @param leastUnit in cores. Bands and pieces are shares of the mean matcher's load, or of this if
 *     it is more, so that a nearly idle cluster is left alone
 * @param deadBand how far above the mean a matcher may be, as a share of the unit
 * @param affinity the factor by which each neighbour gained makes a move more attractive
 * @param longestRun the share of all subscriptions up to which neighbours are kept together
 * @param keywordSplits whether a group may be split by keyword
 */
public record PlannerRules(
    int copies,
    int largestGroup,
    long coldMillis,
    double leastUnit,
    double deadBand,
    double affinity,
    double longestRun,
    boolean keywordSplits) {

  public static PlannerRules of(Settings settings) {
    return new PlannerRules(
        settings.getInt(Setting.COPIES),
        settings.getInt(Setting.GROUP_SUBSCRIPTIONS),
        settings.get(Setting.MERGE_AFTER_MILLIS),
        settings.getInt(Setting.BALANCE_FLOOR_MILLICORES) / 1e3,
        0.15,
        4,
        0.0022,
        true);
  }

  /**
   * How many watched subscriptions a step that could wait should pause. It is 10,000 by default.
   * With up to 120,000, watchers waited up to 2.9 s on one-core matchers; see
   * journal/placement-watches.md.
   */
  int mostWatched() {
    return Math.ceilDiv(largestGroup, 6);
  }
}
