package org.nearwatch.lab.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.http.EventSplitter;

/**
 * Notes when a connection's answers or results arrive, for a thread that waits for each in turn.
 */
final class StormLink extends SimpleChannelInboundHandler<HttpObject> {
  /** Far longer than any wait that is measured. It only ends a run that is stuck. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private record Arrival(long nanos, @Nullable String failure) {}

  /** Holds one arrival at a time, and then at most a few failures. */
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();

  private final boolean stream;
  private final EventSplitter events =
      new EventSplitter(
          (type, _, _, _, _) -> {
            if (type.equals("result")) {
              arrive(null);
            }
          });

  /** When the first message of the handshake was sent. */
  volatile long greetedNanos;

  /** When the handshake was over, as the client sees it. */
  volatile long securedNanos;

  StormLink(boolean stream) {
    this.stream = stream;
  }

  /** Returns the {@link System#nanoTime} of the next answer, or of a stream's next result. */
  long next() throws IOException, InterruptedException {
    Arrival arrival = arrivals.poll(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    if (arrival == null || arrival.failure() != null) {
      throw new IOException(arrival == null ? "silent for a minute" : arrival.failure());
    }
    return arrival.nanos();
  }

  /** Tells whether a stream whose results have all been taken has since been lost. */
  boolean isLost() {
    return arrivals.stream().anyMatch(arrival -> arrival.failure() != null);
  }

  void arrive(@Nullable String failure) {
    arrivals.add(new Arrival(System.nanoTime(), failure));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
    if (part instanceof HttpResponse head && head.status().code() / 100 != 2) {
      arrive("status " + head.status().code());
    }
    if (stream && part instanceof HttpContent content) {
      events.add(content.content());
    }
    if (part instanceof LastHttpContent) {
      arrive(stream ? "stream ended" : null);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    arrive("closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    arrive(cause.toString());
  }
}
