package org.nearwatch.storage;

import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/**
 * The messages between a {@link StoreClient} and a store node. Answers come in any order.
 *
 * <pre>
 *   greeting  0  the run:8   a node's first message. Each start of it is another run
 *   runs    0  the asker's {@code Runs}   before the first ask under them
 *   ask     number  shard  least position  a {@link Call}  its content
 *   reply   number  a {@link Word}
 * </pre>
 */
public final class StoreProtocol {
  public static final Format SERVICE = new Format("nearwatch-store", 2);

  /** The most questions or positions in one ask. The longest records must fit in a message. */
  public static final int MAX_ITEMS = 32;

  public static final int JOINT_LEVEL = 3;

  /** The number that no ask has. */
  public static final long GREETING = 0;

  /** What a node says of an ask. */
  public enum Word {
    /** No copy here is live, or at that position just now. For a joint ask, its shard follows. */
    REFUSAL,
    /** The position at which it was true follows, and its content. */
    ANSWER,
    /** A search goes on, or waits in a queue that moves. */
    WORKING;

    public WireWriter on(long ask) {
      return new WireWriter().varint(ask).u8(ordinal());
    }
  }

  /** When a search has its turn. */
  public enum Pace {
    /** Somebody is watching, so it goes first. Costly questions are left out. */
    PROMPT,
    /** Costly questions are left out. */
    IN_TURN,
    AT_ANY_COST
  }

  /** What is asked, and the contents of the ask and of its answer. */
  public enum Call {
    /** A {@link Lookup}; for each of its first ids, a list of {@link Stored}. */
    LOOK_UP,
    /**
     * A list of {@link Question}, and a {@link Pace}; for each, whether it was answered, and a list
     * of {@link StoredMatch}.
     */
    NEAREST,
    /** A list of positions; a list of {@link Stored}, as they are shown. */
    BODIES,
    /**
     * Whether of one owner, that owner, the positions after and through which, a limit; a {@link
     * Listing}.
     */
    LIST,
    /** An {@code Extent} and a {@link Pins.Cursor}; {@link Pins}. */
    PINS,
    /** A {@link BodyOrder}, which describes its answer. */
    SOME_BODIES,
    /**
     * A list of {@link PastQuestion}, and a {@link Pace}; for each, whether it was answered, and if
     * so a {@link PastAnswer}.
     */
    PAST,
    /**
     * Since format level 2: a time of day; the latest, up to that, by which no live post expires.
     */
    SWEPT,
    /**
     * Since {@link #JOINT_LEVEL}: a list of further shards, and then a {@link #NEAREST} or a {@link
     * #PAST} that is not at any cost. Its answer is for all of them, at their least position.
     */
    JOINT,
    /** Since {@link ExpiredSearch#LEVEL}: nothing; a list of the latest {@link ExpiredSearch}. */
    EXPIRED
  }

  static WireWriter askForNothing() {
    return new WireWriter().u8(Call.BODIES.ordinal()).longs(new long[0], 0);
  }

  private StoreProtocol() {}
}
