package org.nearwatch.bench.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.nearwatch.bench.http.BlockingClient;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.SavedSearch;

/** One run, phase by phase: load the searches and the stock, settle, measure and drain. */
public final class AlertRun {
  private static final int LOAD_PATIENCE_MILLIS = 3_600_000;
  private static final int PATIENCE_MILLIS = 120_000;
  private static final int POLL_MILLIS = 20;
  private static final int PRINT_MILLIS = 10_000;
  private static final int WATCHED_ON_A_CONNECTION = 50;

  /** From the stock's last post to the run, in which the streams are opened. */
  private static final int OPENING_MILLIS = 3000;

  final AlertStage stage;
  final AlertWriter writer;
  final Timetable timetable;
  final List<AlertFollower> live = new ArrayList<>();
  final List<AlertFollower> late = new ArrayList<>();
  final ArrivalTimes results = new ArrivalTimes();

  /** The cores that each role used while measuring. */
  final Map<String, Double> cores = new TreeMap<>();

  /** The readers' first position. */
  long after;

  int watched;
  int searchesLoadedMillis;

  private final BlockingClient client;
  private final EventLoopGroup loops;
  private final PrintWriter out;
  private final List<EventConnection> streams = new ArrayList<>();
  private int printedMillis;

  private AlertRun(AlertStage stage, BlockingClient client, EventLoopGroup loops, PrintWriter out)
      throws IOException, InterruptedException {
    this.stage = stage;
    this.client = client;
    this.loops = loops;
    this.out = out;
    EventLoop driver = loops.next();
    writer = new AlertWriter(stage, driver, status().path("position").asLong());
    timetable = new Timetable(stage, driver, writer);
  }

  /** Carries a run out, printing progress lines. All its threads have stopped when it returns. */
  public static AlertRun perform(
      AlertLoad load, AlertRunOptions options, TargetGateways gateways, PrintWriter out)
      throws IOException, InterruptedException {
    var cast = new SearchCast(load.options(), options.seconds());
    var stage =
        new AlertStage(
            load,
            options,
            cast,
            gateways,
            new Violations(),
            System.nanoTime(),
            System.currentTimeMillis());
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            2 + options.parts + options.lateParts,
            new DefaultThreadFactory("bench-alerts", true),
            NioIoHandler.newFactory());
    try (var client = new BlockingClient(gateways)) {
      var run = new AlertRun(stage, client, loops, out);
      run.load();
      run.openStreams();
      run.measure();
      run.drain();
      return run;
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private void load() throws IOException, InterruptedException {
    finish("loading searches", timetable.loadSearches());
    searchesLoadedMillis = stage.millis();
    int lasts = 1 + (int) (1000L * stage.load().options().stock / stage.options().stockRate);
    writer.stockMillis = searchesLoadedMillis + lasts + OPENING_MILLIS;
    finish("loading the stock", timetable.loadStock(searchesLoadedMillis, lasts));
  }

  private void openStreams() throws IOException, InterruptedException {
    after = writer.position;
    List<String> ids =
        writer
            .writes
            .searches
            .keySet()
            .longStream()
            .filter(stage.cast()::mayBeWatched)
            .filter(number -> stage.load().search(number, 0).k() != SavedSearch.ANY)
            .mapToObj(number -> writer.writes.searches.get(number).id)
            .toList();
    watched = ids.size();
    EventLoop loop = loops.next();
    for (int from = 0; from < watched; from += WATCHED_ON_A_CONNECTION) {
      var some = ids.subList(from, Math.min(watched, from + WATCHED_ON_A_CONNECTION));
      streams.add(new ResultTimer(stage, loop, results));
      streams
          .getLast()
          .open(
              "/v1/watch?progress_ms=250",
              AlertStage.JSON.writeValueAsString(Map.of("subscriptions", some, "delta", true)));
    }
    follow(stage.options().parts, live);
    awaitStreams("opening streams");
  }

  private void follow(int parts, List<AlertFollower> reader) {
    for (int part = 0; part < parts; part++) {
      reader.add(new AlertFollower(stage, loops.next()));
      reader.getLast().open("/v1/alerts?after=%d&part=%d/%d".formatted(after, part, parts), "");
    }
    streams.addAll(reader);
  }

  private void measure() throws IOException, InterruptedException {
    writer.runMillis = Timetable.slotAt(Math.max(writer.stockMillis, stage.millis() + 200));
    CompletableFuture<Void> sent = timetable.run();
    await("settling", LOAD_PATIENCE_MILLIS, () -> stage.millis() >= measuredFromMillis());
    follow(stage.options().lateParts, late);
    JsonNode before = status();
    finish("measuring", sent);
    JsonNode nodes = status().path("nodes");
    for (int i = 0; i < nodes.size(); i++) {
      JsonNode then = before.path("nodes").path(i);
      double used =
          rise("cpu_seconds", then, nodes.get(i)) / rise("uptime_seconds", then, nodes.get(i));
      cores.merge(then.path("role").asText(), used, Double::sum);
    }
  }

  private static double rise(String figure, JsonNode then, JsonNode now) {
    return now.path(figure).asDouble() - then.path(figure).asDouble();
  }

  int measuredFromMillis() {
    return writer.runMillis + 1000 * stage.options().settle;
  }

  private void drain() throws IOException, InterruptedException {
    if (!await("draining", PATIENCE_MILLIS, () -> writer.unacknowledged == 0)) {
      throw new IOException(writer.unacknowledged + " writes were never acknowledged");
    }
    awaitStreams("draining");
  }

  private void awaitStreams(String phase) throws IOException, InterruptedException {
    long end = writer.position;
    BooleanSupplier done =
        () -> streams.stream().allMatch(each -> each.isLost || each.progress >= end);
    if (!await(phase, PATIENCE_MILLIS, done)) {
      stage.violations().add(Promise.COMPLETES, "some streams never reached position " + end);
    }
  }

  private void finish(String phase, CompletableFuture<Void> work)
      throws IOException, InterruptedException {
    if (!await(phase, LOAD_PATIENCE_MILLIS, work::isDone)) {
      throw new IOException(phase + " did not end within an hour");
    }
    work.join();
  }

  /** Prints progress until a condition holds, and tells whether it did so in time. */
  private boolean await(String phase, int patienceMillis, BooleanSupplier condition)
      throws IOException, InterruptedException {
    int began = stage.millis();
    for (; !condition.getAsBoolean(); Thread.sleep(POLL_MILLIS)) {
      if (writer.failure != null) {
        throw new IOException(writer.failure);
      } else if (stage.millis() - began > patienceMillis) {
        return false;
      } else if (stage.millis() - printedMillis >= PRINT_MILLIS) {
        printedMillis = stage.millis();
        out.printf(
            "%4d s %s: position %,d, %,d writes unanswered%s%s%n",
            printedMillis / 1000,
            phase,
            writer.position,
            writer.unacknowledged,
            describe("live", live),
            describe("late", late));
        out.flush();
      }
    }
    return true;
  }

  private String describe(String name, List<AlertFollower> reader) {
    long least = reader.stream().mapToLong(each -> each.progress).min().orElse(-1);
    return least < 0
        ? ""
        : ", %s reader %,d behind".formatted(name, Math.max(0, writer.position - least));
  }

  private JsonNode status() throws IOException, InterruptedException {
    return AlertStage.JSON.readTree(
        BlockingClient.bodyOf(client.insist("/v1/cluster", "", Duration.ofSeconds(10))));
  }
}
