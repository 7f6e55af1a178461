package org.nearwatch.log;

import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Finds sound frames in files that may be damaged, and may end at other places than the asker's. No
 * ledger need be open. Every call blocks.
 */
final class FrameSearch {
  /** As much as one call of the system reads. */
  private static final int SCAN_BYTES = 1 << 20;

  /**
   * The frames that follow a position or an ordinal.
   *
   * @param name the asker's file, in which they would begin at {@code offset} and end by {@code
   *     limit}
   */
  record Wanted(String name, long offset, long limit, long after) {
    boolean isTicks() {
      return name.startsWith(LogCheckpoint.TICKS);
    }

    /** What is left once these have come. */
    Wanted past(byte[] frames) {
      return new Wanted(name, offset + frames.length, limit, FrameSegment.endOf(frames));
    }

    WireWriter write(WireWriter out) {
      return out.string(name).varint(offset).varint(limit).varint(after);
    }

    static Wanted read(WireReader in) {
      Wanted wanted = new Wanted(in.string(), in.varlong(), in.varlong(), in.varlong());
      if (!LogCheckpoint.isSegment(wanted.name)
          || wanted.offset < 0
          || wanted.limit < wanted.offset) {
        throw new MalformedException("frames are wanted from no part of a segment");
      }
      return wanted;
    }
  }

  private FrameSearch() {}

  /** About a megabyte of them, or none, from the files whose names have this prefix. */
  static byte[] find(Disk disk, String prefix, Wanted wanted) throws IOException {
    byte[] there =
        FrameSegment.soundFrames(disk, prefix + wanted.name(), wanted.offset(), wanted.limit());
    if (there.length > 0 && FrameSegment.startAt(there, 0) == wanted.after()) {
      return there;
    }
    String series = prefix + (wanted.isTicks() ? LogCheckpoint.TICKS : LogCheckpoint.KEYS);
    // Two, since files that were being fetched may lie among those that the node had.
    List<String> nearest =
        disk.list().reversed().stream()
            .filter(
                name ->
                    name.startsWith(series)
                        && LogCheckpoint.isSegment(name.substring(prefix.length())))
            .filter(name -> LogCheckpoint.startOf(name) <= wanted.after())
            .limit(2)
            .toList();
    for (String name : nearest) {
      long at = offsetOf(disk, name, 0, start -> start == wanted.after());
      if (at >= 0) {
        return FrameSegment.soundFrames(disk, name, at, at + wanted.limit() - wanted.offset());
      }
    }
    return new byte[0];
  }

  /** The first start of a sound frame of retry keys from this ordinal on, or the greatest long. */
  static long nextKeys(Disk disk, long least) throws IOException {
    long first = Long.MAX_VALUE;
    for (String name : disk.list()) {
      if (name.startsWith(LogCheckpoint.KEYS)
          && LogCheckpoint.isSegment(name)
          && LogCheckpoint.startOf(name) < first) {
        try (DiskFile file = disk.open(name)) {
          // A row takes more than a byte, and few other numbers are as small as that.
          long most = Math.min(first, LogCheckpoint.startOf(name) + file.size());
          long at =
              most <= least ? -1 : offsetOf(disk, name, 0, start -> start >= least && start < most);
          if (at >= 0) {
            byte[] header = new byte[FrameSegment.HEADER_BYTES];
            file.read(at, header, 0, header.length);
            first = FrameSegment.startAt(header, 0);
          }
        }
      }
    }
    return first;
  }

  /** Where the first sound frame with such a start begins, at or past {@code from}; or -1. */
  static long offsetOf(Disk disk, String name, long from, LongPredicate test) throws IOException {
    try (DiskFile file = disk.open(name)) {
      for (long at = from; at < file.size(); at += SCAN_BYTES) {
        byte[] data =
            file.readOrZeros(
                at, (int) Math.min(SCAN_BYTES + FrameSegment.HEADER_BYTES, file.size() - at));
        for (int i = 0; i + FrameSegment.HEADER_BYTES < data.length; i++) {
          long start = FrameSegment.startAt(data, i);
          if (test.test(start)
              && FrameSegment.endAt(data, i) > start
              && Bytes.getInt(data, i + Integer.BYTES) > 0
              && FrameSegment.isSoundAt(file, at + i)) {
            return at + i;
          }
        }
      }
    }
    return -1;
  }
}
