package org.nearwatch.store;

import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.replica.Frames;

/** Reads a file that is the same frame twice, of which either or both may be damaged. It blocks. */
final class TwinFrames {
  private TwinFrames() {}

  static WireReader read(DiskFile file) throws IOException {
    try {
      return readAt(file, 0);
    } catch (IOException | MalformedException _) {
      try {
        return readAt(file, file.size() / 2);
      } catch (MalformedException e) {
        return splice(file, e);
      }
    }
  }

  private static WireReader readAt(DiskFile file, long offset) throws IOException {
    WireReader content = Frames.read(file, offset);
    if (!content.hasMore()) {
      throw new MalformedException("a sector of zeros reads as an empty frame");
    }
    return content;
  }

  /**
   * If each has one damaged stretch, the widest gap between the bytes in which they differ most
   * likely parts those. One is then sound before it, and the other after it.
   */
  private static WireReader splice(DiskFile file, MalformedException damage) throws IOException {
    int length = Math.toIntExact(file.size() / 2);
    byte[][] twins = new byte[2][length];
    file.read(0, twins[0], 0, length);
    file.read(length, twins[1], 0, length);
    int cut = endOfWidestGap(twins[0], twins[1]);
    int content = length - Frames.HEADER_BYTES;
    for (int first = 0; first < 2 && content > 0; first++) {
      byte[] frame = twins[1 - first].clone();
      System.arraycopy(twins[first], 0, frame, 0, cut);
      if (Bytes.getInt(frame, 0) == content
          && Bytes.getInt(frame, Integer.BYTES)
              == Bytes.checksum(frame, Frames.HEADER_BYTES, content)) {
        return new WireReader(Arrays.copyOfRange(frame, Frames.HEADER_BYTES, length));
      }
    }
    throw damage;
  }

  private static int endOfWidestGap(byte[] one, byte[] other) {
    int end = 0;
    for (int at = 0, last = -1, widest = 0; at < one.length; at++) {
      if (one[at] != other[at]) {
        if (last >= 0 && at - last > widest) {
          widest = at - last;
          end = at;
        }
        last = at;
      }
    }
    return end;
  }
}
