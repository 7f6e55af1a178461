package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.gateway.ChangeStream;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.ChangeEvents;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;

/**
 * One stream of all changes, on its connection's event loop. It renders pages one at a time, and
 * each when the last has left, so that others get their turns.
 */
final class ChangeCall implements ChangeSink {
  private static final Pattern PART = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  /** Notifying can wait a second, and merged changes cost the matchers less. */
  private static final int EVERY_MILLIS = 1000;

  /** A larger value is surely a mistake. */
  private static final int SLOWEST_EVERY_MILLIS = 3_600_000;

  private static final byte[] COMMENT = ":\n\n".getBytes(UTF_8);

  private static final ThreadLocal<JsonOut> SCRATCH = ThreadLocal.withInitial(JsonOut::new);

  /** Between a gateway's questions to a log that has no leader. */
  private static final long ASK_AGAIN_MILLIS = 100;

  private record Item(long position, BiConsumer<JsonOut, @Nullable String> render) {}

  private final Shared shared;
  private final Exchange exchange;
  private final Caller caller;
  private final Channel channel;
  private final Seal seal;
  private final HistoryGuard history;
  private final boolean forEventSource;

  private @Nullable ChangeStream stream;

  private final ChangeEvents events = new ChangeEvents();

  /** The stream's window bounds it. */
  private final ArrayDeque<Item> unwritten = new ArrayDeque<>();

  private ChangeCall(Shared shared, Exchange exchange, Caller caller) {
    this.shared = shared;
    this.exchange = exchange;
    this.caller = caller;
    channel = exchange.channel();
    seal = shared.node().seal();
    history = shared.node().history();
    forEventSource = exchange.isForEventSource();
  }

  static void start(Shared shared, Exchange exchange, Caller caller, Query query) {
    Resume resume = Bookmark.of(exchange, query);
    long after = resume.position();
    Part part = part(query.text("part"));
    int everyMillis = (int) query.number("every_ms", 0, SLOWEST_EVERY_MILLIS, EVERY_MILLIS);
    var call = new ChangeCall(shared, exchange, caller);
    StreamThread thread = shared.threadOf(call.channel);
    // Not from inside the decoder, which a stream takes out of the pipeline.
    exchange.onEventLoop(
        () ->
            exchange.judge(
                asked -> {
                  boolean lost = after != GatewayNode.NEWEST && call.history.isLost(resume, asked);
                  exchange.setAfresh(lost);
                  if (exchange.isHead()) {
                    exchange.answerWithHeadOfStream();
                  } else {
                    thread.streamer().changes(lost ? 0 : after, part, everyMillis, call);
                  }
                }));
  }

  private static Part part(@Nullable String text) {
    if (text == null) {
      return Part.WHOLE;
    }
    Matcher numbers = PART.matcher(text);
    if (numbers.matches()) {
      int index = Integer.parseInt(numbers.group(1));
      int count = Integer.parseInt(numbers.group(2));
      if (index < count && count <= Part.MAX_COUNT) {
        return new Part(index, count);
      }
    }
    throw Problem.invalid(
        "part", "I/N, with I from 0 to N - 1 and N at most " + Part.MAX_COUNT, Problem.quote(text));
  }

  @Override
  public void started(ChangeStream started) {
    stream = started;
    exchange.headers.set("Nearwatch-After", started.known());
    exchange.stream(
        new Streaming(
            caller, Right.CHANGES, this::sweep, () -> exchange.onEventLoop(started::close)));
  }

  @Override
  public void changes(Page page) {
    long resumeAfter = requireNonNull(stream).known();
    send(
        new Item(
            page.position(),
            (out, run) ->
                events.render(out, page, resumeAfter, run, bookmark(resumeAfter, run), seal)));
  }

  @Override
  public void progress(long position) {
    send(
        new Item(
            position,
            (out, run) -> {
              Events.progress(out, position, run);
              out.raw(bookmark(position, run));
            }));
  }

  private byte[] bookmark(long position, @Nullable String run) {
    boolean isWanted =
        forEventSource && shared.threadOf(channel).streamer().level() >= Bookmark.LEVEL;
    return (isWanted && run != null ? Bookmark.block(position, run) : "").getBytes(UTF_8);
  }

  @Override
  public void refused(String reason) {
    if (stream == null) {
      exchange.fail(Problem.unavailable(reason));
    } else {
      exchange.onEventLoop(exchange.outlet()::endEventsNow);
    }
  }

  @Override
  public void busy(String reason) {
    exchange.fail(Problem.busy(reason));
  }

  private void send(Item item) {
    exchange.onEventLoop(
        () -> {
          unwritten.add(item);
          if (unwritten.size() == 1) {
            writeNext();
          }
        });
  }

  private void writeNext() {
    // A change's id has its run in it, and a run that is too old would cost a reader everything.
    if (!history.knowsThrough(unwritten.getFirst().position())) {
      history.ask(this::writeAfter);
      return;
    }
    JsonOut out = SCRATCH.get().clear();
    try {
      unwritten.getFirst().render().accept(out, history.run());
    } catch (RuntimeException e) {
      // Nothing may follow a page that is lost, least of all a progress.
      channel.pipeline().fireExceptionCaught(e);
      return;
    }
    int length = out.size();
    shared.metrics().sent(length);
    Budget unsent = shared.unsentBytes();
    boolean hasRoom = !unsent.isOverdrawnTwice();
    unsent.take(length);
    exchange
        .outlet()
        .writeEvents(out.array(), length, hasRoom)
        .addListener(_ -> unsent.give(length))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        // As a timer, so that the loop first serves its sockets.
        .addListener(_ -> channel.eventLoop().schedule(this::onWritten, 0, NANOSECONDS));
  }

  private void writeAfter(HistoryGuard.Asked asked) {
    if (channel.isActive()) {
      long millis = asked == HistoryGuard.Asked.ANSWERED ? 0 : ASK_AGAIN_MILLIS;
      exchange.onEventLoop(
          () -> channel.eventLoop().schedule(this::writeNext, millis, MILLISECONDS));
    }
  }

  private void onWritten() {
    if (channel.isActive()) {
      unwritten.removeFirst();
      if (!unwritten.isEmpty()) {
        writeNext();
      }
      requireNonNull(stream).taken();
    }
  }

  /** Every few seconds: keeps proxies from timing out a stream that waits. */
  private void sweep() {
    boolean waits = unwritten.isEmpty() || !history.knowsThrough(unwritten.getFirst().position());
    if (waits && channel.isWritable()) {
      exchange.outlet().writeEvents(COMMENT, COMMENT.length, /* hasRoom= */ true);
    }
  }
}
