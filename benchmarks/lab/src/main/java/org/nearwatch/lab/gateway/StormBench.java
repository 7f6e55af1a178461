package org.nearwatch.lab.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;
import org.nearwatch.bench.http.BlockingClient;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.cli.user.Credentials;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench storm}. {@code bin/storm} runs it on a cluster of its own. */
@Command(
    name = "storm",
    sortOptions = false,
    description = {
      "Connect a crowd of watchers to one gateway at once, and time them and the connections that"
          + " were open before.",
      "Its subscriptions stay in the cluster."
    })
public final class StormBench implements Callable<Integer> {
  private static final int PAIRS = 100;
  private static final int CALL_MILLIS = 20;
  private static final int BATCH = 1_000;
  private static final int ATTEMPTS = 10;

  /** The open connections are first timed without a storm, for comparison. */
  private static final int CALM_SECONDS = 5;

  /** The longest waits of a phase, in nanoseconds. */
  private record Waits(
      LongAccumulator ack,
      LongAccumulator stream,
      LongAccumulator own,
      Queue<Long> calls,
      LongAccumulator connect,
      LongAccumulator handshake) {
    Waits() {
      this(longest(), longest(), longest(), new ConcurrentLinkedQueue<>(), longest(), longest());
    }

    private static LongAccumulator longest() {
      return new LongAccumulator(Math::max, 0);
    }

    @Override
    public String toString() {
      long[] sorted = calls.stream().mapToLong(Long::longValue).sorted().toArray();
      return """
      worst acknowledgement %d ms, worst result %d ms, this client's own delay %d ms
        calls on new connections: median %d ms, worst %d; to connect %d, to shake hands %d\
      """
          .formatted(
              LongStream.of(
                      ack.get(),
                      stream.get(),
                      own.get(),
                      sorted[sorted.length / 2],
                      sorted[sorted.length - 1],
                      connect.get(),
                      handshake.get())
                  .mapToObj(NANOSECONDS::toMillis)
                  .toArray());
    }
  }

  private record Newcomer(long resultNanos, StormLink link) {}

  @Option(names = "--url", required = true, description = "One gateway, as https://HOST:PORT.")
  URI url = URI.create("");

  @Mixin Credentials credentials;

  @Option(names = "--watchers", description = "The size of the crowd (10,000).")
  int watchers = 10_000;

  @Option(names = "--warm-up", description = "Seconds of writes before any are timed (10).")
  int warmUp = 10;

  @Option(
      names = "--connect-first",
      description = "Open all the TCP connections, and only then begin their handshakes together.")
  boolean connectFirst;

  @Spec CommandSpec spec;

  private final String word = "w" + UUID.randomUUID().toString().replace("-", "");
  private final Map<String, Integer> failures = new ConcurrentSkipListMap<>();
  private volatile Waits waits = new Waits();
  private volatile boolean over;

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkloadOptions.require("--watchers", watchers, 1, 50_000);
    WorkloadOptions.require("--warm-up", warmUp, 0, 600);
    if (!"https".equals(url.getScheme()) || url.getPort() < 0) {
      throw new IllegalArgumentException("--url must look like https://HOST:PORT, got " + url);
    }
    var dialer = new Dialer(url, credentials);
    var crowdDialer = new Dialer(url, credentials);
    List<String> ids = subscribe(dialer.gateways, dialer);
    // The open connections have a loop to themselves, so that the crowd delays them only there.
    int cores = Runtime.getRuntime().availableProcessors();
    var oldLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var crowdLoops =
        new MultiThreadIoEventLoopGroup(Math.ceilDiv(cores, 2), NioIoHandler.newFactory());
    ExecutorService pairThreads = Executors.newFixedThreadPool(PAIRS + 1);
    ExecutorService crowdThreads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<?>> pairs = new ArrayList<>();
      for (int n = 0; n < PAIRS; n++) {
        int pair = n;
        pairs.add(pairThreads.submit(() -> writeAndWatch(dialer, oldLoop, pair, ids.get(pair))));
      }
      pairs.add(pairThreads.submit(() -> keepCalling(dialer, oldLoop)));
      timeOwnDelay(oldLoop);
      SECONDS.sleep(warmUp);
      Waits calm = new Waits();
      waits = calm;
      SECONDS.sleep(CALM_SECONDS);
      waits = new Waits();

      var held = new CompletableFuture<Boolean>();
      crowdDialer.go = connectFirst ? held : crowdDialer.go;
      long start = System.nanoTime();
      List<Future<Newcomer>> joining = new ArrayList<>();
      for (String id : ids.subList(PAIRS, ids.size())) {
        joining.add(crowdThreads.submit(() -> join(crowdDialer, crowdLoops, id)));
      }
      if (connectFirst) {
        crowdDialer.dialed.acquire(watchers);
        // The gateway may not have accepted them all yet.
        MILLISECONDS.sleep(500);
        start = System.nanoTime();
        held.complete(true);
      }
      List<Newcomer> crowd = new ArrayList<>();
      for (Future<Newcomer> newcomer : joining) {
        crowd.add(newcomer.get());
      }
      over = true;
      for (Future<?> pair : pairs) {
        pair.get();
      }
      report(calm, start, crowd);
      return 0;
    } catch (ExecutionException e) {
      throw new IOException("a connection failed for good: " + e.getCause(), e);
    } finally {
      pairThreads.shutdownNow();
      crowdThreads.shutdownNow();
      oldLoop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
      crowdLoops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }
  }

  /** Makes a subscription for each pair and then each newcomer, all with words of their own. */
  private List<String> subscribe(TargetGateways gateways, Dialer dialer)
      throws IOException, InterruptedException {
    var mapper = new ObjectMapper();
    List<String> ids = new ArrayList<>();
    try (var client = new BlockingClient(gateways)) {
      for (int from = 0; from < PAIRS + watchers; from += BATCH) {
        var lines = new StringBuilder();
        for (int n = from; n < Math.min(from + BATCH, PAIRS + watchers); n++) {
          lines.append(
              """
              {"op":"subscribe","key":"%1$s","keywords":["%1$s"],"lat":0,"lon":0,"k":1}
              """
                  .formatted(word + n));
        }
        var answer = client.insist("/v1/batch", lines.toString(), Duration.ofMinutes(1));
        for (String line : BlockingClient.bodyOf(answer).lines().toList()) {
          var receipt = mapper.readTree(line);
          ids.add(receipt.required("id").asText());
          dialer.saw(receipt.required("position").asLong());
        }
      }
    }
    return ids;
  }

  /**
   * Posts ever nearer to the pair's pin, so that each post changes its result. A pair waits for
   * both and then rests, but the pairs together post every few milliseconds and so meet any stall.
   */
  private int writeAndWatch(Dialer dialer, EventLoopGroup loop, int pair, String id)
      throws IOException, InterruptedException {
    var random = new SplittableRandom(pair);
    var stream = new StormLink(true);
    var answers = new StormLink(false);
    dialer.open(loop, stream, eventsOf(id));
    stream.next();
    Channel writer = dialer.open(loop, answers, "/healthz");
    answers.next();
    int posts = 0;
    while (!over) {
      String post =
          "{\"lat\":%s,\"lon\":0,\"text\":\"%s\"}".formatted(10 - ++posts * 1e-4, word + pair);
      long sent = System.nanoTime();
      dialer.send(writer, answers, "/v1/posts", post);
      long acknowledged = answers.next();
      long shown = stream.next();
      waits.ack().accumulate(acknowledged - sent);
      waits.stream().accumulate(shown - sent);
      MILLISECONDS.sleep(random.nextInt(1_000));
    }
    return posts;
  }

  /** Calls on a new connection each time, as a writer does whose own are all busy. */
  private int keepCalling(Dialer dialer, EventLoopGroup loop)
      throws InterruptedException, ExecutionException {
    List<Future<Long>> calls = new ArrayList<>();
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      while (!over) {
        calls.add(callers.submit(() -> call(dialer, loop, waits)));
        MILLISECONDS.sleep(CALL_MILLIS);
      }
    }
    for (Future<Long> call : calls) {
      call.get();
    }
    return calls.size();
  }

  private static long call(Dialer dialer, EventLoopGroup loop, Waits phase)
      throws IOException, InterruptedException {
    var link = new StormLink(false);
    long dialed = System.nanoTime();
    Channel channel = dialer.open(loop, link, "/healthz");
    long nanos = link.next() - dialed;
    channel.close();
    phase.calls().add(nanos);
    phase.connect().accumulate(link.greetedNanos - dialed);
    phase.handshake().accumulate(link.securedNanos - link.greetedNanos);
    return nanos;
  }

  /** Opens a stream, and after a failure tries again in a second. */
  private Newcomer join(Dialer dialer, EventLoopGroup loops, String id)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      var link = new StormLink(true);
      Channel channel = dialer.open(loops, link, eventsOf(id));
      try {
        return new Newcomer(link.next(), link);
      } catch (IOException e) {
        channel.close().await();
        failures.merge(String.valueOf(e.getMessage()), 1, Integer::sum);
        if (attempt == ATTEMPTS) {
          throw e;
        }
        SECONDS.sleep(1);
      }
    }
  }

  private void timeOwnDelay(EventLoopGroup loop) {
    long due = System.nanoTime() + MILLISECONDS.toNanos(5);
    Runnable look =
        () -> {
          waits.own().accumulate(System.nanoTime() - due);
          if (!over) {
            timeOwnDelay(loop);
          }
        };
    var _ = loop.schedule(look, due - System.nanoTime(), NANOSECONDS);
  }

  private void report(Waits calm, long start, List<Newcomer> crowd) {
    spec.commandLine()
        .getOut()
        .printf(
            """
            before the storm: %s
            during the storm: %s
            handshakes begun: %s
            first results: %s
            failed attempts: %d %s; streams lost afterwards: %d
            """,
            calm,
            waits,
            spread(start, crowd.stream().mapToLong(newcomer -> newcomer.link().greetedNanos)),
            spread(start, crowd.stream().mapToLong(Newcomer::resultNanos)),
            failures.values().stream().mapToInt(Integer::intValue).sum(),
            failures,
            crowd.stream().filter(newcomer -> newcomer.link().isLost()).count())
        .flush();
  }

  private static String spread(long start, LongStream nanos) {
    long[] millis = nanos.map(time -> (time - start) / 1_000_000).sorted().toArray();
    return "half after %d ms, the last after %d ms"
        .formatted(millis[millis.length / 2], millis[millis.length - 1]);
  }

  private static String eventsOf(String id) {
    return "/v1/subscriptions/" + id + "/events";
  }
}
