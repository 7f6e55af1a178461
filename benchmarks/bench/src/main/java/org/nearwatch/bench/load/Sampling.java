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
 * Chooses what is done with each subscription, and which are checked.
 *
 * <p>Of the watched, the loaded and the newcomers are checked at one rate, so that the waits have
 * the mix that watchers really see. Few of those stand in a hotspot, so more are added there; the
 * surge has a sample of its own.
 */
final class Sampling {
  /** What clients do with a subscription. */
  enum Use {
    WATCHED,
    ONLY_READ,
    WATCHED_LATE,
    NONE
  }

  /** Bounds the ids that a long run keeps for each use of the unwatched. */
  private static final double MOST_KEPT = 1e6;

  /** More are kept than will be used, since they are chosen by chance and some are dropped. */
  private static final double SPARE = 1.25;

  /** Checked members of the surge come in fives, so that few of its streams need a trace. */
  private static final int SURGE_RUN = 5;

  private final Tidewell tidewell;
  private final RunOptions options;
  private final long loaded;
  private final long watchedLoaded;
  private final double checkedShare;
  private final long surgeStride;
  private final double onlyReadShare;
  private final double watchedLateShare;
  private final double unwatched;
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
    unwatched = Math.max(1, loaded - watchedLoaded);
    double toRead = keptFor(options.reads * options.unwatchedReadShare);
    double toWatch = keptFor(options.lateWatches);
    onlyReadShare = toRead / Math.max(unwatched, toRead + toWatch);
    watchedLateShare = toWatch / Math.max(unwatched, toRead + toWatch);
    for (int second = options.settle; second < options.seconds(); second++) {
      hotspotQuota.put(tidewell.atlas().hotspotCity(second), 0);
    }
    int quota = Math.ceilDiv(options.checked / 3, hotspotQuota.size() * share.count());
    hotspotQuota.replaceAll((_, _) -> quota);
  }

  private double keptFor(double perSecond) {
    return Math.min(MOST_KEPT, SPARE * perSecond * options.seconds());
  }

  Use useOf(long number) {
    if (isWatched(number)) {
      return Use.WATCHED;
    }
    double draw = new SplittableRandom(~number).nextDouble();
    return draw < onlyReadShare
        ? Use.ONLY_READ
        : draw < onlyReadShare + watchedLateShare ? Use.WATCHED_LATE : Use.NONE;
  }

  /** Ask once for each subscription, since a yes may use up a quota. */
  boolean takeAsChecked(long number, Use use) {
    return switch (use) {
      case WATCHED -> takeWatchedAsChecked(number);
      case ONLY_READ -> isInSample(number, onlyReadShare);
      case WATCHED_LATE -> isInSample(number, watchedLateShare);
      case NONE -> false;
    };
  }

  private boolean isInSample(long number, double shareOfUnwatched) {
    return new SplittableRandom(number).nextDouble() * shareOfUnwatched * unwatched
        < options.checked / 3.0;
  }

  private boolean isWatched(long number) {
    if (number >= Schedule.FIRST_SURGE_SUBSCRIPTION) {
      return true;
    }
    if (number >= loaded) {
      return options.watchEvery > 0 && (number - loaded) % options.watchEvery == 0;
    }
    return (number + 1) * watchedLoaded / loaded > number * watchedLoaded / loaded;
  }

  private boolean takeWatchedAsChecked(long number) {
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
