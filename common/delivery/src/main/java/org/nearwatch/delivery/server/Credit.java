package org.nearwatch.delivery.server;

import java.util.ArrayDeque;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.delivery.DeliveryProtocol;

/**
 * What a link has sent that its gateway has not yet dealt with. The first results among it say
 * whether more may go, and its age says how many cuts the gateway can take. Changes take nothing
 * from the first results' share, or a crowd would keep its own newcomers out.
 *
 * <p>Work is counted as the bytes that the gateway will write, since a crowd's results are short on
 * the link, where they share their bodies, and long on the streams.
 */
final class Credit {
  /** Each answer is a packet and wakes two threads, so one is asked for only after so much work. */
  private static final int MOST_UNMARKED_BYTES = 64 << 10;

  /** Or after this part of a smaller credit. */
  private static final int MARKS_A_CREDIT = 8;

  /** The changes of one cut go out whole up to here, since a part of them proves no position. */
  private static final int OVERDRAFT_BYTES = 8 << 20;

  /** The time between cuts, at the default length of a tick. */
  private static final int CUT_MILLIS = 20;

  /** What an event, and each match in it, takes on a stream besides the post itself. */
  private static final int RENDERED_BYTES = 128;

  /** What all of a matcher's links await credit for. It lies outside the heap until it is sent. */
  static final class Total {
    private final long mostBytes;
    private long bytes;

    Total(long mostBytes) {
      this.mostBytes = Math.max(OVERDRAFT_BYTES, mostBytes);
    }
  }

  /** The running totals when a mark was sent. */
  private record Mark(long sentMillis, long firstWork, long linkBytes) {}

  private final Total total;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private Mark repaid = new Mark(0, 0, 0);
  private int grantedBytes = DeliveryProtocol.LEAST_CREDIT_BYTES;
  private long unmarkedWork;
  private long firstWork;
  private long linkBytes;

  Credit(Total total) {
    this.total = total;
  }

  /** The link has closed, and sends no more. */
  void close() {
    total.bytes -= linkBytes - repaid.linkBytes();
    linkBytes = repaid.linkBytes();
  }

  void grant(int bytes) {
    grantedBytes = Math.clamp(bytes, DeliveryProtocol.LEAST_CREDIT_BYTES, OVERDRAFT_BYTES);
  }

  /** Counts a result that took so many bytes on the link. */
  void spendOnResult(int bytes, int matches, boolean isChange) {
    long work = bytes + (long) RENDERED_BYTES * (1 + matches);
    unmarkedWork += work;
    firstWork += isChange ? 0 : work;
  }

  /** Counts a frame, and says whether it is to end with a mark. */
  boolean spendOnFrame(int bytes, long nowMillis) {
    linkBytes += bytes;
    total.bytes += bytes;
    if (unmarkedWork + linkBytes - (marks.isEmpty() ? repaid : marks.getLast()).linkBytes()
        < Math.min(MOST_UNMARKED_BYTES, grantedBytes / MARKS_A_CREDIT)) {
      return false;
    }
    marks.add(new Mark(nowMillis, firstWork, linkBytes));
    unmarkedWork = 0;
    return true;
  }

  void repay() {
    if (marks.isEmpty()) {
      throw new MalformedException("credit came for no mark");
    }
    total.bytes -= marks.getFirst().linkBytes() - repaid.linkBytes();
    repaid = marks.remove();
  }

  boolean isLeft() {
    return firstWork - repaid.firstWork() < grantedBytes && !isOverdrawn();
  }

  /** Links that have stalled may use up the total, so each keeps a little credit of its own. */
  boolean isOverdrawn() {
    return linkBytes - repaid.linkBytes()
        > (total.bytes > total.mostBytes ? DeliveryProtocol.LEAST_CREDIT_BYTES : OVERDRAFT_BYTES);
  }

  /**
   * Changes are sent only at ticks whose numbers are multiples of this power of two. It is about
   * the time that the gateway takes to deal with a frame, and all matchers meet on the largest.
   */
  int stride(long nowMillis) {
    long cuts = marks.isEmpty() ? 1 : (nowMillis - marks.getFirst().sentMillis()) / CUT_MILLIS;
    return Integer.highestOneBit(Math.clamp(cuts, 1, Tick.LONGEST_STRIDE));
  }
}
