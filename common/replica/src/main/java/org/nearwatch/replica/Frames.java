package org.nearwatch.replica;

import java.io.IOException;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A checksummed part of a file: {@code length:4 crc32c:4 content}. Every file opens with a frame
 * that names its format, in all versions, so damage is never taken for an unknown version.
 */
public final class Frames {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  public static void write(WireWriter out, byte[] content, int from, int length) {
    writeHeader(out, content, from, length);
    out.raw(content, from, length);
  }

  public static void writeHeader(WireWriter out, byte[] content, int from, int length) {
    out.i32(length).i32(Bytes.checksum(content, from, length));
  }

  /** The content of the frame that ends a file, and is followed by its own length. */
  public static WireReader readLast(DiskFile file) throws IOException {
    long end = file.size() - Integer.BYTES;
    byte[] length = new byte[Integer.BYTES];
    if (end > 0) {
      file.read(end, length, 0, length.length);
    }
    long offset = end - Integer.toUnsignedLong(Bytes.getInt(length, 0));
    if (offset <= 0) {
      throw new MalformedException("the file does not end in a frame");
    }
    return read(file, offset);
  }

  /** The content of the frame at an offset. Throws {@link MalformedException} if it is damaged. */
  public static WireReader read(DiskFile file, long offset) throws IOException {
    long room = file.size() - offset - HEADER_BYTES;
    if (room < 0) {
      throw new MalformedException("the file is cut short");
    }
    byte[] header = new byte[HEADER_BYTES];
    file.read(offset, header, 0, HEADER_BYTES);
    int length = Bytes.getInt(header, 0);
    if (length < 0 || length > room) {
      throw new MalformedException("the file is cut short");
    }
    byte[] content = new byte[length];
    file.read(offset + HEADER_BYTES, content, 0, length);
    if (Bytes.checksum(content, 0, length) != Bytes.getInt(header, Integer.BYTES)) {
      throw new MalformedException("a checksum does not match");
    }
    return new WireReader(content);
  }
}
