package org.nearwatch.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.nearwatch.bench.load.Sampling.Use;
import org.nearwatch.bench.report.Report.Checked;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.workload.Schedule;

/**
 * This share's subscriptions: has the chosen ones watched and read, and keeps the ids that will be
 * dropped before the run ends. Confined to the driver.
 */
final class Population implements BatchSender.Listener {
  private final Observations seen;
  private final Sampling sampling;
  private final Watchers watchers;
  private final LateWatches lateWatches;
  private final ChangeFollowers followers;
  private final ResultReader reader;
  private final long loadedTotal;
  private final List<Issued> checked = new ArrayList<>();
  private final List<Issued> loadedToWatch = new ArrayList<>();
  private final List<Issued> newcomersToWatch = new ArrayList<>();
  private final List<Issued> surgeToWatch = new ArrayList<>();
  private final Deque<Issued> oldest = new ArrayDeque<>();
  private final Deque<Issued> crowd = new ArrayDeque<>();
  private long idsStillToKeep;
  private long loaded;

  Population(
      Context context,
      Observations seen,
      Watchers watchers,
      LateWatches lateWatches,
      ChangeFollowers followers,
      ResultReader reader) {
    this.followers = followers;
    this.seen = seen;
    this.watchers = watchers;
    this.lateWatches = lateWatches;
    this.reader = reader;
    sampling = new Sampling(context.tidewell(), context.options(), context.share());
    loadedTotal = context.tidewell().options().subscriptions;
    Schedule schedule = context.tidewell().schedule();
    // Shares take churn in whole batches, so one may get a little more than its part.
    idsStillToKeep =
        context.share().partOf(schedule.newcomersBefore(context.options().seconds()))
            + schedule.newcomersBefore(1);
  }

  @Override
  public void onSubscribed(long number, String id, long position, int dueMillis) {
    boolean surge = number >= Schedule.FIRST_SURGE_SUBSCRIPTION;
    Use use = sampling.useOf(number);
    boolean kept = !surge && idsStillToKeep-- > 0;
    if (number < loadedTotal) {
      loaded++;
    }
    if (use == Use.NONE && !kept) {
      return;
    }
    var issued = new Issued(number, id, position, dueMillis, sampling.takeAsChecked(number, use));
    if (surge || kept) {
      (surge ? crowd : oldest).add(issued);
    }
    if (issued.checked) {
      checked.add(issued);
      followers.keep(issued);
    }
    if (use == Use.ONLY_READ) {
      reader.addUnwatched(issued);
    } else if (use == Use.WATCHED_LATE) {
      lateWatches.add(issued);
    } else if (use == Use.WATCHED) {
      seen.count(Counter.WATCHED, 1);
      (surge ? surgeToWatch : number < loadedTotal ? loadedToWatch : newcomersToWatch).add(issued);
      if (!surge) {
        reader.add(issued);
      }
    }
  }

  @Override
  public void onAnswerDone() {
    watchers.watchNewcomers(newcomersToWatch);
    newcomersToWatch.clear();
    watchers.watchSurge(surgeToWatch);
    surgeToWatch.clear();
  }

  /** Returns how many of the loaded subscriptions have been acknowledged. */
  long loaded() {
    return loaded;
  }

  void watchLoaded() {
    watchers.watchLoaded(loadedToWatch);
    loadedToWatch.clear();
  }

  /** Takes up to {@code count} of the oldest subscriptions outside the surge, to drop them. */
  List<Issued> takeOldest(long count) {
    return take(oldest, count);
  }

  /** Takes up to {@code count} of the surge, in order of arrival, to drop them. */
  List<Issued> takeFromCrowd(long count) {
    return take(crowd, count);
  }

  private static List<Issued> take(Deque<Issued> from, long count) {
    var taken = new ArrayList<Issued>();
    while (taken.size() < count && !from.isEmpty()) {
      taken.add(from.remove());
    }
    return taken;
  }

  List<Checked> checked() {
    return checked.stream().map(Issued::toChecked).toList();
  }
}
