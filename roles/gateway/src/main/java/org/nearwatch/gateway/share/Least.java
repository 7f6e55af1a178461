package org.nearwatch.gateway.share;

/** The least value of the last one to two seconds, which is as old as the nodes' reports are. */
final class Least {
  private static final long SPAN_MILLIS = 1000;

  private double earlier;
  private double later;
  private long beganMillis = Long.MIN_VALUE / 2;

  void note(double value, long nowMillis) {
    if (nowMillis - beganMillis >= SPAN_MILLIS) {
      earlier = later;
      later = value;
      beganMillis = nowMillis;
    }
    later = Math.min(later, value);
  }

  double value() {
    return Math.min(earlier, later);
  }
}
