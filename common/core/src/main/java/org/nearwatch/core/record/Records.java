package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;

/**
 * The layouts of the feed's records. A record's length and position are kept outside it.
 *
 * <pre>
 *                0     1    5    9       13    15     19
 *   post         kind  lat  lon  wordsLength:2  words  body
 *   long post    kind  lat  lon  0xffff  line feed  wordsLength:4  words  body
 *   subscribe    kind  lat  lon  anchor  lane  group  k:1  wordsLength:2  words  body
 *   unsubscribe  kind  lat  lon  anchor  lane  group  subscription's position:8
 *   plan         kind  a PlanChange
 * </pre>
 *
 * <p>The log fills in a subscribe's anchor and lane, and the group of both it and an unsubscribe.
 * The words are as {@link Terms} describes. Only gateways read a body. The accessors take the
 * record's offset, and trust a record that {@link #check} has passed.
 */
public final class Records {
  public static final byte POST = 1;
  public static final byte SUBSCRIBE = 2;
  public static final byte UNSUBSCRIBE = 3;
  public static final byte PLAN = 4;

  public static final int MAX_K = 20;
  public static final int MAX_KEYWORDS = 5;

  /** A subscribe's words hold each keyword in up to 16 spellings, and each counts as a keyword. */
  public static final int MAX_SPELLINGS = 16 * MAX_KEYWORDS;

  public static final int MAX_WORDS_BYTES = 0xffff;

  /** A post whose other spellings take it past {@link #MAX_WORDS_BYTES} is <em>long</em>. */
  public static final int MAX_LONG_WORDS_BYTES = 448 << 10;

  /** Set in the first byte of a body whose text is made from the first field of the words. */
  public static final int BODY_USES_WORDS = 4;

  private static final int LAT = 1;
  private static final int LON = 5;
  private static final int ANCHOR = 9;
  private static final int LANE = 13;
  private static final int GROUP = 15;
  private static final int K = 19;
  private static final int TARGET = 19;
  private static final int POST_WORDS = 11;
  private static final int LONG_POST_WORDS = 16;
  private static final int SUBSCRIBE_WORDS = 22;
  private static final int UNSUBSCRIBE_LENGTH = 27;

  private Records() {}

  public static byte[] post(int latE7, int lonE7, byte[] words, byte[] body) {
    boolean isLong = words.length > MAX_WORDS_BYTES && words.length <= MAX_LONG_WORDS_BYTES;
    var out = new WireWriter((isLong ? LONG_POST_WORDS : POST_WORDS) + words.length + body.length);
    out.u8(POST).i32(latE7).i32(lonE7);
    if (!isLong) {
      return finish(out, words, body);
    }
    out.u16(MAX_WORDS_BYTES).u8(Terms.FIELD_GAP).i32(words.length);
    return out.raw(words, 0, words.length).raw(body, 0, body.length).array();
  }

  /** No words begin with a line feed, so this is never true of a post with just 0xffff bytes. */
  public static boolean isLong(byte[] data, int at) {
    return data[at] == POST
        && Bytes.getU16(data, at + POST_WORDS - 2) == MAX_WORDS_BYTES
        && data[at + POST_WORDS] == Terms.FIELD_GAP;
  }

  /** A long post with only the first field of its words, which is all that its body may use. */
  public static byte[] shortened(byte[] data, int at, int length) {
    int from = wordsFrom(data, at);
    return post(
        latE7(data, at),
        lonE7(data, at),
        Arrays.copyOfRange(data, from, Terms.fieldEnd(data, from, from + MAX_WORDS_BYTES)),
        Arrays.copyOfRange(data, wordsTo(data, at), at + length));
  }

  public static byte[] subscribe(int latE7, int lonE7, int k, byte[] keywords, byte[] body) {
    WireWriter out = new WireWriter(SUBSCRIBE_WORDS + keywords.length + body.length);
    out.u8(SUBSCRIBE).i32(latE7).i32(lonE7).i32(0).u16(0).i32(0).u8(k);
    return finish(out, keywords, body);
  }

  public static byte[] unsubscribe(SubscriptionKey key) {
    WireWriter out = new WireWriter(UNSUBSCRIBE_LENGTH);
    out.u8(UNSUBSCRIBE).i32(key.latE7()).i32(key.lonE7()).i32(key.anchor()).u16(key.lane());
    return out.i32(0).i64(key.position()).array();
  }

  private static byte[] finish(WireWriter out, byte[] words, byte[] body) {
    if (words.length > MAX_WORDS_BYTES) {
      throw new IllegalArgumentException(words.length + " bytes of words do not fit in a record");
    }
    return out.u16(words.length).raw(words, 0, words.length).raw(body, 0, body.length).array();
  }

  /** Writes the log's decisions into a subscribe or an unsubscribe. */
  public static void stamp(byte[] data, int at, int anchor, int lane, int group) {
    Bytes.setInt(data, at + ANCHOR, anchor);
    Bytes.setU16(data, at + LANE, lane);
    Bytes.setInt(data, at + GROUP, group);
  }

  public static byte kind(byte[] data, int at) {
    return data[at];
  }

  public static int latE7(byte[] data, int at) {
    return Bytes.getInt(data, at + LAT);
  }

  public static int lonE7(byte[] data, int at) {
    return Bytes.getInt(data, at + LON);
  }

  public static int group(byte[] data, int at) {
    return Bytes.getInt(data, at + GROUP);
  }

  public static int k(byte[] data, int at) {
    return data[at + K];
  }

  /** The position of the subscription that an unsubscribe ends. */
  public static long target(byte[] data, int at) {
    return Bytes.getLong(data, at + TARGET);
  }

  /**
   * The key of a subscribe at {@code position}, or of the subscription that an unsubscribe ends.
   */
  public static SubscriptionKey key(byte[] data, int at, long position) {
    return new SubscriptionKey(
        data[at] == UNSUBSCRIBE ? target(data, at) : position,
        latE7(data, at),
        lonE7(data, at),
        Bytes.getInt(data, at + ANCHOR),
        Bytes.getU16(data, at + LANE));
  }

  public static int wordsFrom(byte[] data, int at) {
    return at
        + (data[at] != POST ? SUBSCRIBE_WORDS : isLong(data, at) ? LONG_POST_WORDS : POST_WORDS);
  }

  /** The end of the words. The body runs from here to the end of the record. */
  public static int wordsTo(byte[] data, int at) {
    int from = wordsFrom(data, at);
    return from + (isLong(data, at) ? Bytes.getInt(data, from - 4) : Bytes.getU16(data, from - 2));
  }

  /** Whether a gateway needs the record's words to show its body. */
  public static boolean bodyUsesWords(byte[] data, int at, int length) {
    int body = wordsTo(data, at);
    return body < at + length && (data[body] & BODY_USES_WORDS) != 0;
  }

  /** Throws {@link MalformedException} unless the bytes are a post, subscribe or unsubscribe. */
  public static void check(byte[] data, int at, int length) {
    boolean sound =
        switch (length == 0 ? 0 : data[at]) {
          case POST -> length >= POST_WORDS && postHasItsWords(data, at, length);
          case SUBSCRIBE ->
              length >= SUBSCRIBE_WORDS
                  && wordsTo(data, at) <= at + length
                  && k(data, at) >= 1
                  && k(data, at) <= MAX_K
                  && areKeywords(data, wordsFrom(data, at), wordsTo(data, at));
          case UNSUBSCRIBE -> length == UNSUBSCRIBE_LENGTH;
          default -> false;
        };
    if (!sound || !Sphere.isPlace(latE7(data, at), lonE7(data, at))) {
      throw new MalformedException("a record of " + length + " bytes breaks its layout");
    }
  }

  private static boolean postHasItsWords(byte[] data, int at, int length) {
    if (Bytes.getU16(data, at + POST_WORDS - 2) > length - POST_WORDS) {
      return false;
    } else if (!isLong(data, at)) {
      return true;
    }
    int words = Bytes.getInt(data, at + LONG_POST_WORDS - 4);
    return words > MAX_WORDS_BYTES
        && words <= Math.min(MAX_LONG_WORDS_BYTES, length - LONG_POST_WORDS);
  }

  /** Throws {@link MalformedException} unless the bytes are a record of the given kind. */
  public static void check(byte kind, byte[] data, int at, int length) {
    check(data, at, length);
    if (data[at] != kind) {
      throw new MalformedException("a record of kind " + data[at] + " stands for one of " + kind);
    }
  }

  /**
   * Whether the bytes are 1 to {@link #MAX_SPELLINGS} spellings of keywords, none of them empty.
   */
  public static boolean areKeywords(byte[] data, int from, int to) {
    int count = 0;
    for (int start = from; start <= to; count++) {
      int end = Terms.fieldEnd(data, start, to);
      if (end == start) {
        return false;
      }
      start = end + 1;
    }
    return count <= MAX_SPELLINGS;
  }
}
