package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Writes one connection's answers and events, and closes it if the gateway has no memory for what
 * its client does not read. Confined to its event loop.
 */
final class Outlet {
  /** A write up to this long may always wait, since the limit on connections allows for it. */
  static final int SMALL_BYTES = 8 << 10;

  static final int REVIEW_MILLIS = 250;

  /** A full second, which is longer than a lost packet holds up a reader that is still there. */
  private static final int STUCK_REVIEWS = 5;

  private static final int CRLF = '\r' << 8 | '\n';
  private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(US_ASCII);

  /** The outlets of one event loop whose sockets have not taken all that was written. */
  static final class Waiting {
    private final Set<Outlet> outlets = new LinkedHashSet<>();

    /** Closes those that are stuck, for as long as the budget is short. */
    void review(Budget unsent) {
      for (Outlet outlet : outlets.toArray(Outlet[]::new)) {
        outlet.stillReviews++;
        outlet.noteProgress();
        if (outlet.leftBytes == 0) {
          outlets.remove(outlet);
        } else if (outlet.stillReviews >= STUCK_REVIEWS && unsent.isShort()) {
          outlet.cutOff();
        }
      }
    }
  }

  private final Channel channel;
  private final Waiting waiting;
  private long leftBytes;
  private int stillReviews;
  private boolean chunked;
  private boolean ended;

  Outlet(Channel channel, Waiting waiting) {
    this.channel = channel;
    this.waiting = waiting;
  }

  /**
   * @param hasRoom whether the message may wait in memory. If not, and it is not small, the socket
   *     must take it at once or the connection is cut off.
   */
  ChannelFuture write(Object message, int length, boolean hasRoom) {
    noteProgress();
    ChannelFuture written = channel.writeAndFlush(message);
    if (!written.isDone()) {
      leftBytes = left();
      waiting.outlets.add(this);
      if (!hasRoom && length > SMALL_BYTES) {
        cutOff();
      }
    }
    return written;
  }

  /** From here on {@link #writeEvents} frames what it writes. */
  void beginChunks() {
    chunked = true;
  }

  /**
   * Writes a copy of a stream's next bytes, as {@link #write} does. They are framed here, in the
   * one buffer, since Netty's encoder makes three writes of each chunk; see
   * journal/gateway-http.md.
   */
  ChannelFuture writeEvents(byte[] events, int length, boolean hasRoom) {
    if (ended) {
      return channel.newFailedFuture(new ClosedChannelException());
    }
    // An empty chunk would be the last.
    if (!chunked || length == 0) {
      return write(channel.alloc().ioBuffer(length).writeBytes(events, 0, length), length, hasRoom);
    }
    int digits = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length), 4);
    ByteBuf chunk = channel.alloc().ioBuffer(digits + 2 + length + 2);
    for (int digit = digits - 1; digit >= 0; digit--) {
      chunk.writeByte(Character.forDigit((length >>> (4 * digit)) & 15, 16));
    }
    chunk.writeShort(CRLF).writeBytes(events, 0, length).writeShort(CRLF);
    return write(chunk, length, hasRoom);
  }

  /** Ends a stream so that its reader sees no failure. The caller closes the connection. */
  ChannelFuture endEvents() {
    ByteBuf last = chunked && !ended ? Unpooled.wrappedBuffer(LAST_CHUNK) : Unpooled.EMPTY_BUFFER;
    ended = true;
    return channel.writeAndFlush(last);
  }

  /** Ends a stream and closes, without waiting for a reader that may never take the rest. */
  void endEventsNow() {
    endEvents();
    channel.close();
  }

  /** Frees its buffers now. The first handler is passed over, since TLS would wait to say bye. */
  void cutOff() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  private void noteProgress() {
    long left = left();
    if (left < leftBytes || left == 0) {
      stillReviews = 0;
    }
    leftBytes = left;
  }

  /** A write's future tells only of its end, and a slow reader of a long one is not stuck. */
  private long left() {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
  }
}
