package org.nearwatch.feed;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * What tells one cluster from all others. A restored cluster keeps the secret, so that ids stay
 * valid, but is another one. A forced recovery changes nothing here.
 *
 * @param bytes the secret, and in a restored cluster the position to which the restore leapt
 */
public record ClusterKey(byte[] bytes) {
  /** 256 bits. */
  public static final int SECRET_BYTES = 32;

  /** For sealing ids. */
  public byte[] secret() {
    return Arrays.copyOf(bytes, SECRET_BYTES);
  }

  /** Where the latest restore leapt to, or 0. */
  public long restoredAt() {
    return bytes.length < SECRET_BYTES + Long.BYTES ? 0 : Bytes.getLong(bytes, SECRET_BYTES);
  }

  /** The key of the cluster that a restore of this one makes. */
  public ClusterKey restoredAt(long position) {
    return new ClusterKey(new WireWriter().raw(secret(), 0, SECRET_BYTES).i64(position).toBytes());
  }

  /** The cluster's name on a link. It is never 0, and does not give the secret away. */
  public long name() {
    return Bytes.getLong(Bytes.sha256().digest(bytes), 0) | 1;
  }
}
