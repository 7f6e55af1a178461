package org.nearwatch.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.access.Origins;
import org.nearwatch.gateway.access.Tokens;
import org.nearwatch.gateway.json.ParserWarmUp;
import org.nearwatch.words.Words;

/** Serves the API for one {@link GatewayNode}. Start and close it off the node's loop. */
public final class HttpFront implements AutoCloseable {
  /** Of up to 64 KiB each: a few milliseconds of parsing, and then the streams get their turn. */
  private static final int READS_A_TURN = 2;

  /** Time to answer the writes under way, which the log settles or gives up within 4 s. */
  private static final int CLOSING_SECONDS = Connection.GRACE_SECONDS + 5;

  /** Often enough to meet any delay that a client would notice. */
  private static final int PROBE_MILLIS = 100;

  /**
   * One core is left for the node's loop. Each has a channel to every matcher, and eight send more
   * events than a machine's network carries.
   */
  private static final int LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 8);

  /** How far a gateway warms up before it listens. */
  public enum Warmth {
    NONE,
    /** Only briefly unless another gateway serves meanwhile. See journal/warm-starts.md. */
    BY_NEED,
    FULL
  }

  /**
   * Does the cryptography of handshakes, so that a crowd of newcomers waits here and not in front
   * of the open connections. Each connection has at most one task in its queue.
   */
  private final ExecutorService handshakes;

  private final Shared shared;
  private final RequestDispatcher dispatcher;
  private final Door door;
  private final Budget headBytes;
  private final @Nullable SslContext tls;
  private final EventExecutor worker = new DefaultEventExecutor(threads("http-worker"));
  private final ChannelGroup connections = new DefaultChannelGroup(worker);

  /** Apart from the worker, whose backlog must not put off a revocation. */
  private final EventExecutor tokenReader = new DefaultEventExecutor(threads("http-tokens"));

  /** A loop takes 16 connections a turn, so one with other work would keep a crowd waiting. */
  private final EventLoopGroup acceptor;

  private final EventLoopGroup loops;
  private final Channel listener;
  private volatile boolean stopping;

  /**
   * Listens on the node's interface and HTTP port. In a cluster it first warms up, since it gets
   * its full share of the load the moment that it is ready.
   *
   * @param envs gives the clock and network of an event loop, and is called on it
   * @param keys turn on TLS and tokens; without them only loopback is served
   * @param allowedOrigins web origins that may call, besides the gateway's own
   * @param demo null except in the demo
   */
  public HttpFront(
      GatewayNode node,
      Function<EventLoop, Env> envs,
      NodeSpec self,
      @Nullable Keys keys,
      List<String> allowedOrigins,
      @Nullable DemoControls demo,
      Warmth warmth)
      throws IOException {
    this(
        node,
        envs,
        self,
        keys,
        allowedOrigins,
        demo,
        Capacity.ofThisProcess(),
        new HandshakeThreads(Math.ceilDiv(LOOPS, 2), threads("http-handshake")),
        warmth);
  }

  HttpFront(
      GatewayNode node,
      Function<EventLoop, Env> envs,
      NodeSpec self,
      @Nullable Keys keys,
      List<String> allowedOrigins,
      @Nullable DemoControls demo,
      Capacity capacity,
      ExecutorService handshakes,
      Warmth warmth)
      throws IOException {
    this.handshakes = handshakes;
    var address = new InetSocketAddress(self.address().host(), self.httpPort());
    if (keys == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "without keys the API is served only on loopback, got " + self.address().host());
    }
    tls = keys == null ? null : ApiTls.load(keys);
    loops = new MultiThreadIoEventLoopGroup(LOOPS, threads("http"), NioIoHandler.newFactory());
    Budget requestBytes = new Budget(capacity.requestBytes());
    shared =
        new Shared(
            node,
            new Tokens(keys, node.clock()),
            new Metrics(),
            worker,
            streamThreads(node, envs),
            new Budget(capacity.connections()),
            requestBytes,
            new CallerHoldings(requestBytes),
            new Budget(capacity.unsentBytes()));
    shared.streamThreads().forEach(this::reviewOutlets);
    headBytes = new Budget(capacity.headBytes());
    door = new Door(shared.connections(), capacity.pastLimit());
    dispatcher = new RequestDispatcher(shared, new Origins(allowedOrigins, keys == null), demo);
    acceptor =
        new MultiThreadIoEventLoopGroup(1, threads("http-accept"), NioIoHandler.newFactory());
    // ICU loads its tables on first use, which would otherwise hold up an event loop.
    worker.execute(() -> Words.of("é 自転車 จักรยาน"));
    if (warmth == Warmth.BY_NEED) {
      ParserWarmUp.run(ParserWarmUp.FEW_BATCHES);
      rehearse(HttpRehearsal.FEW_CONNECTIONS);
    }
    if (warmth == Warmth.FULL || (warmth == Warmth.BY_NEED && isAnyServing(node))) {
      ParserWarmUp.run(ParserWarmUp.BATCHES);
      rehearse(HttpRehearsal.CONNECTIONS);
    }
    listener = listen(address);
    tokenReader.scheduleWithFixedDelay(this::reloadTokens, 1, 1, SECONDS);
    probeSoon();
    node.loop().execute(() -> node.reportAlso(this::report));
  }

  /** This one is in no roster as ready yet, unless its last process has only just ended. */
  private static boolean isAnyServing(GatewayNode node) {
    return CompletableFuture.supplyAsync(() -> node.view().roster(), node.loop())
        .join()
        .hasReady(Role.GATEWAY);
  }

  /** The port that it listens on. */
  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** What clients have yet to read of answers and events. */
  long unsentBytes() {
    return shared.unsentBytes().used();
  }

  /**
   * Stops listening, ends all streams, and waits a few seconds for the answers that are owed. The
   * node's loop must still be running.
   */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    stopping = true;
    onEachConnection(Connection::stop);
    // A loop may have yet to take up what was accepted last.
    loops.forEach(
        loop -> loop.submit(() -> {}).awaitUninterruptibly(Connection.GRACE_SECONDS, SECONDS));
    connections.newCloseFuture().awaitUninterruptibly(CLOSING_SECONDS, SECONDS);
    loops.shutdownGracefully(50, 1000, MILLISECONDS).awaitUninterruptibly();
    acceptor.shutdownGracefully(0, 1, SECONDS);
    tokenReader.shutdownGracefully(0, 1, SECONDS);
    handshakes.shutdownNow();
    worker.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private void onEachConnection(Consumer<Connection> action) {
    for (Channel channel : connections) {
      Connection connection = channel.pipeline().get(Connection.class);
      if (connection != null) {
        channel.eventLoop().execute(() -> action.accept(connection));
      }
    }
  }

  private Map<EventExecutor, StreamThread> streamThreads(
      GatewayNode node, Function<EventLoop, Env> envs) {
    Map<EventExecutor, StreamThread> threads = new HashMap<>();
    for (EventExecutor each : loops) {
      var made =
          each.submit(
              () -> new StreamThread(node.addStreamer(envs.apply((EventLoop) each), LOOPS)));
      threads.put(each, made.syncUninterruptibly().getNow());
    }
    return threads;
  }

  private void reviewOutlets(EventExecutor loop, StreamThread thread) {
    Runnable review = () -> thread.waiting().review(shared.unsentBytes());
    loop.scheduleWithFixedDelay(review, Outlet.REVIEW_MILLIS, Outlet.REVIEW_MILLIS, MILLISECONDS);
  }

  /** Serves a {@link HttpRehearsal} on a loopback port of its own, by the same rules as the API. */
  int rehearse(int count) throws IOException {
    SslContext client =
        tls == null ? null : ApiTls.trustingClient(SslContext.defaultClientProvider());
    Channel stage = listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    int answered = HttpRehearsal.run(loops, stage.localAddress(), client, count);
    stage.close().awaitUninterruptibly();
    return answered;
  }

  private Channel listen(InetSocketAddress address) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(door)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_A_TURN))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      acceptor.shutdownGracefully(0, 0, SECONDS);
      loops.shutdownGracefully(0, 0, SECONDS);
      throw new IOException(
          "cannot serve the API on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  private void accept(Channel channel) {
    if (tls != null) {
      SslHandler handler = tls.newHandler(channel.alloc(), this::queueHandshake);
      long acceptedNanos = System.nanoTime();
      handler.handshakeFuture().addListener(_ -> shared.metrics().handshaken(acceptedNanos));
      channel.pipeline().addLast(handler);
    }
    channel.pipeline().addLast(new RequestDecoder(headBytes), new HttpResponseEncoder());
    var connection = new Connection(channel, shared, dispatcher::dispatch);
    channel.pipeline().addLast(connection);
    connections.add(channel);
    if (stopping) {
      connection.stop();
    }
  }

  private void queueHandshake(Runnable step) {
    long queuedNanos = System.nanoTime();
    handshakes.execute(
        () -> {
          shared.metrics().handshakeQueued(queuedNanos);
          step.run();
        });
  }

  private void probeSoon() {
    long dueNanos = System.nanoTime() + MILLISECONDS.toNanos(PROBE_MILLIS);
    acceptor.schedule(() -> probeLoops(dueNanos), PROBE_MILLIS, MILLISECONDS);
  }

  /**
   * Times how long a task waits for each loop, and tells its streams how busy it is. The node is
   * told the time since this was due, since a host that holds the process back holds this back too.
   */
  private void probeLoops(long dueNanos) {
    probeSoon();
    long askedNanos = System.nanoTime();
    GatewayNode node = shared.node();
    Runnable arrive =
        () -> node.wasReachedAfter(NANOSECONDS.toMillis(System.nanoTime() - dueNanos));
    shared
        .streamThreads()
        .forEach(
            (loop, thread) ->
                loop.execute(
                    () -> {
                      shared.metrics().loopAnswered(askedNanos);
                      thread.streamer().wasBusy(thread.load().share());
                      node.loop().execute(arrive);
                    }));
  }

  private void reloadTokens() {
    if (shared.tokens().reload()) {
      onEachConnection(Connection::reviewStream);
    }
  }

  private void report(NodeStatus.Builder status) {
    if (shared.node().lateWrites().refusal(0) != null) {
      // Or the next write on each would be refused, however much later it came.
      onEachConnection(Connection::retire);
    }
    shared.metrics().report(status);
    status.figure("http_connections", shared.connections().used());
    status.figure("http_connections_limit", shared.connections().capacity());
    status.figure("http_request_bytes", shared.requestBytes().used());
    status.figure("http_unsent_bytes", unsentBytes());
    status.figure("http_head_bytes", headBytes.used());
    for (String fault : shared.tokens().troubles()) {
      status.trouble(Trouble.Harm.AT_RISK, fault);
    }
  }

  private static DefaultThreadFactory threads(String name) {
    return new DefaultThreadFactory(name, true);
  }
}
