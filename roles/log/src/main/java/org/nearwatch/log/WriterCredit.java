package org.nearwatch.log;

import org.nearwatch.feed.WriteProtocol;

/**
 * How much the leader lets into the log, and how much it lets each writer send. Both follow what it
 * has lately answered, so each queue holds a fixed time's worth however fast the log is. While the
 * log has room, answers come sooner than that time, and both grow. See journal/log-credit.md.
 */
final class WriterCredit {
  /** What the proposals may hold beyond two bare commits. Commits on a busy host vary so much. */
  private static final long SLACK_MILLIS = 200;

  /**
   * Slow answers may come of the queue or of slow commits, which need opposite cures. After so many
   * spans of them, the proposals drain once, to time a bare commit.
   */
  private static final int DOUBTFUL_SPANS = 4;

  /** With less than this ahead of it, a commit counts as bare. */
  private static final long LEAST_PROPOSED_BYTES = 256 << 10;

  /** One part is proposed, and one is on its way or waits, so the leader has a choice. */
  private static final int WRITERS_PARTS = 2;

  /** A grant is a multiple of this, so that few answers change it. */
  private static final long STEP_BYTES = 64 << 10;

  /** The bytes that were answered in about the last {@link #spanMillis}. */
  final class Account {
    private double bytes;
    private long atMillis = Long.MIN_VALUE / 2;

    void answered(int more, long nowMillis) {
      bytes = bytes * StrictMath.exp((double) (atMillis - nowMillis) / spanMillis()) + more;
      atMillis = nowMillis;
    }

    /** What its writer may leave unanswered. */
    long grant() {
      return Math.clamp(
          Math.round(WRITERS_PARTS * bytes / STEP_BYTES) * STEP_BYTES,
          WriteProtocol.LEAST_CREDIT_BYTES,
          WriteProtocol.MOST_CREDIT_BYTES);
    }
  }

  private final Account all = new Account();
  private long bareCommitMillis;
  private long timedAtMillis = Long.MIN_VALUE;

  /** When a commit was last bare, or took under half a span. */
  private long clearAtMillis;

  private boolean isDraining;

  /** A new leader has a backlog, and no past to go by. */
  void begin(long nowMillis) {
    all.bytes = LogHeap.PROPOSED_BYTES / 4.0;
    all.atMillis = nowMillis;
    clearAtMillis = nowMillis;
    isDraining = false;
  }

  /** Notes a proposal, and says whether its commit will be bare. */
  boolean proposed(long bytesAhead, long nowMillis) {
    boolean isBare = bytesAhead < LEAST_PROPOSED_BYTES;
    if (isBare) {
      isDraining = false;
      clearAtMillis = nowMillis;
    }
    return isBare;
  }

  void answered(int entryBytes, boolean wasBare, long tookMillis, long nowMillis) {
    // Only commits that do not overlap count, each for a step, so one stall adds little.
    if (wasBare && nowMillis - tookMillis >= timedAtMillis) {
      bareCommitMillis = Math.min(tookMillis, spanMillis());
      timedAtMillis = nowMillis;
    }
    if (tookMillis < spanMillis() / 2) {
      clearAtMillis = nowMillis;
    }
    isDraining = nowMillis - clearAtMillis > DOUBTFUL_SPANS * spanMillis();
    all.answered(entryBytes, nowMillis);
  }

  /** Nothing is proposed while so much is unanswered. */
  long proposableBytes() {
    return isDraining
        ? LEAST_PROPOSED_BYTES
        : Math.clamp((long) all.bytes, LEAST_PROPOSED_BYTES, LogHeap.PROPOSED_BYTES);
  }

  private long spanMillis() {
    return SLACK_MILLIS + 2 * bareCommitMillis;
  }
}
