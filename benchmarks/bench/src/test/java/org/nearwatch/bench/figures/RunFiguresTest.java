package org.nearwatch.bench.figures;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.bench.check.ChangeWaits.Kind;
import org.nearwatch.bench.check.Progress;
import org.nearwatch.bench.report.Following;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Latencies.Summary;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.Break;
import org.nearwatch.bench.report.Report.Checked;
import org.nearwatch.bench.report.Report.ClusterSample;
import org.nearwatch.bench.report.Report.NodeSample;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Refusal;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.bench.report.Report.StreamTrace;
import org.nearwatch.bench.report.Report.View;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/** Holds the figures to a run small enough to work out by hand. */
class RunFiguresTest {
  private static final long[] NONE = {};
  private static final Progress UNHEARD = new Progress(_ -> {}, Duration.ZERO);

  /** Every post has all twenty words and stands on one point, so each matches and all tie. */
  private static WorkloadOptions workload() {
    var options = new WorkloadOptions();
    options.words = 20;
    options.minPostWords = 20;
    options.maxPostWords = 20;
    options.hotspotShare = 1;
    options.hotspotSpread = 0;
    return options;
  }

  /**
   * The subscription is at position 1; three posts follow, due 100, 200 and 300 ms into the run.
   */
  private static RunFigures figuresOf(
      List<Shown> events, List<Break> breaks, List<ClusterSample> cluster) {
    return figuresOf(List.of(new Seen(events, breaks)), cluster);
  }

  private record Seen(List<Shown> events, List<Break> breaks) {}

  private static RunFigures figuresOf(
      List<Seen> seen, List<ClusterSample> cluster, Stored... more) {
    return figuresOf(0, List.of(), UNHEARD, seen, cluster, more);
  }

  private static RunFigures figuresOf(
      int thenFaults,
      List<Refusal> refusals,
      Progress progress,
      List<Seen> seen,
      List<ClusterSample> cluster,
      Stored... more) {
    var tidewell = new Tidewell(workload());
    int number =
        IntStream.range(0, 100)
            .filter(n -> tidewell.subscription(n).k() >= 3)
            .findFirst()
            .orElseThrow();
    var run = new RunOptions();
    run.settle = 0;
    run.measure = 10;
    run.thenFaults = thenFaults;
    List<Stored> stored =
        Stream.concat(
                Stream.of(
                    new Stored(Op.SUBSCRIBE, number, 1, 1, 1, 0, 10),
                    new Stored(Op.POST, 0, 2, 1, 1, 1100, 1110),
                    new Stored(Op.POST, 1, 3, 1, 1, 1200, 1220),
                    new Stored(Op.POST, 2, 4, 1, 1, 1300, 1330)),
                Stream.of(more))
            .toList();
    List<StreamTrace> streams =
        seen.stream()
            .map(
                each ->
                    new StreamTrace(
                        false,
                        NONE,
                        new int[0],
                        each.breaks(),
                        List.of(new View(number, each.events(), false))))
            .toList();
    return RunFigures.of(
        List.of(
            new Report(
                "t-",
                0,
                1,
                workload(),
                run,
                new Report.Times(10, 20, 1000, 12_000, 0),
                stored,
                List.of(new Checked(number, 1, Long.MAX_VALUE, 0, Long.MAX_VALUE, List.of())),
                streams,
                Following.NONE,
                List.of(),
                cluster,
                Report.Calm.NONE,
                refusals,
                new Violations(),
                new Latencies(),
                new Latencies(),
                new Latencies(),
                new Latencies(),
                new Latencies(),
                new Report.Effort(0, 0, new Latencies(), Map.of()))),
        progress);
  }

  private static Shown result(long position, int millis, long... order) {
    return new Shown(position, millis, 0, order, NONE);
  }

  @Test
  void aSkippedResultStillCountsFromItsPostsScheduledSend() {
    RunFigures figures =
        figuresOf(
            List.of(result(1, 20), result(2, 1130, 2), result(4, 1700, 2, 3, 4)),
            List.of(new Break(1150, 1250)),
            List.of());
    assertThat(figures.violations()).doesNotContainKeys(Promise.EXACT, Promise.COMPLETES);
    assertThat(figures.freshnessOf(Kind.ALL)).isEqualTo(new Summary(3, 400, 500, 500, 500));
    assertThat(figures.freshnessOf(Kind.RECONNECTED)).isEqualTo(new Summary(1, 500, 500, 500, 500));
    assertThat(figures.acknowledgement()).isEqualTo(new Summary(3, 20, 30, 30, 30));
  }

  @Test
  void aWaitThatALaterStreamEndsIsKeptUnlessTheEarlierOneWasLost() {
    List<Shown> first = List.of(result(1, 20));
    List<Break> lost = List.of(new Break(1050, Integer.MAX_VALUE));
    var later = new Seen(List.of(result(4, 3100, 2, 3, 4)), List.of());
    var allAlong = new Seen(List.of(result(1, 30), result(4, 3100, 2, 3, 4)), List.of());
    var waits = new Summary(3, 1900, 2000, 2000, 2000);

    RunFigures takenOver = figuresOf(List.of(new Seen(first, lost), later), List.of());
    assertThat(takenOver.freshnessOf(Kind.RECONNECTED)).isEqualTo(waits);
    assertThat(takenOver.freshnessOf(Kind.ALL)).isEqualTo(waits);

    for (List<Seen> kept :
        List.of(
            List.of(new Seen(first, List.of()), later),
            List.of(new Seen(first, List.of(new Break(1050, 1400))), later),
            List.of(new Seen(first, List.of(new Break(3090, Integer.MAX_VALUE))), later),
            List.of(new Seen(first, lost), allAlong),
            List.of(later))) {
      assertThat(figuresOf(kept, List.of()).freshnessOf(Kind.KEPT_CONNECTION)).isEqualTo(waits);
    }
  }

  @Test
  void aWaitOfOverTwoSecondsFailsTheGate() {
    assertThat(figuresOf(List.of(result(4, 3100, 2, 3, 4)), List.of(), List.of()).violations())
        .doesNotContainKey(Promise.FRESH);
    assertThat(figuresOf(List.of(result(4, 3101, 2, 3, 4)), List.of(), List.of()).violations())
        .containsKey(Promise.FRESH);
  }

  @Test
  void aWaitAtTheDoorCountsInTheHeadlineAndTheGate() {
    RunFigures figures =
        figuresOf(
            List.of(new Seen(List.of(result(4, 1400, 2, 3, 4)), List.of())),
            List.of(),
            new Stored(Op.SUBSCRIBE, 1000, 5, 1, 1, 2000, 9000));
    assertThat(figures.freshnessOf(Kind.ALL).max()).isEqualTo(300);
    assertThat(figures.p99()).isEqualTo(7000);
    assertThat(figures.max()).isEqualTo(7000);
    assertThat(figures.violations()).containsKey(Promise.FRESH);
  }

  @Test
  void laterFaultsExcuseOnlyWhatComesAfterTheMeasuredTime() {
    List<Seen> seen = List.of(new Seen(List.of(result(4, 1400, 2, 3, 4)), List.of()));
    RunFigures after =
        figuresOf(
            5,
            List.of(new Refusal(11, "write", "503", 1)),
            UNHEARD,
            seen,
            List.of(),
            new Stored(Op.SUBSCRIBE, 1000, 5, 1, 1, 11_000, 14_000));
    assertThat(after.violations()).doesNotContainKeys(Promise.FRESH, Promise.ACCEPTS);
    assertThat(after.refusedAfterLoading()).isZero();
    assertThat(after.timeline().get(10).acknowledgement().max()).isEqualTo(3000);

    RunFigures within =
        figuresOf(
            5,
            List.of(new Refusal(10, "write", "503", 1)),
            UNHEARD,
            seen,
            List.of(),
            new Stored(Op.SUBSCRIBE, 1000, 5, 1, 1, 10_999, 14_000));
    assertThat(within.violations()).containsKeys(Promise.FRESH, Promise.ACCEPTS);
  }

  @Test
  void aLongCheckSaysHowFarItHasCome() {
    var lines = new ArrayList<String>();
    var _ = figuresOf(0, List.of(), new Progress(lines::add, Duration.ZERO), List.of(), List.of());
    assertThat(lines)
        .anyMatch(line -> line.endsWith("measuring chunks of posts: 1 of 1"))
        .anyMatch(line -> line.endsWith("comparing results: 1 of 1"));
  }

  @Test
  void postsAtOnePlaceMustRankByPosition() {
    assertThat(figuresOf(List.of(result(4, 1700, 2, 4, 3)), List.of(), List.of()).violations())
        .containsKey(Promise.EXACT);
  }

  @Test
  void aChangeThatIsNeverShownFailsTheGateAndCountsUntilTheEnd() {
    RunFigures figures = figuresOf(List.of(result(3, 1250, 2, 3)), List.of(), List.of());
    assertThat(figures.violations()).containsKey(Promise.COMPLETES);
    assertThat(figures.freshnessOf(Kind.ALL).max()).isEqualTo(12_000 - 1300);
  }

  @Test
  void balanceFanOutAndCpuComeFromTheGrowthOfTheNodesTotals() {
    var start =
        new ClusterSample(
            0,
            1000,
            true,
            5,
            List.of(
                matcher("a", 100, 50, 7),
                matcher("b", 10, 0, 0),
                new NodeSample("g", "gateway", "host-b", 40, 0, 0, 0, 0)));
    var end =
        new ClusterSample(
            10,
            11_000,
            true,
            8,
            List.of(
                matcher("a", 109, 60, 10),
                matcher("b", 13, 10, 3),
                new NodeSample("g", "gateway", "host-b", 2, 0, 0, 0, 0)));
    ClusterFigures cluster = figuresOf(List.of(), List.of(), List.of(start, end)).cluster();
    assertThat(cluster.balanceByCpu()).isEqualTo(1.5);
    assertThat(cluster.balanceByWork()).isEqualTo(1);
    assertThat(cluster.matcherCpuUse()).isEqualTo(0.6);
    assertThat(cluster.machines())
        .as("9 s on one machine, and 3 s and the gateway's 2 on the other")
        .isEqualTo(new ClusterFigures.Machines(2, 9 / 7.0, 9 / 7.0, 1, 1, 0.7));
    assertThat(cluster.fanOut()).isEqualTo(1);
    assertThat(cluster.moves()).isEqualTo(3);
    assertThat(cluster.cpuSeconds())
        .as("the gateway restarted")
        .isEqualTo(Map.of("matcher", 12.0, "gateway", 2.0));
  }

  private static NodeSample matcher(
      String name, double cpuSeconds, double work, double postsReceived) {
    return new NodeSample(name, "matcher", "host-" + name, cpuSeconds, work, postsReceived, 0, 1);
  }
}
