package org.nearwatch.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/**
 * Decodes one request at a time, and counts the memory that a connection holds besides bodies. A
 * head is held before any token is looked at, and its short lines take twenty times their size.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** What any connection may hold, so that ordinary requests never need the budget. */
  private static final int ALLOWANCE = 8 << 10;

  /** The objects of one header, besides its text. */
  private static final int LINE_BYTES = 160;

  /** Tells the connection that it holds more than the budget has left. */
  record Overdrawn() {}

  private final Budget budget;
  private long headBytes;

  /** Netty's buffer for one line doubles as needed, and never shrinks. */
  private int lineBufferBytes;

  private long chargedBytes;
  private boolean paused;

  RequestDecoder(Budget budget) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(RequestHead.URL_BYTES + "OPTIONS  HTTP/1.1\r\n".length())
            .setMaxHeaderSize(32 << 10)
            .setMaxChunkSize(64 << 10));
    this.budget = budget;
  }

  /** Forgets the last request, and goes on to the next, which may have arrived already. */
  void resume(ChannelHandlerContext context) {
    headBytes = 0;
    paused = false;
    context.channel().config().setAutoRead(true);
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    if (context.isRemoved()) {
      return;
    }
    long waiting = internalBuffer().capacity();
    if (paused && waiting > 0) {
      context.channel().config().setAutoRead(false);
    }
    long wanted = Math.max(0, headBytes + lineBufferBytes + waiting - ALLOWANCE);
    if (wanted <= chargedBytes) {
      budget.give(chargedBytes - wanted);
      chargedBytes = wanted;
    } else if (budget.tryTake(wanted - chargedBytes)) {
      chargedBytes = wanted;
    } else {
      context.fireUserEventTriggered(new Overdrawn());
    }
  }

  /** Netty asks for more whenever a read has given no message, which would undo the pause. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (paused) {
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (paused) {
      return;
    }
    int from = in.readerIndex();
    super.decode(context, in, out);
    paused = !out.isEmpty() && out.getLast() instanceof LastHttpContent;
    if (out.isEmpty() || !(out.getLast() instanceof HttpContent c && c.content().isReadable())) {
      countLines(in, from, in.readerIndex());
    }
  }

  private void countLines(ByteBuf in, int from, int to) {
    headBytes += to - from;
    for (int end; from < to && (end = in.indexOf(from, to, (byte) '\n')) >= 0; from = end + 1) {
      headBytes += LINE_BYTES;
      lineBufferBytes = Math.max(lineBufferBytes, 2 * Integer.highestOneBit(end - from));
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    super.handlerRemoved0(context);
    budget.give(chargedBytes);
    chargedBytes = 0;
  }
}
