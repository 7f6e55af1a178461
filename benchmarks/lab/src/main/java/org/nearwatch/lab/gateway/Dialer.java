package org.nearwatch.lab.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.cli.user.Credentials;

/** Opens connections with full handshakes, as clients that come from another gateway need. */
final class Dialer {
  private final URI url;
  final TargetGateways gateways;
  private final SslContext tls;
  private final AtomicInteger opened = new AtomicInteger();
  private volatile long seen;

  /** Gains a permit whenever a TCP connection is made or fails. */
  final Semaphore dialed = new Semaphore(0);

  /** Handshakes wait for this. */
  volatile CompletableFuture<Boolean> go = CompletableFuture.completedFuture(true);

  Dialer(URI url, Credentials credentials) throws IOException {
    this.url = url;
    Path authority = credentials.authority;
    gateways = new TargetGateways(List.of(url), credentials.token, authority, false);
    SslContextBuilder builder = SslContextBuilder.forClient();
    tls = (authority == null ? builder : builder.trustManager(authority.toFile())).build();
  }

  Channel open(EventLoopGroup loops, StormLink link, String path) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(loops)
            .channel(NioSocketChannel.class)
            .handler(link)
            .connect(url.getHost(), url.getPort());
    Channel channel = connecting.channel();
    connecting.addListener(
        connected -> {
          dialed.release();
          if (connected.isSuccess()) {
            var _ = go.thenRunAsync(() -> greet(channel, link, path), channel.eventLoop());
          } else {
            link.arrive(connected.cause().toString());
          }
        });
    return channel;
  }

  private void greet(Channel channel, StormLink link, String path) {
    // Sessions are cached by host and port, so a port of its own leaves none to resume.
    int cachePort = 1 + opened.getAndIncrement() % 65_535;
    SslHandler handler = tls.newHandler(channel.alloc(), url.getHost(), cachePort);
    handler.setHandshakeTimeoutMillis(0);
    handler.handshakeFuture().addListener(_ -> link.securedNanos = System.nanoTime());
    channel.pipeline().addFirst(handler, new HttpClientCodec());
    send(channel, link, path, "");
    link.greetedNanos = System.nanoTime();
  }

  /** Dates the writes from now on. */
  void saw(long position) {
    seen = position;
  }

  void send(Channel channel, StormLink link, String path, String body) {
    var bytes = Unpooled.copiedBuffer(body, UTF_8);
    var request = gateways.request(gateways.all().getFirst(), path, bytes);
    if (!body.isEmpty()) {
      request.headers().set("Nearwatch-Seen", seen);
    }
    channel
        .writeAndFlush(request)
        .addListener(
            sent -> {
              if (!sent.isSuccess()) {
                link.arrive(sent.cause().toString());
              }
            });
  }
}
