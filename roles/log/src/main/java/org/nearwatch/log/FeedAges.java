package org.nearwatch.log;

import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

/** Knows which of a ledger's ticks must be erased, and which no reader of alerts is owed. */
final class FeedAges {
  /**
   * A reader that is too late is told the oldest position by the roster. That must stand for longer
   * than the news takes, or the reader is sent from one trimmed position to the next.
   */
  static final long LEAST_ALERT_STEP_MILLIS = 2 * Roster.DOWN_AFTER_MILLIS;

  /** The feed is kept for alerts up to one such part of their retention too long. */
  private static final int ALERT_STEPS = 32;

  private static final long NONE = -1;

  private final long fileMillis;
  private final TickAges erasure;
  private final TickAges alerts;

  /** Where the unread file starts that {@link #alerts} has no date for yet, and when it began. */
  private long unreadStart = NONE;

  private long unreadMillis;

  FeedAges(Settings settings) {
    Erasure shares = Erasure.of(settings);
    fileMillis = shares.stepMillis();
    erasure = new TickAges(fileMillis, shares.feedMillis());
    long alertMillis = 1000 * settings.get(Setting.ALERT_RETENTION_SECONDS);
    alerts =
        new TickAges(Math.max(LEAST_ALERT_STEP_MILLIS, alertMillis / ALERT_STEPS), alertMillis);
  }

  /** Whether a tick of this date must begin a file, so that files are erased in time. */
  boolean beginsFile(long wallMillis) {
    return erasure.beginsStep(wallMillis);
  }

  /** Takes ticks in order. */
  void note(long afterPosition, long wallMillis) {
    dateUnread(wallMillis);
    erasure.note(afterPosition, wallMillis);
    alerts.note(afterPosition, wallMillis);
  }

  /**
   * Takes the first tick of a file in place of them all. They are in one step of erasure, but in
   * many of the alerts', for which only the next tick bounds their dates.
   */
  void noteUnread(long start, long wallMillis) {
    dateUnread(wallMillis);
    erasure.note(start, wallMillis);
    unreadStart = start;
    unreadMillis = wallMillis;
  }

  private void dateUnread(long nextMillis) {
    if (unreadStart != NONE) {
      alerts.note(unreadStart, nextMillis >= unreadMillis ? nextMillis : unreadMillis + fileMillis);
      unreadStart = NONE;
    }
  }

  /** See {@link TickAges#witness}. */
  void witness(long latestMillis) {
    erasure.witness(latestMillis);
    alerts.witness(latestMillis);
  }

  LateDates lateAfter(long start) {
    return new LateDates(erasure.lateAfter(start), alerts.lateAfter(start));
  }

  void recall(LateDates late) {
    late.ofErasure().forEach(erasure::recall);
    late.ofAlerts().forEach(alerts::recall);
  }

  /** See {@link TickAges#prepend}. */
  void prepend(long start, long end, long wallMillis) {
    erasure.prepend(start, end, wallMillis);
    alerts.prepend(start, end, wallMillis);
  }

  /** {@code start} is the position after which the ledger has ticks. */
  void review(TickAges.Now now, long start) {
    erasure.forgetBefore(start);
    alerts.forgetBefore(Math.max(start, oldForAlerts() - 1));
    erasure.review(now);
    alerts.review(now);
  }

  /** Through where the feed is so old that a cluster with a store must erase it. */
  long oldForErasure() {
    return erasure.oldThrough();
  }

  /** Through where it is older than {@link Setting#ALERT_RETENTION_SECONDS}. */
  long oldForAlerts() {
    return alerts.oldThrough();
  }
}
