package org.nearwatch.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.log.Crowd;
import org.nearwatch.runtime.KeyMaker;
import org.nearwatch.runtime.NodeRuntime;

/**
 * Times three log nodes, each a process pinned to its own cores, under open-loop posts of 128
 * bytes. As in a cluster, the feed is read once whole, and its outline from each node. Linux only.
 * It prints a line for each step:
 *
 * <pre>
 *   java -cp TEST_CLASS_PATH org.nearwatch.raft.LogBenchmark FOLDER FIRST_CORE TICK_MILLIS STEP...
 * </pre>
 *
 * A step is a rate in posts a second, held for 10 s; or {@code kill}, {@code freeze} or {@code
 * wipe}, done to the leader at the last rate. {@code power} freezes the leader, and restarts it 15
 * s later with nothing in the page cache; {@code blackout} restarts all three so, at once. The step
 * {@code crowd} adds 1,000 matchers that report and follow a plan of 10,000 groups, which then
 * changes twice a second, and 20 askers of the roster. After it, {@code refollow} moves 330
 * followers that have missed a change to other nodes. {@code starve} leaves the leader a tenth of
 * its time for the next 30 s, in slices too short for an election. {@code hinder} gives it a busy
 * rival for good. {@code lose} kills it, and {@code return} starts it again; each takes 10 s.
 *
 * <p>System properties give each node's {@code cores} (1), the busy {@code rivals} that share them
 * from the step {@code rivals} on (0), whether there is {@code tls}, and more {@code jvm} options.
 * Further {@code readers} (0) take the whole feed, and each prefers another node. The {@code
 * uplink} of each node is in Mbit/s; see {@link Uplinks}.
 */
final class LogBenchmark {
  private static final int CORES = Integer.getInteger("cores", 1);
  private static final int RIVALS = Integer.getInteger("rivals", 0);
  private static final int READERS = Integer.getInteger("readers", 0);
  private static final int UPLINK = Integer.getInteger("uplink", 0);
  private static final String APPLYING = Signal.FEED_APPLY_NANOS_PER_BYTE.label();
  private static final List<String> FAULTS = List.of("kill", "freeze", "wipe", "power", "blackout");

  /** The launcher's. */
  private static final String JVM =
      "-Xmx2600m -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:MaxHeapFreeRatio=100"
          + " -XX:+UseTransparentHugePages -XX:InlineSmallCode=1000 -XX:FreqInlineSize=100 "
          + System.getProperty("jvm", "");

  private static final long STEP_MILLIS = 10_000;
  private static final long SEND_MILLIS = 2;
  private static final int WRITERS = 8;

  private static final Crowd CROWD = new Crowd(1000, 10_000);

  private final RealLog log;
  private final NodeRuntime crowdHost;
  private final int firstCore;
  private final Posts posts = new Posts();
  private final List<Long> latencies = new ArrayList<>();

  /** When the writes up to each position were due, until all readers have them. */
  private final ConcurrentNavigableMap<Long, Long> dueByPosition = new ConcurrentSkipListMap<>();

  private volatile long longestLagNanos;
  private volatile long planVersion;
  private volatile int lost = -1;
  private long rate;
  private int turn;

  private long dueNanos;
  private long acknowledged;
  private long failed;
  private long answeredAtNanos;
  private long longestGapNanos;
  private volatile long readAtNanos;
  private volatile long longestSilenceNanos;

  private LogBenchmark(RealLog log, NodeRuntime crowdHost, int firstCore) {
    this.crowdHost = crowdHost;
    this.log = log;
    this.firstCore = firstCore;
  }

  public static void main(String[] args) throws Exception {
    // At the tests' pace, asking for the figures would be a twentieth of them.
    System.setProperty("raft.probe", "200");
    Path root = Files.createTempDirectory(Path.of(args[0]), "log");
    long retention = Setting.RETENTION_BYTES.defaultValue();
    Keys keys =
        Boolean.getBoolean("tls")
            ? KeyMaker.make(root.resolve("keys"), List.of("127.0.0.1"))
            : null;
    try (RealLog log = new RealLog(root, retention, Long.parseLong(args[2]), keys);
        var crowdHost = new NodeRuntime(root.resolve("crowd"), keys, Throwable::printStackTrace)) {
      new LogBenchmark(log, crowdHost, Integer.parseInt(args[1]))
          .run(List.of(args).subList(3, args.length));
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }
    for (int node = 0; node < 3; node++) {
      FileUtils.deleteFully(root.resolve("log-" + node));
    }
  }

  private void run(List<String> steps) throws IOException, InterruptedException {
    for (int node = 0; node < 3; node++) {
      spawn(node);
    }
    log.awaitReady(0, 1, 2);
    log.onClient(this::startWriters);
    crowdHost.start(this::startReaders);
    if (UPLINK > 0) {
      Uplinks uplinks = new Uplinks(log.spec.logAddresses().getFirst().port(), UPLINK);
      crowdHost.start(
          env ->
              env.loop()
                  .every(100, () -> present().filter(log::leads).limit(1).forEach(uplinks::ledBy)));
    }
    for (String step : steps) {
      if (step.equals("rivals")) {
        addRivals();
        continue;
      }
      int leader = log.awaitReady(present().toArray());
      double[] cpuBefore = cpuSeconds();
      long began = log.onClient(_ -> begin(step.matches("\\d+") ? Long.parseLong(step) : rate));
      String note = "";
      if (step.equals("lose")) {
        lost = leader;
        log.stop(leader);
        Thread.sleep(STEP_MILLIS);
      } else if (!FAULTS.contains(step)) {
        if (step.equals("crowd")) {
          addCrowd();
        } else if (step.equals("starve")) {
          starve(leader);
        } else if (step.equals("hinder")) {
          addRival(leader);
        } else if (step.equals("return")) {
          spawn(lost);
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
        note +=
            present()
                .mapToObj(node -> "%.1f".formatted(log.exactFigure(node, APPLYING)))
                .collect(Collectors.joining(" ", "  ns a byte ", "; log-" + leader + " led"));
        note += "  loopback %d MB/s".formatted((loopbackBytes() - sentBefore) / 1000 / STEP_MILLIS);
      } else {
        note =
            "back in %.1f s".formatted(step.equals("blackout") ? blackOut() : harm(step, leader));
      }
      String figures = log.onClient(_ -> figures(began));
      long term = log.figure(present().findFirst().orElseThrow(), "raft_term");
      System.out.printf(
          "%tT %-8s %s  term %d  %s%n", System.currentTimeMillis(), step, figures, term, note);
      if (lost >= 0 && log.isReady(lost)) {
        System.out.printf("         log-%d is ready again%n", lost);
        lost = -1;
      }
    }
  }

  private IntStream present() {
    return IntStream.range(0, 3).filter(node -> node != lost);
  }

  private void starve(int node) throws IOException {
    String turn = "kill -STOP $0; sleep 0.11; kill -CONT $0; sleep 0.01";
    String script = "for turn in $(seq 240); do " + turn + "; done";
    new ProcessBuilder("sh", "-c", script, Long.toString(log.process(node).pid())).start();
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
    if (how.equals("freeze") || how.equals("power")) {
      log.freeze(leader);
    }
    if (how.equals("power")) {
      Thread.sleep(13_000);
      log.stop(leader);
      evict(leader);
    } else if (!how.equals("freeze")) {
      log.stop(leader);
    }
    if (how.equals("wipe")) {
      log.wipe(leader);
    }
    Thread.sleep(2000);
    long began = System.nanoTime();
    if (how.equals("freeze")) {
      log.thaw(leader);
    } else {
      spawn(leader);
    }
    log.awaitReady(0, 1, 2);
    return (System.nanoTime() - began) / 1e9;
  }

  private double blackOut() throws IOException, InterruptedException {
    log.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      evict(node);
    }
    long began = System.nanoTime();
    for (int node = 0; node < 3; node++) {
      spawn(node);
    }
    log.awaitReady(0, 1, 2);
    return (System.nanoTime() - began) / 1e9;
  }

  /** Drops a node's files from the page cache. */
  private void evict(int node) throws IOException, InterruptedException {
    String each = "dd of={} oflag=nocache conv=notrunc,fdatasync count=0 status=none ;";
    List<String> find = new ArrayList<>(List.of("find", log.folder(node).toString(), "-type", "f"));
    find.addAll(List.of(("-exec " + each).split(" ")));
    new ProcessBuilder(find).start().waitFor();
  }

  private void spawn(int node) throws IOException {
    log.spawn(node, List.of("taskset", "-c", coresOf(node)), List.of(JVM.split(" ")));
  }

  private void addRivals() throws IOException {
    for (int rival = 0; rival < 3 * RIVALS; rival++) {
      addRival(rival % 3);
    }
  }

  private void addRival(int node) throws IOException {
    new ProcessBuilder("taskset", "-c", coresOf(node), "sh", "-c", "while :; do :; done").start();
  }

  private String coresOf(int node) {
    return (firstCore + node * CORES) + "-" + (firstCore + (node + 1) * CORES - 1);
  }

  private double[] cpuSeconds() {
    return IntStream.range(0, 3)
        .mapToObj(node -> Optional.ofNullable(log.process(node)))
        .map(process -> process.flatMap(alive -> alive.info().totalCpuDuration()))
        .mapToDouble(spent -> spent.orElse(Duration.ZERO).toMillis() / 1e3)
        .toArray();
  }

  private Object startWriters(Env env) {
    List<FeedWriter> writers =
        Stream.generate(() -> new FeedWriter(env, log.spec.logAddresses())).limit(WRITERS).toList();
    return env.loop().every(1, () -> sendDue(writers));
  }

  private Object startReaders(Env env) {
    for (var address : log.spec.logAddresses()) {
      var _ = FeedReader.ofOutlines(env, List.of(address), FeedReader.NEWEST, new Ear(false));
    }
    List<Address> sources = new ArrayList<>(log.spec.logAddresses());
    List<FeedReader> whole = new ArrayList<>();
    for (int reader = 0; reader <= READERS; reader++) {
      whole.add(new FeedReader(env, sources, FeedReader.NEWEST, new Ear(reader == 0)));
      Collections.rotate(sources, 1);
    }
    return env.loop().every(20, () -> noteLag(whole));
  }

  private void noteLag(List<FeedReader> readers) {
    long least = readers.stream().mapToLong(FeedReader::position).min().orElseThrow();
    dueByPosition.headMap(least, true).clear();
    var unread = dueByPosition.firstEntry();
    if (unread != null) {
      longestLagNanos = Math.max(longestLagNanos, System.nanoTime() - unread.getValue());
    }
  }

  private final class Ear implements FeedReader.Listener {
    private final boolean timed;

    Ear(boolean timed) {
      this.timed = timed;
    }

    @Override
    public void onTick(Tick tick) {
      if (timed) {
        long now = System.nanoTime();
        longestSilenceNanos = Math.max(longestSilenceNanos, now - readAtNanos);
        readAtNanos = now;
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {}
  }

  private long begin(long postsPerSecond) {
    rate = postsPerSecond;
    latencies.clear();
    acknowledged = 0;
    failed = 0;
    longestGapNanos = 0;
    dueNanos = System.nanoTime();
    answeredAtNanos = dueNanos;
    readAtNanos = dueNanos;
    longestSilenceNanos = 0;
    longestLagNanos = 0;
    return dueNanos;
  }

  private void sendDue(List<FeedWriter> writers) {
    for (long now = System.nanoTime(); rate > 0 && dueNanos <= now; ) {
      long due = dueNanos;
      FeedWriter writer = writers.get(turn++ % WRITERS);
      dueNanos += SEND_MILLIS * 1_000_000;
      List<Write> writes = posts.take((int) (rate * SEND_MILLIS / 1000));
      if (!writer.append(writes, all -> answered(due, all.size(), all.getLast()))) {
        failed += writes.size();
      }
    }
  }

  private void answered(long due, int count, Outcome last) {
    if (!last.isInFeed()) {
      failed += count;
      return;
    }
    long now = System.nanoTime();
    dueByPosition.put(last.position(), due);
    latencies.add(now - due);
    acknowledged += count;
    longestGapNanos = Math.max(longestGapNanos, now - answeredAtNanos);
    answeredAtNanos = now;
  }

  private String figures(long beganNanos) {
    if (latencies.isEmpty()) {
      return "no answer yet";
    }
    double[] millis = latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    return "%7.0f/s  ack ms %.1f / %.1f / %.0f  longest gap %d ms, reader %d  lag %d  refused %d"
        .formatted(
            acknowledged * 1e9 / (System.nanoTime() - beganNanos),
            millis[millis.length / 2],
            millis[millis.length * 99 / 100],
            millis[millis.length - 1],
            longestGapNanos / 1_000_000,
            longestSilenceNanos / 1_000_000,
            longestLagNanos / 1_000_000,
            failed);
  }
}
