package org.nearwatch.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.timeout.ReadTimeoutHandler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.http.EventSplitter;
import org.nearwatch.bench.http.TargetGateways.Gateway;
import org.nearwatch.bench.report.Following;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.bench.report.Violations.Promise;

/**
 * Follows one part of {@code /v1/changes}, and resumes from its last progress. It reads the id of
 * every change, and the rest of those that are checked. The work is done on its own loop.
 */
final class Follower {
  /** Short beside a round of changes, without spinning while gateways are down. */
  private static final int RETRY_MILLIS = 200;

  /** A gateway sends at least a comment every 5 s. */
  private static final int SILENCE_SECONDS = 12;

  private static final String BEFORE_ID = "{\"id\":\"";

  private final Context context;
  private final Observations seen;
  private final EventLoop loop;
  private final int part;
  private final int index;
  private final Map<String, ChangeFollowers.Kept> kept;
  private final AnswerParser answers;
  private final LongArrayList progresses = new LongArrayList();
  private @Nullable Channel channel;
  private volatile long position;
  private volatile long progress;
  private boolean measuring;
  private boolean finished;
  private long changes;
  private long bytes;
  private long owedOnReturn = Long.MAX_VALUE;
  private int returnMillis;
  private int catchUpMillis;

  Follower(
      Context context,
      Observations seen,
      EventLoop loop,
      int part,
      int index,
      Map<String, ChangeFollowers.Kept> kept) {
    this.context = context;
    this.seen = seen;
    this.loop = loop;
    this.part = part;
    this.index = index;
    this.kept = kept;
    answers = new AnswerParser(context, seen);
  }

  void beginRunAt(int runMillis) {
    RunOptions options = context.options();
    at(runMillis, this::connect);
    at(runMillis + 1000 * options.settle, () -> measuring = true);
    at(runMillis + 1000 * options.measuredUntil(), () -> measuring = false);
    if (options.awaySeconds > 0) {
      at(runMillis + 1000 * options.settle, this::disconnect);
      at(runMillis + 1000 * (options.settle + options.awaySeconds), this::comeBack);
    }
  }

  /** The highest that it has been shown. */
  long position() {
    return position;
  }

  long progress() {
    return progress;
  }

  Following.Part finish() {
    return loop.submit(
            () -> {
              finished = true;
              disconnect();
              return new Following.Part(progresses.toLongArray(), changes, bytes, catchUpMillis);
            })
        .syncUninterruptibly()
        .resultNow();
  }

  private void at(int millis, Runnable task) {
    loop.schedule(() -> seen.guard(task), context.clock().nanosUntil(millis), NANOSECONDS);
  }

  private void comeBack() {
    owedOnReturn = seen.highestPosition();
    returnMillis = context.clock().millis();
    connect();
  }

  private void disconnect() {
    Channel old = channel;
    channel = null;
    if (old != null) {
      old.close();
    }
  }

  private void connect() {
    if (finished) {
      return;
    }
    List<Gateway> all = context.gateways().all();
    Gateway gateway = channel == null ? all.get(part % all.size()) : context.gateways().pick();
    String path =
        "/v1/changes?part=%d/%d%s"
            .formatted(part, context.options().followers, progress > 0 ? "&after=" + progress : "");
    var handlers = new ChannelHandler[] {new ReadTimeoutHandler(SILENCE_SECONDS), new Connection()};
    var connecting = context.gateways().connect(gateway, new Bootstrap().group(loop), handlers);
    Channel opened = connecting.channel();
    channel = opened;
    connecting.addListener(
        _ ->
            opened.writeAndFlush(context.gateways().request(gateway, path, Unpooled.EMPTY_BUFFER)));
    opened.closeFuture().addListener(_ -> onClosed(opened));
  }

  private void onClosed(Channel closed) {
    if (closed.equals(channel) && !loop.isShuttingDown()) {
      seen.refused("changes", "closed");
      loop.schedule(
          () -> {
            if (closed.equals(channel)) {
              seen.guard(this::connect);
            }
          },
          RETRY_MILLIS,
          MILLISECONDS);
    }
  }

  private void onProgress(long at) {
    progresses.add(at);
    progress = at;
    if (at >= owedOnReturn && catchUpMillis == 0) {
      catchUpMillis = context.clock().millis() - returnMillis;
    }
  }

  private void onChange(byte[] data, int offset, int length) throws IOException {
    changes += measuring ? 1 : 0;
    int from = offset + BEFORE_ID.length();
    int to = from;
    while (to < offset + length && data[to] != '"') {
      to++;
    }
    ChangeFollowers.Kept own = kept.get(new String(data, from, Math.max(0, to - from), ISO_8859_1));
    if (own == null) {
      return;
    }
    if (own.part >= 0 && own.part != index) {
      throw new IOException("subscription " + own.issued.number + " is in two parts");
    }
    own.part = index;
    JsonNode change = AnswerParser.JSON.readTree(data, offset, length);
    // Any of its matches may come again. Whether one is missing is for the brute force to say.
    List<JsonNode> added = change.path("added").valueStream().map(m -> m.path("position")).toList();
    long[] others =
        change
            .path("order")
            .valueStream()
            .filter(each -> !added.contains(each))
            .mapToLong(JsonNode::asLong)
            .toArray();
    own.changes.add(answers.shown(own.issued, change, others, progresses.size()));
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final EventSplitter events = new EventSplitter(this::onEvent);
    private long last = progress;

    @Override
    protected void channelRead0(ChannelHandlerContext handler, HttpObject message) {
      if (message instanceof HttpResponse response && response.status().code() != 200) {
        seen.refused("changes", String.valueOf(response.status().code()));
        handler.close();
      } else if (message instanceof HttpContent content && handler.channel().isActive()) {
        bytes += measuring ? content.content().readableBytes() : 0;
        try {
          events.add(content.content());
        } catch (IOException | RuntimeException e) {
          seen.violations.add(Promise.SHAPE, "a stream of changes: " + e);
          handler.close();
        }
      }
    }

    private void onEvent(String type, long id, byte[] data, int offset, int length)
        throws IOException {
      long at = Long.parseLong(AnswerParser.field("position", data, offset, length));
      if (at < last) {
        seen.violations.add(Promise.ORDER, "changes went from %d to %d".formatted(last, at));
      }
      last = at;
      if (at > position) {
        position = at;
      }
      if (type.equals("progress")) {
        onProgress(at);
      } else if (type.equals("change")) {
        onChange(data, offset, length);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handler, Throwable cause) {
      handler.close();
    }
  }
}
