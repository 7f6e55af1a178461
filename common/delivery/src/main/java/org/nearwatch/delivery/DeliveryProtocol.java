package org.nearwatch.delivery;

import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Format;

/**
 * The messages between a gateway and a matcher. They share one link, the trunk, on which each of
 * the gateway's threads has a channel. A message of the trunk is a run of {@link Parcels}, each
 * with a channel's number and one of its messages. The gateway opens a channel by using a new
 * number.
 *
 * <p>A channel's message is a run of entries: a kind byte, then varints. The gateway names each
 * request with an id that it never uses again on that channel, and the matcher names each copy with
 * such a serial, so a late message can never be misread.
 *
 * <pre>
 * to the matcher
 *   READ      id serial subscription check floor
 *                              answer once, at or past floor
 *   WATCH     id serial subscription check floor known flags width
 *                              answer, and again after each change; width is that of its stream
 *   FORGET    id
 *   PACE      millis bytes     the time that news may wait for a frame, and the credit
 *   CREDIT                     all before the oldest MARK has been dealt with
 *
 * to the gateway
 *   LEAPT     position                            where the latest leap landed; first, if at all
 *   STORE     reached                             whether the matcher reaches it; at first it does
 *   COPIES    count (serial group)*               all that the matcher now offers
 *   POSITIONS taken tick highest count behind*    every other copy has sent all up to highest
 *   CUT       tick position (position - before)   applies to the entries after it in this frame
 *   RESULT    id result                           it has changed since known
 *   GAINED    id count mask body*                 the same, as insertions into the last result
 *   SAME      id                                  it has not changed
 *   HOLD      id                                  it has changed or is short; an answer follows
 *   FOUND     id subscribe result                 the answer to a READ
 *   GONE      id
 *   ENDED     id lost                             gone, and given up at that position; 0 if never
 *   EXPIRED   id                                  gone by its expiry, which needs format level 3
 *   OTHER     id                                  another subscription has its position
 *   FULL      id                                  the matcher has no room for the request
 *   MARK                                          asks for a CREDIT
 *
 *   result    count [position - changed] [edition] (position - post)* mask body*
 *   count     a byte, with DATED if changed follows. Otherwise it last changed at its newest post
 *             With REVISED too, the subscription's {@link Edition} follows, which needs level 3
 *   mask      a bit for each rank that has a body: those that entered after known
 *   taken     the last id that has come, less the requests that wait for their turn; ids count up
 *   check     four bytes: the {@link SubscriptionKey#check} of the id
 *   behind    index (highest - position) (position - sent), in the order of COPIES
 *   body      0 (position - post) record, or n for the nth body of this frame
 * </pre>
 *
 * <p>A CUT says that its entries are true at {@code position}, and that the watches among them that
 * had been answered were unchanged through {@code before}. POSITIONS promises that each change up
 * to {@code sent}, of each watch that has been answered, was either sent or announced by a HOLD. A
 * watch that is held may be answered as of an earlier cut, and held again in the same frame.
 */
public final class DeliveryProtocol {
  public static final Format SERVICE = new Format("nearwatch-delivery", 7);

  public static final int WATCH = 1;
  public static final int READ = 3;
  public static final int FORGET = 4;
  public static final int CREDIT = 5;
  public static final int PACE = 6;

  public static final int COPIES = 16;
  public static final int POSITIONS = 17;
  public static final int CUT = 18;
  public static final int RESULT = 19;
  public static final int HOLD = 20;
  public static final int FOUND = 21;
  public static final int GONE = 22;
  public static final int FULL = 23;
  public static final int SAME = 24;
  public static final int MARK = 25;
  public static final int LEAPT = 26;
  public static final int OTHER = 27;
  public static final int ENDED = 28;
  public static final int GAINED = 29;
  public static final int EXPIRED = 30;
  public static final int STORE = 31;

  /** The format level from which gateways know {@link #STORE}. */
  public static final int STORE_LEVEL = 4;

  /** A flag of WATCH: its reader was being served, so it goes before those that start. */
  public static final int RESUMES = 1;

  /** A flag of WATCH: the next RESULT has every body, not only those that are news. */
  public static final int ALL_BODIES = 2;

  /** A flag of WATCH: so has every later one. */
  public static final int KEEPS_NO_BODIES = 4;

  /** A flag of WATCH: its group lacks a copy, so it may use the room that is kept for a loss. */
  public static final int STANDS_IN = 8;

  /**
   * A flag of WATCH: after a removal since known, a RESULT has every body from the rank of the
   * first match that is gone, or from rank 0 if it is the first RESULT.
   */
  public static final int RESENDS = 16;

  /** A flag of WATCH: its answer is to show whether a new reader reads at all. */
  public static final int ON_TRIAL = 32;

  /**
   * A flag of WATCH: the gateway has not seen the result that its reader holds, and so passes on
   * whatever is called news. A matcher may ignore it.
   */
  public static final int UNSEEN = 64;

  /** In a result's count: its posts can leave, so their positions do not say when it changed. */
  public static final int DATED = 0x80;

  /** In a dated result's count: its subscription has been revised. */
  public static final int REVISED = 0x40;

  /**
   * A message is sent once it has this many bytes of entries, which bounds the time to decode it.
   */
  public static final int FRAME_BYTES = 64 << 10;

  /** The least time before a frame of positions alone: half the time between progress events. */
  public static final int QUIET_MILLIS = 25;

  /**
   * The time between the frames of an idle link, which show when its copies are the better ones.
   */
  public static final int HEARTBEAT_MILLIS = 100;

  /** The credit of a link until a PACE says more: one frame on its way, and one being read. */
  public static final int LEAST_CREDIT_BYTES = 2 * FRAME_BYTES;

  private DeliveryProtocol() {}
}
