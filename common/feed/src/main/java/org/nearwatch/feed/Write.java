package org.nearwatch.feed;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.Bytes;

/**
 * A record to append, and what makes a retry of it known. Any thread may make one, which keeps the
 * hashing off the loop.
 */
public final class Write {
  /** The longest post, subscribe or unsubscribe. */
  public static final int MAX_RECORD_BYTES = 512 << 10;

  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Bytes::sha256);

  private final byte[] record;
  private final boolean keyed;
  private final long key;
  private final long check;
  private final long digest;
  private @Nullable Write secondAsk;

  /**
   * @param record a post, subscribe or unsubscribe made by {@link Records}; it is not copied
   * @param retryKey a post's id or a subscribe's key, which are separate name spaces. A second
   *     write with this key is a duplicate if its record is the same, and otherwise a conflict.
   */
  public Write(byte[] record, byte @Nullable [] retryKey) {
    this(record, retryKey, record, record);
  }

  /**
   * The same, but it is {@code content}, and not the record, that a duplicate has in common.
   *
   * @param plainRecord what it has in common with a write that was stored without a digest
   */
  public Write(byte[] record, byte @Nullable [] retryKey, byte[] content, byte[] plainRecord) {
    if (record.length > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "a record may have %d bytes, got %d".formatted(MAX_RECORD_BYTES, record.length));
    }
    Records.check(record, 0, record.length);
    this.record = record;
    keyed = retryKey != null;
    if (retryKey == null) {
      key = 0;
      check = 0;
      digest = 0;
      return;
    }
    MessageDigest sha = SHA_256.get();
    sha.update(Records.kind(record, 0));
    byte[] named = sha.digest(retryKey);
    key = Bytes.getLong(named, 0);
    check = Fingerprint.check(Bytes.getU16(named, 8), Bytes.getInt(sha.digest(plainRecord), 0));
    digest = Bytes.getLong(sha.digest(content), 0) | 1;
  }

  Write(byte[] planRecord) {
    record = planRecord;
    keyed = false;
    key = 0;
    check = 0;
    digest = 0;
  }

  private Write(Write write, long otherCheck) {
    record = write.record;
    keyed = write.keyed;
    key = write.key;
    check = otherCheck;
    digest = write.digest;
  }

  /** This write, which an earlier release may also have stored with the other's plain record. */
  public Write orKnownAs(Write other) {
    var both = new Write(this, check);
    both.secondAsk = other.check == check ? null : new Write(this, other.check);
    return both;
  }

  /** What to send after a conflict before believing it, if anything. */
  public @Nullable Write secondAsk() {
    return secondAsk;
  }

  public byte[] record() {
    return record;
  }

  /** Whether its sender gave it a retry key, so that it may be in the feed already. */
  public boolean isKeyed() {
    return keyed;
  }

  public long key() {
    return key;
  }

  public long check() {
    return check;
  }

  public long digest() {
    return digest;
  }
}
