package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * The remove record. It repeats its post's location and stored words, so it is routed to every copy
 * that can hold the post.
 *
 * <pre>
 *   after the words:  the post's position:8  reason:1  the post's id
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
  private static final int ID = REASON + 1;

  private Removal() {}

  /** The record that removes a post, given with all the words that it has in the feed. */
  public static byte[] of(long position, byte[] post, Reason reason) {
    byte[] id = Records.id(post, 0, post.length);
    return Records.worded(
        Records.REMOVE,
        Records.latE7(post, 0),
        Records.lonE7(post, 0),
        Arrays.copyOfRange(post, Records.wordsFrom(post, 0), Records.wordsTo(post, 0)),
        new WireWriter().i64(position).u8(reason.ordinal()).raw(id, 0, id.length).toBytes());
  }

  /** The position of the post that leaves. */
  public static long post(byte[] data, int at) {
    return Bytes.getLong(data, Records.wordsTo(data, at));
  }

  public static Reason reason(byte[] data, int at) {
    return REASONS[data[Records.wordsTo(data, at) + REASON]];
  }

  static byte[] id(byte[] data, int at, int length) {
    return Arrays.copyOfRange(data, Records.wordsTo(data, at) + ID, at + length);
  }

  static boolean isSound(byte[] data, int at, int length) {
    int from = Records.wordsTo(data, at);
    return from + ID <= at + length
        && Reach.checkPosition(post(data, at)) > 0
        && Byte.toUnsignedInt(data[from + REASON]) < REASONS.length;
  }
}
