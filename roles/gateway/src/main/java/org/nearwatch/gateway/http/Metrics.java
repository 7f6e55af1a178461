package org.nearwatch.gateway.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.feed.Outcome;
import org.nearwatch.gateway.ClusterView;

/** What this gateway measures. Methods that say so run on the node's loop, the rest anywhere. */
final class Metrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  /** It bounds the heap. A post that is delivered after so many requests gives no sample. */
  private static final int REMEMBERED_REQUESTS = 16_384;

  /** Timing a showing wakes another thread, so at most one is timed in this long. */
  private static final long SAMPLE_NANOS = 10_000_000;

  /** The positions up to {@code last} that a request's writes took. */
  private record Stored(long last, long receivedNanos) {}

  private final Histogram acknowledgement =
      seconds("acknowledgement", "From a whole write request to the log's answer.");
  private final Histogram freshness =
      seconds("freshness", "From a post taken here to an event that shows it being sent here.");
  private final Histogram handshake =
      seconds("handshake", "From taking a connection to the end of its TLS handshake.");
  private final Histogram handshakeQueue =
      seconds("handshake_queue", "The part of a handshake that waits for a thread.");
  private final Histogram loopDelay =
      seconds("loop_delay", "How long a task waits for a loop that serves connections.");
  private final Counter answers =
      byStatus(
          "answers",
          "HTTP answers. A stream that is told to return later also counts as 429 or 503.");
  private final Counter refusedLines = byStatus("refused_lines", "Lines of batches that failed.");
  private final LongAdder refusals = new LongAdder();
  private final TreeMap<Long, Stored> storedByFirst = new TreeMap<>();
  private long writes;
  private final LongAdder eventBytes = new LongAdder();
  private volatile long sampledNanos = System.nanoTime();
  private long freshnessSamples;
  private double freshnessSeconds;

  void answered(int status) {
    count(answers, status);
  }

  void lineRefused(int status) {
    count(refusedLines, status);
  }

  void handshaken(long acceptedNanos) {
    handshake.observe(secondsSince(acceptedNanos));
  }

  void handshakeQueued(long queuedNanos) {
    handshakeQueue.observe(secondsSince(queuedNanos));
  }

  void loopAnswered(long askedNanos) {
    loopDelay.observe(secondsSince(askedNanos));
  }

  /** On the node's loop. */
  void acknowledged(List<Outcome> outcomes, long receivedNanos) {
    acknowledgement.observe(secondsSince(receivedNanos));
    long first = 0;
    long last = 0;
    for (Outcome outcome : outcomes) {
      if (outcome.status() == Outcome.Status.STORED) {
        writes++;
        first = first == 0 ? outcome.position() : first;
        last = outcome.position();
      }
    }
    if (first > 0) {
      storedByFirst.put(first, new Stored(last, receivedNanos));
      if (storedByFirst.size() > REMEMBERED_REQUESTS) {
        storedByFirst.pollFirstEntry();
      }
    }
  }

  void sent(int bytes) {
    eventBytes.add(bytes);
  }

  /** A stream has just shown a new post. One clock times both ends. */
  void shown(long post, Executor nodeLoop) {
    long now = System.nanoTime();
    if (now - sampledNanos >= SAMPLE_NANOS) {
      sampledNanos = now;
      nodeLoop.execute(() -> sample(post, now));
    }
  }

  private void sample(long post, long shownNanos) {
    Map.Entry<Long, Stored> request = storedByFirst.floorEntry(post);
    if (request != null && post <= request.getValue().last()) {
      double seconds = (shownNanos - request.getValue().receivedNanos()) / 1e9;
      freshness.observe(seconds);
      freshnessSamples++;
      freshnessSeconds += seconds;
    }
  }

  /** On the node's loop. */
  void report(NodeStatus.Builder status) {
    status.figure("writes_total", writes).figure("refusals_total", refusals.sum());
    status.figure("stream_bytes_total", eventBytes.sum());
    status.figure("freshness_samples_total", freshnessSamples);
    status.figure("freshness_seconds_total", freshnessSeconds);
  }

  /** This gateway's own metrics and the whole cluster's figures, as Prometheus text. */
  byte[] scrape(ClusterView view) {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    all.metricSnapshot(acknowledgement.collect()).metricSnapshot(freshness.collect());
    all.metricSnapshot(handshake.collect()).metricSnapshot(handshakeQueue.collect());
    all.metricSnapshot(loopDelay.collect());
    all.metricSnapshot(answers.collect()).metricSnapshot(refusedLines.collect());
    new ClusterMetrics(view).addTo(all);
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private void count(Counter counter, int status) {
    counter.labelValues(Integer.toString(status)).inc();
    if (status == 429 || status == 503) {
      refusals.increment();
    }
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private static Histogram seconds(String name, String help) {
    return Histogram.builder()
        .name("nearwatch_gateway_" + name + "_seconds")
        .help(help)
        .classicOnly()
        .classicUpperBounds(.005, .01, .02, .035, .05, .075, .1, .15, .2, .3, .5, 1, 2, 5)
        .withoutExemplars()
        .build();
  }

  private static Counter byStatus(String name, String help) {
    Counter counter =
        Counter.builder()
            .name("nearwatch_gateway_" + name + "_total")
            .help(help)
            .labelNames("status")
            .withoutExemplars()
            .build();
    counter.initLabelValues("429");
    counter.initLabelValues("503");
    return counter;
  }
}
