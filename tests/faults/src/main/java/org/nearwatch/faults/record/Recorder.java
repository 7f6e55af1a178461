package org.nearwatch.faults.record;

import static org.nearwatch.faults.history.RunHistory.DEFAULT_FLOOR;
import static org.nearwatch.faults.record.RecordingWriter.batches;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.GridPoint;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.history.RunHistory.Ack;
import org.nearwatch.faults.record.Watcher.Kind;

/**
 * The mix of clients. Each kind starts at a steady pace, whatever became of the last one, and skips
 * its turn while too many are still waiting.
 */
public final class Recorder implements AutoCloseable {
  private static final int RECENT = 1500;
  private static final int WATCHED_TOGETHER = 100;
  private static final int SWEPT_TOGETHER = 5000;
  private static final Duration LASTING = Duration.ofMinutes(2);

  /** A gateway renews its proof of freshness as often. */
  private static final int HEALTH_QUESTIONS_PER_SECOND = 5;

  /** A later answer would say little about a promise of 2 s. */
  private static final Duration HEALTH_PATIENCE = Duration.ofSeconds(1);

  interface Client {
    void run() throws IOException, InterruptedException;
  }

  private static final Pattern REBUILD = Pattern.compile("rebuild group (\\d+) as (\\d+)");

  private final RunHistory history = new RunHistory();

  /** Not digits alone: four words like "q123w1" have more spellings than a keyword may. */
  private final String tag =
      "q"
          + ThreadLocalRandom.current()
              .longs(0, 1L << 40)
              .mapToObj(number -> Long.toString(number, 36))
              .filter(drawn -> !drawn.matches("\\d+"))
              .findFirst()
              .orElseThrow();

  private final List<Notifier> notifiers = new ArrayList<>();
  private final Inventor inventor;
  private final RecordingWriter writer;
  private final RecordingReader reader;
  private final Trader trader;
  private final Watcher watcher;
  private final List<String> subscriptions = Collections.synchronizedList(new ArrayList<>());
  private final ScheduledExecutorService pace = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();

  /** The seed shapes the writes. The words are new in each run all the same. */
  public Recorder(RandomGateways gateways, long seed) {
    ApiJson json = new ApiJson();
    inventor = new Inventor(tag, seed);
    writer = new RecordingWriter(gateways, history);
    reader = new RecordingReader(gateways, history, json);
    trader = new Trader(inventor, writer, reader);
    watcher = new Watcher(gateways, history, json, Watcher.SILENCE, pace::isShutdown);
  }

  public RunHistory history() {
    return history;
  }

  /**
   * Waits for one subscription, so that the clients have something to watch from their first
   * moment. It is recorded like any other, and still retried when the patience has run out.
   */
  public void subscribeFirst(Duration patience) throws InterruptedException {
    var made = new CountDownLatch(1);
    Client first =
        () -> {
          subscriptions.add(writer.write(List.of(inventor.subscribe())).getFirst().id());
          made.countDown();
        };
    clients.execute(() -> run(first));
    var _ = made.await(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Starts the clients, with a crowd of {@code surge} subscribers every 20 s. */
  public void start(int postsPerSecond, int surge) {
    double calls = Math.clamp(postsPerSecond / 10.0, 1, 100);
    every(
        (double) postsPerSecond / Inventor.POSTS_PER_WITNESS,
        256,
        () -> writer.write(inventor.witnessedPosts()));
    every(calls / 2, 64, this::postAndRepeat);
    every(calls / 2, 64, this::subscribeAndRepeat);
    every(
        calls / 4,
        64,
        () -> writer.write(recent(1).stream().map(ClientWrite.Unsubscribe::new).toList()));
    every(calls * 2, 128, this::read);
    every(2, 12, () -> watchAndResume(Kind.SINGLE, recent(1)));
    every(0.5, 3, () -> watchAndResume(Kind.FULL, recent(WATCHED_TOGETHER)));
    every(0.5, 3, () -> watchAndResume(Kind.DELTA, recent(WATCHED_TOGETHER)));
    every(0.5, 3, () -> watchAndResume(Kind.COMPACT, recent(WATCHED_TOGETHER)));
    every(0.2, 2, () -> watchAndResume(Kind.LASTING, recent(WATCHED_TOGETHER)));
    every(0.05, 2, () -> surge(surge));
    every(1, 2, this::noteRebuilds);
  }

  private void noteRebuilds() throws IOException, InterruptedException {
    var answer = watcher.gateways().call("GET", "/v1/plan", "");
    if (answer.statusCode() != 200) {
      return;
    }
    var plan = ApiJson.parse(answer.body());
    for (var group : plan.path("groups")) {
      var area = group.path("area");
      if (group.path("lane").asInt() < 0) {
        continue; // A group in the annex can have several areas, of which the plan shows one.
      }
      history.areas.put(
          group.path("id").asInt(),
          new RunHistory.Area(
              GridPoint.ofDegrees(area.path("south").asDouble(), area.path("west").asDouble()),
              GridPoint.ofDegrees(area.path("north").asDouble(), area.path("east").asDouble())));
    }
    for (var event : plan.path("events")) {
      var rebuild = REBUILD.matcher(event.path("action").asText());
      if (rebuild.matches()) {
        history.rebuilds.add(
            new RunHistory.Rebuild(
                event.path("position").asLong(),
                Integer.parseInt(rebuild.group(1)),
                Integer.parseInt(rebuild.group(2))));
      }
    }
  }

  /**
   * Adds clients that edit, withdraw and read posts, and that subscribe to existing ones. The
   * cluster needs a store, and must keep its whole feed until {@link #finish} has returned.
   */
  public void trade(int editsPerSecond) {
    every(editsPerSecond / 10.0, 32, () -> trader.edit(9));
    every(editsPerSecond / 10.0, 32, () -> trader.edit(1));
    every(editsPerSecond / 5.0, 64, () -> reader.lookUp(inventor.listing()));
    every(0.5, 4, trader::deal);
    every(
        editsPerSecond / 20.0,
        32,
        () -> {
          String id =
              writer.write(List.of(inventor.subscribe(/* existing= */ true))).getFirst().id();
          subscriptions.add(id);
          reader.read(id, DEFAULT_FLOOR);
        });
  }

  /** Follows all changes after a position. Returns what gives the progress of all the parts. */
  public LongSupplier followChanges(int parts, long after) {
    for (int part = 0; part < parts; part++) {
      notifiers.add(new Notifier(watcher, tag, part, parts, after, new AtomicLong(after)));
    }
    notifiers.forEach(notifier -> every(10, 1, notifier::follow));
    return () -> notifiers.stream().mapToLong(each -> each.progress().get()).min().orElseThrow();
  }

  /** Keeps asking a gateway whether it is healthy, to set its word beside its streams' waits. */
  public void askHealth(URI gateway) {
    every(
        HEALTH_QUESTIONS_PER_SECOND,
        1,
        () -> {
          long sentNanos = System.nanoTime();
          if (watcher.gateways().saysHealthy(gateway, HEALTH_PATIENCE)) {
            history.healthy.add(new RunHistory.Healthy(gateway, sentNanos, System.nanoTime()));
          }
        });
  }

  /** Subscribers spread over an area. */
  public Influx settle(GridPoint southWest, GridPoint northEast, int perSecond) {
    return influx(perSecond, size -> inventor.settlers(southWest, northEast, size));
  }

  /** Subscribers at one spot. */
  public Influx crowd(GridPoint spot, int perSecond) {
    return influx(perSecond, size -> inventor.crowd(spot, size));
  }

  /** Some of each batch are watched at once, and one joins those that the other clients use. */
  private Influx influx(int perSecond, IntFunction<List<ClientWrite>> batch) {
    int size = Math.clamp(perSecond / 10, 2, RecordingWriter.BATCH_LINES);
    return new Influx(
        writer,
        influx ->
            every(
                (double) perSecond / size,
                128,
                () -> {
                  List<String> ids = influx.admit(batch.apply(size));
                  subscriptions.add(ids.getFirst());
                  if (oneIn(8)) {
                    watchAndResume(Kind.DELTA, ids.stream().limit(WATCHED_TOGETHER).toList());
                  }
                }));
  }

  /**
   * Lets the clients finish, then reads back every subscription and the feed. If that takes more
   * than the patience, the history says so by what it lacks.
   */
  public RunHistory finish(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    pace.close();
    clients.shutdown();
    if (clients.awaitTermination(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      Thread last = Thread.startVirtualThread(() -> run(this::readBack));
      last.join(Duration.ofNanos(deadline - System.nanoTime()));
      last.interrupt();
      last.join();
    }
    close();
    return history;
  }

  @Override
  public void close() {
    pace.close();
    clients.shutdownNow();
    clients.close();
  }

  /** Returns what cancels the calls, which most callers leave to {@link #finish}. */
  private Runnable every(double perSecond, int mostAtOnce, Client client) {
    Semaphore room = new Semaphore(mostAtOnce);
    Future<?> calls =
        pace.scheduleAtFixedRate(
            () -> {
              if (room.tryAcquire()) {
                clients.execute(
                    () -> {
                      run(client);
                      room.release();
                    });
              }
            },
            0,
            (long) (1e9 / perSecond),
            TimeUnit.NANOSECONDS);
    return () -> calls.cancel(false);
  }

  private void run(Client client) {
    try {
      client.run();
    } catch (IOException | InterruptedException _) {
      // A fault may leave any call unanswered, and an unanswered read says nothing.
    } catch (RuntimeException e) {
      history.surprises.add(e.toString());
    }
  }

  private void postAndRepeat() throws IOException, InterruptedException {
    ClientWrite.Post post = inventor.post();
    writer.write(List.of(post));
    if (oneIn(4)) {
      dawdle();
      writer.write(List.of(post));
      writer.contradict(post);
    }
  }

  private void subscribeAndRepeat() throws IOException, InterruptedException {
    List<ClientWrite> subscribe = List.of(inventor.subscribe());
    String id = writer.write(subscribe).getFirst().id();
    subscriptions.add(id);
    if (oneIn(4)) {
      reader.read(id, DEFAULT_FLOOR);
      dawdle();
      writer.write(subscribe);
      writer.contradict(subscribe.getFirst());
    }
  }

  private void read() throws InterruptedException {
    for (String id : recent(1)) {
      reader.read(id, oneIn(2) ? DEFAULT_FLOOR : oneIn(4) ? 1 : writer.newest());
    }
  }

  private void surge(int size) throws InterruptedException {
    List<String> ids = new ArrayList<>();
    for (List<ClientWrite> batch : batches(inventor.crowd(size), RecordingWriter.BATCH_LINES)) {
      writer.write(batch).forEach(ack -> ids.add(ack.id()));
    }
    watchAndResume(oneIn(2) ? Kind.DELTA : Kind.COMPACT, ids);
    writer.unsubscribe(ids.stream().skip(size / 10).toList());
  }

  private void watchAndResume(Kind kind, List<String> ids) throws InterruptedException {
    long floor = DEFAULT_FLOOR;
    long knownAt = 0;
    Watcher client = watcher.newcomer();
    for (int turn = 0; turn < 3 && !ids.isEmpty() && !pace.isShutdown(); turn++) {
      Duration life =
          kind == Kind.LASTING
              ? LASTING
              : Duration.ofMillis(ThreadLocalRandom.current().nextInt(500, 6000));
      List<Event> events = client.watch(kind, ids, floor, knownAt, life);
      // The first resume says what it holds, and the second asks for everything.
      knownAt = turn == 0 ? Watcher.knownAfter(events, 0) : 0;
      floor = events.isEmpty() ? floor : events.getLast().position();
    }
  }

  private void readBack() throws InterruptedException {
    trader.readBack();
    Set<String> ids =
        history.acks.stream()
            .filter(ack -> ack.write() instanceof ClientWrite.Subscribe)
            .map(Ack::id)
            .collect(Collectors.toSet());
    for (List<String> some : batches(List.copyOf(ids), SWEPT_TOGETHER)) {
      while (watcher.watch(Kind.ONCE, some, DEFAULT_FLOOR, Duration.ofSeconds(30)).stream()
              .filter(event -> !(event instanceof Event.Progress))
              .map(event -> event instanceof Event.Delta delta ? delta.id() : event)
              .distinct()
              .count()
          < some.size()) {
        Thread.sleep(200);
      }
    }
    for (Notifier notifier : notifiers) {
      notifier.catchUp(writer.newest());
    }
    reader.auditFeed();
  }

  /** Up to {@code count} of the latest subscriptions, which change most. Some have ended. */
  private List<String> recent(int count) {
    int size = subscriptions.size();
    return Stream.generate(
            () -> ThreadLocalRandom.current().nextInt(Math.max(0, size - RECENT), size))
        .limit(Math.min(size, count))
        .distinct()
        .map(subscriptions::get)
        .toList();
  }

  /** Leaves room for a fault between a write and its repeat. */
  static void dawdle() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(3000));
  }

  static boolean oneIn(int odds) {
    return ThreadLocalRandom.current().nextInt(odds) == 0;
  }
}
