package org.nearwatch.log;

import org.nearwatch.feed.WriteProtocol;

/**
 * How much the leader lets into the log, and how much it lets each writer send. Both follow what it
 * has lately answered, so each queue holds a fixed time's worth however fast the log is. While the
 * log has room, answers come sooner than that time, and both grow. See journal/log-credit.md.
 */
final class Credit {
  /** What the proposals may hold beyond two bare commits. It rides out a collection. */
  private static final double SLACK_MILLIS = 100;

  /** With no more than this proposed, a commit counts as bare. */
  private static final long LEAST_PROPOSED_BYTES = 256 << 10;

  /** One part is proposed, and two are on their way or wait, so the leader has a choice. */
  private static final int WRITERS_PARTS = 3;

  /** A grant is a multiple of this, so that few answers change it. */
  private static final long STEP_BYTES = 64 << 10;

  /** The bytes that were answered in about the last {@link #spanMillis}. */
  final class Account {
    private double bytes;
    private long atMillis = Long.MIN_VALUE / 2;

    void answered(int more, long nowMillis) {
      bytes = bytes * StrictMath.exp((atMillis - nowMillis) / spanMillis()) + more;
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
  private long lastTrialMillis;
  private long triedUntilMillis = Long.MIN_VALUE;

  /** {@code proposedBytes} were unanswered once this entry had been proposed. */
  void answered(int entryBytes, long proposedBytes, long tookMillis, long nowMillis) {
    // It takes two slow commits that do not overlap, so one stall lengthens no queue.
    if (proposedBytes <= LEAST_PROPOSED_BYTES && nowMillis - tookMillis >= triedUntilMillis) {
      bareCommitMillis = lastTrialMillis;
      lastTrialMillis = tookMillis;
      triedUntilMillis = nowMillis;
    }
    bareCommitMillis = Math.min(bareCommitMillis, tookMillis);
    all.answered(entryBytes, nowMillis);
  }

  /** Nothing is proposed while so much is unanswered. */
  long proposableBytes() {
    return Math.clamp((long) all.bytes, LEAST_PROPOSED_BYTES, LogHeap.PROPOSED_BYTES);
  }

  private double spanMillis() {
    return SLACK_MILLIS + 2 * bareCommitMillis;
  }
}
