package org.nearwatch.core.record;

import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * A note that a live post was put again, with its expiry from now on. The post keeps its position.
 * Only the store reads it, so it changes no result and alerts nobody.
 *
 * <pre>
 *   kind  the post's position:8  expiresAtMillis:8  the hash of the post's id:8
 * </pre>
 */
public final class Renewal {
  private static final int POST = 1;
  private static final int EXPIRY = POST + Long.BYTES;
  private static final int ID_HASH = EXPIRY + Long.BYTES;
  private static final int LENGTH = ID_HASH + Long.BYTES;

  private Renewal() {}

  /** The time may be {@link PostFacts#NEVER}. */
  public static byte[] of(long position, byte[] id, long expiresAtMillis) {
    WireWriter out =
        new WireWriter(LENGTH).u8(RecordKind.NOTE.code()).i64(position).i64(expiresAtMillis);
    return out.i64(Records.idHash(id)).toBytes();
  }

  public static boolean is(byte[] data, int at, int length) {
    return length == LENGTH && RecordKind.NOTE.isAt(data, at) && post(data, at) > 0;
  }

  /** The position of the post that stays. */
  public static long post(byte[] data, int at) {
    return Bytes.getLong(data, at + POST);
  }

  public static long expiresAtMillis(byte[] data, int at) {
    return Bytes.getLong(data, at + EXPIRY);
  }

  /** See {@link Records#idHash}. */
  public static long idHash(byte[] data, int at) {
    return Bytes.getLong(data, at + ID_HASH);
  }
}
