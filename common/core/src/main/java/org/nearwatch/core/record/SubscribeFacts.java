package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What a subscribe asks for beyond its pin, keywords and k.
 *
 * <pre>
 *   flags:1  spares:1  keywords:1  [cap:8]  count  size:1 ...  owner  [{@link Tags}]  a {@link Where}
 * </pre>
 *
 * <p>The record's words are the spellings of its keywords, then those of each keyword of {@code
 * all}, then those of {@code none}. So all of them get terms, phrases and boxes alike.
 *
 * @param spares how many matches it holds beyond k; above 0 exactly if it has a k, in a cluster
 *     with a store
 * @param existing whether live posts from before it count too. It then has spares
 * @param cap the largest rank of a match, or infinity; see {@link Sphere#largestRankWithin}
 * @param keywords how many of the words' fields are spellings of its keywords
 * @param all how many of the next fields spell each entry of {@code all}
 * @param owner escaped as for JSON, without quotes; empty if it has none
 */
public record SubscribeFacts(
    int spares,
    boolean existing,
    double cap,
    int keywords,
    int[] all,
    byte[] owner,
    byte[] where,
    Tags tags) {
  /** A result and its spares have at most so many places. */
  public static final int MAX_PLACES = 32;

  /**
   * The expiry of a subscribe whose own had passed when a gateway took it. The log stores no such
   * record, but still knows it for a retry.
   */
  public static final long PASSED = Long.MIN_VALUE;

  private static final int EXISTING = 1;
  private static final int CAPPED = 2;
  private static final int TAGGED = 4;
  private static final int SPARES = 1;
  private static final int KEYWORDS = 2;

  /** With no tags. */
  public SubscribeFacts(
      int spares,
      boolean existing,
      double cap,
      int keywords,
      int[] all,
      byte[] owner,
      byte[] where) {
    this(spares, existing, cap, keywords, all, owner, where, Tags.NONE);
  }

  /** The spares that a new subscription gets in a cluster with a store. */
  public static int sparesFor(int k) {
    return k == 0
        ? 0
        : Math.min(MAX_PLACES - Records.MAX_K, (int) Math.round(2 * Math.sqrt(k)) + 4);
  }

  /**
   * A subscribe of a feed with no store, as a feed with one would have it.
   *
   * @param words in place of its own, of which so many fields spell its {@code keywords}
   */
  public static byte[] withSpares(byte[] subscribe, byte[] words, int keywords) {
    return with(
        subscribe,
        words,
        keywords,
        of(subscribe, 0).all,
        sparesFor(Records.k(subscribe, 0)),
        tags(subscribe, 0));
  }

  /** A subscribe with other words. */
  public static byte[] withWords(byte[] subscribe, SpelledWords words) {
    return with(
        subscribe,
        words.toBytes(),
        words.keywords(),
        words.all(),
        spares(subscribe, 0),
        tags(subscribe, 0));
  }

  /** A subscribe with another owner and body. */
  public static byte[] owned(byte[] subscribe, byte[] owner, byte[] body) {
    SubscribeFacts old = of(subscribe, 0);
    return Records.subscribe(
        Records.latE7(subscribe, 0),
        Records.lonE7(subscribe, 0),
        Records.k(subscribe, 0),
        wordsOf(subscribe),
        new SubscribeFacts(
            old.spares, old.existing, old.cap, old.keywords, old.all, owner, old.where, old.tags),
        body);
  }

  /** A subscribe with another filter. */
  public static byte[] withWhere(byte[] subscribe, byte[] where) {
    SubscribeFacts old = of(subscribe, 0);
    return with(
        subscribe,
        wordsOf(subscribe),
        new SubscribeFacts(
            old.spares, old.existing, old.cap, old.keywords, old.all, old.owner, where, old.tags));
  }

  private static byte[] wordsOf(byte[] subscribe) {
    return Arrays.copyOfRange(
        subscribe, Records.wordsFrom(subscribe, 0), Records.wordsTo(subscribe, 0));
  }

  /** A subscribe with another expiry. */
  public static byte[] expiring(byte[] subscribe, long millis) {
    SubscribeFacts old = of(subscribe, 0);
    return with(
        subscribe,
        wordsOf(subscribe),
        old.keywords,
        old.all,
        old.spares,
        old.tags.expiring(millis));
  }

  private static byte[] with(
      byte[] subscribe, byte[] words, int keywords, int[] all, int spares, Tags tags) {
    SubscribeFacts old = of(subscribe, 0);
    return with(
        subscribe,
        words,
        new SubscribeFacts(
            spares, old.existing, old.cap, keywords, all, old.owner, old.where, tags));
  }

  private static byte[] with(byte[] subscribe, byte[] words, SubscribeFacts facts) {
    SubscriptionKey key = Records.key(subscribe, 0, 0);
    int k = Records.k(subscribe, 0);
    byte[] spared =
        Records.subscribe(
            key.latE7(),
            key.lonE7(),
            k,
            words,
            facts,
            Arrays.copyOfRange(subscribe, Records.bodyFrom(subscribe, 0), subscribe.length));
    Records.stamp(spared, 0, key.anchor(), key.lane(), Records.group(subscribe, 0));
    return spared;
  }

  /** No filter and no owner. */
  public static SubscribeFacts plain(int spares, boolean existing, int keywords) {
    return new SubscribeFacts(
        spares, existing, Double.POSITIVE_INFINITY, keywords, new int[0], new byte[0], new byte[0]);
  }

  void write(WireWriter out) {
    boolean capped = Double.isFinite(cap);
    int flags = (existing ? EXISTING : 0) | (capped ? CAPPED : 0) | (tags.isEmpty() ? 0 : TAGGED);
    out.u8(flags).u8(spares).u8(keywords);
    if (capped) {
      out.f64(cap);
    }
    out.varint(all.length);
    Arrays.stream(all).forEach(out::u8);
    out.bytes(owner);
    if (!tags.isEmpty()) {
      tags.write(out);
    }
    out.raw(where, 0, where.length);
  }

  /** The facts of a subscribe's record, or the plain ones if it has none. */
  public static SubscribeFacts of(byte[] data, int at) {
    if (!Records.hasFacts(data, at)) {
      return plain(0, false, fields(data, at));
    }
    WireReader in = PostFacts.reader(data, at);
    int flags = in.u8();
    int spares = in.u8();
    int keywords = in.u8();
    double cap = (flags & CAPPED) == 0 ? Double.POSITIVE_INFINITY : Reach.readRank(in);
    int[] all = new int[in.count(1)];
    Arrays.setAll(all, _ -> in.u8());
    byte[] owner = in.bytes();
    Tags tags = (flags & TAGGED) == 0 ? Tags.NONE : Tags.read(in);
    byte[] where = Arrays.copyOfRange(data, in.offset(), in.offset() + in.remaining());
    return new SubscribeFacts(
        spares, (flags & EXISTING) != 0, cap, keywords, all, owner, where, tags);
  }

  public static int spares(byte[] data, int at) {
    return Records.hasFacts(data, at) ? data[Records.factsFrom(data, at) + SPARES] : 0;
  }

  public static boolean existing(byte[] data, int at) {
    return Records.hasFacts(data, at) && (data[Records.factsFrom(data, at)] & EXISTING) != 0;
  }

  /** Whether posts alert it just now. */
  public static boolean alerts(byte[] data, int at) {
    Tags tags = tags(data, at);
    return tags.has(Tags.Tag.ALERT) && !tags.has(Tags.Tag.PAUSED);
  }

  /** {@link PostFacts#NEVER}, {@link #PASSED}, or the time of day from which it may be ended. */
  public static long expiresAtMillis(byte[] data, int at) {
    byte[] millis = tags(data, at).get(Tags.Tag.EXPIRY);
    return millis == null ? PostFacts.NEVER : Bytes.getLong(millis, 0);
  }

  private static Tags tags(byte[] data, int at) {
    return (Records.hasFacts(data, at) && (data[Records.factsFrom(data, at)] & TAGGED) != 0)
        ? of(data, at).tags
        : Tags.NONE;
  }

  /** Whether it was made for a feed with a store, or else for one with none. */
  public static boolean needsStore(byte[] data, int at) {
    return spares(data, at) > 0 || Records.k(data, at) == 0;
  }

  static int keywords(byte[] data, int at) {
    return data[Records.factsFrom(data, at) + KEYWORDS];
  }

  static boolean areSound(byte[] data, int at) {
    SubscribeFacts facts = of(data, at);
    Where.check(new WireReader(facts.where));
    return (data[Records.factsFrom(data, at)] & ~(EXISTING | CAPPED | TAGGED)) == 0
        && (Records.k(data, at) > 0 || (facts.spares == 0 && facts.tags.has(Tags.Tag.ALERT)))
        && Records.k(data, at) + facts.spares <= MAX_PLACES
        && (facts.spares > 0 || !facts.existing)
        && facts.keywords >= 1
        && facts.keywords <= Records.MAX_SPELLINGS
        && facts.all.length <= Records.MAX_DEMANDS
        && Arrays.stream(facts.all).allMatch(size -> size > 0)
        && facts.keywords + Arrays.stream(facts.all).sum() <= fields(data, at);
  }

  private static int fields(byte[] data, int at) {
    return Records.countFields(data, Records.wordsFrom(data, at), Records.wordsTo(data, at));
  }
}
