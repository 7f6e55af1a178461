package org.nearwatch.log;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * An operator's last resort for retry keys that no log node can read. It writes blank rows in their
 * place, in just as many bytes, so the other nodes mend their files from these.
 */
public final class LostKeys {
  private LostKeys() {}

  /** Blanks those on a stopped node's disk, and gives the positions that had them. It blocks. */
  public static LongSummaryStatistics drop(Disk disk) throws IOException {
    LogCheckpoint checkpoint = LogCheckpoint.readOwn(disk);
    FeedState state = checkpoint.readState(Settings.DEFAULTS, 0);
    List<LogCheckpoint.Listed> files = checkpoint.filesOf(LogCheckpoint.KEYS);
    var positions = new LongSummaryStatistics();
    for (int i = 0; i < files.size(); i++) {
      long through = i + 1 < files.size() ? files.get(i + 1).start() : state.ordinal();
      for (Hole hole : blank(disk, files.get(i), through)) {
        LongStream.rangeClosed(hole.start() + 1, hole.end())
            .map(state::positionOf)
            .forEach(positions);
      }
    }
    return positions;
  }

  private static List<Hole> blank(Disk disk, LogCheckpoint.Listed file, long through)
      throws IOException {
    FrameSegment old = new FrameSegment(disk, file.name());
    WireWriter out = new WireWriter();
    FrameSegment.Frames copy =
        (start, end, rows) -> {
          byte[] frame = FrameSegment.frame(start, end, rows);
          out.raw(frame, 0, frame.length);
        };
    try {
      old.load(file.length(), copy);
      while (old.length() < file.length()) {
        Hole hole = nextHole(disk, old, file, through);
        fill(hole, copy);
        old.stepOver(hole);
        old.load(file.length(), copy);
      }
    } finally {
      old.close();
    }
    if (!old.holes().isEmpty()) {
      disk.writeAtomically(file.name(), out.array(), out.size());
    }
    return old.holes();
  }

  /** One that reaches the end of a file which is too short takes in what is missing. */
  private static Hole nextHole(Disk disk, FrameSegment old, LogCheckpoint.Listed file, long through)
      throws IOException {
    try (DiskFile present = disk.open(file.name())) {
      var rest = new LogCheckpoint.Listed(file.name(), Math.min(present.size(), file.length()));
      Hole hole = old.findHole(rest, through);
      return (hole != null && hole.end() < through)
          ? hole
          : new Hole(
              file.name(), old.length(), file.length(), Math.max(file.start(), old.end()), through);
    }
  }

  /** The hole's length tells how many frames it had, but not where each ended. */
  private static void fill(Hole hole, FrameSegment.Frames out) throws IOException {
    long rows = hole.end() - hole.start();
    for (int width : RetryKeys.STORED_ROW_BYTES) {
      long headers = hole.to() - hole.from() - rows * width;
      long frames = headers / FrameSegment.HEADER_BYTES;
      if (headers % FrameSegment.HEADER_BYTES == 0 && frames >= 1 && frames <= rows) {
        for (long start = hole.start(); start < hole.start() + frames; start++) {
          long end = start + 1 < hole.start() + frames ? start + 1 : hole.end();
          out.frame(start, end, new WireReader(new byte[Math.toIntExact((end - start) * width)]));
        }
        return;
      }
    }
    throw new IOException("no rows fit the damage at byte " + hole.from() + " of " + hole.name());
  }
}
