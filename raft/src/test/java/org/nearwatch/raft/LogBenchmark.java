package org.nearwatch.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.Crowd;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.runtime.NodeRuntime;

/**
 * Times three log nodes, each a process pinned to one core, under open-loop posts of 120 bytes with
 * a reader on each node. Linux only. It prints a line for each step:
 *
 * <pre>
 *   java -cp TEST_CLASS_PATH org.nearwatch.raft.LogBenchmark FOLDER FIRST_CORE TICK_MILLIS STEP...
 * </pre>
 *
 * A step is a rate in posts a second, held for 10 s; or {@code kill}, {@code freeze} or {@code
 * wipe}, done to the leader at the last rate. The step {@code crowd} adds 1,000 matchers that
 * report and follow a plan of 10,000 groups, which then changes twice a second, and 20 askers of
 * the roster. After it, {@code refollow} moves 330 followers that have missed a change to other
 * nodes.
 */
final class LogBenchmark {
  private static final long STEP_MILLIS = 10_000;
  private static final long SEND_MILLIS = 2;
  private static final byte[] WORDS = "red bike for sale near the old harbour".getBytes(UTF_8);

  private static final Crowd CROWD = new Crowd(1000, 10_000);

  private final RealLog log;
  private final NodeRuntime crowdHost;
  private final int firstCore;
  private final List<Long> latencies = new ArrayList<>();
  private volatile long planVersion;
  private long rate;
  private long sent;
  private long dueNanos;
  private long acknowledged;
  private long failed;
  private long answeredAtNanos;
  private long longestGapNanos;

  private LogBenchmark(RealLog log, NodeRuntime crowdHost, int firstCore) {
    this.crowdHost = crowdHost;
    this.log = log;
    this.firstCore = firstCore;
  }

  public static void main(String[] args) throws Exception {
    Path root = Files.createTempDirectory(Path.of(args[0]), "log");
    long retention = Setting.RETENTION_BYTES.defaultValue();
    try (RealLog log = new RealLog(root, retention, Long.parseLong(args[2]), null);
        var crowdHost = new NodeRuntime(root.resolve("crowd"), null, Throwable::printStackTrace)) {
      new LogBenchmark(log, crowdHost, Integer.parseInt(args[1]))
          .run(List.of(args).subList(3, args.length));
    }
    FileUtils.deleteFully(root);
  }

  private void run(List<String> steps) throws IOException, InterruptedException {
    for (int node = 0; node < 3; node++) {
      spawn(node);
    }
    log.awaitReady(0, 1, 2);
    log.onClient(this::startLoad);
    for (String step : steps) {
      int leader = log.awaitReady(0, 1, 2);
      double[] cpuBefore = cpuSeconds();
      long began = log.onClient(_ -> begin(step.matches("\\d+") ? Long.parseLong(step) : rate));
      String note = "";
      if (!List.of("kill", "freeze", "wipe").contains(step)) {
        if (step.equals("crowd")) {
          addCrowd();
        } else if (step.equals("refollow")) {
          crowdHost.start(env -> CROWD.follow(env, log.spec.logAddresses(), 330, planVersion - 1));
        }
        long sentBefore = loopbackBytes();
        double loopBefore = log.exactFigure(leader, "loop_cpu_seconds_total");
        long stallsBefore = log.figure(leader, "loop_stalls_total");
        Thread.sleep(STEP_MILLIS);
        double loopSeconds = log.exactFigure(leader, "loop_cpu_seconds_total") - loopBefore;
        long stalls = log.figure(leader, "loop_stalls_total") - stallsBefore;
        double[] cpu = cpuSeconds();
        Arrays.setAll(cpu, node -> (cpu[node] - cpuBefore[node]) * 1000 / STEP_MILLIS);
        note = "cores: leader %.2f, follower %.2f".formatted(cpu[leader], cpu[(leader + 1) % 3]);
        note += "  its loop %.2f, %d stalls".formatted(loopSeconds * 1000 / STEP_MILLIS, stalls);
        note += "  loopback %d MB/s".formatted((loopbackBytes() - sentBefore) / 1000 / STEP_MILLIS);
      } else {
        note = "back in %.1f s".formatted(harm(step, leader));
      }
      String figures = log.onClient(_ -> figures(began));
      System.out.printf("%-7s %s  term %d  %s%n", step, figures, log.figure(0, "raft_term"), note);
    }
  }

  private void addCrowd() {
    log.onClient(env -> env.loop().every(500, this::changePlan));
    log.await("the plan", () -> planVersion > 0);
    crowdHost.start(
        env -> {
          CROWD.startReporting(env, log.spec);
          for (int i = 0; i < 20; i++) {
            env.loop().schedule(25L * i, () -> new RosterClient(env, log.spec));
          }
          return CROWD.follow(env, log.spec.logAddresses(), CROWD.matchers(), -1);
        });
  }

  private void changePlan() {
    long base = planVersion;
    log.writer.propose(
        base == 0 ? CROWD.firstPlan() : new PlanChange(base, List.of(new Step.SetPaused(true))),
        outcome -> planVersion = outcome.isInFeed() ? base + 1 : planVersion);
  }

  /** All that the machine has sent to itself, so run this in a network namespace of its own. */
  private static long loopbackBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/dev")).stream()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(columns -> columns[0].equals("lo:"))
        .mapToLong(columns -> Long.parseLong(columns[1]))
        .sum();
  }

  private double harm(String how, int leader) throws IOException, InterruptedException {
    if (how.equals("freeze")) {
      log.signal(leader, "STOP");
    } else {
      log.stop(leader);
    }
    if (how.equals("wipe")) {
      log.wipe(leader);
    }
    Thread.sleep(2000);
    long began = System.nanoTime();
    if (how.equals("freeze")) {
      log.signal(leader, "CONT");
    } else {
      spawn(leader);
    }
    log.awaitReady(0, 1, 2);
    return (System.nanoTime() - began) / 1e9;
  }

  private void spawn(int node) throws IOException {
    log.spawn(
        node,
        List.of("taskset", "-c", Integer.toString(firstCore + node)),
        List.of("-Xmx2600m", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"));
  }

  private double[] cpuSeconds() {
    return IntStream.range(0, 3)
        .mapToDouble(node -> log.process(node).info().totalCpuDuration().get().toMillis() / 1e3)
        .toArray();
  }

  private Object startLoad(Env env) {
    FeedReader.Listener deaf =
        new FeedReader.Listener() {
          @Override
          public void onTick(Tick tick) {}

          @Override
          public void onTrimmed(long oldestPosition) {}
        };
    for (var address : log.spec.logAddresses()) {
      var _ = new FeedReader(env, List.of(address), FeedReader.NEWEST, deaf);
    }
    return env.loop().every(1, () -> sendDue(log.writer));
  }

  private long begin(long postsPerSecond) {
    rate = postsPerSecond;
    latencies.clear();
    acknowledged = 0;
    failed = 0;
    longestGapNanos = 0;
    dueNanos = System.nanoTime();
    answeredAtNanos = dueNanos;
    return dueNanos;
  }

  private void sendDue(FeedWriter writer) {
    for (long now = System.nanoTime(); rate > 0 && dueNanos <= now; ) {
      long due = dueNanos;
      dueNanos += SEND_MILLIS * 1_000_000;
      List<Write> writes = new ArrayList<>();
      while (writes.size() < rate * SEND_MILLIS / 1000) {
        byte[] id = Long.toString(sent++).getBytes(UTF_8);
        writes.add(new Write(Records.post(1, 2, WORDS, Arrays.copyOf(id, 71)), id));
      }
      if (!writer.append(writes, all -> answered(due, all.size(), all.getLast().isInFeed()))) {
        failed += writes.size();
      }
    }
  }

  private void answered(long due, int count, boolean stored) {
    if (!stored) {
      failed += count;
      return;
    }
    long now = System.nanoTime();
    latencies.add(now - due);
    acknowledged += count;
    longestGapNanos = Math.max(longestGapNanos, now - answeredAtNanos);
    answeredAtNanos = now;
  }

  private String figures(long beganNanos) {
    double[] millis = latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    return "%7.0f/s  ack ms %.1f / %.1f / %.0f  longest gap %d ms  refused %d"
        .formatted(
            acknowledged * 1e9 / (System.nanoTime() - beganNanos),
            millis[millis.length / 2],
            millis[millis.length * 99 / 100],
            millis[millis.length - 1],
            longestGapNanos / 1_000_000,
            failed);
  }
}
