package org.nearwatch.core.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What roles other than the gateway need to know of a post, beyond its place and words.
 *
 * <pre>
 *   flags:1  [expiresAtMillis:8  expiresAt]  [origin:8]  [since:8  putAt:8]
 *   each attribute: name  a {@link Value}
 * </pre>
 *
 * @param replaces whether it took the place of a live post with its id
 * @param expiresAtMillis {@link #NEVER}, or the time of day from which it may be removed
 * @param expiresAt that time as it was given; empty if it came from the cluster's setting
 * @param origin null unless it differs from the post that it replaces only in its expiry or words
 * @param reworded null unless the cluster itself wrote it, to give an old post today's words
 */
public record PostFacts(
    boolean replaces,
    long expiresAtMillis,
    String expiresAt,
    List<Attribute> attributes,
    @Nullable Origin origin,
    @Nullable Reworded reworded) {
  /** The format level from which a post may have an {@link Origin}, or be {@link Reworded}. */
  public static final int ORIGIN_LEVEL = 3;

  public static final long NEVER = Long.MAX_VALUE;

  /** The expiry that an edit is given for a post whose renewal no node can read. */
  public static final long UNKNOWN = 0;

  /** A post that is still live so long after its expiry breaks the promise. */
  public static final long OVERDUE_MILLIS = 2000;

  public static final PostFacts NONE = new PostFacts(false, NEVER, "", List.of());

  private static final int REPLACES = 1;
  private static final int EXPIRES = 2;
  private static final int OVERDUE = 4;
  private static final int HAS_ORIGIN = 8;
  private static final int ORIGIN_REPLACED = 16;
  private static final int REWORDED = 32;
  private static final int FLAGS =
      REPLACES | EXPIRES | OVERDUE | HAS_ORIGIN | ORIGIN_REPLACED | REWORDED;

  /** The name is escaped as for JSON, and has no quotes. */
  public record Attribute(String name, Value value) {}

  /** The first of a row of posts that differ only in expiry or words. Only that one is news. */
  public record Origin(long position, boolean replaced) {}

  /**
   * What a post keeps of its sender's version.
   *
   * @param since that one's position, by which it is earlier or later than a subscribe
   * @param putAt the same, or that of its last renewal
   */
  public record Reworded(long since, long putAt) {}

  /** Of a post that is news itself. */
  public PostFacts(
      boolean replaces, long expiresAtMillis, String expiresAt, List<Attribute> attributes) {
    this(replaces, expiresAtMillis, expiresAt, attributes, null, null);
  }

  boolean isEmpty() {
    return !replaces && expiresAtMillis == NEVER && attributes.isEmpty();
  }

  void write(WireWriter out) {
    int ofOrigin = origin == null ? 0 : HAS_ORIGIN | (origin.replaced ? ORIGIN_REPLACED : 0);
    out.u8(
        (replaces ? REPLACES : 0)
            | (expiresAtMillis == NEVER ? 0 : EXPIRES)
            | ofOrigin
            | (reworded == null ? 0 : REWORDED));
    if (expiresAtMillis != NEVER) {
      out.i64(expiresAtMillis).string(expiresAt);
    }
    if (origin != null) {
      out.i64(origin.position);
    }
    if (reworded != null) {
      out.i64(reworded.since).i64(reworded.putAt);
    }
    for (Attribute attribute : attributes) {
      attribute.value.write(out.string(attribute.name));
    }
  }

  /** The facts of a post's record. */
  public static PostFacts of(byte[] data, int at) {
    if (!Records.hasFacts(data, at)) {
      return NONE;
    }
    WireReader in = reader(data, at);
    int flags = in.u8();
    long millis = (flags & EXPIRES) == 0 ? NEVER : in.i64();
    String given = (flags & EXPIRES) == 0 ? "" : in.string();
    Origin origin =
        (flags & HAS_ORIGIN) == 0 ? null : new Origin(in.i64(), (flags & ORIGIN_REPLACED) != 0);
    Reworded reworded = (flags & REWORDED) == 0 ? null : new Reworded(in.i64(), in.i64());
    return new PostFacts(
        (flags & REPLACES) != 0, millis, given, readAttributes(in), origin, reworded);
  }

  /** Reads all that is left as attributes. */
  public static List<Attribute> readAttributes(WireReader in) {
    List<Attribute> attributes = new ArrayList<>();
    while (in.hasMore()) {
      attributes.add(new Attribute(in.string(), Value.read(in)));
    }
    return attributes;
  }

  /** Throws unless all that is left to read is attributes. */
  public static void checkAttributes(WireReader in) {
    while (in.hasMore()) {
      in.skip(in.varint());
      Value.skip(in);
    }
  }

  /** The same post, as one that takes another's place. */
  public static byte[] replacing(byte[] post) {
    if (!Records.hasFacts(post, 0) || has(post, 0, HAS_ORIGIN | REWORDED)) {
      return replacing(post, null, null);
    }
    byte[] next = post.clone();
    next[Records.factsFrom(next, 0)] |= REPLACES;
    return next;
  }

  /** The same post, as one that takes the place of another that differs only in its expiry. */
  public static byte[] succeeding(byte[] post, long position, byte[] other) {
    return replacing(post, originOf(position, other), null);
  }

  /**
   * The same post, as one that takes the place of another that differs only in its words.
   *
   * @param putAt where a sender last put or renewed the other
   */
  public static byte[] rewording(byte[] post, long position, byte[] other, long putAt) {
    return replacing(
        post, originOf(position, other), new Reworded(since(other, 0, position), putAt));
  }

  private static Origin originOf(long position, byte[] post) {
    Origin origin = origin(post);
    return origin == null ? new Origin(position, replaces(post, 0)) : origin;
  }

  public static @Nullable Reworded reworded(byte[] post) {
    return has(post, 0, REWORDED) ? of(post, 0).reworded : null;
  }

  /** A post counts for the subscribes before this, which is its position unless it is reworded. */
  public static long since(byte[] data, int at, long position) {
    return has(data, at, REWORDED)
        ? Bytes.getLong(data, attributesFrom(data, at) - 2 * Long.BYTES)
        : position;
  }

  public static @Nullable Origin origin(byte[] post) {
    return has(post, 0, HAS_ORIGIN) ? of(post, 0).origin : null;
  }

  private static byte[] replacing(
      byte[] post, @Nullable Origin origin, @Nullable Reworded reworded) {
    PostFacts old = of(post, 0);
    byte[] next =
        with(
            post,
            new PostFacts(
                true, old.expiresAtMillis, old.expiresAt, old.attributes, origin, reworded));
    setOverdue(next, 0, isOverdue(post, 0));
    return next;
  }

  /**
   * Whether this is a post that came expired, which the log removes in the tick in which it stores
   * it. No engine may be given it, since an engine takes a tick's removes before its posts.
   */
  public static boolean isOverdue(byte[] data, int at) {
    return RecordKind.POST.isAt(data, at) && has(data, at, OVERDUE);
  }

  /** Changes, in place, a post that has facts. */
  public static void setOverdue(byte[] data, int at, boolean overdue) {
    int flags = Records.factsFrom(data, at);
    data[flags] = (byte) ((data[flags] & ~OVERDUE) | (overdue ? OVERDUE : 0));
  }

  /** The same post, with an expiry that comes from the cluster's setting. */
  public static byte[] expiring(byte[] post, long atMillis) {
    PostFacts old = of(post, 0);
    return with(
        post, new PostFacts(old.replaces, atMillis, "", old.attributes, old.origin, old.reworded));
  }

  private static byte[] with(byte[] post, PostFacts facts) {
    return Records.post(
        Records.latE7(post, 0),
        Records.lonE7(post, 0),
        Arrays.copyOfRange(post, Records.wordsFrom(post, 0), Records.wordsTo(post, 0)),
        facts,
        Arrays.copyOfRange(post, Records.bodyFrom(post, 0), post.length));
  }

  public static boolean replaces(byte[] data, int at) {
    return has(data, at, REPLACES);
  }

  public static long expiresAtMillis(byte[] data, int at) {
    return has(data, at, EXPIRES) ? Bytes.getLong(data, Records.factsFrom(data, at) + 1) : NEVER;
  }

  /** The bytes of a post's {@link #expiresAt}. */
  public static WireReader expiresAt(byte[] data, int at) {
    if (!has(data, at, EXPIRES)) {
      return new WireReader(data, at, 0);
    }
    WireReader in = reader(data, at);
    in.skip(1 + Long.BYTES);
    return in.section();
  }

  /** A post's expiry if that came from the cluster's setting, and otherwise 0. */
  public static long lifeEndMillis(byte[] post) {
    boolean isUnspelled =
        has(post, 0, EXPIRES) && post[Records.factsFrom(post, 0) + 1 + Long.BYTES] == 0;
    return isUnspelled ? expiresAtMillis(post, 0) : 0;
  }

  /** Where a post's attributes begin. They end at {@link Records#bodyFrom}, and may be empty. */
  public static int attributesFrom(byte[] data, int at) {
    return Records.hasFacts(data, at)
        ? atAttributes(data, at).offset()
        : Records.bodyFrom(data, at);
  }

  static boolean areSound(byte[] data, int at) {
    checkAttributes(atAttributes(data, at));
    return (data[Records.factsFrom(data, at)] & ~FLAGS) == 0;
  }

  private static boolean has(byte[] data, int at, int flag) {
    return Records.hasFacts(data, at) && (data[Records.factsFrom(data, at)] & flag) != 0;
  }

  private static WireReader atAttributes(byte[] data, int at) {
    WireReader in = reader(data, at);
    int flags = in.u8();
    if ((flags & EXPIRES) != 0) {
      in.skip(Long.BYTES);
      in.skip(in.varint());
    }
    in.skip((flags & HAS_ORIGIN) == 0 ? 0 : Long.BYTES);
    in.skip((flags & REWORDED) == 0 ? 0 : 2 * Long.BYTES);
    return in;
  }

  /** A reader of the facts of a post or a subscribe that has some. */
  static WireReader reader(byte[] data, int at) {
    int from = Records.factsFrom(data, at);
    return new WireReader(data, from, Records.bodyFrom(data, at) - from);
  }
}
