package org.nearwatch.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.http.TargetGateways.Gateway;

/**
 * Keep-alive connections with one request at a time on each. It opens as many as the calls need, up
 * to a limit, so that a slow answer holds up no later call. Confined to one event loop.
 */
public final class RequestPool {
  /** Far more than the answer to the longest batch. It only bounds a broken one. */
  private static final int MAX_ANSWER_BYTES = 16 << 20;

  /** Small beside the time-outs that it checks, which count in the measured waits. */
  private static final int SWEEP_MILLIS = 50;

  /** The connections that a stall opened are closed long before a gateway would close them. */
  private static final int IDLE_MILLIS = 10_000;

  /** It leaves time for the retry, within the aim of 1 s for a write during a fault. */
  private static final int LEAVE_DOWN_GATEWAY_MILLIS = 600;

  /** One request. It gets exactly one of the two callbacks. */
  public interface Call {
    /** Returns the path and query. */
    String path();

    /** Makes the body, just before it is sent. An empty one makes the request a GET. */
    ByteBuf body();

    /** Returns where the body is made. One that takes milliseconds should not hold up the loop. */
    default Executor bodyMaker() {
      return Runnable::run;
    }

    /** Adds headers of its own. It is called on the loop. */
    default void addHeaders(HttpHeaders headers) {}

    /** Takes the answer. */
    void onAnswer(int status, byte[] body);

    /** Learns that the outcome is unknown: "unreachable", "closed", or "silent" for a time-out. */
    void onFailure(String reason);
  }

  private final EventLoop loop;
  private final TargetGateways gateways;
  private final Supplier<Gateway> choice;
  private final int maxBusy;
  private final int timeoutMillis;
  private final Deque<Call> waiting = new ArrayDeque<>();
  private final Set<Connection> open = new LinkedHashSet<>();
  private final Map<Gateway, Deque<Connection>> idle = new HashMap<>();
  private int busy;

  /** Makes a pool that asks {@code choice} where to send each call. */
  public RequestPool(
      EventLoop loop,
      TargetGateways gateways,
      Supplier<Gateway> choice,
      int maxBusy,
      int timeoutMillis) {
    this.loop = loop;
    this.gateways = gateways;
    this.choice = choice;
    this.maxBusy = maxBusy;
    this.timeoutMillis = timeoutMillis;
    loop.scheduleWithFixedDelay(this::sweep, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Sends a call, or queues it if all connections are busy. The caller bounds that queue. */
  public void send(Call call) {
    waiting.add(call);
    dispatch();
  }

  /** Returns the number of calls that wait for a connection. */
  public int waiting() {
    return waiting.size();
  }

  private void dispatch() {
    while (busy < maxBusy && !waiting.isEmpty() && !loop.isShuttingDown()) {
      Gateway gateway = choice.get();
      Connection connection = idleTo(gateway).pollLast();
      (connection == null ? new Connection(gateway) : connection).begin(waiting.remove());
    }
  }

  private Deque<Connection> idleTo(Gateway gateway) {
    return idle.computeIfAbsent(gateway, _ -> new ArrayDeque<>());
  }

  private void sweep() {
    long nowNanos = System.nanoTime();
    for (Connection connection : List.copyOf(open)) {
      long quietMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - connection.sinceNanos);
      if (quietMillis > (connection.call == null ? IDLE_MILLIS : timeoutMillis)
          || (quietMillis > LEAVE_DOWN_GATEWAY_MILLIS
              && gateways.isDown(connection.gateway, LEAVE_DOWN_GATEWAY_MILLIS))) {
        connection.fail("silent");
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    final Gateway gateway;
    long sinceNanos;
    @Nullable Call call;
    private @Nullable Channel channel;

    Connection(Gateway gateway) {
      this.gateway = gateway;
    }

    void begin(Call next) {
      call = next;
      busy++;
      sinceNanos = System.nanoTime();
      if (channel != null) {
        write(channel, next);
        return;
      }
      open.add(this);
      ChannelFuture connecting =
          gateways.connect(
              gateway,
              new Bootstrap().group(loop),
              new HttpObjectAggregator(MAX_ANSWER_BYTES),
              this);
      channel = connecting.channel();
      connecting.addListener(
          _ -> {
            if (connecting.isSuccess()) {
              write(connecting.channel(), next);
            } else {
              fail("unreachable");
            }
          });
    }

    private void write(Channel target, Call next) {
      HttpHeaders own = new DefaultHttpHeaders();
      next.addHeaders(own);
      next.bodyMaker()
          .execute(
              () -> {
                var request = gateways.request(gateway, next.path(), next.body());
                request.headers().add(own);
                target.writeAndFlush(request);
              });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Call answered = call;
      if (answered == null || response.decoderResult().isFailure()) {
        fail("closed");
        return;
      }
      call = null;
      busy--;
      sinceNanos = System.nanoTime();
      if (response.status().code() == 200) {
        gateway.markReady();
      }
      if (HttpUtil.isKeepAlive(response)) {
        idleTo(gateway).addLast(this);
      } else {
        fail("closed");
      }
      answered.onAnswer(response.status().code(), ByteBufUtil.getBytes(response.content()));
      dispatch();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail("closed");
    }

    /** Gives the connection up, and tells its call if it has one. */
    void fail(String reason) {
      if (!open.remove(this)) {
        return;
      }
      idleTo(gateway).remove(this);
      Call lost = call;
      call = null;
      if (channel != null) {
        channel.close();
      }
      if (lost != null && !loop.isShuttingDown()) {
        busy--;
        lost.onFailure(reason);
        loop.execute(RequestPool.this::dispatch);
      }
    }
  }
}
