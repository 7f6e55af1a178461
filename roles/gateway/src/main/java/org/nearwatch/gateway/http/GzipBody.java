package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.compression.DecompressionException;
import io.netty.handler.codec.compression.Decompressor;
import io.netty.handler.codec.compression.JdkZlibDecompressor;
import io.netty.handler.codec.compression.ZlibWrapper;
import java.util.List;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Problem;

/**
 * Inflates a compressed body once all of it has come, on its connection's event loop. One read may
 * inflate to a whole batch, so it hands on a piece a turn, as the socket does for a plain body.
 */
final class GzipBody {
  private static final int PIECE_BYTES = 64 << 10;

  private final Exchange exchange;
  private final Body reader;
  private final Decompressor gzip;
  private long inflatedBytes;

  private GzipBody(Exchange exchange, Body reader) {
    this.exchange = exchange;
    this.reader = reader;
    gzip =
        JdkZlibDecompressor.builder()
            .wrapper(ZlibWrapper.GZIP)
            .decompressConcatenated(true)
            .maxAllocation(PIECE_BYTES)
            .build(exchange.channel().alloc());
  }

  /** What undoes the request's content coding for a reader: the reader itself if there is none. */
  static Body before(Body reader, Exchange exchange) {
    List<String> codings = RequestHead.members(exchange.request, CONTENT_ENCODING);
    String coding = String.join(", ", codings);
    return switch (coding) {
      case "", "identity" -> reader;
      case "gzip", "x-gzip" -> Body.whole(packed -> new GzipBody(exchange, reader).start(packed));
      default -> {
        exchange.headers.set(ACCEPT_ENCODING, "gzip");
        throw new Problem(
            415, "Content-Encoding must be gzip or left out, got " + Problem.quote(coding));
      }
    };
  }

  private void start(WireWriter packed) {
    turn(() -> gzip.addInput(Unpooled.wrappedBuffer(packed.array(), 0, packed.size())));
  }

  /** Takes one step, and has the next follow unless the body or its exchange is over. */
  private void turn(Runnable step) {
    boolean goesOn = false;
    try {
      if (exchange.isAnswered()) {
        return;
      }
      if (gzip.status() == Decompressor.Status.COMPLETE) {
        reader.end();
        return;
      }
      step.run();
      // As a timer, so that the loop first serves its sockets.
      exchange
          .channel()
          .eventLoop()
          .schedule(() -> exchange.attempt(() -> turn(this::inflate)), 0, NANOSECONDS);
      goesOn = true;
    } catch (DecompressionException broken) {
      throw Problem.invalid(
          "the body must be whole gzip, as its Content-Encoding says: " + broken.getMessage());
    } finally {
      if (!goesOn) {
        gzip.close();
      }
    }
  }

  private void inflate() {
    if (gzip.status() == Decompressor.Status.NEED_INPUT) {
      gzip.endOfInput();
      return;
    }
    ByteBuf piece = gzip.takeOutput();
    try {
      inflatedBytes += piece.readableBytes();
      exchange.reserve(inflatedBytes, " bytes or more once inflated");
      reader.accept(piece);
    } finally {
      piece.release();
    }
  }
}
