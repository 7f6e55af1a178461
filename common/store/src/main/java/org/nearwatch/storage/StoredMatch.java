package org.nearwatch.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A live post that answers a {@link Question}. Matches are ordered by rank, and then by position.
 *
 * @param rank by {@code Sphere.rank}, from the question's pin
 * @param since see {@link PostFacts#since}
 * @param attributes a whole array; null if they were not asked for, or are long
 */
public record StoredMatch(
    double rank,
    long position,
    long since,
    int latE7,
    int lonE7,
    int shard,
    @Nullable ByteBuffer attributes)
    implements Comparable<StoredMatch> {
  /** So that the longest answer fits in a message. */
  private static final int MOST_ATTRIBUTE_BYTES = 400;

  private static final int HAS_ATTRIBUTES = 1;

  /** Only a reworded post has it, so no format level without those does. */
  private static final int HAS_SINCE = 2;

  private static final int HAS_SHARD = 4;

  public StoredMatch(double rank, long position, int latE7, int lonE7, int shard) {
    this(rank, position, position, latE7, lonE7, shard, null);
  }

  public static @Nullable ByteBuffer attributesOf(byte[] post) {
    int from = PostFacts.attributesFrom(post, 0);
    int to = Records.bodyFrom(post, 0);
    return to - from > MOST_ATTRIBUTE_BYTES
        ? null
        : ByteBuffer.wrap(Arrays.copyOfRange(post, from, to));
  }

  @Override
  public int compareTo(StoredMatch other) {
    return rank != other.rank
        ? Double.compare(rank, other.rank)
        : Long.compare(position, other.position);
  }

  /** Null if it does not have the attributes that would tell. */
  public @Nullable Boolean passes(byte[] where) {
    if (attributes == null) {
      return where.length == 0 ? true : null;
    }
    return Where.passes(
        where,
        0,
        where.length,
        latE7,
        lonE7,
        attributes.array(),
        attributes.arrayOffset(),
        attributes.capacity());
  }

  /** For an ask that names this shard first. */
  public void write(int askedShard, WireWriter out) {
    out.f64(rank)
        .varint(position)
        .i32(latE7)
        .i32(lonE7)
        .u8(
            (attributes == null ? 0 : HAS_ATTRIBUTES)
                | (since == position ? 0 : HAS_SINCE)
                | (shard == askedShard ? 0 : HAS_SHARD));
    if (shard != askedShard) {
      out.varint(shard);
    }
    if (since != position) {
      out.varint(since);
    }
    if (attributes != null) {
      out.bytes(attributes.array(), attributes.arrayOffset(), attributes.capacity());
    }
  }

  static StoredMatch read(int askedShard, WireReader in) {
    double rank = in.f64();
    long position = in.varlong();
    int latE7 = in.i32();
    int lonE7 = in.i32();
    int flags = in.u8();
    int shard = (flags & HAS_SHARD) == 0 ? askedShard : in.varint();
    long since = (flags & HAS_SINCE) == 0 ? position : in.varlong();
    ByteBuffer attributes = (flags & HAS_ATTRIBUTES) == 0 ? null : ByteBuffer.wrap(in.bytes());
    return new StoredMatch(rank, position, since, latE7, lonE7, shard, attributes);
  }
}
