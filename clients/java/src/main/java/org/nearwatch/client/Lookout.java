package org.nearwatch.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a gateway that has frozen, or whose host is gone, from one that has nothing to say yet. It
 * asks that gateway whether it is ready, and if that goes unanswered, the others. A slow link, or a
 * pause of this process, keeps all of them from answering in time, and so blames none.
 *
 * <p>The next two are also asked if the answers are slow, so that {@link #waits} can compare them.
 */
final class Lookout {
  /** A caller that has heard nothing for so long begins to {@link #check}, at this pace. */
  static final long QUIET_NANOS = 250_000_000;

  /** A gateway is asked no more often, and has this long to answer. */
  private static final long ANSWER_NANOS = 2 * QUIET_NANOS;

  /** Enough for a median. A client on a slow link asks them for as long as a stream is silent. */
  private static final int COMPARED = 2;

  private final class Probe {
    final long askedNanos = System.nanoTime();
    final CompletableFuture<HttpResponse<Void>> answer;
    volatile boolean wasReadyInTime;
    volatile boolean isDone;

    Probe(int gateway) {
      URI url = URI.create(urls.get(gateway) + "/readyz");
      var request = HttpRequest.newBuilder(url).timeout(patience).build();
      waits.asked(gateway);
      answer = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
      var unused =
          answer.whenComplete(
              (it, failure) -> {
                boolean isReady = failure == null && it.statusCode() == 200;
                wasReadyInTime = isReady && !isDue();
                waits.answered(gateway, isReady);
                isDone = true;
              });
    }

    boolean isDue() {
      return System.nanoTime() - askedNanos >= ANSWER_NANOS;
    }
  }

  final GatewayWaits waits;
  private final HttpClient http;
  private final List<String> urls;
  private final Duration patience;
  private final Map<Integer, Probe> latest = new HashMap<>();
  private boolean isClosed;

  Lookout(HttpClient http, List<String> urls, Duration patience) {
    this.http = http;
    this.urls = urls;
    this.patience = patience;
    waits = new GatewayWaits(urls.size(), System::nanoTime);
  }

  /** Throws if this gateway's answer is overdue, and another that was asked since has answered. */
  synchronized void check(int gateway) {
    if (urls.size() == 1 || isClosed) {
      return;
    }
    Probe own = probe(gateway);
    boolean isSilent = !own.isDone && own.isDue();
    int others = isSilent ? urls.size() : waits.isInDoubt(gateway) ? COMPARED : 0;
    for (int step = 1; step <= others && step < urls.size(); step++) {
      int other = (gateway + step) % urls.size();
      Probe probe = latest.get(other);
      if (isSilent
          && probe != null
          && probe.wasReadyInTime
          && probe.askedNanos - own.askedNanos > 0) {
        throw new NearwatchException(
            0, urls.get(gateway) + " is silent, though " + urls.get(other) + " answers");
      }
      probe(other);
    }
  }

  /** The same for an open stream, which also leaves a gateway that answers, but far too late. */
  void checkStream(int gateway) {
    check(gateway);
    if (waits.isBehind(gateway)) {
      throw new NearwatchException(0, urls.get(gateway) + " is far slower than the others");
    }
  }

  private Probe probe(int gateway) {
    return latest.compute(
        gateway,
        (same, last) -> last == null || (last.isDone && last.isDue()) ? new Probe(gateway) : last);
  }

  synchronized void close() {
    isClosed = true;
    latest.values().forEach(each -> each.answer.cancel(true));
  }
}
