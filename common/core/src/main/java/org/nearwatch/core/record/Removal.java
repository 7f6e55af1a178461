package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * The remove record. It repeats its post's location and stored words, so it is routed to every copy
 * that can hold the post. It may have the {@link AttributeCodes} of all the post's attributes, so
 * that it need not visit those who would not have taken the post. The reason's high bit says so.
 *
 * <pre>
 *   after the words:  the post's position:8  reason:1  [count:1  each: name:4  code:4]  the post's id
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
  private static final int PAIR_BYTES = 2 * Integer.BYTES;

  private Removal() {}

  /** The record that removes a post, given with all the words that it has in the feed. */
  public static byte[] of(long position, byte[] post, Reason reason) {
    byte[] id = Records.id(post, 0, post.length);
    var codes = new WireWriter();
    AttributeCodes.forEach(post, (name, code) -> codes.i32(name).i32(code));
    int count = codes.size() / PAIR_BYTES;
    WireWriter out = new WireWriter().i64(position);
    if (count == 0 || count > 0xff) {
      out.u8(reason.ordinal());
    } else {
      out.u8(reason.ordinal() | HAS_CODES).u8(count).raw(codes.array(), 0, codes.size());
    }
    return Records.worded(
        Records.REMOVE,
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
    return REASONS[data[Records.wordsTo(data, at) + REASON] & (HAS_CODES - 1)];
  }

  /** Gives the codes of all the post's attributes, or of none. */
  public static void forEachCode(byte[] data, int at, AttributeCodes.Visitor visitor) {
    int from = Records.wordsTo(data, at);
    for (int pair = from + COUNT + 1, to = idFrom(data, from); pair < to; pair += PAIR_BYTES) {
      visitor.visit(Bytes.getInt(data, pair), Bytes.getInt(data, pair + Integer.BYTES));
    }
  }

  private static int idFrom(byte[] data, int wordsTo) {
    int count = wordsTo + COUNT;
    return hasCodes(data, wordsTo)
        ? count + 1 + PAIR_BYTES * Byte.toUnsignedInt(data[count])
        : count;
  }

  private static boolean hasCodes(byte[] data, int wordsTo) {
    return (data[wordsTo + REASON] & HAS_CODES) != 0;
  }

  static byte[] id(byte[] data, int at, int length) {
    return Arrays.copyOfRange(data, idFrom(data, Records.wordsTo(data, at)), at + length);
  }

  static boolean isSound(byte[] data, int at, int length) {
    int from = Records.wordsTo(data, at);
    return from + COUNT <= at + length
        && (!hasCodes(data, from)
            || (from + COUNT < at + length && idFrom(data, from) <= at + length))
        && Reach.checkPosition(post(data, at)) > 0
        && (data[from + REASON] & (HAS_CODES - 1)) < REASONS.length;
  }
}
