package org.nearwatch.core.record;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.MalformedException;

/**
 * What a record is, as its first byte says. {@link Records} has the layouts.
 *
 * <p>Code that may meet any record sorts them by a {@code switch} with no {@code default}, or by a
 * method here. So a new kind does not compile until each such place has been told what to do.
 */
public enum RecordKind {
  POST(1),
  SUBSCRIBE(2),
  UNSUBSCRIBE(3),
  PLAN(4),
  REMOVE(5),
  WIDEN(6),
  FILL(7),
  NOTE(8),

  /** Only on the way to the log, which makes removes, a post and a note of it. */
  EDIT(9),

  /** Only on the way to the log, which makes a note of it. */
  CLAIM(10),

  /** Only on the way to the log, which makes a post and removes of it. */
  REPOST(11),

  /**
   * Gives a subscription further spellings, for the posts that follow. In place of k it names their
   * run of the {@link SpelledWords}, which is 0 below format level 3. Only a feed with no store has
   * it, from {@link Records#RESPELL_LEVEL}.
   */
  RESPELL(12),

  /** A {@link Revision}. */
  REVISE(13),

  /** A {@link Roll}. */
  SLEEP(14),

  /** A {@link Roll}. */
  KEEP(15);

  /** Whom a record of the feed is for. */
  public enum Audience {
    /** Whoever seeks its words. It has a post's layout up to the end of those. */
    SEEKERS,

    /** The one subscription that it makes or names. It has that one's key and group. */
    SUBSCRIPTION,

    /** Any number of one group's subscriptions. A matcher wrote it. */
    GROUP,

    /** No group. */
    NONE
  }

  /** Set in the first byte of a post or a subscribe whose words are followed by facts. */
  static final int HAS_FACTS = 0x40;

  private static final @Nullable RecordKind[] BY_FIRST_BYTE = new RecordKind[256];

  static {
    for (RecordKind kind : values()) {
      BY_FIRST_BYTE[kind.code] = kind;
    }
    BY_FIRST_BYTE[POST.code | HAS_FACTS] = POST;
    BY_FIRST_BYTE[SUBSCRIBE.code | HAS_FACTS] = SUBSCRIBE;
  }

  private final byte code;

  RecordKind(int code) {
    this.code = (byte) code;
  }

  /** It is part of the stored formats. */
  public byte code() {
    return code;
  }

  /** Throws {@link MalformedException} if no record begins so. */
  public static RecordKind of(byte[] data, int at) {
    RecordKind kind = BY_FIRST_BYTE[data[at] & 0xff];
    if (kind == null) {
      throw new MalformedException("no record begins with the byte " + data[at]);
    }
    return kind;
  }

  /** Whether the record at an offset is of this kind. */
  public boolean isAt(byte[] data, int at) {
    return BY_FIRST_BYTE[data[at] & 0xff] == this;
  }

  public Audience audience() {
    return switch (this) {
      case POST, REMOVE -> Audience.SEEKERS;
      case SUBSCRIBE, UNSUBSCRIBE, RESPELL, REVISE -> Audience.SUBSCRIPTION;
      case WIDEN, FILL, SLEEP, KEEP -> Audience.GROUP;
      case PLAN, NOTE, EDIT, CLAIM, REPOST -> Audience.NONE;
    };
  }

  /** For whoever is given a record of this kind where there can be none. */
  public IllegalArgumentException outOfPlace() {
    return new IllegalArgumentException("a record of the kind " + this + " does not belong here");
  }
}
