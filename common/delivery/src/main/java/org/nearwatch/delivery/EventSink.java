package org.nearwatch.delivery;

import java.util.List;
import org.nearwatch.core.record.Edition;

/**
 * Where one stream's events go. Every call comes on the client's loop, never from inside the call
 * that started the stream, and positions never fall from one call to the next. A subscription is
 * named by its index in the list that was watched. The sink may close its stream from any call.
 */
public interface EventSink {
  /** Why nothing more comes for a subscription. */
  enum Ending {
    UNSUBSCRIBED,
    EXPIRED,
    LOST,
    UNKNOWN
  }

  /**
   * The exact result as of {@code position}. Neither argument may be changed or kept.
   *
   * @param order the positions of the result's posts, nearest first; a compact stream may get 0 for
   *     those that are not in {@code matches}
   * @param matches those posts in the same order; on a delta stream, only the ones that this
   *     subscription's previous event lacked, and on a compact one all that are past a removed one
   */
  void result(int index, long position, long[] order, List<SharedPost> matches);

  /** A result may follow, so the sink can load what it needs. The value means nothing. */
  default long touch(int index) {
    return 0;
  }

  /** Precedes a result, with the position at which that last changed. It is for measuring. */
  default void changedAt(long position) {}

  /** Precedes each result of a subscription that has been revised, and so may have moved. */
  default void revised(int index, Edition edition) {}

  /** The last event of one subscription. */
  void end(int index, long position, Ending reason);

  /** Every subscription has had an event, and its latest is still exact as of this position. */
  void progress(long position);

  /**
   * Ends a run of events: send them now. It comes before any call to another sink, unless this one
   * has closed its stream.
   */
  void flush();

  /**
   * Whether the reader has room for another event, counting what is not flushed yet. It is asked
   * before each event. When it turns true again, the sink should wake its stream.
   */
  boolean isWritable();

  /** Every subscription has ended and all is flushed. No call follows. */
  void finished();

  /** The stream was given up for want of room, and the reader should return. No call follows. */
  void refused(String reason);
}
