package org.nearwatch.feed;

import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;

/**
 * The messages between a {@link FeedReader} and a {@code FeedServer}.
 *
 * <pre>
 *   to the server  first: the position after which to read, plus 1 (0 asks for the newest),
 *                  and from version 6 perhaps a {@link Slice}
 *                  then: how many more bytes of ticks the reader has taken
 *   TICKS          one or more ticks
 *   TRIMMED        the oldest position: the log no longer has what was asked for
 *   ELSEWHERE      this source cannot serve it, though another may
 *   HOLE           where that ends: this source has a hole there, and has found no sound copy of it.
 *                  Before 0.7.0 it gave the oldest position
 * </pre>
 */
public final class ReadProtocol {
  public static final Format SERVICE = new Format("feed-read", 5).raisedAt(4);

  /** The version of that from which a reader may name a {@link Slice}. */
  static final int SLICES_VERSION = 6;

  /** The same, with each tick's {@code outline} in its place. */
  public static final Format OUTLINES = new Format("feed-outline", 3);

  /** The same, with each tick's {@code searches}. It is used from {@code Roll.ALL_LEVEL} on. */
  public static final Format SEARCHES = new Format("feed-searches", 1);

  /**
   * For a {@link TickFetcher}. It sends the end of the tick that it wants. The reply repeats that
   * after its kind, and {@code TICKS} then has the one tick.
   */
  public static final Format SINGLE_TICKS = new Format("feed-tick", 2);

  /** A server stops sending while this many bytes have not been taken. */
  public static final int WINDOW_BYTES = 4 << 20;

  public enum Reply {
    TICKS,
    TRIMMED,
    ELSEWHERE,
    HOLE
  }

  private ReadProtocol() {}

  /** Throws {@code MalformedException} unless every record is sound, or was cut out. */
  static void check(Tick tick, boolean isCut) {
    if (tick.isPlan()) {
      var _ = PlanChange.of(tick);
      return;
    }
    tick.forEach(
        (_, data, at, length) -> {
          if (length > 0 || !isCut) {
            Records.check(data, at, length);
          }
        });
  }
}
