package org.nearwatch.bench.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import org.nearwatch.bench.http.EventSplitter;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.report.Violations.Promise;

/**
 * One stream of events. Since there are no faults, it is not resumed, and its end is a violation.
 */
abstract class EventConnection extends SimpleChannelInboundHandler<HttpObject> {
  final AlertStage stage;

  /** Its last, or -1. */
  volatile long progress = -1;

  volatile boolean isLost;
  private final EventLoop loop;
  private final EventSplitter events = new EventSplitter(this::onAnyEvent);

  EventConnection(AlertStage stage, EventLoop loop) {
    this.stage = stage;
    this.loop = loop;
  }

  /** Takes an event that is no progress, as a string of its bytes. */
  abstract void onEvent(String type, String data) throws IOException;

  void onProgress() {}

  final void open(String path, String body) {
    TargetGateways gateways = stage.gateways();
    TargetGateways.Gateway gateway = gateways.pick();
    ChannelFuture connecting = gateways.connect(gateway, new Bootstrap().group(loop), this);
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            var request = gateways.request(gateway, path, Unpooled.copiedBuffer(body, UTF_8));
            connecting.channel().writeAndFlush(request);
          } else {
            lose(Promise.ACCEPTS, "could not connect");
          }
        });
  }

  private void onAnyEvent(String type, long id, byte[] bytes, int offset, int length)
      throws IOException {
    if (!type.equals("progress")) {
      onEvent(type, new String(bytes, offset, length, UTF_8));
    } else if (id < progress) {
      stage.violations().add(Promise.ORDER, "a progress at " + id + " came after " + progress);
    } else {
      progress = id;
      onProgress();
    }
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (message instanceof HttpResponse response && response.status().code() != 200) {
      lose(Promise.ACCEPTS, "was answered with " + response.status());
    } else if (message instanceof HttpContent content && !isLost) {
      events.add(content.content());
      if (content instanceof LastHttpContent) {
        lose(Promise.ACCEPTS, "ended");
      }
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    lose(Promise.ACCEPTS, "was closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    lose(Promise.SHAPE, "failed: " + cause);
  }

  private void lose(Promise promise, String how) {
    if (!isLost && !loop.isShuttingDown()) {
      isLost = true;
      stage.violations().add(promise, "a stream " + how);
    }
  }
}
