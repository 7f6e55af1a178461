package org.nearwatch.core.record;

import java.util.Arrays;
import java.util.function.Consumer;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The layouts of the feed's records. A record's length and position are kept outside it.
 *
 * <pre>
 *                0     1    5    9       13    15     19
 *   post         kind  lat  lon  wordsLength:2  words  [facts]  body
 *   long post    kind  lat  lon  0xffff  line feed  wordsLength:4  words  [facts]  body
 *   subscribe    kind  lat  lon  anchor  lane  group  k:1  wordsLength:2  words  [facts]  body
 *   unsubscribe  kind  lat  lon  anchor  lane  group  subscription's position:8  [1 if it expired]
 *                or a {@link BlindExpiry}
 *   respell      as a subscribe to the end of the words, with k 0, then subscription's position:8
 *   revise       as an unsubscribe, then see {@link Revision}
 *   plan         kind  a PlanChange
 *   remove       as its post to the end of the words, then a {@link Removal}
 *   widen, fill  kind  group:4, then see {@link Widen} and {@link Fill}
 *   sleep, keep  kind  group:4, then see {@link Roll}
 *   note         kind, or a {@link Renewal}
 * </pre>
 *
 * <p>The log fills in a subscribe's anchor and lane, and the group of it, of an unsubscribe, of a
 * respell and of a revision. The words are as {@link Terms} describes. A bit of the kind's byte
 * says that {@link PostFacts} or {@link SubscribeFacts} follow them, after a length of two bytes,
 * or after 0xffff and a length of four. Only gateways read a body, but for a post's {@link #id}. A
 * bare note only takes a position, at which the log keeps an answer.
 *
 * <p>The accessors take the record's offset, and trust a record that {@link #check} has passed.
 */
public final class Records {
  /** From this format level a feed may have a {@link RecordKind#RESPELL}. */
  public static final int RESPELL_LEVEL = 2;

  /**
   * From this format level a subscribe may have {@link Tags}, wide facts and a k of 0, and the
   * {@link Removal} of a replaced post has its attributes.
   */
  public static final int SEARCH_LEVEL = 3;

  public static final int MAX_K = 20;
  public static final int MAX_KEYWORDS = 5;

  /** The entries of {@code all}. More than {@link #MAX_KEYWORDS} need {@link #SEARCH_LEVEL}. */
  public static final int MAX_DEMANDS = 8;

  /** A subscribe's words hold each keyword in up to 16 spellings, and each counts as a keyword. */
  public static final int MAX_SPELLINGS = 16 * MAX_KEYWORDS;

  /** With those of {@code all} and {@code none}. */
  public static final int MAX_TERMS = 3 * MAX_SPELLINGS;

  public static final int MAX_WORDS_BYTES = 0xffff;

  /** A post whose other spellings take it past {@link #MAX_WORDS_BYTES} is <em>long</em>. */
  public static final int MAX_LONG_WORDS_BYTES = 448 << 10;

  /** Set in the first byte of a body whose text is made from the first field of the words. */
  public static final int BODY_USES_WORDS = 4;

  /** Set in the first byte of a body that goes on with a varint length and the write's id. */
  public static final int BODY_HAS_ID = 1;

  private static final int EXPIRED = 1;
  private static final int WIDE_FACTS = 0xffff;
  private static final int USUAL_FACTS_BYTES = 128;
  private static final int LAT = 1;
  private static final int GROUP_OF_MANY = 1;
  private static final int LON = 5;
  private static final int ANCHOR = 9;
  private static final int LANE = 13;
  private static final int GROUP = 15;
  private static final int K = 19;
  private static final int TARGET = 19;
  private static final int POST_WORDS = 11;
  private static final int LONG_POST_WORDS = 16;
  private static final int SUBSCRIBE_WORDS = 22;
  static final int UNSUBSCRIBE_LENGTH = 27;

  /** From the latitude through the group, which follow the kind. */
  static final int KEY_AND_GROUP_BYTES = K - LAT;

  private Records() {}

  public static byte[] post(int latE7, int lonE7, byte[] words, byte[] body) {
    return worded(RecordKind.POST.code(), latE7, lonE7, words, body);
  }

  public static byte[] post(int latE7, int lonE7, byte[] words, PostFacts facts, byte[] body) {
    return facts.isEmpty()
        ? post(latE7, lonE7, words, body)
        : worded(
            RecordKind.POST.code() | RecordKind.HAS_FACTS,
            latE7,
            lonE7,
            words,
            afterFacts(facts::write, body));
  }

  public static byte[] note() {
    return new byte[] {RecordKind.NOTE.code()};
  }

  /** A post or a remove, of which {@code body} is all that follows the words. */
  static byte[] worded(int kind, int latE7, int lonE7, byte[] words, byte[] body) {
    boolean isLong = words.length > MAX_WORDS_BYTES && words.length <= MAX_LONG_WORDS_BYTES;
    var out = new WireWriter((isLong ? LONG_POST_WORDS : POST_WORDS) + words.length + body.length);
    out.u8(kind).i32(latE7).i32(lonE7);
    if (!isLong) {
      return finish(out, words, body);
    }
    out.u16(MAX_WORDS_BYTES).u8(Terms.FIELD_GAP).i32(words.length);
    return out.raw(words, 0, words.length).raw(body, 0, body.length).array();
  }

  /** No words begin with a line feed, so this is never true of a post with just 0xffff bytes. */
  public static boolean isLong(byte[] data, int at) {
    return isPostOrRemove(data, at)
        && Bytes.getU16(data, at + POST_WORDS - 2) == MAX_WORDS_BYTES
        && data[at + POST_WORDS] == Terms.FIELD_GAP;
  }

  /** A long post with only the first field of its words, which is all that its body may use. */
  public static byte[] shortened(byte[] data, int at, int length) {
    int from = wordsFrom(data, at);
    return worded(
        data[at],
        latE7(data, at),
        lonE7(data, at),
        Arrays.copyOfRange(data, from, Terms.fieldEnd(data, from, from + MAX_WORDS_BYTES)),
        Arrays.copyOfRange(data, wordsTo(data, at), at + length));
  }

  /** A record without words that are known to play no part in showing it. It may be the same. */
  public static byte[] asShown(byte[] record) {
    if (!RecordKind.POST.isAt(record, 0)) {
      return record;
    } else if (bodyUsesWords(record, 0, record.length)) {
      return isLong(record, 0) ? shortened(record, 0, record.length) : record;
    }
    byte[] rest = Arrays.copyOfRange(record, wordsTo(record, 0), record.length);
    return worded(record[0], latE7(record, 0), lonE7(record, 0), new byte[0], rest);
  }

  public static byte[] subscribe(int latE7, int lonE7, int k, byte[] keywords, byte[] body) {
    WireWriter out = new WireWriter(SUBSCRIBE_WORDS + keywords.length + body.length);
    out.u8(RecordKind.SUBSCRIBE.code()).i32(latE7).i32(lonE7).i32(0).u16(0).i32(0).u8(k);
    return finish(out, keywords, body);
  }

  /** The words are the spellings of the keywords, then of {@code all}, then of {@code none}. */
  public static byte[] subscribe(
      int latE7, int lonE7, int k, byte[] words, SubscribeFacts facts, byte[] body) {
    byte[] record = subscribe(latE7, lonE7, k, words, afterFacts(facts::write, body));
    record[0] |= RecordKind.HAS_FACTS;
    return record;
  }

  private static byte[] afterFacts(Consumer<WireWriter> facts, byte[] body) {
    WireWriter out = new WireWriter(USUAL_FACTS_BYTES + body.length).u16(0);
    facts.accept(out);
    int length = out.size() - Short.BYTES;
    if (length < WIDE_FACTS) {
      Bytes.setU16(out.array(), 0, length);
    } else {
      out = new WireWriter().u16(WIDE_FACTS).i32(length).raw(out.array(), Short.BYTES, length);
    }
    return out.raw(body, 0, body.length).toBytes();
  }

  public static byte[] unsubscribe(SubscriptionKey key) {
    WireWriter out = new WireWriter(UNSUBSCRIBE_LENGTH);
    out.u8(RecordKind.UNSUBSCRIBE.code())
        .i32(key.latE7())
        .i32(key.lonE7())
        .i32(key.anchor())
        .u16(key.lane());
    return out.i32(0).i64(key.position()).array();
  }

  /** The unsubscribe of one whose time has come, from {@link #SEARCH_LEVEL}. */
  public static byte[] expiry(SubscriptionKey key) {
    return new WireWriter().raw(unsubscribe(key), 0, UNSUBSCRIBE_LENGTH).u8(EXPIRED).toBytes();
  }

  /** Whether an unsubscribe is an {@link #expiry} or a {@link BlindExpiry}. */
  public static boolean isExpiry(byte[] data, int at, int length) {
    return (length == UNSUBSCRIBE_LENGTH + 1 && data[at + UNSUBSCRIBE_LENGTH] == EXPIRED)
        || BlindExpiry.is(data, at, length);
  }

  public static byte[] respell(SubscriptionKey key, byte[] spellings) {
    return respell(key, 0, spellings);
  }

  public static byte[] respell(SubscriptionKey key, int run, byte[] spellings) {
    byte[] target = new WireWriter().i64(key.position()).toBytes();
    byte[] record = subscribe(key.latE7(), key.lonE7(), run, spellings, target);
    record[0] = RecordKind.RESPELL.code();
    stamp(record, 0, key.anchor(), key.lane(), 0);
    return record;
  }

  private static byte[] finish(WireWriter out, byte[] words, byte[] body) {
    if (words.length > MAX_WORDS_BYTES) {
      throw new IllegalArgumentException(words.length + " bytes of words do not fit in a record");
    }
    return out.u16(words.length).raw(words, 0, words.length).raw(body, 0, body.length).array();
  }

  /** Writes the log's decisions into a record that makes or names one subscription. */
  public static void stamp(byte[] data, int at, int anchor, int lane, int group) {
    Bytes.setInt(data, at + ANCHOR, anchor);
    Bytes.setU16(data, at + LANE, lane);
    Bytes.setInt(data, at + GROUP, group);
  }

  /** Whether it has a post's layout up to the end of its words, and is routed by those. */
  public static boolean isPostOrRemove(byte[] data, int at) {
    return RecordKind.POST.isAt(data, at) || RecordKind.REMOVE.isAt(data, at);
  }

  /**
   * Whether its group seeks the keywords at its {@link Revision#searchAt} from here on. With no k,
   * it seeks none.
   */
  public static boolean bringsKeywords(byte[] data, int at) {
    int search = Revision.searchAt(data, at);
    return (RecordKind.SUBSCRIBE.isAt(data, search) && k(data, search) > 0)
        || RecordKind.RESPELL.isAt(data, at);
  }

  public static boolean hasFacts(byte[] data, int at) {
    return (data[at] & RecordKind.HAS_FACTS) != 0;
  }

  public static int latE7(byte[] data, int at) {
    return Bytes.getInt(data, at + LAT);
  }

  public static int lonE7(byte[] data, int at) {
    return Bytes.getInt(data, at + LON);
  }

  /** The group of a record that makes or names subscriptions. */
  public static int group(byte[] data, int at) {
    RecordKind kind = RecordKind.of(data, at);
    return switch (kind.audience()) {
      case SUBSCRIPTION -> Bytes.getInt(data, at + GROUP);
      case GROUP -> Bytes.getInt(data, at + GROUP_OF_MANY);
      case SEEKERS, NONE -> throw kind.outOfPlace();
    };
  }

  /** Whether a record makes or names subscriptions, and so has a {@link #group}. */
  public static boolean hasGroup(byte[] data, int at) {
    return switch (RecordKind.of(data, at).audience()) {
      case SUBSCRIPTION, GROUP -> true;
      case SEEKERS, NONE -> false;
    };
  }

  public static int k(byte[] data, int at) {
    return data[at + K];
  }

  /** The position of the subscription that an unsubscribe, a respell or a revision names. */
  public static long target(byte[] data, int at) {
    return Bytes.getLong(data, RecordKind.RESPELL.isAt(data, at) ? wordsTo(data, at) : at + TARGET);
  }

  /** The key of a subscribe at {@code position}, or of a record's {@link #target}. */
  public static SubscriptionKey key(byte[] data, int at, long position) {
    return new SubscriptionKey(
        RecordKind.SUBSCRIBE.isAt(data, at) ? position : target(data, at),
        latE7(data, at),
        lonE7(data, at),
        Bytes.getInt(data, at + ANCHOR),
        Bytes.getU16(data, at + LANE));
  }

  /** It throws for a record with no words of its own, such as a {@link Revision}. */
  public static int wordsFrom(byte[] data, int at) {
    if (isPostOrRemove(data, at)) {
      return at + (isLong(data, at) ? LONG_POST_WORDS : POST_WORDS);
    } else if (RecordKind.SUBSCRIBE.isAt(data, at) || RecordKind.RESPELL.isAt(data, at)) {
      return at + SUBSCRIBE_WORDS;
    }
    throw RecordKind.of(data, at).outOfPlace();
  }

  public static int wordsTo(byte[] data, int at) {
    int from = wordsFrom(data, at);
    return from + (isLong(data, at) ? Bytes.getInt(data, from - 4) : Bytes.getU16(data, from - 2));
  }

  /** The end of a subscribe's keywords, after which come those of {@code all} and {@code none}. */
  public static int keywordsTo(byte[] data, int at) {
    int to = wordsTo(data, at);
    if (!hasFacts(data, at)) {
      return to;
    }
    int end = wordsFrom(data, at) - 1;
    for (int left = SubscribeFacts.keywords(data, at); left > 0; left--) {
      end = Terms.fieldEnd(data, end + 1, to);
    }
    return end;
  }

  /** Where the facts begin, in a record that {@link #hasFacts}. */
  static int factsFrom(byte[] data, int at) {
    int to = wordsTo(data, at);
    return to + Short.BYTES + (Bytes.getU16(data, to) == WIDE_FACTS ? Integer.BYTES : 0);
  }

  /** The end of the words and of any facts. The body runs from here to the end of the record. */
  public static int bodyFrom(byte[] data, int at) {
    int to = wordsTo(data, at);
    if (!hasFacts(data, at)) {
      return to;
    }
    int length = Bytes.getU16(data, to);
    int from = to + Short.BYTES;
    return length == WIDE_FACTS ? from + Integer.BYTES + Bytes.getInt(data, from) : from + length;
  }

  /** Whether a gateway needs the record's words to show its body. */
  public static boolean bodyUsesWords(byte[] data, int at, int length) {
    int body = bodyFrom(data, at);
    return !RecordKind.REMOVE.isAt(data, at)
        && body < at + length
        && (data[body] & BODY_USES_WORDS) != 0;
  }

  /**
   * The id of a post, or of the post that a remove names, as it stands between the quotes in JSON.
   * Equal ids have equal bytes. It is empty for a post whose body has none.
   */
  public static byte[] id(byte[] data, int at, int length) {
    if (RecordKind.REMOVE.isAt(data, at)) {
      return Removal.id(data, at, length);
    }
    int body = bodyFrom(data, at);
    return body == at + length || (data[body] & BODY_HAS_ID) == 0
        ? new byte[0]
        : new WireReader(data, body + 1, at + length - body - 1).bytes();
  }

  /** The hash that gives an id its shard. It is part of the stored formats. */
  public static long idHash(byte[] id) {
    return Terms.longHash(id, 0, id.length);
  }

  /** Throws {@link MalformedException} unless the bytes are a record of the feed, and no plan. */
  public static void check(byte[] data, int at, int length) {
    if (length == 0) {
      throw new MalformedException("a record is empty");
    }
    boolean sound =
        switch (RecordKind.of(data, at)) {
          case POST ->
              isWorded(data, at, length)
                  && (!hasFacts(data, at)
                      || (factsFit(data, at, length) && PostFacts.areSound(data, at)));
          case SUBSCRIBE ->
              hasFacts(data, at)
                  ? isSubscribe(data, at, length, MAX_TERMS)
                      && factsFit(data, at, length)
                      && SubscribeFacts.areSound(data, at)
                  : isSubscribe(data, at, length, MAX_SPELLINGS);
          case UNSUBSCRIBE ->
              (length == UNSUBSCRIBE_LENGTH || isExpiry(data, at, length)) && hasPlace(data, at);
          case RESPELL -> isRespell(data, at, length);
          case REVISE -> Revision.isSound(data, at, length);
          case REMOVE -> isWorded(data, at, length) && Removal.isSound(data, at, length);
          case WIDEN -> !Widen.read(data, at, length).entries().isEmpty();
          case FILL -> !Fill.read(data, at, length).entries().isEmpty();
          case SLEEP, KEEP ->
              Roll.read(data, at, length).subscriptions().length > 0
                  || RecordKind.SLEEP.isAt(data, at);
          case NOTE -> length == 1 || Renewal.is(data, at, length);
          case PLAN, EDIT, CLAIM, REPOST -> false;
        };
    if (!sound) {
      throw new MalformedException("a record of " + length + " bytes breaks its layout");
    }
  }

  private static boolean hasPlace(byte[] data, int at) {
    return Sphere.isPlace(latE7(data, at), lonE7(data, at));
  }

  private static boolean isWorded(byte[] data, int at, int length) {
    return length >= POST_WORDS && postHasItsWords(data, at, length) && hasPlace(data, at);
  }

  private static boolean isSubscribe(byte[] data, int at, int length, int mostTerms) {
    return length >= SUBSCRIBE_WORDS
        && wordsTo(data, at) <= at + length
        && k(data, at) >= (hasFacts(data, at) ? 0 : 1)
        && k(data, at) <= MAX_K
        && countFields(data, wordsFrom(data, at), wordsTo(data, at)) <= mostTerms
        && hasPlace(data, at);
  }

  private static boolean isRespell(byte[] data, int at, int length) {
    return length >= SUBSCRIBE_WORDS
        && wordsTo(data, at) + Long.BYTES == at + length
        && k(data, at) >= 0
        && k(data, at) <= MAX_KEYWORDS + 1
        && countFields(data, wordsFrom(data, at), wordsTo(data, at)) <= MAX_SPELLINGS
        && hasPlace(data, at);
  }

  private static boolean factsFit(byte[] data, int at, int length) {
    int end = at + length;
    return wordsTo(data, at) + Short.BYTES <= end
        && factsFrom(data, at) <= end
        && bodyFrom(data, at) >= factsFrom(data, at)
        && bodyFrom(data, at) <= end;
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
  public static void check(RecordKind kind, byte[] data, int at, int length) {
    check(data, at, length);
    if (!kind.isAt(data, at)) {
      throw new MalformedException(
          "a record of kind " + RecordKind.of(data, at) + " stands for one of " + kind);
    }
  }

  /** How many fields the words have, or the largest int if one of them is empty. */
  public static int countFields(byte[] data, int from, int to) {
    int count = 0;
    for (int start = from; start <= to; count++) {
      int end = Terms.fieldEnd(data, start, to);
      if (end == start) {
        return Integer.MAX_VALUE;
      }
      start = end + 1;
    }
    return count;
  }
}
