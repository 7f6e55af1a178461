package org.nearwatch.delivery.client;

import org.jspecify.annotations.Nullable;

/** One state of a watched subscription: a result, or its end. */
abstract sealed class Version permits Whole, Gain {
  /** The tick at whose end a copy saw it. */
  final long tick;

  /** It is exact from this position on, at which it last changed. */
  final long from;

  /** The version before it was exact through this position. Between the two nothing is known. */
  long before;

  /** While it waits beyond a cut: that cut's tick, and the watch's version beyond a further one. */
  long cutTick;

  @Nullable Version next;

  /** The length of its bodies. */
  int bytes;

  Version(long tick, long from) {
    this.tick = tick;
    this.from = from;
  }

  /** Loads it into the processor's cache. The value means nothing. */
  abstract long touch();
}
