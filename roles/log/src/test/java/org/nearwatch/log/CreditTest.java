package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Priority;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimWorld;

/** A log of limited speed is offered more than it can store. All times are simulated. */
class CreditTest {
  private static final int POST_BYTES = 8000;
  private static final long SETTLE_MILLIS = 1500;
  private static final long MEASURE_MILLIS = 3000;

  private final SimWorld world = new SimWorld(Long.getLong("seed", 1));
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final List<Source> sources = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4e6, 10", "12e6, 10", "12e6, 120"})
  void atTwiceItsCapacityTheLogIsFullAndPrompt(double capacity, long commitMillis) {
    log.consensus().limit(capacity, commitMillis);
    Source fills = new Source(Priority.OWED, 0.1 * capacity);
    Source modest = new Source(Priority.NEW, 0.1 * capacity);
    for (double share : new double[] {1, 0.5, 0.3}) {
      new Source(Priority.NEW, share * capacity);
    }

    measure();

    assertThat(sources.stream().mapToDouble(Source::rate).sum()).isGreaterThan(0.9 * capacity);
    assertThat(fills.rate()).isGreaterThan(0.09 * capacity);
    assertThat(modest.rate()).isGreaterThan(0.09 * capacity);
    assertThat(fills.longestMillis).isLessThan(450 + 2 * commitMillis);
    for (Source source : sources) {
      assertThat(source.longestMillis).isLessThan(1200 + 2 * commitMillis);
      assertThat(source.longestBarrierMillis).isLessThan(450 + 2 * commitMillis);
    }
  }

  @Test
  void aFloodOfOwedWorkLeavesCallersAQuarter() {
    log.consensus().limit(8e6, 10);
    List<Source> sweeps = List.of(new Source(Priority.OWED, 8e6), new Source(Priority.OWED, 8e6));
    Source callers = new Source(Priority.NEW, 8e6);

    measure();

    assertThat(callers.rate()).isBetween(1.8e6, 2.2e6);
    assertThat(sweeps).allSatisfy(each -> assertThat(each.rate()).isBetween(2.7e6, 3.3e6));
  }

  @Test
  void commitsThatBecomeSlowUnderLoadAreNotTakenForOverload() {
    log.consensus().limit(40e6, 10);
    for (int i = 0; i < 3; i++) {
      new Source(Priority.NEW, 5e6);
    }
    start();
    log.consensus().limit(40e6, 400);
    world.runFor(3000);

    measureAgain();

    assertThat(sources).allSatisfy(each -> assertThat(each.rate()).isGreaterThan(0.9 * 5e6));
  }

  @Test
  void aStallLeavesTheQueuesNoLonger() {
    log.consensus().limit(4e6, 10);
    Source only = new Source(Priority.NEW, 1e6);
    start();
    log.consensus().limit(4e6, 1500);
    world.runFor(50);
    log.consensus().limit(4e6, 10);
    new Source(Priority.NEW, 7e6).start();
    world.runFor(5000);

    measureAgain();

    assertThat(only.longestBarrierMillis).isLessThan(470);
  }

  @Test
  void aBacklogThatWaitedForALeaderIsStoredWholeAndHoldsUpNoBarrier() {
    log.consensus().limit(12e6, 30);
    NodeSpec leader = log.awaitReady();
    List<NodeSpec> away = log.specs().stream().filter(each -> !each.equals(leader)).toList();
    FeedWriter writer = log.writer();
    away.forEach(each -> world.node(each.address()).kill());
    world.await("no leader", 5000, () -> log.leaders().isEmpty() && !writer.hasLeader());
    List<Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      writer.appendAdmitted(List.of(post()), null, outcomes::addAll);
    }

    List<Integer> answeredBeforeBarrier = new ArrayList<>();
    writer.barrier(_ -> answeredBeforeBarrier.add(outcomes.size()));

    world.runFor(2100);
    away.forEach(log::start);

    world.await("the answers", 5000, () -> outcomes.size() == 300);
    assertThat(outcomes).allMatch(Outcome::isInFeed);
    assertThat(answeredBeforeBarrier.getFirst()).isLessThan(100);
  }

  private static Write post() {
    return new Write(Records.post(1, 2, new byte[] {'a'}, new byte[POST_BYTES]), null);
  }

  private void start() {
    log.awaitReady();
    sources.forEach(Source::start);
    world.runFor(SETTLE_MILLIS);
  }

  private void measure() {
    start();
    measureAgain();
  }

  private void measureAgain() {
    sources.forEach(Source::forget);
    world.runFor(MEASURE_MILLIS);
    if (Boolean.getBoolean("figures")) {
      sources.forEach(System.out::println);
    }
  }

  /** Is offered posts at a steady rate, and refuses those that get no credit within 100 ms. */
  private final class Source {
    private final Env env = world.node(new Address("writer-" + sources.size(), 1)).boot();
    private final FeedWriter writer;
    private final double offered;
    private double dueBytes;
    private long storedBytes;
    long longestMillis;
    long longestBarrierMillis;

    Source(Priority priority, double bytesASecond) {
      writer = new FeedWriter(env, log.addresses(), priority);
      offered = bytesASecond;
      sources.add(this);
    }

    void start() {
      writer.onCredit(this::write);
      env.loop()
          .every(
              10,
              () -> {
                dueBytes = Math.min(dueBytes + offered / 100, offered / 10);
                write();
                long began = world.nowMillis();
                writer.barrier(
                    _ ->
                        longestBarrierMillis =
                            Math.max(longestBarrierMillis, world.nowMillis() - began));
              });
    }

    private void write() {
      long began = world.nowMillis();
      for (; dueBytes >= POST_BYTES && writer.credit() > 0; dueBytes -= POST_BYTES) {
        writer.appendAdmitted(
            List.of(post()),
            null,
            outcomes -> {
              assertThat(outcomes.getFirst().isInFeed()).isTrue();
              storedBytes += POST_BYTES;
              longestMillis = Math.max(longestMillis, world.nowMillis() - began);
            });
      }
    }

    void forget() {
      storedBytes = 0;
      longestMillis = 0;
      longestBarrierMillis = 0;
    }

    double rate() {
      return storedBytes * 1000.0 / MEASURE_MILLIS;
    }

    @Override
    public String toString() {
      return "offered %.1f MB/s, stored %.2f, longest write %d ms, barrier %d ms"
          .formatted(offered / 1e6, rate() / 1e6, longestMillis, longestBarrierMillis);
    }
  }
}
