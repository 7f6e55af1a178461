package org.nearwatch.store.index;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * Tells whose a post is when its record cannot be read. The hash in {@link Key#ID} cannot, since
 * two ids with one hash are easily made. See journal/bug-unreadable-post-cannot-leave.md.
 *
 * <pre>
 *   each post, by doc:  the first 16 bytes of its id's SHA-256, or zeros if those are not known
 *   in the segment's last line:  where they begin
 * </pre>
 */
record IdDigests(long start) {
  static final int LEVEL = 3;

  private static final int BYTES = 16;
  private static final byte[] UNKNOWN = new byte[BYTES];

  /** Gathers those of a segment's posts. */
  static final class Writer {
    private final MessageDigest sha = Bytes.sha256();
    private final WireWriter all = new WireWriter();

    void addId(byte[] id) {
      add(sha.digest(id));
    }

    void add(byte @Nullable [] digest) {
      all.raw(digest == null ? UNKNOWN : digest, 0, BYTES);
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

  static byte[] of(byte[] id) {
    return Arrays.copyOf(Bytes.sha256().digest(id), BYTES);
  }

  /** That of the post which so many others come before, if it is known. */
  byte @Nullable [] read(BlockInput in, int postsBefore) throws IOException {
    byte[] digest = in.at(start + (long) BYTES * postsBefore).readBytes(BYTES);
    return Arrays.equals(digest, UNKNOWN) ? null : digest;
  }
}
