package org.nearwatch.routing;

import org.nearwatch.core.wire.Format;

/**
 * The messages between a matcher and a router. Each request or reply opens with the ordinal of its
 * kind. A matcher's message is any number of requests, and a router's is one reply.
 */
public final class RouteProtocol {
  public static final Format SERVICE = new Format("routes", 8).raisedAt(3).raisedAt(4);

  /** The version from which a router knows SOUND. */
  static final int SOUNDS = 9;

  /** The version from which a box that looks like a disc is one. An older router sees a box. */
  static final int DISCS = 9;

  /** The version from which both ends know SLEEPERS, STANDING and WAKES. */
  public static final int ROOMS = 10;

  /** A router has room for all sleepers to wake. That holds until it says otherwise. */
  public static final long ANY_WAKES = Long.MAX_VALUE;

  /** The most ticks that a matcher asks for ahead of a copy. It covers a router's worst turn. */
  public static final int WINDOW_TICKS = 64;

  /**
   * Asks for the newest so many ticks are <em>live</em>, and go before the others. That is a few
   * seconds, so a copy that has just been split or moved does not wait behind a long replay.
   */
  public static final int LIVE_TICKS = 256;

  /**
   * A router that hears the feed says so at least about this often, by a tick message or a beat. Up
   * to eight routers that take turns at ticks of 20 ms thus send no beats.
   */
  public static final long BEAT_MILLIS = 170;

  /** From the matcher. */
  public enum Request {
    /**
     * Group, position, rank: it has a copy there. The router answers LOCATED or TRIMMED. Of the
     * copies that keep up, every router takes the one of the highest rank as the source.
     */
    OPEN,
    /** Group. */
    CLOSE,
    /**
     * The copies' least position and tick, their groups, and for each ask: an id, a tick's number,
     * and whether the router stands in for another.
     */
    ASK,
    /** Id of an ask that is to go to another router. It is declined unless it has been sent. */
    CANCEL,
    /** Source, terms, boxes: a part of a summary. */
    SUMMARY_BOXES,
    /** Source, phrase: a keyword of several words, after the summary's boxes. */
    SUMMARY_PHRASE,
    /**
     * Source, stamp, exactAt: the summary is complete, and was true at that position. The last is 0
     * unless the source is inexact, and its boxes may be too small until there.
     */
    SUMMARY_END,
    /**
     * Source, stamp, exactAt, the group's count of terms, terms, boxes: the changes that are worth
     * saying.
     */
    NARROW,
    /** The newest tick that the matcher knows of. The router answers ECHO. */
    SOUND,
    /**
     * Source, and a sample of the terms of its group's sleepers, in the place of the last. A source
     * that narrows before it has sent one has no sleepers.
     */
    SLEEPERS,
    /**
     * Whether the router is only a standby for this matcher, and whether the matcher's heap is too
     * small for its sleepers to wake. Both are false until it is told.
     */
    STANDING
  }

  /** From the router. */
  public enum Reply {
    /** A {@link TickMessage}. */
    DELIVERY,
    /** Ids, to the end of the message, of asks that it cannot serve yet. */
    DECLINED,
    /** Id of an ask for a tick that the log no longer has. */
    GONE,
    /** Number of the router's newest tick. Sent only while it hears the feed. */
    BEAT,
    /** Group, position, number of the tick that ends there, and the feed's checksum after it. */
    LOCATED,
    /** Group, position: the log has no feed that goes on from there. */
    TRIMMED,
    /** Group, source, least stamp: send its summary and then its narrowings, under that number. */
    SUMMARIZE,
    /** Group, source, least stamp: the router has its summary, so send only narrowings. */
    TAKE_OVER,
    /** Group: another copy narrows it from now on. */
    RELIEVED,
    /** The first on a link: a number that differs each time that the router starts. */
    HELLO,
    /** In place of beats: it runs, but does not hear the feed, or is busy taking in summaries. */
    DEAF,
    /** By how many ticks the router's newest was past that of a SOUND. */
    ECHO,
    /** How many bytes the matcher's wakes may add to the table from now on. */
    WAKES
  }

  private RouteProtocol() {}
}
