package org.nearwatch.faults.record;

import java.net.URI;
import java.time.Duration;

/**
 * Says when a client would drop a stream: after the limit without a line, or four times as long
 * without an event. While no event comes it keeps asking the stream's gateway whether it is
 * healthy, which tells a gateway that neglects a stream from one that was cut off, frozen or
 * restarted.
 *
 * <p>One thread reads the stream and says what it hears. Another looks.
 */
final class SilenceTimer {
  private static final int SILENCES_TO_A_STALL = 4;
  private static final int QUESTIONS_IN_A_SILENCE = 8;

  private final RandomGateways gateways;
  private final URI gateway;
  private final long limitNanos;
  private final long questionNanos;
  private volatile boolean begun;
  private volatile long lineNanos = System.nanoTime();
  private volatile long eventNanos = System.nanoTime();
  private volatile boolean tooLong;
  private long lookedNanos;
  private long askedNanos = System.nanoTime();

  /** Since then every answer has been healthy, and no event has come. */
  private long healthyFromNanos;

  private boolean healthy;

  SilenceTimer(RandomGateways gateways, URI gateway, Duration limit) {
    this.gateways = gateways;
    this.gateway = gateway;
    limitNanos = limit.toNanos();
    questionNanos = limitNanos / QUESTIONS_IN_A_SILENCE;
  }

  /** The answer's head has come, for which a client waits a quarter longer than for a line. */
  void begin() {
    heardLine();
    heardEvent();
    begun = true;
  }

  void heardLine() {
    lineNanos = System.nanoTime();
  }

  void heardEvent() {
    eventNanos = System.nanoTime();
  }

  /** Returns whether to drop the stream now. It may wait an eighth of the limit for an answer. */
  boolean look() throws InterruptedException {
    long now = System.nanoTime();
    lookedNanos = now;
    long allowedNanos = begun ? limitNanos : limitNanos + limitNanos / 4;
    tooLong = now - lineNanos > allowedNanos || now - eventNanos > SILENCES_TO_A_STALL * limitNanos;
    if (!tooLong && now - eventNanos >= questionNanos && now - askedNanos >= questionNanos) {
      if (!healthy || eventNanos - healthyFromNanos > 0) {
        healthyFromNanos = now;
      }
      askedNanos = now;
      healthy = gateways.saysHealthy(gateway, Duration.ofNanos(questionNanos));
    }
    return tooLong;
  }

  boolean wasTooLong() {
    return tooLong;
  }

  long droppedNanos() {
    return lookedNanos;
  }

  /** Whether every answer was healthy, through the last three quarters of the limit. */
  boolean wasHealthy() {
    return healthy
        && lookedNanos - healthyFromNanos >= limitNanos - 2 * questionNanos
        && lookedNanos - askedNanos <= 2 * questionNanos;
  }
}
