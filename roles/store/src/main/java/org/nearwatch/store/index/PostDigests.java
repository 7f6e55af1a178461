package org.nearwatch.store.index;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * Tells whose a post is when its record cannot be read, and whether a new post is like it. The hash
 * in {@link Key#ID} cannot, since two ids with one hash are easily made. See
 * journal/bug-unreadable-post-cannot-leave.md.
 *
 * <pre>
 *   each post, by doc:  the first 16 bytes of its id's SHA-256  its {@link StandIn#likeness}:16
 *       or zeros if those are not known
 *   in the segment's last line:  where they begin
 * </pre>
 */
record PostDigests(long start) {
  static final int LEVEL = 3;

  private static final int ID_BYTES = 16;
  private static final int BYTES = ID_BYTES + StandIn.LIKENESS_BYTES;
  private static final byte[] UNKNOWN = new byte[BYTES];

  /** Gathers those of a segment's posts. */
  static final class Writer {
    private final MessageDigest sha = Bytes.sha256();
    private final WireWriter all;

    Writer(int mostPosts) {
      all = new WireWriter(Math.multiplyExact(BYTES, mostPosts));
    }

    void addPost(byte[] post) {
      all.raw(sha.digest(Records.id(post, 0, post.length)), 0, ID_BYTES);
      all.raw(StandIn.likeness(post, sha), 0, StandIn.LIKENESS_BYTES);
    }

    void add(byte @Nullable [] digests) {
      all.raw(digests == null ? UNKNOWN : digests, 0, BYTES);
    }

    /** Gives where they begin. */
    long finish(BlockWriter out) throws IOException {
      long start = out.length();
      for (int at = 0; at < all.size(); at += BYTES) {
        out.next().raw(all.array(), at, BYTES);
      }
      return start;
    }
  }

  static boolean haveId(byte[] digests, byte[] id) {
    return Arrays.equals(digests, 0, ID_BYTES, Bytes.sha256().digest(id), 0, ID_BYTES);
  }

  static byte[] likeness(byte[] digests) {
    return Arrays.copyOfRange(digests, ID_BYTES, BYTES);
  }

  /** Those of the post which so many others come before, if they are known. */
  byte @Nullable [] read(BlockInput in, int postsBefore) throws IOException {
    byte[] digests = in.at(start + (long) BYTES * postsBefore).readBytes(BYTES);
    return Arrays.equals(digests, UNKNOWN) ? null : digests;
  }
}
