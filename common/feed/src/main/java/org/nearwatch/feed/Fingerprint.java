package org.nearwatch.feed;

/**
 * The three longs that go before each record on its way to the log.
 *
 * <pre>
 *   key     64 bits of the retry key's hash
 *   check   16 more bits of it | 32 bits of the plain record's hash | 16 bits that name this attempt
 *   digest  63 bits of the hash of what the client sent | 1, or all 0 without a retry key
 * </pre>
 *
 * <p>With 80 bits and 16 million keys remembered, a new key is taken for an old one once in 7e16
 * writes, and it is then refused as a conflict, not dropped. The attempt lets a writer tell its own
 * resend, which it reports as stored, from a user's retry, which is a duplicate.
 *
 * <p>Earlier releases had no digest. The plain record's hash serves only to know a retry of a write
 * that they stored, so the log keeps the digest's upper half in its place.
 */
public final class Fingerprint {
  public static final int BYTES = 3 * Long.BYTES;

  private static final long CONTENT_BITS = 0xffff_ffffL << 16;

  private Fingerprint() {}

  public static long check(int keyBits, int content) {
    return (long) keyBits << 48 | Integer.toUnsignedLong(content) << 16;
  }

  static long withAttempt(long check, long attempt) {
    return check | (attempt & 0xffff);
  }

  /** The check as the log keeps it, beside the digest's lower half. */
  public static long kept(long check, long digest) {
    return digest == 0 ? check : (check & ~CONTENT_BITS) | ((digest >>> 16) & CONTENT_BITS);
  }

  public static boolean sameAttempt(long check, long other) {
    return (short) check == (short) other;
  }

  public static boolean sameKeyBits(long check, long other) {
    return (check ^ other) >>> 48 == 0;
  }

  public static boolean sameContent(long check, long other) {
    return (check ^ other) >>> 16 == 0;
  }
}
