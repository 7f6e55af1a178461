package org.nearwatch.placement.meter;

import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.Work;
import org.nearwatch.placement.meter.Forecaster.Forecast;
import org.nearwatch.placement.meter.LoadReport.Measured;

/**
 * Counts what one copy does. It is timed by the feed's clock, unless the feed rests: its load is
 * what keeping up would take, which may be many times the one core that it gets.
 */
final class GroupMeter {
  /** A longer leap of the feed's clock in one interval is taken for a clock that was set. */
  private static final double LONGEST_INTERVAL_SECONDS = 120;

  /** A rate over fewer ticks would be mostly noise. */
  private static final double SHORTEST_INTERVAL_SECONDS = 0.2;

  /** Arrivals from a surge in one interval that make a group crowding, and for how many more. */
  private static final int CROWD = 50;

  /** Lanes are dealt to in turns, so one quiet interval does not end a surge. */
  private static final int CROWDING_INTERVALS = 4;

  final int group;
  final Engine engine;
  final PostSample sample = new PostSample();

  private final Forecaster forecaster = new Forecaster();
  private Forecast forecast = new Forecast(new Work(), 0);
  private double observedSeconds;
  private int crowdingFor;
  private long position;

  private Work done = new Work();
  private long cpuNanos;
  private Work countedBefore;
  private int surgeChanges;
  private int surgeArrivals;
  private int homeSlots;
  private int surgeSlots;
  private long startedAtMillis;
  private long feedFromMillis;
  private long feedToMillis;

  /** Work that no interval has taken yet, because too little of the feed has passed. */
  private Forecaster.Interval carried = new Forecaster.Interval(0, new Work(), 0, 0);

  GroupMeter(int group, Engine engine, long nowMillis) {
    this.group = group;
    this.engine = engine;
    countedBefore = counted();
    startedAtMillis = nowMillis;
  }

  void observe(RecordBatch batch, Picks picks, long end, long feedMillis) {
    position = end;
    feedToMillis = feedMillis;
    if (feedFromMillis == 0) {
      feedFromMillis = feedMillis;
    }
    int count = picks.size();
    if (count == 0) {
      return;
    }
    sample.offer(batch, picks, engine.size());
    for (int i = 0; i < picks.changeCount(); i++) {
      countChange(batch.array(picks.change(i)), batch.offset(picks.change(i)));
    }
    int posts = picks.postCount();
    done.add(CostCause.STEP, 1).add(CostCause.PROBE, posts).add(CostCause.ARRIVAL, count - posts);
    done.add(CostCause.TERM, Math.max(0, picks.termCount() - posts)).add(CostCause.RECEIPT, count);
  }

  /** The engine's totals. To take a post out of a list costs about what it does to put one in. */
  private Work counted() {
    return new Work()
        .set(CostCause.CANDIDATE, (double) engine.candidates())
        .set(CostCause.INSERTION, (double) (engine.insertions() + engine.removals()))
        .set(CostCause.FILTER, (double) engine.filterTests())
        .set(CostCause.GATE, (double) engine.gated())
        .set(CostCause.REMOVAL, (double) engine.removals());
  }

  void charge(long nanos) {
    cpuNanos += nanos;
  }

  void delivered(double changes) {
    done.add(CostCause.DELIVERY, changes);
  }

  private void countChange(byte[] data, int at) {
    int search = Revision.searchAt(data, at);
    boolean arrives = RecordKind.SUBSCRIBE.isAt(data, search);
    if (!arrives && !RecordKind.UNSUBSCRIBE.isAt(data, at)) {
      return;
    }
    int slots = arrives ? Records.k(data, search) + SubscribeFacts.spares(data, search) : 0;
    if (Records.key(data, at, 0).lane() == 0) {
      homeSlots += slots;
    } else {
      surgeChanges++;
      surgeArrivals += slots > 0 ? 1 : 0;
      surgeSlots += slots;
    }
  }

  /** Ends an interval, and returns what was done in it. */
  Measured close(long nowMillis, boolean live, int watchers) {
    double wallSeconds = (nowMillis - startedAtMillis) / 1e3;
    if (live
        && feedToMillis <= feedFromMillis
        && feedFromMillis != 0
        && done.get(CostCause.STEP) == 0) {
      feedToMillis = feedFromMillis + nowMillis - startedAtMillis;
    }
    double seconds =
        feedFromMillis == 0 && live
            ? wallSeconds
            : Math.max(0, feedToMillis - feedFromMillis) / 1e3;
    double insertions = done.add(counted(), 1).add(countedBefore, -1).get(CostCause.INSERTION);
    done.set(CostCause.SPARE, engine.hasSpares() ? insertions : 0);
    delivered(insertions * Math.min(1, watchers / (engine.size() - engine.sleepers() + 1e-9)));
    if (seconds <= LONGEST_INTERVAL_SECONDS) {
      learn(seconds);
    }
    crowdingFor = surgeArrivals >= CROWD ? CROWDING_INTERVALS : Math.max(0, crowdingFor - 1);
    done.set(CostCause.SUBSCRIPTION, engine.size() * wallSeconds).set(CostCause.COPY, wallSeconds);
    Measured measured = new Measured(done, cpuNanos / 1e9);
    done = new Work();
    cpuNanos = 0;
    countedBefore = counted();
    surgeChanges = 0;
    surgeArrivals = 0;
    homeSlots = 0;
    surgeSlots = 0;
    startedAtMillis = nowMillis;
    feedFromMillis = feedToMillis;
    return measured;
  }

  private void learn(double seconds) {
    carried =
        new Forecaster.Interval(
            carried.seconds() + seconds,
            carried.done().add(done, 1).add(CostCause.ARRIVAL, -surgeChanges),
            carried.homeSlots() + homeSlots,
            carried.surgeSlots() + surgeSlots);
    if (carried.seconds() >= SHORTEST_INTERVAL_SECONDS) {
      forecaster.add(carried);
      forecast = forecaster.forecast(engine.size() - engine.sleepers());
      observedSeconds += carried.seconds();
      sample.expect(carried.done().get(CostCause.PROBE) / carried.seconds());
      carried = new Forecaster.Interval(0, new Work(), 0, 0);
    }
  }

  /** The work a second that is expected, the cost of standing included. */
  Work expected() {
    return forecast
        .rates()
        .times(1)
        .set(CostCause.SUBSCRIPTION, engine.size())
        .set(CostCause.COPY, 1);
  }

  CopyReport report(CopyStates copies) {
    return new CopyReport(
        group,
        copies.isLive(group),
        copies.isDurable(group),
        position,
        engine.size(),
        engine.bytes(),
        copies.watchers(group),
        observedSeconds,
        expected(),
        forecast.noise(),
        crowdingFor > 0);
  }
}
