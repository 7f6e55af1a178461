package org.nearwatch.core.record;

import java.util.List;
import java.util.function.LongPredicate;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The record that carries the store's answer to some open widens of one group. It names each post
 * once. The log strikes out those that have been removed since the store was read.
 *
 * <pre>
 *   kind  group:4  readAt:8
 *   count, then each post:          position:8  lat:4  lon:4  shard:1
 *   count, then each subscription:  its position  its widen's position  bound  count  index ...
 * </pre>
 *
 * @param readAt the least position at which a shard gave its answer
 */
public record Fill(int group, long readAt, List<Post> posts, List<Entry> entries) {
  /** A fill has one byte for a post's shard, and an engine keeps one value of it for none. */
  public static final int MAX_SHARDS = 255;

  private static final int READ_AT = 5;
  private static final int POSTS = READ_AT + Long.BYTES;
  private static final int POST_BYTES = 17;

  /** A post that was live when its shard was read. */
  public record Post(long position, int latE7, int lonE7, int shard) {
    /** Whether it has been removed, so that it must be passed over. */
    public boolean isStruck() {
      return position == 0;
    }
  }

  /**
   * All of one subscription's live matches out to a bound.
   *
   * @param widen the position of the widen that this answers, or of a subscribe with {@code
   *     existing}
   * @param posts indexes into the fill's posts
   */
  public record Entry(long subscription, long widen, Reach bound, int[] posts) {}

  public byte[] toRecord() {
    WireWriter out = new WireWriter().u8(RecordKind.FILL.code()).i32(group).i64(readAt);
    out.list(
        posts, (post, _) -> out.i64(post.position).i32(post.latE7).i32(post.lonE7).u8(post.shard));
    out.list(
        entries,
        (entry, _) -> {
          entry.bound.write(out.varint(entry.subscription).varint(entry.widen));
          out.varint(entry.posts.length);
          for (int index : entry.posts) {
            out.varint(index);
          }
        });
    return out.toBytes();
  }

  public static long readAt(byte[] data, int at) {
    return Bytes.getLong(data, at + READ_AT);
  }

  /** Strikes out, in place, the posts whose positions pass the test. */
  public static void strike(byte[] data, int at, int length, LongPredicate isRemoved) {
    WireReader in = new WireReader(data, at + POSTS, length - POSTS);
    for (int left = in.varint(); left > 0; left--) {
      int post = in.skip(POST_BYTES);
      if (isRemoved.test(Bytes.getLong(data, post))) {
        Bytes.setLong(data, post, 0);
      }
    }
  }

  public static Fill read(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at + 1, length - 1);
    int group = in.i32();
    long readAt = Reach.checkPosition(in.i64());
    List<Post> posts = in.list(Fill::readPost);
    List<Entry> entries = in.list(_ -> readEntry(in, posts.size()));
    if (in.hasMore()) {
      throw new MalformedException("a fill goes on past its last subscription");
    }
    return new Fill(group, readAt, posts, entries);
  }

  private static Post readPost(WireReader in) {
    var post = new Post(Reach.checkPosition(in.i64()), in.i32(), in.i32(), in.u8());
    if (!Sphere.isPlace(post.latE7, post.lonE7) || post.shard >= MAX_SHARDS) {
      throw new MalformedException("a fill has a post that is at no place, or in no shard");
    }
    return post;
  }

  private static Entry readEntry(WireReader in, int posts) {
    var entry =
        new Entry(
            Reach.readPosition(in), Reach.readPosition(in), Reach.read(in), new int[in.count(1)]);
    for (int i = 0; i < entry.posts.length; i++) {
      entry.posts[i] = in.varint();
      if (entry.posts[i] >= posts) {
        throw new MalformedException("a fill picks a post that it lacks");
      }
    }
    return entry;
  }
}
