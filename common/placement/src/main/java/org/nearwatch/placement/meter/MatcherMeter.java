package org.nearwatch.placement.meter;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.cost.Work;
import org.nearwatch.placement.meter.LoadReport.Measured;

/** Meters all the copies on one matcher. Confined to one thread at a time. */
public final class MatcherMeter {
  /** The weight of the newest interval in the running means, which so span about ten. */
  private static final double SMOOTHING = 0.1;

  /** Sharing follows faster: it jumps when groups come and go. */
  private static final double SHARING_SMOOTHING = 0.25;

  /**
   * A median over so many keeps the seconds of a split or a move from passing for a slow machine.
   */
  private static final int SPEED_INTERVALS = 15;

  /** Over about half a minute, so that a cycle of the collector counts for what it takes in all. */
  private static final double CORE_SMOOTHING = 1 / 30.0;

  private final CopyStates copies;
  private final LongSupplier roomBytes;
  private final Int2ObjectLinkedOpenHashMap<GroupMeter> meters =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Work total = new Work();
  private CostModel model = CostModel.USUAL;
  private long received;
  private double meanReceived;
  private double meanHanded;
  private double measuredLoad;
  private double core = 1;
  private long ranCpuNanos;
  private long ranNanos;
  private final List<Measured> ofLate = new ArrayList<>();
  private long startedAtMillis;

  /** {@code roomBytes} is asked for each {@link LoadReport}. */
  public MatcherMeter(CopyStates copies, LongSupplier roomBytes, long nowMillis) {
    this.copies = copies;
    this.roomBytes = roomBytes;
    startedAtMillis = nowMillis;
  }

  /** Starts on a copy that has state, or starts again if the copy has a new engine. */
  public void add(int group, Engine engine, long nowMillis) {
    meters.put(group, new GroupMeter(group, engine, nowMillis));
  }

  public void remove(int group) {
    meters.remove(group);
  }

  /** Counts records that reached the matcher. */
  public void received(int records) {
    received += records;
  }

  /**
   * Counts one step of a copy, after its engine has applied it.
   *
   * @param feedMillis the log's time of day at {@code endPosition}
   */
  public void observe(
      int group, RecordBatch batch, Picks picks, long endPosition, long feedMillis) {
    GroupMeter meter = meters.get(group);
    if (meter != null) {
      meter.observe(batch, picks, endPosition, feedMillis);
    }
  }

  /** Counts the processor time that a copy's engine took for a step. */
  public void charge(int group, long cpuNanos) {
    GroupMeter meter = meters.get(group);
    if (meter != null) {
      meter.charge(cpuNanos);
    }
  }

  /** Counts changes that a copy has sent to a reader of all changes, each as a delivery. */
  public void sentChanges(int group, int changes) {
    GroupMeter meter = meters.get(group);
    if (meter != null) {
      meter.delivered(changes);
    }
  }

  /** Notes a stretch of work that never waited, by the processor's clock and by the wall's. */
  public void ran(long cpuNanos, long nanos) {
    ranCpuNanos += cpuNanos;
    ranNanos += nanos;
  }

  /** Takes the prices that a planner has fitted. */
  public void setModel(CostModel fitted) {
    model = fitted;
  }

  /**
   * Ends an interval, which should be about a second, and reports.
   *
   * @param cpuSeconds all the matcher's processor time in the interval
   */
  public LoadReport close(long nowMillis, double cpuSeconds) {
    double seconds = (nowMillis - startedAtMillis) / 1e3;
    startedAtMillis = nowMillis;
    List<Measured> matching = new ArrayList<>();
    Work done = new Work().set(CostCause.MATCHER, seconds);
    double otherSeconds = cpuSeconds;
    for (GroupMeter meter : meters.values()) {
      Measured measured =
          meter.close(nowMillis, copies.isLive(meter.group), copies.watchers(meter.group));
      done.add(measured.done(), 1);
      otherSeconds -= measured.cpuSeconds();
      if (measured.cpuSeconds() > 0) {
        matching.add(measured);
      }
    }
    meanHanded += SHARING_SMOOTHING * (done.get(CostCause.RECEIPT) - meanHanded);
    meanReceived += SHARING_SMOOTHING * (received - meanReceived);
    measuredLoad += SMOOTHING * (cpuSeconds / Math.max(seconds, 1e-3) - measuredLoad);
    total.add(done.set(CostCause.RECEIPT, (double) received), 1);
    ofLate.add(new Measured(done, cpuSeconds));
    if (ofLate.size() > SPEED_INTERVALS) {
      ofLate.removeFirst();
    }
    if (ranNanos > 0 && ranCpuNanos > 0) {
      core += CORE_SMOOTHING * (Math.min(1, (double) ranCpuNanos / (double) ranNanos) - core);
    }
    ranCpuNanos = 0;
    ranNanos = 0;
    received = 0;
    return report(matching, new Measured(done, Math.max(0, otherSeconds)));
  }

  /** A report between the ends of intervals, for news of a copy that should not wait. */
  public LoadReport interim() {
    return report(List.of(), new Measured(new Work(), 0));
  }

  private LoadReport report(List<Measured> matching, Measured overhead) {
    List<CopyReport> reports = meters.values().stream().map(each -> each.report(copies)).toList();
    return new LoadReport(
        copies.planPosition(),
        roomBytes.getAsLong(),
        sharing(),
        slowness(),
        core,
        reports,
        matching,
        overhead);
  }

  /** A number that changes when a copy comes, goes, or becomes live or durable. */
  public long stateDigest() {
    long digest = 0;
    for (GroupMeter meter : meters.values()) {
      int state = (copies.isLive(meter.group) ? 1 : 0) + (copies.isDurable(meter.group) ? 2 : 0);
      digest = 31 * digest + 4L * meter.group + state;
    }
    return digest;
  }

  /** The median, since the seconds with a split or a move in them say nothing of speed. */
  private double slowness() {
    double[] ratios =
        ofLate.stream()
            .filter(each -> each.cpuSeconds() > 0 && model.cost(each.done()) > 0)
            .mapToDouble(each -> each.cpuSeconds() / model.cost(each.done()))
            .sorted()
            .toArray();
    return ratios.length == 0 ? 1 : ratios[ratios.length / 2];
  }

  private double sharing() {
    return meanHanded > 0 ? Math.min(1, meanReceived / meanHanded) : 1;
  }

  /** Prices a split, in some milliseconds; null if the group is not here. */
  public @Nullable SplitOffer price(SplitAsk ask, RandomGenerator random) {
    GroupMeter meter = meters.get(ask.group());
    if (meter == null) {
      return null;
    }
    Work expected = meter.expected();
    GroupSample sample = new GroupSample(meter.engine, meter.sample.posts(), random);
    return new SplitPricer(sample, expected, model, ask, random).offer();
  }

  /** The work a second that is expected of the whole matcher over the planning horizon. */
  public Work expectedWork() {
    Work sum = new Work().set(CostCause.MATCHER, 1);
    meters.values().forEach(meter -> sum.add(meter.expected(), 1));
    return sum.set(CostCause.RECEIPT, sum.get(CostCause.RECEIPT) * sharing());
  }

  /** The same in cores: at the fitted prices, corrected for this matcher's own speed. */
  public double expectedLoad() {
    return model.cost(expectedWork()) * slowness();
  }

  /** The cores used over about the last ten intervals. */
  public double measuredLoad() {
    return measuredLoad;
  }

  /** See {@link LoadReport#core}. */
  public double core() {
    return core;
  }

  /** All that was counted up to the end of the last interval. */
  public Work totalWork() {
    return total.times(1);
  }
}
