package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.changes.matcher.ChangeServer;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.PlanProtocol;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.log.SimLog;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.testkit.SimNetwork;
import org.nearwatch.testkit.SimWorld;

/**
 * A real HTTP server in front of a simulated cluster: three log nodes and one matcher of one group.
 * A thread of its own moves the simulated clock, somewhat faster than the real one. It waits for
 * the server's event loops, so their work takes no simulated time, however slow the machine.
 */
final class TestCluster implements AutoCloseable {
  static final String ALLOWED_ORIGIN = "https://shop.example";
  static final Capacity ROOMY = Capacity.of(1 << 30, 1 << 20);

  private static final NodeSpec GATEWAY = spec("gateway-1", Role.GATEWAY, "127.0.0.1");
  private static final NodeSpec MATCHER = spec("matcher-1", Role.MATCHER, "matcher-1");
  private static final NodeSpec LOST = spec("router-9", Role.ROUTER, "router-9");

  final HttpFront front;

  /** Those of each post that the matcher has read. */
  final List<String> wordsOfPosts = Collections.synchronizedList(new ArrayList<>());

  final ThreadPoolExecutor handshakes =
      new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());

  private final SimWorld world = new SimWorld(1);
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final SimLog log;
  private final GatewayNode node;
  private final CompletableFuture<Void> driver;
  private final Path folder = Files.createTempDirectory("gateway");
  private final NodeRuntime runtime;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final List<Executor> eventLoops = new CopyOnWriteArrayList<>();
  private volatile boolean serving;

  /** Confined to the clock's thread. */
  private boolean waitsForEventLoops = true;

  TestCluster(Keys keys, Capacity capacity) throws IOException {
    this(keys, capacity, Settings.DEFAULTS);
  }

  TestCluster(Keys keys, Capacity capacity, Settings settings) throws IOException {
    this(keys, capacity, settings, Stage.SERVING);
  }

  /** One whose log works, and whose matcher has not started. */
  static TestCluster starting() throws IOException {
    return new TestCluster(null, ROOMY, Settings.DEFAULTS, Stage.PLANNED);
  }

  /** One whose log works, and has no plan. */
  static TestCluster unplanned() throws IOException {
    return new TestCluster(null, ROOMY, Settings.DEFAULTS, Stage.UNPLANNED);
  }

  private enum Stage {
    UNPLANNED,
    PLANNED,
    SERVING
  }

  private TestCluster(Keys keys, Capacity capacity, Settings settings, Stage stage)
      throws IOException {
    boolean hasMatcher = stage == Stage.SERVING;
    log = new SimLog(world, settings);
    log.awaitReady();
    List<Step> steps = new ArrayList<>();
    for (NodeSpec member :
        Stream.concat(Stream.of(GATEWAY, MATCHER, LOST), log.specs().stream()).toList()) {
      steps.add(new Step.PutMember(new Member(member, false)));
    }
    steps.add(new Step.AddLane(new Branch.Leaf(1), List.of(List.of(MATCHER.name()))));
    long bornAt = stage == Stage.UNPLANNED ? 0 : log.propose(new PlanChange(0, steps)).position();
    if (hasMatcher) {
      startMatcher(log.spec(), bornAt);
    }
    Env env = world.node(GATEWAY.address()).boot();
    node = new GatewayNode(env.with(shareable(env.loop())), log.spec(), GATEWAY);
    node.lateWrites().allowTrial();
    PresenceReporter.start(env, log.spec(), GATEWAY, node);
    PresenceReporter.start(
        world.node(LOST.address()).boot(),
        log.spec(),
        LOST,
        status -> status.ready(true).position(bornAt).figure(Signal.ROOM_LEFT_BYTES, 1e12));
    if (hasMatcher) {
      world.await("the gateway", 30_000, () -> isReady(node) && node.view().problems().isEmpty());
      world.node(LOST.address()).kill();
      world.await("the loss", 30_000, () -> isReady(node) && node.view().problems().size() == 1);
    } else if (stage == Stage.UNPLANNED) {
      world.runFor(2000);
    } else {
      world.await("the log", 30_000, () -> node.whyNotReady() == null);
    }
    serving = true;
    runtime = new NodeRuntime(folder, null, failure::complete);
    front =
        new HttpFront(
            node,
            thread -> {
              eventLoops.add(thread);
              Loop own = runtime.envOn(thread).loop();
              return env.with(own).with(new BridgedNetwork(own, node.loop(), env.network()));
            },
            GATEWAY,
            keys,
            List.of(ALLOWED_ORIGIN),
            null,
            capacity,
            handshakes,
            HttpFront.Warmth.NONE);
    driver =
        CompletableFuture.runAsync(this::drive, task -> Thread.ofPlatform().daemon().start(task));
  }

  boolean gatewayAwaitsIt() {
    return node.awaitsTheCluster();
  }

  private static boolean isReady(GatewayNode node) {
    NodeStatus.Builder status = new NodeStatus.Builder(GATEWAY);
    node.report(status);
    return status.build().ready();
  }

  /** Waits, in real time, for something that another thread does. */
  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("gave up waiting for " + what);
      }
      Thread.sleep(10);
    }
  }

  /** Forces the log on, and waits until the gateway knows. Returns an id that this leapt over. */
  String leap() throws InterruptedException {
    CompletableFuture.runAsync(log.consensus()::leap, tasks::add).join();
    await("the leap", () -> leaptTo() > 0);
    return node.seal().idOf(new SubscriptionKey(leaptTo() - 1, 0, 0, 0, 0));
  }

  /** Goes to the newest format level, and waits until the gateway knows. */
  void raiseLevel() {
    int newest = FormatLevel.ofThisRelease().newest();
    Runnable raise =
        () -> {
          log.propose(
              new PlanChange(node.view().plan().version(), List.of(new Step.SetLevel(newest))));
          world.await("the level", 30_000, () -> node.view().plan().level() == newest);
        };
    CompletableFuture.runAsync(raise, tasks::add).join();
  }

  /** The same, but the gateway hears of it only after it has sent the log a post. */
  void raiseLevelUnheard() {
    int newest = FormatLevel.ofThisRelease().newest();
    boolean[] isDeaf = {false};
    byte[] nothingNew = withNoRuns();
    Runnable raise =
        () -> {
          world
              .network()
              .tap(
                  PlanProtocol.SERVICE.name(),
                  () ->
                      (_, to, message) ->
                          isDeaf[0] && to.equals(GATEWAY.address()) ? nothingNew : message);
          world
              .network()
              .tap(
                  WriteProtocol.SERVICE.name(),
                  () ->
                      (_, _, message) -> {
                        if (isDeaf[0] && new String(message, UTF_8).contains("iphone")) {
                          isDeaf[0] = false;
                          node.loop()
                              .schedule(100, () -> world.network().resetLinks(GATEWAY.address()));
                        }
                        return message;
                      });
          world.network().resetLinks(GATEWAY.address());
          world.runFor(2000);
          isDeaf[0] = true;
          log.propose(
              new PlanChange(node.view().plan().version(), List.of(new Step.SetLevel(newest))));
        };
    CompletableFuture.runAsync(raise, tasks::add).join();
  }

  /** A log node's word to a follower of the plan that tells it nothing of that. */
  private static byte[] withNoRuns() {
    WireWriter message = new WireWriter().u8(PlanProtocol.Reply.RUNS.ordinal()).varint(0);
    Runs.NONE.write(message);
    return message.toBytes();
  }

  private long leaptTo() {
    return CompletableFuture.supplyAsync(() -> node.view().plan().losses().leaptTo(), tasks::add)
        .join();
  }

  /** Restarts all log nodes. Clusters that draw other amounts of chance first get other runs. */
  void restartLog(int draws) {
    Runnable restart =
        () -> {
          IntStream.range(0, draws).forEach(_ -> world.random().nextLong());
          log.addresses().forEach(each -> world.node(each).kill());
          log.specs().forEach(log::start);
          log.awaitReady();
          world.await("the gateway", 30_000, () -> isReady(node));
          world.runFor(1000);
        };
    CompletableFuture.runAsync(restart, tasks::add).join();
  }

  /** Stops the gateway's node for so many simulated milliseconds. */
  void pauseGateway(long millis) {
    Runnable pause =
        () -> {
          world.node(GATEWAY.address()).setPaused(true);
          world.runFor(millis);
          world.node(GATEWAY.address()).setPaused(false);
        };
    CompletableFuture.runAsync(pause, tasks::add).join();
  }

  /** Lets so many simulated milliseconds pass at once. */
  void skip(long millis) {
    CompletableFuture.runAsync(() -> world.runFor(millis), tasks::add).join();
  }

  boolean isAwake() {
    return CompletableFuture.supplyAsync(() -> node.lateWrites().refusal(0) == null, tasks::add)
        .join();
  }

  void delayAnswersOfLog(long millis) {
    Runnable delay =
        () ->
            log.addresses()
                .forEach(each -> world.network().delayOneWay(each, GATEWAY.address(), millis));
    CompletableFuture.runAsync(delay, tasks::add).join();
  }

  /** The log's answer to the first request that has this text is lost with its link. */
  void loseAnswerTo(String text) {
    boolean[] isLost = {false};
    SimNetwork.Tap tap =
        (from, to, message) -> {
          if (!isLost[0] && new String(message, UTF_8).contains(text)) {
            isLost[0] = true;
            world.network().delayOneWay(to, from, 3000);
            node.loop()
                .schedule(
                    100,
                    () -> {
                      world.network().delayOneWay(to, from, 0);
                      world.network().resetLinks(from);
                    });
          }
          return message;
        };
    Runnable arm =
        () -> {
          world.network().tap(WriteProtocol.SERVICE.name(), () -> tap);
          world.network().resetLinks(GATEWAY.address());
          world.runFor(2000);
          world.await("the log", 30_000, () -> node.whyNotReady() == null);
        };
    CompletableFuture.runAsync(arm, tasks::add).join();
  }

  void fillLogDisks() {
    long reserve = Settings.DEFAULTS.get(Setting.DISK_RESERVE_BYTES);
    Runnable fill =
        () -> {
          log.addresses().forEach(each -> world.node(each).disk().setCapacityBytes(reserve));
          world.runFor(2000);
        };
    CompletableFuture.runAsync(fill, tasks::add).join();
  }

  void setLogPaused(boolean paused) {
    Runnable action = () -> log.addresses().forEach(log -> world.node(log).setPaused(paused));
    CompletableFuture.runAsync(action, tasks::add).join();
  }

  @Override
  public void close() {
    CompletableFuture.anyOf(
            driver, CompletableFuture.runAsync(() -> waitsForEventLoops = false, tasks::add))
        .join();
    front.close();
    serving = false;
    driver.join();
    try {
      runtime.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Stream.of(folder.toFile().listFiles()).forEach(File::delete);
    folder.toFile().delete();
    if (failure.isDone()) {
      throw new AssertionError("a thread of streams failed", failure.join());
    }
  }

  /** Keeps every event loop from its sockets until {@code over} completes. The clock runs on. */
  void holdEventLoops(CompletableFuture<?> over) {
    CompletableFuture.runAsync(() -> waitsForEventLoops = false, tasks::add).join();
    for (Executor loop : eventLoops) {
      var held = new CompletableFuture<Void>();
      loop.execute(
          () -> {
            held.complete(null);
            over.join();
          });
      held.join();
    }
  }

  /** Stops all simulated nodes until {@code over} completes. */
  void holdClock(CompletableFuture<?> over) {
    tasks.add(over::join);
  }

  /** Waits until each event loop has done what it was given so far. */
  void awaitEventLoops() {
    eventLoops.forEach(loop -> CompletableFuture.runAsync(() -> {}, loop).join());
  }

  private void drive() {
    try {
      while (serving) {
        for (Runnable task = tasks.poll(1, TimeUnit.MILLISECONDS);
            task != null;
            task = tasks.poll()) {
          task.run();
        }
        world.runFor(4);
        if (waitsForEventLoops) {
          awaitEventLoops();
        }
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** The simulated loop, with an {@code execute} that other threads may call. */
  private Loop shareable(Loop loop) {
    return (Loop)
        Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, arguments) ->
                method.getName().equals("execute") && serving
                    ? tasks.add(() -> loop.execute((Runnable) arguments[0]))
                    : method.invoke(loop, arguments));
  }

  private void startMatcher(ClusterSpec cluster, long bornAt) {
    Env env = world.node(MATCHER.address()).boot();
    Map<Long, byte[]> records = new HashMap<>();
    var engine = new Engine();
    var server = new DeliveryServer(env, Bodies.inMemory(env.loop(), records::get));
    new ChangeServer(
        env,
        server,
        Bodies.inMemory(env.loop(), records::get),
        (_, _, _, done) -> done.accept(List.of()),
        1 << 20,
        () -> 0);
    server.add(1, engine, bornAt);
    FeedReader.Listener matcher =
        new FeedReader.Listener() {
          @Override
          public void onTick(Tick tick) {
            var batch = new RecordBatch();
            if (!tick.isPlan()) {
              tick.forEach(
                  (position, data, at, length) -> {
                    records.put(position, Arrays.copyOfRange(data, at, at + length));
                    batch.add(position, data, at, length);
                    if (RecordKind.POST.isAt(data, at)) {
                      int from = Records.wordsFrom(data, at);
                      wordsOfPosts.add(
                          new String(data, from, Records.wordsTo(data, at) - from, UTF_8));
                    }
                  });
            }
            engine.apply(batch);
            server.advanced(1, tick.number(), tick.endPosition());
            server.flush();
          }

          @Override
          public void onTrimmed(long oldestPosition) {
            throw new AssertionError("the feed was trimmed");
          }
        };
    var reader = new FeedReader(env, cluster.logAddresses(), bornAt, matcher);
    PresenceReporter.start(
        env,
        cluster,
        MATCHER,
        status ->
            status
                .ready(true)
                .position(reader.position())
                .liveGroups(new int[] {1})
                .figure(Signal.ROOM_LEFT_BYTES, 1e12)
                .figure(Room.HEAP.roomFigure(), 1e12)
                .figure(Room.DISK.roomFigure(), 1e12)
                .figure("subscriptions", engine.size())
                .figure("posts_received_total", engine.postsProbed()));
  }

  private static NodeSpec spec(String name, Role role, String host) {
    return new NodeSpec(name, role, name, new Address(host, 7000), 0);
  }
}
