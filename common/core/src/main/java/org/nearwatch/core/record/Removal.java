package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The remove record. It repeats its post's location and stored words, so it is routed to every copy
 * that can hold the post. It may have the {@link AttributeCodes} of all the post's attributes, so
 * that it need not visit those who would not have taken the post. One that a {@linkplain #replaced
 * replacement} makes has the attributes themselves instead, as does one whose post's lists have too
 * many codes to count. The reason's two high bits say which.
 *
 * <pre>
 *   after the words:  the post's position:8  reason:1  [count:1  each: name:4  code:4]  the post's id
 *                 or  the post's position:8  reason:1  length:4  attributes  the post's id
 * </pre>
 */
public final class Removal {
  /** Why a post left. The order is part of the format. */
  public enum Reason {
    WITHDRAWN,
    REPLACED,
    EXPIRED
  }

  private static final Reason[] REASONS = Reason.values();
  private static final int REASON = Long.BYTES;
  private static final int COUNT = REASON + 1;
  private static final int HAS_CODES = 0x80;
  private static final int HAS_VALUES = 0x40;
  private static final int REASON_BITS = HAS_VALUES - 1;
  private static final int PAIR_BYTES = 2 * Integer.BYTES;

  private Removal() {}

  /** The record that removes a post, given with all the words that it has in the feed. */
  public static byte[] of(long position, byte[] post, Reason reason) {
    var codes = new WireWriter();
    AttributeCodes.forEach(post, (name, code) -> codes.i32(name).i32(code));
    int count = codes.size() / PAIR_BYTES;
    WireWriter out = new WireWriter().i64(position);
    if (count > 0xff) {
      return withValues(position, post, reason);
    } else if (count == 0) {
      out.u8(reason.ordinal());
    } else {
      out.u8(reason.ordinal() | HAS_CODES).u8(count).raw(codes.array(), 0, codes.size());
    }
    return finish(post, out);
  }

  /**
   * The remove that goes with a post's replacement, from {@link Records#SEARCH_LEVEL}. An alert
   * depends on whether the old post matched, and the store drops that within minutes. Its
   * attributes stand here and not in the new post, so that they are erased along with its words.
   */
  public static byte[] replaced(long position, byte[] post) {
    return withValues(position, post, Reason.REPLACED);
  }

  /** The one that goes with a put which has found its id's post overdue, from the same level. */
  public static byte[] lapsed(long position, byte[] post) {
    return withValues(position, post, Reason.EXPIRED);
  }

  private static byte[] withValues(long position, byte[] post, Reason reason) {
    int from = PostFacts.attributesFrom(post, 0);
    int length = Records.bodyFrom(post, 0) - from;
    if (length == 0) {
      return of(position, post, reason);
    }
    WireWriter out = new WireWriter().i64(position).u8(reason.ordinal() | HAS_VALUES);
    return finish(post, out.i32(length).raw(post, from, length));
  }

  private static byte[] finish(byte[] post, WireWriter out) {
    byte[] id = Records.id(post, 0, post.length);
    return Records.worded(
        RecordKind.REMOVE.code(),
        Records.latE7(post, 0),
        Records.lonE7(post, 0),
        Arrays.copyOfRange(post, Records.wordsFrom(post, 0), Records.wordsTo(post, 0)),
        out.raw(id, 0, id.length).toBytes());
  }

  /** The position of the post that leaves. */
  public static long post(byte[] data, int at) {
    return Bytes.getLong(data, Records.wordsTo(data, at));
  }

  public static Reason reason(byte[] data, int at) {
    return REASONS[data[Records.wordsTo(data, at) + REASON] & REASON_BITS];
  }

  /** Gives the codes of all the post's attributes, or of none. */
  public static void forEachCode(byte[] data, int at, AttributeCodes.Visitor visitor) {
    int from = Records.wordsTo(data, at);
    if (has(data, from, HAS_VALUES)) {
      AttributeCodes.forEach(attributes(data, at), visitor);
      return;
    }
    for (int pair = from + COUNT + 1, to = idFrom(data, from); pair < to; pair += PAIR_BYTES) {
      visitor.visit(Bytes.getInt(data, pair), Bytes.getInt(data, pair + Integer.BYTES));
    }
  }

  /** Whether the post had attributes, of which this has only the codes. */
  public static boolean hasOnlyCodes(byte[] data, int at) {
    return has(data, Records.wordsTo(data, at), HAS_CODES);
  }

  /** A reader of the post's attributes if it has them, or else of nothing. */
  public static WireReader attributes(byte[] data, int at) {
    int wordsTo = Records.wordsTo(data, at);
    int length = wordsTo + COUNT;
    return has(data, wordsTo, HAS_VALUES)
        ? new WireReader(data, length + Integer.BYTES, Bytes.getInt(data, length))
        : new WireReader(data, length, 0);
  }

  private static int idFrom(byte[] data, int wordsTo) {
    int count = wordsTo + COUNT;
    if (has(data, wordsTo, HAS_VALUES)) {
      return count + Integer.BYTES + Bytes.getInt(data, count);
    }
    return has(data, wordsTo, HAS_CODES)
        ? count + 1 + PAIR_BYTES * Byte.toUnsignedInt(data[count])
        : count;
  }

  private static boolean has(byte[] data, int wordsTo, int flag) {
    return (data[wordsTo + REASON] & flag) != 0;
  }

  static byte[] id(byte[] data, int at, int length) {
    return Arrays.copyOfRange(data, idFrom(data, Records.wordsTo(data, at)), at + length);
  }

  static boolean isSound(byte[] data, int at, int length) {
    int from = Records.wordsTo(data, at);
    var in = new WireReader(data, from, at + length - from);
    long post = in.i64();
    int reason = in.u8();
    if (reason >= HAS_VALUES && reason < HAS_VALUES + REASONS.length) {
      int bytes = in.i32();
      PostFacts.checkAttributes(new WireReader(data, in.skip(bytes), bytes));
    } else if ((reason & ~HAS_CODES) >= REASONS.length) {
      return false;
    } else if ((reason & HAS_CODES) != 0) {
      in.skip(PAIR_BYTES * in.u8());
    }
    return Reach.checkPosition(post) > 0;
  }
}
