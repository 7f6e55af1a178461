package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.WireWriter;

/**
 * What the store gives for a post that no node can read, so that a {@link Removal} can be made of
 * it. Its only word is one that nobody can type. Such a remove is <em>blind</em>: it goes to every
 * group and shard, and through every subscription. It needs {@link #LEVEL}.
 */
public final class StandIn {
  public static final int LEVEL = 2;

  private static final byte[] WORDS = {'@', '*'};

  /** A gateway reads it as a body of the first version, with no text. */
  private static final int BODY_HEAD = 1 << 5;

  private StandIn() {}

  /** The id is empty if it is not known. */
  public static byte[] of(byte[] id) {
    WireWriter body = new WireWriter();
    if (id.length == 0) {
      body.u8(BODY_HEAD);
    } else {
      body.u8(BODY_HEAD | Records.BODY_HAS_ID).bytes(id);
    }
    return Records.post(0, 0, WORDS, body.toBytes());
  }

  public static boolean isBlindRemove(byte[] data, int at) {
    return data[at] == Records.REMOVE
        && Arrays.equals(
            data, Records.wordsFrom(data, at), Records.wordsTo(data, at), WORDS, 0, WORDS.length);
  }
}
