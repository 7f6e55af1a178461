package org.nearwatch.gateway.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Calls a gateway's own server, before its clients can. A client opens another connection for each
 * call that is late, so a server whose code is still interpreted makes more work for itself. It
 * asks only for {@code /readyz}, which needs no token, changes nothing and is not counted.
 */
final class HttpRehearsal {

  /**
   * This cut the slowest acknowledgement after a restart by over half; see
   * journal/gateway-takeover.md.
   */
  static final int CONNECTIONS = 400;

  /** Enough to load the classes, and for the quick compiler. */
  static final int FEW_CONNECTIONS = 24;

  /** Calls on an open connection take other paths than its first, and must be compiled too. */
  static final int CALLS_A_CONNECTION = 10;

  /** Handshakes then overlap, as they do in a storm. */
  private static final int AT_ONCE = 8;

  /** On a slow machine, opening the API matters more than warming it. */
  private static final int MOST_SECONDS = 10;

  /** The last call of each connection carries this, as a batch would. */
  private static final byte[] BODY = new byte[20 << 10];

  private HttpRehearsal() {}

  /** Blocks for a second or two, and returns how many calls were answered. */
  static int run(EventLoopGroup loops, SocketAddress server, @Nullable SslContext tls, int count) {
    var answers = new AtomicInteger();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loops)
            .channel(NioSocketChannel.class)
            // Or else a node could not listen on one of these ports for a minute afterwards.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel.pipeline().addLast(new HttpClientCodec(), new Asker(answers));
                  }
                });
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(MOST_SECONDS);
    for (int made = 0; made < count && System.nanoTime() < deadline; made += AT_ONCE) {
      List<Channel> channels = new ArrayList<>();
      while (channels.size() < AT_ONCE) {
        channels.add(bootstrap.connect(server).channel());
      }
      for (Channel channel : channels) {
        channel
            .closeFuture()
            .awaitUninterruptibly(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        channel.close();
      }
    }
    return answers.get();
  }

  private static final class Asker extends SimpleChannelInboundHandler<HttpObject> {
    private final AtomicInteger answers;
    private int callsLeft = CALLS_A_CONNECTION;

    Asker(AtomicInteger answers) {
      this.answers = answers;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      call(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (!(part instanceof LastHttpContent)) {
        return;
      }
      answers.incrementAndGet();
      if (callsLeft > 0) {
        call(context);
      } else {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void call(ChannelHandlerContext context) {
      int length = --callsLeft == 0 ? BODY.length : 0;
      var request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.GET,
              "/readyz",
              Unpooled.wrappedBuffer(BODY, 0, length));
      request.headers().set(HttpHeaderNames.HOST, "localhost");
      request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, length);
      context.writeAndFlush(request);
    }
  }
}
