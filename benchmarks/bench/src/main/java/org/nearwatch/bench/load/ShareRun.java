package org.nearwatch.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.nearwatch.bench.http.BlockingClient;
import org.nearwatch.bench.http.ReadinessProbe;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.load.Rendezvous.Stage;
import org.nearwatch.bench.report.Following;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.Calm;
import org.nearwatch.bench.report.Report.FeedPiece;
import org.nearwatch.bench.report.Report.Times;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Tidewell;

/** One share of a run, phase by phase: load, catch up, settle, measure, drain, read back. */
public final class ShareRun {
  /** A cluster that has only just started is healthy well within it. */
  private static final Duration HEALTHY_PATIENCE = Duration.ofSeconds(60);

  /** Many times what the full size takes. It only ends a run that would never load. */
  private static final Duration LOAD_PATIENCE = Duration.ofHours(2);

  /** A cluster that is still behind from loading after this is measured as it is. */
  private static final Duration CATCH_UP_PATIENCE = Duration.ofMinutes(3);

  /** Thirty times the promised freshness, so that what is missing then counts as lost. */
  private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(60);

  /** Waiting adds little to a stage, such as the time of loading. */
  private static final Duration POLL = Duration.ofMillis(20);

  /** Under half of the surge of {@code market} kept four loops 44% busy. */
  private static final int MAX_STREAM_LOOPS = 8;

  /** Time for every share to learn the agreed beginning before it comes. */
  private static final int AGREEMENT_MILLIS = 4_000;

  /** The 2 s that an expiry may take, and the time that a node takes to say that it is late. */
  private static final int EXPIRY_MILLIS = 3_000;

  /**
   * What to run.
   *
   * @param startAt the common start of all shares, in seconds since 1970; unused by a lone share
   */
  public record Request(
      TargetGateways gateways,
      TargetGateways flooder,
      Tidewell tidewell,
      RunOptions options,
      Share share,
      long startAt) {}

  private final Context context;
  private final RunClock clock;
  private final BlockingClient client;
  private final PrintWriter out;
  private final EventLoop driver;
  private final Observations seen;
  private final Gauges gauges;
  private final Watchers watchers;
  private final ChangeFollowers followers;
  private final Population population;
  private final BatchSender writer;
  private final Traffic traffic;
  private final ClusterWatch cluster;
  private final Rendezvous rendezvous;

  private ShareRun(
      Context context,
      TargetGateways flooder,
      BlockingClient client,
      EventLoop driver,
      EventLoopGroup streamLoops,
      EventLoopGroup changeLoops,
      PrintWriter out) {
    this.context = context;
    this.client = client;
    this.driver = driver;
    this.out = out;
    clock = context.clock();
    seen = new Observations(clock);
    gauges = new Gauges(clock, seen, out);
    watchers = new Watchers(context, seen, streamLoops);
    var reader = new ResultReader(context, seen, driver);
    followers = new ChangeFollowers(context, seen, changeLoops);
    var lateWatches = new LateWatches(context, seen, watchers);
    population = new Population(context, seen, watchers, lateWatches, followers, reader);
    writer = new BatchSender(context, seen, driver, flooder, population);
    traffic = new Traffic(context, seen, driver, population, watchers, lateWatches, writer, reader);
    cluster = new ClusterWatch(context, client);
    rendezvous = new Rendezvous(context, client);
    gauges.probe(driver);
    streamLoops.forEach(loop -> gauges.probe((EventLoop) loop));
  }

  /** Carries the run out, printing progress lines, and returns what it saw. */
  public static Report perform(Request request, PrintWriter out)
      throws IOException, InterruptedException {
    EventLoopGroup driverLoop = loops("bench-driver", 1);
    EventLoopGroup streamLoops =
        loops(
            "bench-streams",
            Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, MAX_STREAM_LOOPS));
    // Apart from the watchers, whose waits they would otherwise lengthen.
    EventLoopGroup changeLoops = loops("bench-changes", MAX_STREAM_LOOPS);
    try (var client = new BlockingClient(request.gateways())) {
      awaitHealthy(client, request.options());
      boolean alone = request.share().count() == 1;
      RunClock clock =
          alone
              ? gatewayClock(Instant.now().getEpochSecond(), request, client).restarted()
              : gatewayClock(request.startAt(), request, client);
      String runId =
          Long.toString(
                  alone ? Instant.now().getEpochSecond() : request.startAt(), Character.MAX_RADIX)
              + "-";
      var context =
          new Context(
              runId,
              request.share(),
              request.tidewell(),
              request.options(),
              request.gateways(),
              clock);
      ReadinessProbe.startAll(driverLoop.next(), request.gateways());
      return new ShareRun(
              context, request.flooder(), client, driverLoop.next(), streamLoops, changeLoops, out)
          .phases(request);
    } finally {
      driverLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
      streamLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
      changeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private static EventLoopGroup loops(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  private static RunClock gatewayClock(long startAt, Request request, BlockingClient client)
      throws IOException, InterruptedException {
    return RunClock.startingAt(startAt, client, request.gateways().all().getFirst());
  }

  private static void awaitHealthy(BlockingClient client, RunOptions options)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!ClusterWatch.status(client, Duration.ofSeconds(10)).path("healthy").asBoolean()
        && !options.faults) {
      if (System.nanoTime() - startNanos > HEALTHY_PATIENCE.toNanos()) {
        throw new IOException(
            "the cluster is not healthy; see `nearwatch status`, or say --faults to run anyway");
      }
      Thread.sleep(POLL.multipliedBy(10));
    }
  }

  private Report phases(Request request) throws IOException, InterruptedException {
    rendezvous.join();
    if (clock.millis() > 1000) {
      out.printf(
          "this share starts %d s after --start-at, which counts as loading time%n",
          clock.millis() / 1000);
    }
    traffic.start();
    if (!await("loading", LOAD_PATIENCE, () -> onDriver(traffic::isLoaded))) {
      throw new IOException(
          "loading did not finish within " + LOAD_PATIENCE.toMinutes() + " minutes");
    }
    int loadedMillis = clock.millis();
    driver.submit(population::watchLoaded).sync();
    if (!await(
        "catching up",
        CATCH_UP_PATIENCE,
        () -> watchers.open().stream().allMatch(s -> s.slow || s.current.isDone()))) {
      seen.violations.add(
          Promise.COMPLETES, "some streams had no first results 3 minutes after loading");
    }
    int caughtUpMillis = clock.millis();
    int runMillis = agreeOnBeginning();
    runTraffic(runMillis);
    Calm calm = drain();
    int endMillis = clock.millis();
    Following following = followers.finish();

    List<Report.Stored> stored = onDriver(writer::stored);
    var feed = new ArrayList<FeedPiece>();
    double clockErrorMillis = clock.errorMillis();
    try {
      new FeedAudit(context, client).read(stored, feed);
      if (context.share().count() > 1) {
        clockErrorMillis = clock.errorMillisUntil(gatewayClock(request.startAt(), request, client));
      }
    } catch (IOException e) {
      out.println("could not finish reading back the feed and the clock: " + e.getMessage());
    }
    return new Report(
        context.runId(),
        context.share().index(),
        context.share().count(),
        context.tidewell().options(),
        context.options(),
        new Times(loadedMillis, caughtUpMillis, runMillis, endMillis, clockErrorMillis),
        stored,
        onDriver(population::checked),
        watchers.traces(),
        following,
        feed,
        cluster.samples(),
        calm,
        seen.refusals(),
        seen.violations,
        seen.firstResults,
        seen.firstResultsWithExisting,
        seen.reads,
        seen.unwatchedReads,
        seen.lateWatches,
        gauges.effort());
  }

  private int agreeOnBeginning() throws IOException, InterruptedException {
    int slotMillis = context.options().batchMillis;
    int proposal = clock.millis() + (context.share().count() == 1 ? 200 : AGREEMENT_MILLIS);
    int agreed = (int) meet(Stage.LOADED, proposal, LOAD_PATIENCE);
    return Math.ceilDiv(agreed, slotMillis) * slotMillis;
  }

  private void runTraffic(int runMillis) throws InterruptedException {
    RunOptions options = context.options();
    seen.beginRunAt(runMillis);
    followers.beginRunAt(runMillis);
    driver.execute(() -> traffic.beginRunAt(runMillis));
    out.printf(
        "traffic begins at %s; measuring begins %d s later%n",
        Instant.now().plusNanos(clock.nanosUntil(runMillis)), options.settle);
    out.flush();
    List<Thread> samplers = context.share().index() == 0 ? cluster.start(runMillis) : List.of();
    Duration ample = Duration.ofSeconds(options.seconds()).plus(DRAIN_PATIENCE);
    await("settling", ample, () -> clock.millis() >= runMillis + 1000 * options.settle);
    gauges.beginMeasuring();
    await("measuring", ample, () -> clock.millis() >= runMillis + 1000 * options.measuredUntil());
    gauges.endMeasuring();
    await("going on", ample, () -> onDriver(traffic::isOver));
    for (Thread sampler : samplers) {
      sampler.join();
    }
  }

  /** Waits until all writes of all shares are acknowledged, and every stream has got past them. */
  private Calm drain() throws InterruptedException {
    watchers.open().forEach(ResumingStream::hurry);
    if (!await("draining", DRAIN_PATIENCE, () -> onDriver(writer::unacknowledged) == 0)) {
      seen.violations.add(
          Promise.COMPLETES,
          "%,d writes were never acknowledged".formatted(onDriver(writer::unacknowledged)));
    }
    Calm calm = Calm.NONE;
    try {
      if (context.tidewell().lives().postsLeave()) {
        calm = awaitLastExpiries();
      }
      long highest = Math.max(seen.highestPosition(), calm.position());
      long last = meet(Stage.WRITTEN, highest, DRAIN_PATIENCE.multipliedBy(2));
      watchers.open().forEach(ResumingStream::hurry);
      if (!await(
          "draining",
          DRAIN_PATIENCE,
          () ->
              watchers.open().stream().allMatch(s -> s.progress() >= last)
                  && followers.haveReached(last))) {
        seen.violations.add(Promise.COMPLETES, "some streams never reached position " + last);
      }
    } catch (IOException e) {
      seen.violations.add(Promise.COMPLETES, String.valueOf(e.getMessage()));
    }
    watchers.open().forEach(ResumingStream::close);
    await("closing", DRAIN_PATIENCE, () -> watchers.open().isEmpty());
    return calm;
  }

  /** A cluster is not healthy while its expiries or its results are later than it promises. */
  private Calm awaitLastExpiries() throws IOException, InterruptedException {
    if (await("draining", DRAIN_PATIENCE, () -> cluster.askHealthyMillis() >= EXPIRY_MILLIS)) {
      return new Calm(cluster.healthySinceMillis(), rendezvous.mark());
    }
    if (!context.options().expectsFaults()) {
      seen.violations.add(Promise.COMPLETES, "the cluster was not healthy after the last write");
    }
    return Calm.NONE;
  }

  private long meet(Stage stage, long value, Duration patience)
      throws IOException, InterruptedException {
    var meeting = new FutureTask<>(() -> rendezvous.meet(stage, value, patience));
    Thread.startVirtualThread(meeting);
    await("waiting for the other shares", patience, meeting::isDone);
    try {
      return meeting.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Prints progress until a condition holds, and tells whether it did so in time. */
  private boolean await(String phase, Duration patience, BooleanSupplier condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      seen.rethrowCrash();
      if (System.nanoTime() - startNanos > patience.toNanos()) {
        return false;
      }
      if (gauges.tick()) {
        gauges.print(phase, state());
      }
      Thread.sleep(POLL);
    }
    seen.rethrowCrash();
    return true;
  }

  private String state() {
    if (watchers.open().isEmpty()) {
      return "%,d loaded".formatted(onDriver(population::loaded));
    }
    long newest = seen.highestPosition();
    long slowest =
        watchers.open().stream()
            .filter(s -> !s.slow && s.progress() > 0)
            .mapToLong(ResumingStream::progress)
            .min()
            .orElse(newest);
    return "%,d streams at most %,d positions behind%s"
        .formatted(watchers.open().size(), Math.max(0, newest - slowest), cluster.describe());
  }

  private <T> T onDriver(Callable<T> question) {
    return driver.submit(question).syncUninterruptibly().resultNow();
  }
}
