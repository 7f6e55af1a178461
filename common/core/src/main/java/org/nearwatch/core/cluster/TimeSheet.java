package org.nearwatch.core.cluster;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.io.Loop;

/**
 * Makes a node's {@link Bill bills}, by which gateways charge their callers. Confined to the loop.
 *
 * <p>Records are worked on in batches, so none can be timed alone. A batch's processor time is
 * shared out by weights, and the record that is at work at each whole quantum is noted. When the
 * sample is full, every other entry is dropped and the quantum doubles.
 */
public final class TimeSheet {
  private static final int MOST_SAMPLES = 64;
  private static final long LEAST_QUANTUM_NANOS = 1_000_000;

  /**
   * A batch causes work outside itself, such as reading and sending messages. So the rest of the
   * loop's time is billed too, up to as much again.
   */
  private static final double MOST_OVERHEAD = 2;

  /** A shared core makes work take longer. Beyond this, the process has been paused. */
  private static final double MOST_SLOWNESS = 8;

  /** A reading of the clock for each short record would cost a router 2%. */
  private static final int LAP_BYTES = 1024;

  /** After a batch this long, that is worth it. */
  private static final long SLOW_BATCH_NANOS = 15_000_000;

  private final Loop loop;

  /** Of the present batch: pairs of a position, and the sum of the weights up to it. */
  private final LongArrayList weights = new LongArrayList();

  private final long[] samples = new long[MOST_SAMPLES];
  private List<Bill> bills = List.of();
  private int sampleCount;
  private long quantumNanos = LEAST_QUANTUM_NANOS;
  private long untilSampleNanos;
  private long weightSum;
  private long lapNanos;
  private int lapBytes;
  private long beganNanos;
  private long beganCpuNanos;
  private long lastBatchNanos;
  private long workNanos;
  private long workCpuNanos;
  private long waitedMillis;
  private long reportedMillis;
  private long reportedCpuNanos;

  public TimeSheet(Loop loop) {
    this.loop = loop;
    reportedMillis = loop.nowMillis();
  }

  public void beginBatch() {
    weights.clear();
    weightSum = 0;
    beganCpuNanos = loop.cpuNanos();
    beganNanos = loop.nowNanos();
    lapNanos = beganNanos;
  }

  /** Gives a record its part of the batch's time, in any unit. */
  public void weigh(long position, long weight) {
    weightSum += weight;
    weights.add(position);
    weights.add(weightSum);
  }

  /** The same by the clock, for a record that has just been worked on. */
  public void lap(long position, int bytes) {
    lapBytes += bytes;
    if (lapBytes >= LAP_BYTES || weights.isEmpty() || lastBatchNanos >= SLOW_BATCH_NANOS) {
      long now = loop.nowNanos();
      weigh(position, now - lapNanos + 1);
      lapNanos = now;
      lapBytes = 0;
    }
  }

  public void endBatch() {
    lastBatchNanos = loop.cpuNanos() - beganCpuNanos;
    if (weightSum == 0) {
      return;
    }
    workCpuNanos += lastBatchNanos;
    workNanos += loop.nowNanos() - beganNanos;
    for (int i = 0; untilSampleNanos < lastBatchNanos; untilSampleNanos += quantumNanos) {
      long weight = (long) ((double) untilSampleNanos / lastBatchNanos * weightSum);
      while (weights.getLong(i + 1) < weight) {
        i += 2;
      }
      sample(weights.getLong(i));
    }
    untilSampleNanos -= lastBatchNanos;
  }

  /** Notes a time in which the feed had to wait for the disk. It is billed like the batches. */
  public void waited(long millis) {
    waitedMillis += millis;
  }

  private void sample(long position) {
    if (sampleCount == MOST_SAMPLES) {
      sampleCount /= 2;
      quantumNanos *= 2;
      for (int i = 0; i < sampleCount; i++) {
        samples[i] = samples[2 * i];
      }
    }
    samples[sampleCount++] = position;
  }

  /** Closes a bill. The one before it goes along, since a reader of rosters may miss a report. */
  public void report(NodeStatus.Builder status) {
    long cpuNanos = loop.cpuNanos();
    int millis = Math.clamp(loop.nowMillis() - reportedMillis, 1, 1_000_000);
    double billedNanos =
        Math.min((double) (cpuNanos - reportedCpuNanos), MOST_OVERHEAD * workCpuNanos);
    double slowness = Math.clamp((double) workNanos / Math.max(1, workCpuNanos), 1, MOST_SLOWNESS);
    double busyMicros = Math.min(billedNanos * slowness / 1e3 + 1e3 * waitedMillis, 1e3 * millis);
    long[] positions = Arrays.copyOf(samples, sampleCount);
    Arrays.sort(positions);
    long number = bills.isEmpty() ? 0 : bills.getLast().number() + 1;
    Bill bill = new Bill(number, millis, (int) busyMicros, positions);
    bills = bills.isEmpty() ? List.of(bill) : List.of(bills.getLast(), bill);
    status.bills(bills);
    reportedMillis = loop.nowMillis();
    reportedCpuNanos = cpuNanos;
    workNanos = 0;
    workCpuNanos = 0;
    waitedMillis = 0;
    sampleCount = 0;
    quantumNanos = LEAST_QUANTUM_NANOS;
  }
}
