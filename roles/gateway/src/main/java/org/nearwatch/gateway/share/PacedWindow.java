package org.nearwatch.gateway.share;

import java.util.ArrayDeque;

/**
 * A window on the subscribes that some slower part of the cluster has yet to take. It clocks
 * itself: as many may wait as were taken within the lag that it aims at.
 */
final class PacedWindow {
  private record Mark(long atMillis, long sent) {}

  /** At most one for each review that the taker is behind by. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  private final double aimMillis;
  private long sent;
  private long taken;
  private double takenLately;
  private long reviewedAtMillis;

  PacedWindow(double aimMillis, long nowMillis) {
    this.aimMillis = aimMillis;
    reviewedAtMillis = nowMillis;
  }

  void send(int count) {
    sent += count;
  }

  /** Notes that all has been taken which was sent so long ago. */
  void review(long lagMillis, long nowMillis) {
    takenLately *= aimMillis / (aimMillis + (double) (nowMillis - reviewedAtMillis));
    reviewedAtMillis = nowMillis;
    marks.add(new Mark(nowMillis, sent));
    while (!marks.isEmpty() && marks.getFirst().atMillis() <= nowMillis - lagMillis) {
      takenLately += (double) (marks.getFirst().sent() - taken);
      taken = marks.removeFirst().sent();
    }
  }

  /** How many may wait. */
  double width() {
    return takenLately;
  }

  long waiting() {
    return sent - taken;
  }
}
