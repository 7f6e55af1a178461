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
 */
final class Lookout {
  /** A caller that has heard nothing for so long begins to {@link #check}, at this pace. */
  static final long QUIET_NANOS = 250_000_000;

  /** A gateway is asked no more often, and has this long to answer. */
  private static final long ANSWER_NANOS = 2 * QUIET_NANOS;

  private static final class Probe {
    final long askedNanos = System.nanoTime();
    final CompletableFuture<HttpResponse<Void>> answer;
    volatile boolean wasReadyInTime;

    Probe(HttpClient http, String url, Duration patience) {
      var request = HttpRequest.newBuilder(URI.create(url + "/readyz")).timeout(patience).build();
      answer = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
      var unused = answer.thenAccept(it -> wasReadyInTime = it.statusCode() == 200 && !isDue());
    }

    boolean isDue() {
      return System.nanoTime() - askedNanos >= ANSWER_NANOS;
    }
  }

  private final HttpClient http;
  private final List<String> urls;
  private final Duration patience;
  private final Map<String, Probe> latest = new HashMap<>();
  private boolean isClosed;

  Lookout(HttpClient http, List<String> urls, Duration patience) {
    this.http = http;
    this.urls = urls;
    this.patience = patience;
  }

  /** Throws if this gateway's answer is overdue, and another that was asked since has answered. */
  synchronized void check(int gateway) {
    if (urls.size() == 1 || isClosed) {
      return;
    }
    String url = urls.get(gateway);
    Probe own = probe(url);
    if (own.answer.isDone() || !own.isDue()) {
      return;
    }
    for (String other : urls) {
      Probe probe = latest.get(other);
      if (probe != null && probe.wasReadyInTime && probe.askedNanos - own.askedNanos > 0) {
        throw new NearwatchException(0, url + " is silent, though " + other + " answers");
      }
      probe(other);
    }
  }

  private Probe probe(String url) {
    return latest.compute(
        url,
        (same, last) ->
            last == null || (last.answer.isDone() && last.isDue())
                ? new Probe(http, url, patience)
                : last);
  }

  synchronized void close() {
    isClosed = true;
    latest.values().forEach(each -> each.answer.cancel(true));
  }
}
