package org.nearwatch.planner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostFit;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.cost.Work;
import org.nearwatch.placement.meter.CopyReport;
import org.nearwatch.placement.meter.LoadReport;

/** The latest report of each matcher, an estimate for each group, and the fitted prices. */
final class LoadBook {
  /** An older report vouches for nothing: the matcher may have restarted on an empty disk. */
  private static final long STALE_MILLIS = 2_500;

  /** Until a copy has been metered for this long, what was known before is the better guess. */
  private static final double TRUSTED_SECONDS = 2;

  /** Slowness is averaged over about a minute of reports. */
  private static final double SLOWNESS_SMOOTHING = 1 / 60.0;

  /**
   * What is believed of a group.
   *
   * @param watched the share of its subscriptions that are watched
   * @param metered false for a guess that a new group inherited
   */
  record Estimate(
      Work forecast, double noise, int size, long bytes, double watched, boolean metered) {
    static final Estimate UNKNOWN = new Estimate(new Work(), 0, 0, 0, 0, false);

    /** A guess at a piece that has these shares of the load and of the size. */
    Estimate part(double ofLoad, double ofSize) {
      Work work = forecast.times(ofLoad).set(CostCause.COPY, 1);
      return new Estimate(
          work, noise, (int) (size * ofSize), (long) (bytes * ofSize), watched, false);
    }

    /** A guess at what this and another merge into. */
    Estimate plus(Estimate other) {
      Work work = forecast.times(1).add(other.forecast, 1).set(CostCause.COPY, 1);
      int both = size + other.size;
      double watches = watched * size + other.watched * other.size;
      return new Estimate(work, 0, both, bytes + other.bytes, watches / Math.max(1, both), false);
    }

    /** Whether it is metered or inherited. Every such forecast counts the copy itself. */
    boolean isKnown() {
      return forecast.get(CostCause.COPY) > 0;
    }
  }

  private record Filed(LoadReport report, Int2ObjectOpenHashMap<CopyReport> copies, long at) {}

  private final Map<String, Filed> reports = new HashMap<>();
  private final Int2ObjectOpenHashMap<Estimate> estimates = new Int2ObjectOpenHashMap<>();
  private final Map<String, Double> slowness = new HashMap<>();
  private final Map<String, LeastRoom> leastRooms = new HashMap<>();
  final MatcherStrain strain = new MatcherStrain();
  private final CostFit fit = new CostFit();

  /** From 0, if only counted work matters, to 1, if only measured time does. */
  private double timeWeight = 1;

  private CostModel model = CostModel.USUAL;
  private long now = Long.MIN_VALUE / 2;

  void file(String matcher, LoadReport report, long nowMillis) {
    Int2ObjectOpenHashMap<CopyReport> copies = new Int2ObjectOpenHashMap<>();
    report.copies().forEach(copy -> copies.put(copy.group(), copy));
    reports.put(matcher, new Filed(report, copies, nowMillis));
    leastRooms.merge(matcher, new LeastRoom(report.roomBytes(), nowMillis), LeastRoom::then);
    report.matching().forEach(group -> fit.addGroup(group.done(), group.cpuSeconds()));
    if (report.overhead().done().get(CostCause.MATCHER) > 0) {
      double before = slowness.getOrDefault(matcher, 1.0);
      double latest = Math.clamp(report.slowness(), 0.5, 2.5);
      slowness.put(matcher, before + SLOWNESS_SMOOTHING * (latest - before));
    }
    fit.addMatcher(report.overhead().done(), report.overhead().cpuSeconds());
  }

  void forget(String matcher) {
    reports.remove(matcher);
    leastRooms.remove(matcher);
  }

  /** Refits the prices and brings the estimates up to date, once for each round. */
  void refresh(Plan plan, long nowMillis) {
    model = fit.refit(Math.min(10, (nowMillis - now) / 1e3));
    now = nowMillis;
    reports.values().removeIf(filed -> now - filed.at() > STALE_MILLIS);
    slowness.keySet().retainAll(plan.members().keySet());
    leastRooms.keySet().retainAll(reports.keySet());
    estimates.keySet().removeIf((int group) -> !plan.groups().containsKey(group));
    for (Group group : plan.groups().values()) {
      CopyReport best = null;
      int watches = 0;
      for (Group.Holder holder : group.holders()) {
        CopyReport copy = copy(group, holder);
        watches += copy == null ? 0 : copy.watches();
        if (copy != null && (best == null || copy.observedSeconds() > best.observedSeconds() + 1)) {
          best = copy;
        }
      }
      if (best != null) {
        estimates.put(group.id(), revised(estimate(group.id()), best, watches));
      }
    }
  }

  private static Estimate revised(Estimate old, CopyReport copy, int watches) {
    double watched = Math.min(1, watches / Math.max(1.0, copy.size()));
    return copy.observedSeconds() >= TRUSTED_SECONDS
        ? new Estimate(copy.forecast(), copy.noise(), copy.size(), copy.bytes(), watched, true)
        : new Estimate(
            old.forecast(), old.noise(), copy.size(), copy.bytes(), old.watched(), old.metered());
  }

  /** Gives a group that is about to be made a first estimate. */
  void bequeath(int group, Estimate estimate) {
    estimates.put(group, estimate);
  }

  /** The factor on the load of a matcher for the speed of its machine, and for its lag. */
  double handicap(String matcher) {
    return (1 + timeWeight * (slowness.getOrDefault(matcher, 1.0) - 1)) * strain.of(matcher);
  }

  /**
   * Lets measured time count only as the mean load rises from twice the floor to four times. Below
   * that the slowest machine has time enough, and what is measured is mostly how cold the caches
   * are, so moves that follow it gain nothing. See journal/placement-many-matchers.md.
   */
  void weighTime(double meanLoad, double floor) {
    timeWeight = floor > 0 ? Math.clamp(meanLoad / (2 * floor) - 1, 0, 1) : 1;
  }

  /** The prices by which groups are weighed. All together weigh what they do at the fitted ones. */
  CostModel weights() {
    Work all = new Work();
    estimates.values().forEach(estimate -> all.add(estimate.forecast(), 1));
    return model.withProportionsTrusted(timeWeight, all);
  }

  /** Of a matcher that has a {@link #report}. */
  long leastRoomBytes(String matcher) {
    return requireNonNull(leastRooms.get(matcher)).bytes();
  }

  CostModel model() {
    return model;
  }

  Estimate estimate(int group) {
    return estimates.getOrDefault(group, Estimate.UNKNOWN);
  }

  @Nullable LoadReport report(String matcher) {
    Filed filed = reports.get(matcher);
    return filed == null ? null : filed.report();
  }

  /** The holder's word on this copy, unless it dates from before the plan asked for the copy. */
  @Nullable CopyReport copy(Group group, Group.Holder holder) {
    Filed filed = reports.get(holder.matcher());
    return filed == null || filed.report().planPosition() < holder.since()
        ? null
        : filed.copies().get(group.id());
  }
}
