package org.nearwatch.gateway.http;

import java.util.List;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.alerts.client.AlertStream;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.json.AlertEvents;

/** One stream of alerts, on its connection's event loop. */
final class AlertCall implements AlertSink {
  private final Shared shared;
  private final Exchange exchange;
  private final Caller caller;
  private final Resume resume;
  private final Seal seal;
  private final EventQueue queue;
  private final AlertEvents events = new AlertEvents();

  private AlertCall(Shared shared, Exchange exchange, Caller caller, Resume resume) {
    this.shared = shared;
    this.exchange = exchange;
    this.caller = caller;
    this.resume = resume;
    seal = shared.node().seal();
    queue = new EventQueue(shared, exchange);
  }

  static void start(Shared shared, Exchange exchange, Caller caller, Query query) {
    Resume resume = Bookmark.of(exchange, query);
    Part part = ChangeCall.part(query.text("part"));
    shared.node().keeping().requireSearches("reading alerts");
    var call = new AlertCall(shared, exchange, caller, resume);
    // Not from inside the decoder, which a stream takes out of the pipeline.
    exchange.onEventLoop(() -> exchange.judge(asked -> call.open(part, asked)));
  }

  /** A reader at the oldest position can have missed nothing, whatever history it comes from. */
  private void open(Part part, HistoryGuard.Asked asked) {
    long after = resume.position();
    long oldest = shared.node().alertReaders().oldest();
    HistoryGuard history = shared.node().history();
    if (after != GatewayNode.NEWEST && history.isLost(resume, asked) && after != oldest) {
      throw refusal("it is past the feed's end, or of a history that has been lost", oldest);
    } else if (!history.knowsThrough(after)) {
      throw Problem.unavailable("this gateway cannot ask the log whether the feed has come so far");
    } else if (exchange.isHead()) {
      exchange.answerWithHeadOfStream();
    } else {
      shared.threadOf(exchange.channel()).streamer().alerts(after, part, this);
    }
  }

  private Problem refusal(String why, long oldest) {

    return Problem.gone(
        "alerts cannot be read after %d, since %s; they can be after %d"
            .formatted(resume.position(), why, oldest),
        oldest);
  }

  @Override
  public void started(AlertStream stream) {
    queue.begin(caller, stream.known(), stream::close);
  }

  @Override
  public void alerts(List<AlertFrame.Event> some, Runnable taken) {
    // Only the searches' ids have runs in them, and an event's last search is its newest.
    long newest =
        some.stream().mapToLong(each -> each.alerts().getLast().key().position()).max().orElse(0);
    queue.add(newest, (out, _) -> events.render(out, some, seal), taken);
  }

  @Override
  public void progress(long position, Runnable taken) {
    queue.progress(position, taken);
  }

  @Override
  public void refused(String reason) {
    queue.fail(Problem.unavailable(reason));
  }

  @Override
  public void busy(String reason) {
    queue.fail(Problem.busy(reason));
  }

  @Override
  public void gone(long oldest) {
    queue.fail(
        refusal(
            "the feed or the searches from there are damaged or no longer kept, or the feed ends at"
                + " a restore or a forced recovery",
            Math.max(oldest, shared.node().alertReaders().oldest())));
  }
}
