package org.nearwatch.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.GatewayWaits;

/** The gateways under test: how to reach them, and which of them answer. Safe for many threads. */
public final class TargetGateways {
  /** It allows for resent handshake packets at a gateway that is busy but alive. */
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  /** Just before a write leaves a silent gateway, so that its retry goes elsewhere. */
  private static final int AVOID_AFTER_MILLIS = 500;

  /** One gateway. */
  public static final class Gateway {
    final int number;
    private final URI url;
    private final InetSocketAddress address;
    private volatile long readyNanos = System.nanoTime();
    private volatile boolean refusing;

    private Gateway(int number, URI url) {
      this.number = number;
      boolean secure = "https".equals(url.getScheme());
      if ((!secure && !"http".equals(url.getScheme()))
          || url.getHost() == null
          || url.getPath().length() > 1) {
        throw new IllegalArgumentException(
            "--url must look like http://host:port or https://host:port, got " + url);
      }
      this.url = url;
      address =
          new InetSocketAddress(
              url.getHost(), url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80);
      if (address.isUnresolved()) {
        throw new IllegalArgumentException("--url names the unknown host " + url.getHost());
      }
    }

    /** Returns its base URL. */
    public URI url() {
      return url;
    }

    /** Notes that it has just answered a probe, a write or a read with a 200. */
    void markReady() {
      readyNanos = System.nanoTime();
      refusing = false;
    }
  }

  /** The Java client's own rule, fed by the {@link ReadinessProbe}s. */
  final GatewayWaits waits;

  private final List<Gateway> all;
  private final @Nullable String authorization;
  private final SslContext tls;
  private final SSLContext jdkTls;

  /**
   * A stall opens a connection for each call that waits. On the loops, their handshakes would
   * prolong the stall. The thread ends when it is idle.
   */
  private final Executor handshakes =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("bench-handshake", true));

  private final boolean expectFaults;
  private final AtomicInteger turn = new AtomicInteger();

  /** Resolves the gateways' names. With no CA file, TLS trusts what the JDK trusts. */
  public TargetGateways(
      List<URI> urls, @Nullable String token, @Nullable Path caFile, boolean expectFaults)
      throws IOException {
    this.expectFaults = expectFaults;
    all = IntStream.range(0, urls.size()).mapToObj(i -> new Gateway(i, urls.get(i))).toList();
    waits = new GatewayWaits(urls.size(), System::nanoTime);
    authorization = token == null ? null : "Bearer " + token;
    SslContextBuilder builder = SslContextBuilder.forClient();
    if (caFile != null) {
      builder.trustManager(caFile.toFile());
    }
    tls = builder.build();
    jdkTls = ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }

  /** Returns them in the order given. */
  public List<Gateway> all() {
    return all;
  }

  /** Returns the next in turn, passing over those that fail or are slow while another works. */
  public Gateway pick() {
    for (int tries = 1; ; tries++) {
      Gateway gateway = all.get(Math.floorMod(turn.getAndIncrement(), all.size()));
      boolean fails = gateway.refusing || isDown(gateway, AVOID_AFTER_MILLIS);
      if (tries > all.size() || (!fails && waits.fitFrom(gateway.number) == gateway.number)) {
        return gateway;
      }
    }
  }

  /** Tells whether the Java client would take its streams from a gateway for being slow. */
  public boolean isBehind(Gateway gateway) {
    return waits.isBehind(gateway.number);
  }

  /**
   * Tells whether another gateway was ready this much later than the given one last was. When all
   * fall silent together, as in a pause of this process, none is down: leaving would gain nothing.
   * Nor is any when no faults are expected, since giving up a call that is under way is a refusal.
   */
  public boolean isDown(Gateway gateway, int millis) {
    for (Gateway other : all) {
      if (expectFaults
          && other.readyNanos - gateway.readyNanos > TimeUnit.MILLISECONDS.toNanos(millis)) {
        return true;
      }
    }
    return false;
  }

  /** Opens an HTTP connection, on the loop and with the options that {@code bootstrap} has. */
  public ChannelFuture connect(Gateway gateway, Bootstrap bootstrap, ChannelHandler... handlers) {
    return bootstrap
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (gateway.url.getScheme().equals("https")) {
                  channel
                      .pipeline()
                      .addLast(
                          tls.newHandler(
                              channel.alloc(),
                              gateway.url.getHost(),
                              gateway.address.getPort(),
                              handshakes));
                }
                channel.pipeline().addLast(new HttpClientCodec()).addLast(handlers);
              }
            })
        .connect(gateway.address)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                gateway.refusing = true;
              }
            });
  }

  /** Makes a request: a GET if the body is empty, and otherwise a POST. */
  public FullHttpRequest request(Gateway gateway, String path, ByteBuf body) {
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, body.isReadable() ? HttpMethod.POST : HttpMethod.GET, path, body);
    request.headers().set(HttpHeaderNames.HOST, gateway.url.getAuthority());
    if (body.isReadable()) {
      request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    }
    if (authorization != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
    }
    return request;
  }

  SSLContext jdkTls() {
    return jdkTls;
  }

  @Nullable String authorization() {
    return authorization;
  }
}
