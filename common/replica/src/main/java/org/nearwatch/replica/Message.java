package org.nearwatch.replica;

import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The messages between nodes that hold copies: matchers of groups, or store nodes of shards. A link
 * carries one request, and the caller closes it. Store nodes send no bodies, loans or remnants.
 */
public enum Message {
  /** {@code group, least position}: asks for a snapshot. */
  FETCH,

  /** The source has no state of the group. */
  ABSENT,

  /** The source has some, but is busy, loading or behind. */
  LATER,

  /**
   * {@code position, bytes of state, the snapshot's point, the source's last run}, or a shard's
   * checkpoint: its state follows.
   */
  BEGIN,

  /** A chunk of the engine's state, or of a shard's files. */
  STATE,

  /**
   * A chunk of bodies, in position order: {@code position, record} for each. An empty record stands
   * for one that the source could get from nowhere.
   */
  BODIES,

  END,

  /** The target has dealt with one chunk, so the source may send another. */
  MORE,

  /** {@code the caller, its plan's version, groups}: it has these, and would like to drop them. */
  OFFER,

  /**
   * {@code groups}: those of the offer that are safe here. Since level 2, shards that are safe but
   * for some records may follow, each with the positions of those.
   */
  SAFE,
  /** {@code positions}: asks for single bodies. Another may follow the answer. */
  BORROW,
  /**
   * The source's last run, then the record at each of those positions, or an empty one if it cannot
   * read it.
   */
  LENT,
  /** {@code group, position}: asks for that very checkpoint, and is answered like a fetch. */
  REMNANT,
  /** Like a fetch of a shard, which may have bad blocks if no node can mend them. Since level 2. */
  FETCH_SCARRED;

  public static final Format SERVICE = new Format("nearwatch-copies", 5);

  /** Single bodies go this many at a time, which keeps a message of the longest near the window. */
  public static final int SINGLE_BODIES = 64;

  /*
   * The window is one megabyte. That fills an 80 MB/s link at a round trip of 12 ms, and bounds both
   * the target's memory and the queue that the feed may have to wait behind.
   */
  public static final int CHUNK_BYTES = 256 << 10;

  /** Enough to keep the link busy while a credit is on its way. */
  public static final int WINDOW_CHUNKS = 4;

  private static final Message[] ALL = values();

  public WireWriter start() {
    return new WireWriter().u8(ordinal());
  }

  public static Message read(WireReader in) {
    return in.oneOf(ALL);
  }
}
