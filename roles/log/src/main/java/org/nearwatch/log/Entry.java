package org.nearwatch.log;

import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.WriteFence;

/**
 * The layout of what the consensus orders.
 *
 * <pre>
 *   format, id:8, the leader's time of day, then items to the end:
 *   WRITES    count, then for each write: fingerprint, length, record
 *   SEAL_KEY  the key, which counts only if there is none yet
 *   LEAP      positions go on from far higher
 *   WRITES_BUT_SUBSCRIBES  as WRITES, but a subscribe is only looked up by its key, never stored
 *   RULES     the {@link Rules} from here on; first, but not in version 1 or an old leap
 *   WRITES_OUTSIDE  some groups, then as WRITES, but a subscribe that falls into one is rejected
 *   LEAP_PAST  as LEAP, with the highest position that a running node has seen
 *   RUN       the id that the leader drew for its {@link Runs run}:8
 *   FENCES    the {@link WriteFence.Span}s of the next item's writes. From version 4, and where the rules
 *             keep epochs, no write is stored without it
 *   PASSED    at least so many milliseconds since the entry before, by a steady clock. From version 4
 *   LEVEL     the format level that the next item's writes were prepared for, or 0 for any. From
 *             version 5, and from level 4 no write is stored without it
 * </pre>
 *
 * <p>The id lets the node that proposed an entry know it again. Before version 3, a fingerprint has
 * no digest.
 */
public final class Entry {
  static final Format FORMAT = new Format("feed-entry", 3).raisedAt(2).raisedAt(4);

  enum Item {
    WRITES,
    SEAL_KEY,
    LEAP,
    WRITES_BUT_SUBSCRIBES,
    RULES,
    WRITES_OUTSIDE,
    LEAP_PAST,
    RUN,
    FENCES,
    PASSED,
    LEVEL
  }

  private Entry() {}

  /** Begins an entry whose items every format level has. */
  static WireWriter begin(long id, long wallMillis, Rules rules, int itemBytes) {
    return begin(id, wallMillis, rules, itemBytes, FormatLevel.FIRST);
  }

  static WireWriter begin(long id, long wallMillis, Rules rules, int itemBytes, int level) {
    WireWriter out =
        FORMAT.at(level).write(new WireWriter(itemBytes + 96)).i64(id).varint(wallMillis);
    rules.write(out.u8(Item.RULES.ordinal()));
    return out;
  }

  static byte[] leap(long wallMillis, Rules rules, long seen) {
    return begin(0, wallMillis, rules, 1).u8(Item.LEAP_PAST.ordinal()).varint(seen).toBytes();
  }

  /** Whether applying the entry could give out a position. One that makes no sense could. */
  public static boolean hasWrites(byte[] entry) {
    WireReader in = new WireReader(entry);
    try {
      FORMAT.expectSince(1, in);
      in.i64();
      in.varlong();
      boolean any = false;
      while (!any && in.hasMore()) {
        switch (in.oneOf(Item.values())) {
          case RULES -> Rules.read(in);
          case RUN -> in.i64();
          case PASSED -> in.varlong();
          case LEVEL -> in.varint();
          case FENCES -> in.list(WriteFence.Span::read);
          case SEAL_KEY -> in.bytes();
          case WRITES, WRITES_BUT_SUBSCRIBES -> any = in.varint() > 0;
          case WRITES_OUTSIDE -> {
            in.list(WireReader::varint);
            any = in.varint() > 0;
          }
          case LEAP, LEAP_PAST -> any = true;
        }
      }
      return any;
    } catch (MalformedException | Format.UnknownVersionException e) {
      return true;
    }
  }

  /** Whether the items that come next name rules by which leaps go by the clock. It takes none. */
  static boolean leapsByClock(WireReader items) {
    WireReader in = new WireReader(items.array(), items.offset(), items.remaining());
    return in.hasMore() && in.u8() == Item.RULES.ordinal() && Rules.read(in).leapByClock();
  }
}
