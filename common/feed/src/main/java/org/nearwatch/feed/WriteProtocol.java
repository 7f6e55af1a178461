package org.nearwatch.feed;

import org.nearwatch.core.wire.Format;

/**
 * The messages between a {@link FeedWriter} and a log node. Each opens with its tag.
 *
 * <pre>
 *   to the log     id, count, then for each write: fingerprint, length, record; then a
 *                  byte of 1, if the subscribes that are not retries are to be refused, or
 *                  a byte of 2 and some groups, if those that fall into one are to be rejected;
 *                  then a byte of 3 and some {@link WriteFence.Span}s, if any write has a fence;
 *                  from version 9, a byte of 4 and the {@link Write#level} of the writes, and then a
 *                  byte of 5 if they are {@link Priority#OWED}
 *   LEADING        term, the feed's end, the retry window, the last position whose retry key is
 *                  forgotten: send here, and again what has no answer
 *   NOT_LEADING
 *   DONE           the feed's end, then for each of the writer's requests in one entry: id, length,
 *                  and for each write: verdict, position[, anchor, lane][, changed:1, old][, age]
 *   BUSY           id
 *   DISK_FULL      id, the cause in words
 *   ALIVE          four times a second: the id of the link's last request, or -1
 *   HISTORY        before a DONE, if the link has not had them: the {@link Runs}, the plan's gaps
 *   CREDIT         from version 9, before a DONE: how many bytes the writer may leave unanswered
 * </pre>
 *
 * <p>A request with no writes is a barrier, and is answered with its {@link FeedWriter#floor}.
 * Anchor and lane follow a subscribe that is in the feed, and an {@link Edit.Effect} follows an
 * edit that is. An age follows a fenced claim.
 */
public final class WriteProtocol {
  /** The format level from which the log takes claims and keeps to fences. */
  public static final int FENCE_LEVEL = 2;

  /** The format level from which the log turns away writes that were prepared for another. */
  public static final int NAMING_LEVEL = 4;

  public static final Format SERVICE = new Format("feed-write", 8).raisedAt(NAMING_LEVEL);

  /** Often enough that a writer gives up a dead link well before its writes time out. */
  public static final long ALIVE_MILLIS = 250;

  /** What a new link may leave unanswered, and any link however slow the log is. */
  public static final int LEAST_CREDIT_BYTES = 256 << 10;

  /** Half of the most that the leader proposes. A leader that grants no credit allows this much. */
  public static final int MOST_CREDIT_BYTES = 4 << 20;

  /** A writer closes a request once it is this long. */
  static final int REQUEST_BYTES = 512 << 10;

  /** No request is longer, whatever it holds. */
  public static final int MAX_REQUEST_BYTES = 3 << 20;

  public enum Reply {
    LEADING,
    NOT_LEADING,
    DONE,
    BUSY,
    DISK_FULL,
    ALIVE,
    HISTORY,
    CREDIT
  }

  public enum Verdict {
    STORED,
    /** A duplicate whose attempt bits are those of the first. */
    SAME_ATTEMPT,
    DUPLICATE,
    CONFLICT,
    REJECTED,
    REFUSED,
    /**
     * Not looked at, since another write of the request shows that it was applied before, or since
     * the request may have lost its fences or its level on the way.
     */
    PASSED_OVER,
    /**
     * It rests on an answer of the store that may no longer be true, or follows an edit that does.
     */
    STALE,
    FENCED,
    /** A new subscribe whose expiry has passed. */
    EXPIRED,
    /** Its request was prepared for another format level than the plan's. */
    OUTDATED;

    public boolean isInFeed() {
      return this == STORED || this == SAME_ATTEMPT || this == DUPLICATE;
    }
  }

  private WriteProtocol() {}

  /** Whether every request on a link of this version names its level. */
  public static boolean namesLevels(int version) {
    return version >= SERVICE.at(NAMING_LEVEL).version();
  }

  /** Whether the leader grants credit on a link of this version. */
  public static boolean grantsCredit(int version) {
    return namesLevels(version);
  }
}
