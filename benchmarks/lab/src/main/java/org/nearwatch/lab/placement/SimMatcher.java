package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.meter.CopyStates;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.placement.meter.MatcherMeter;

/** A matcher: the copies that it holds, a production meter, and its bill. */
final class SimMatcher implements CopyStates {
  /** As a matcher on a machine of 4 GiB has. */
  private static final long ROOM_BYTES = 1300L << 20;

  private static final long CHECKPOINT_MILLIS = 500;

  private static final class Copy {
    final SimGroup group;
    final long runsAtMillis;
    boolean running;

    Copy(SimGroup group, long runsAtMillis) {
      this.group = group;
      this.runsAtMillis = runsAtMillis;
    }
  }

  /** One second of one matcher. Loads are in cores. */
  record Second(double cpu, double counted, double expected, long posts, long subscriptions) {}

  final String name;
  final MatcherMeter meter;

  /** When its link will have carried the snapshots that are queued on it. */
  long linkFreeAtMillis = Long.MIN_VALUE;

  private final Int2ObjectLinkedOpenHashMap<Copy> copies = new Int2ObjectLinkedOpenHashMap<>();
  private final AtomicLong nanos = new AtomicLong();
  private final BitSet wanted = new BitSet();
  private final RecordBatch decoded = new RecordBatch();
  private long nowMillis;
  private long posts;
  private double countedBefore;
  private Second last = new Second(0, 0, 0, 0, 0);

  SimMatcher(String name, long nowMillis) {
    this.name = name;
    this.nowMillis = nowMillis;
    meter = new MatcherMeter(this, () -> ROOM_BYTES, nowMillis);
  }

  void hold(SimGroup group, long runsAtMillis) {
    Copy copy = new Copy(group, runsAtMillis);
    copies.put(group.id, copy);
    startIfDue(copy);
  }

  private void startIfDue(Copy copy) {
    if (!copy.running && nowMillis >= copy.runsAtMillis) {
      copy.running = true;
      meter.add(copy.group.id, copy.group.engine, nowMillis);
    }
  }

  void drop(int group) {
    copies.remove(group);
    meter.remove(group);
  }

  /** Adds to the bill, from any thread. */
  void charge(long cpuNanos) {
    nanos.addAndGet(cpuNanos);
  }

  /** Pays for a tick that its groups have matched, and decodes its share as a real one must. */
  void step(RecordBatch batch, long endPosition, long endMillis) {
    nowMillis = endMillis;
    wanted.clear();
    long spent = 0;
    for (Copy copy : copies.values()) {
      SimGroup group = copy.group;
      if (copy.running) {
        meter.observe(group.id, batch, group.picks, endPosition, endMillis);
        meter.charge(group.id, group.applyNanos);
        spent += group.applyNanos + group.narrowNanos;
        for (int i = 0; i < group.picks.postCount(); i++) {
          wanted.set(group.picks.post(i));
        }
        for (int i = 0; i < group.picks.changeCount(); i++) {
          wanted.set(group.picks.change(i));
        }
      }
      startIfDue(copy);
    }
    long start = CpuClock.nanos();
    decoded.clear();
    for (int i = wanted.nextSetBit(0); i >= 0; i = wanted.nextSetBit(i + 1)) {
      decoded.add(batch.position(i), batch.array(i), 0, batch.length(i));
      decoded.vectors();
      posts += batch.kind(i) == RecordKind.POST ? 1 : 0;
    }
    meter.received(decoded.size());
    charge(spent + CpuClock.nanos() - start);
  }

  /** How many records the last tick brought it. */
  int lastDeliveries() {
    return decoded.size();
  }

  LoadReport closeSecond() {
    double cpu = nanos.getAndSet(0) / 1e9;
    LoadReport report = meter.close(nowMillis, cpu);
    double counted = CostModel.USUAL.cost(meter.totalWork().set(CostCause.MATCHER, 0));
    long size = copies.values().stream().mapToLong(copy -> copy.group.engine.size()).sum();
    last = new Second(cpu, counted - countedBefore, meter.expectedLoad(), posts, size);
    countedBefore = counted;
    posts = 0;
    return report;
  }

  Second lastSecond() {
    return last;
  }

  List<Integer> groups() {
    return List.copyOf(copies.keySet());
  }

  @Override
  public boolean isLive(int group) {
    return true;
  }

  @Override
  public boolean isDurable(int group) {
    return nowMillis >= copies.get(group).runsAtMillis + CHECKPOINT_MILLIS;
  }

  @Override
  public int watchers(int group) {
    return 0;
  }

  @Override
  public long planPosition() {
    return Long.MAX_VALUE;
  }
}
