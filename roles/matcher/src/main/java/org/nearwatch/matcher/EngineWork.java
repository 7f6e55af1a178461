package org.nearwatch.matcher;

import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.TimeSheet;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.engine.Crew;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.placement.LoadMeter;
import org.nearwatch.routing.RouteStep;

/** Has the engines apply a batch, on several threads if that pays, and counts what it took. */
final class EngineWork {
  /** What a post's term costs, and any other record, in tests of a post against a subscription. */
  private static final int TESTS_A_TERM = 4;

  private static final int TESTS_A_CHANGE = 50;

  /** Engines that took less than an eighth of a tick are not worth waking other threads for. */
  private static final long CREW_NANOS = 2_500_000;

  private final Loop loop;
  private final Crew crew;
  private final LoadMeter meter;
  private final TimeSheet sheet;
  private final IntFunction<Engine> engines;
  private final IntConsumer applied;
  private long lastEngineNanos;
  private long postsReceived;
  private long candidates;
  private long insertions;
  private long removals;
  private long probes;
  private long sleeps;
  private long wakes;

  /** {@code applied} is given each group after its batch, on any thread but one at a time. */
  EngineWork(
      Loop loop,
      LoadMeter meter,
      TimeSheet sheet,
      IntFunction<Engine> engines,
      IntConsumer applied) {
    this.loop = loop;
    this.meter = meter;
    this.sheet = sheet;
    this.engines = engines;
    this.applied = applied;
    crew = new Crew(loop.hands());
  }

  /** Applies the batch that the step has come to. */
  void run(RouteStep step) {
    applyAll(step);
    RecordBatch batch = step.batch();
    for (int i = batch.resumes() ? 1 : 0; i < batch.size(); i++) {
      postsReceived += batch.kind(i) == RecordKind.POST ? 1 : 0;
    }
    weigh(batch);
  }

  /** The processor's clock is a system call, so a step's time is shared out by the other clock. */
  private void applyAll(RouteStep step) {
    long[] engineNanos = new long[step.copies()];
    long cpuNanos = -loop.cpuNanos();
    long nanos = -loop.nowNanos();
    crew.run(
        step.batch(),
        step.copies(),
        /* alone= */ lastEngineNanos < CREW_NANOS,
        (i, batch, picks) -> engineNanos[i] = apply(step, i, batch, step.picks(i, picks)));
    nanos += loop.nowNanos();
    cpuNanos += loop.cpuNanos();
    meter.ran(cpuNanos, nanos);
    long sum = 0;
    for (long each : engineNanos) {
      sum += each;
    }
    lastEngineNanos = (long) ((double) sum * (double) cpuNanos / (double) Math.max(1, nanos));
    double share = (double) cpuNanos / (double) Math.max(1, Math.max(nanos, sum));
    for (int i = 0; i < step.copies(); i++) {
      meter.charge(step.group(i), (long) (share * (double) engineNanos[i]));
    }
  }

  /** Runs on any of the crew's threads, and returns the nanoseconds that the engine took. */
  private long apply(RouteStep step, int index, RecordBatch batch, Picks picks) {
    int group = step.group(index);
    Engine engine = engines.apply(group);
    synchronized (crew) {
      countWork(engine, -1);
    }
    long nanos = 0;
    if (picks.size() > 0) {
      nanos = -loop.nowNanos();
      engine.apply(batch, picks);
      nanos += loop.nowNanos();
    }
    synchronized (crew) {
      countWork(engine, 1);
      applied.accept(group);
      meter.observe(group, batch, picks, step.position(), step.wallMillis());
    }
    return nanos;
  }

  private void countWork(Engine engine, int sign) {
    probes += sign * engine.postsProbed();
    candidates += sign * engine.candidates();
    insertions += sign * engine.insertions();
    removals += sign * engine.removals();
    sleeps += sign * engine.sleeps();
    wakes += sign * engine.wakes();
  }

  private void weigh(RecordBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      int terms = batch.firstTerm(i + 1) - batch.firstTerm(i);
      sheet.weigh(
          batch.position(i),
          batch.isPostOrRemove(i) ? TESTS_A_TERM * (1L + terms) + batch.tests(i) : TESTS_A_CHANGE);
    }
  }

  void report(NodeStatus.Builder status) {
    if (loop.hands().count() > 1) {
      status.figure(Signal.ENGINE_THREADS, loop.hands().count());
    }
    status
        .figure("posts_received_total", postsReceived)
        .figure("probes_total", probes)
        .figure("sleeps_total", sleeps)
        .figure("wakes_total", wakes)
        .figure("candidates_total", candidates)
        .figure("insertions_total", insertions)
        .figure("matches_removed_total", removals);
  }
}
