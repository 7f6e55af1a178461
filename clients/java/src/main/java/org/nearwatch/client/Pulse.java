package org.nearwatch.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Tells a stream that is held up from one whose feed rests, and says when to try another gateway.
 * Only time spent waiting for the gateway counts, so a slow listener changes neither.
 */
final class Pulse {
  /**
   * Long enough for a cluster to replace a leader or a copy, which no other gateway would speed.
   */
  private static final int FIRST_SILENCES_TO_LEAVE = 4;

  /**
   * The wait doubles while leaving does not help, but a gateway that sends no event is still left.
   * While events come it has no bound, or a stream that needs longer to catch up would never do so.
   */
  private static final int MOST_SILENCES_TO_LEAVE = 16;

  /** All clients are held up at the same moment, so each leaves at a time of its own. */
  private final double jitter = ThreadLocalRandom.current().nextDouble(1, 1.5);

  private final long silenceNanos;
  private long silencesToLeave = FIRST_SILENCES_TO_LEAVE;
  private long progress;
  private boolean heldUp;

  // These describe the present connection.
  private long nanosSinceEvent;
  private long nanosSinceHeadway;
  private long nanosSinceProgress;
  private boolean hasProgressed;
  private boolean hasWarned;

  Pulse(Duration silence) {
    silenceNanos = silence.toNanos();
  }

  void connected() {
    nanosSinceEvent = 0;
    nanosSinceHeadway = 0;
    nanosSinceProgress = 0;
    hasProgressed = false;
    hasWarned = false;
  }

  /**
   * Counts the wait for a line, and says whether the stream has just turned out to be held up.
   *
   * @throws NearwatchException if it is time to try another gateway
   */
  boolean waited(long nanos) {
    nanosSinceEvent += nanos;
    nanosSinceProgress += nanos;
    nanosSinceHeadway += nanos;
    long bounded = Math.min(silencesToLeave, MOST_SILENCES_TO_LEAVE);
    boolean isQuiet = nanosSinceEvent > jitter * bounded * silenceNanos;
    if (isQuiet || nanosSinceHeadway > jitter * silencesToLeave * silenceNanos) {
      silencesToLeave =
          isQuiet ? Math.min(2 * bounded, MOST_SILENCES_TO_LEAVE) : 2 * silencesToLeave;
      throw new NearwatchException(0, "the stream made no progress");
    }
    boolean warns = !hasWarned && nanosSinceProgress > silenceNanos;
    hasWarned |= warns;
    heldUp |= warns;
    return warns;
  }

  /** The position of the last progress, or 0. */
  long progress() {
    return progress;
  }

  void heardEvent() {
    nanosSinceEvent = 0;
  }

  /** The stream has come nearer to its first progress, so this gateway is worth staying with. */
  void madeHeadway() {
    nanosSinceHeadway = 0;
  }

  /**
   * Says whether to pass a progress on. Even a cluster that is held up begins a connection with the
   * position that it has reached, so that one must be new to count as a recovery.
   */
  boolean progressed(long position) {
    if (hasProgressed || position > progress) {
      heldUp = false;
      hasWarned = false;
      nanosSinceProgress = 0;
      nanosSinceHeadway = 0;
      silencesToLeave = FIRST_SILENCES_TO_LEAVE;
    }
    hasProgressed = true;
    progress = position;
    return !heldUp;
  }
}
