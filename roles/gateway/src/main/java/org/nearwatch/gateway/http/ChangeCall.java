package org.nearwatch.gateway.http;

import static java.util.Objects.requireNonNull;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.gateway.ChangeStream;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.json.ChangeEvents;

/** One stream of all changes, on its connection's event loop. */
final class ChangeCall implements ChangeSink {
  private static final Pattern PART = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  /** Notifying can wait a second, and merged changes cost the matchers less. */
  private static final int EVERY_MILLIS = 1000;

  /** A larger value is surely a mistake. */
  private static final int SLOWEST_EVERY_MILLIS = 3_600_000;

  private final Caller caller;
  private final Seal seal;
  private final EventQueue queue;
  private final ChangeEvents events = new ChangeEvents();
  private @Nullable ChangeStream stream;

  private ChangeCall(Shared shared, Exchange exchange, Caller caller) {
    this.caller = caller;
    seal = shared.node().seal();
    queue = new EventQueue(shared, exchange);
  }

  static void start(Shared shared, Exchange exchange, Caller caller, Query query) {
    Resume resume = Bookmark.of(exchange, query);
    long after = resume.position();
    Part part = part(query.text("part"));
    int everyMillis = (int) query.number("every_ms", 0, SLOWEST_EVERY_MILLIS, EVERY_MILLIS);
    var call = new ChangeCall(shared, exchange, caller);
    StreamThread thread = shared.threadOf(exchange.channel());
    // Not from inside the decoder, which a stream takes out of the pipeline.
    exchange.onEventLoop(
        () ->
            exchange.judge(
                asked -> {
                  boolean lost =
                      after != GatewayNode.NEWEST && shared.node().history().isLost(resume, asked);
                  exchange.setAfresh(lost);
                  if (exchange.isHead()) {
                    exchange.answerWithHeadOfStream();
                  } else {
                    thread.streamer().changes(lost ? 0 : after, part, everyMillis, call);
                  }
                }));
  }

  static Part part(@Nullable String text) {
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
    queue.begin(caller, started.known(), started::close);
  }

  @Override
  public void changes(Page page) {
    long resumeAfter = requireNonNull(stream).known();
    queue.add(
        page.position(),
        (out, run) ->
            events.render(out, page, resumeAfter, run, queue.bookmark(resumeAfter, run), seal),
        stream::taken);
  }

  @Override
  public void progress(long position) {
    queue.progress(position, requireNonNull(stream)::taken);
  }

  @Override
  public void refused(String reason) {
    queue.fail(Problem.unavailable(reason));
  }

  @Override
  public void busy(String reason) {
    queue.fail(Problem.busy(reason));
  }
}
