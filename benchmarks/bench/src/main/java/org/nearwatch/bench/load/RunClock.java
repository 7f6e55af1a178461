package org.nearwatch.bench.load;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.concurrent.TimeUnit;
import org.nearwatch.bench.http.BlockingClient;
import org.nearwatch.bench.http.TargetGateways.Gateway;

/**
 * Milliseconds since the run's start, counted by this machine's monotonic clock.
 *
 * <p>A post sent by one machine is seen by another, so shares set their clocks by one gateway's, as
 * in Cristian's method: of many round trips take the shortest, and assume that the gateway read its
 * clock halfway through. That is wrong by at most half the trip.
 *
 * @param errorMillis a bound on the distance from the gateway's clock when this one was set
 * @param epochMillis what the gateway's clock read at the start
 */
record RunClock(long originNanos, double errorMillis, long epochMillis) {
  private static final String TIME_HEADER = "Nearwatch-Time";

  /** The shortest bounds the clock's error, and of so many, one is likely to meet no delay. */
  private static final int ROUND_TRIPS = 100;

  /** Returns a clock that starts now, for a run that has no other machine to agree with. */
  RunClock restarted() {
    int nowMillis = millis();
    return new RunClock(originNanos + nowMillis * 1_000_000L, errorMillis, epochMillis + nowMillis);
  }

  /** Starts when the gateway's wall clock reads a given time. */
  static RunClock startingAt(long epochSeconds, BlockingClient client, Gateway gateway)
      throws IOException, InterruptedException {
    var best = new RunClock(0, Double.POSITIVE_INFINITY, 0);
    for (int i = 0; i < ROUND_TRIPS; i++) {
      long sentNanos = System.nanoTime();
      HttpResponse<String> answer = client.ask(gateway, "/healthz", "");
      long tripNanos = System.nanoTime() - sentNanos;
      long wallMillis =
          answer
              .headers()
              .firstValueAsLong(TIME_HEADER)
              .orElseThrow(
                  () ->
                      new IOException(
                          answer.uri() + " has no " + TIME_HEADER + " header to set the clock by"));
      // The header is rounded down, so the true time is half a millisecond later, give or take
      // that.
      long sinceStartNanos =
          TimeUnit.MILLISECONDS.toNanos(wallMillis - epochSeconds * 1000) + 500_000;
      double errorMillis = tripNanos / 2e6 + 0.5;
      if (errorMillis < best.errorMillis) {
        best =
            new RunClock(
                sentNanos + tripNanos / 2 - sinceStartNanos, errorMillis, epochSeconds * 1000);
      }
    }
    return best;
  }

  /** Returns a bound on this clock's error throughout, given a second setting at the run's end. */
  double errorMillisUntil(RunClock later) {
    return Math.max(
        errorMillis, Math.abs(later.originNanos - originNanos) / 1e6 + later.errorMillis);
  }

  int millis() {
    return (int) Math.floorDiv(System.nanoTime() - originNanos, 1_000_000);
  }

  long nanosUntil(int millis) {
    return originNanos + millis * 1_000_000L - System.nanoTime();
  }
}
