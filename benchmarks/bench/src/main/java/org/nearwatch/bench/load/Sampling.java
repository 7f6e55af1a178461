package org.nearwatch.bench.load;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.workload.Atlas;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Schedule;
import org.nearwatch.workload.Tidewell;

/**
 * Chooses which subscriptions are watched, and which of those are checked.
 *
 * <p>The loaded and the newcomers are checked at one rate, so that the waits have the mix that
 * watchers really see. Few of those stand in a hotspot, so more are added there; the surge has a
 * sample of its own.
 */
final class Sampling {
  /** Checked members of the surge come in fives, so that few of its streams need a trace. */
  private static final int SURGE_RUN = 5;

  private final Tidewell tidewell;
  private final RunOptions options;
  private final long loaded;
  private final long watchedLoaded;
  private final double checkedShare;
  private final long surgeStride;
  private final Map<Integer, Integer> hotspotQuota = new LinkedHashMap<>();

  Sampling(Tidewell tidewell, RunOptions options, Share share) {
    this.tidewell = tidewell;
    this.options = options;
    loaded = tidewell.options().subscriptions;
    watchedLoaded = Math.min(options.watched, loaded);
    Schedule schedule = tidewell.schedule();
    long newcomers =
        options.watchEvery == 0
            ? 0
            : schedule.newcomersBefore(options.seconds()) / options.watchEvery;
    checkedShare = (double) options.checked / Math.max(1, watchedLoaded + newcomers);
    long inSurge = Math.max(options.checked / 3, options.checked - watchedLoaded - newcomers);
    surgeStride = Math.max(1, schedule.surgeArrivalsBefore(options.seconds()) / inSurge);
    for (int second = options.settle; second < options.seconds(); second++) {
      hotspotQuota.put(tidewell.atlas().hotspotCity(second), 0);
    }
    int quota = Math.ceilDiv(options.checked / 3, hotspotQuota.size() * share.count());
    hotspotQuota.replaceAll((_, _) -> quota);
  }

  boolean isWatched(long number) {
    if (number >= Schedule.FIRST_SURGE_SUBSCRIPTION) {
      return true;
    }
    if (number >= loaded) {
      return options.watchEvery > 0 && (number - loaded) % options.watchEvery == 0;
    }
    return (number + 1) * watchedLoaded / loaded > number * watchedLoaded / loaded;
  }

  /** Decides for a watched subscription. Ask once for each, since a yes may use up a quota. */
  boolean takeAsChecked(long number) {
    if (number >= Schedule.FIRST_SURGE_SUBSCRIPTION) {
      return (number - Schedule.FIRST_SURGE_SUBSCRIPTION) / SURGE_RUN % surgeStride == 0;
    }
    if (new SplittableRandom(number).nextDouble() < checkedShare) {
      return true;
    }
    GeneratedSubscription subscription = tidewell.subscription(number);
    Atlas atlas = tidewell.atlas();
    for (Map.Entry<Integer, Integer> quota : hotspotQuota.entrySet()) {
      if (quota.getValue() > 0
          && atlas.inHotspot(quota.getKey(), subscription.latE7(), subscription.lonE7())) {
        quota.setValue(quota.getValue() - 1);
        return true;
      }
    }
    return false;
  }
}
