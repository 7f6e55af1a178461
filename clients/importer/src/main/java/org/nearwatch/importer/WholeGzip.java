package org.nearwatch.importer;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * gzip that must end where its input does. The JDK's reader takes a further member whose header is
 * cut or damaged for the end.
 */
final class WholeGzip extends GZIPInputStream {
  static final String DAMAGED = "is a gzip file that is cut short or damaged";

  private static final int TRAILER_BYTES = 8;

  private final BoundedInputStream packed;

  /** How much of the input has gone to the inflater, or stands before that. */
  private long filledTo;

  private WholeGzip(BoundedInputStream packed) throws IOException {
    super(packed);
    this.packed = packed;
  }

  /** The bytes themselves, unless they begin as gzip does. */
  static InputStream unpacked(InputStream bytes) throws IOException {
    var in = new BufferedInputStream(bytes);
    in.mark(2);
    boolean isGzip = (in.read() | in.read() << 8) == GZIP_MAGIC;
    in.reset();
    return isGzip ? new WholeGzip(BoundedInputStream.builder().setInputStream(in).get()) : in;
  }

  /** Whether it is gzip that would still be valid without its last part. It reads to the end. */
  static boolean hasSeveralMembers(InputStream bytes) throws IOException {
    try (InputStream in = unpacked(bytes)) {
      // The inflater counts from each member's start.
      return in instanceof WholeGzip gzip
          && gzip.transferTo(OutputStream.nullOutputStream()) > gzip.inf.getBytesWritten();
    }
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = packed.getCount();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = super.read(into, offset, length);
    if (count < 0
        && (packed.getCount() > filledTo - inf.getRemaining() + TRAILER_BYTES
            || packed.read() >= 0)) {
      throw new ZipException("what follows a member is not a whole member");
    }
    return count;
  }
}
