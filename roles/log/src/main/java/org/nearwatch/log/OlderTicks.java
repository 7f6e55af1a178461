package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.log.LogCheckpoint.Listed;

/** Finds out whether ticks lead up to those of another file, and so are of its feed. It blocks. */
final class OlderTicks {
  /** The first bytes of a file, and the date of their last tick. */
  record Lead(long length, long wallMillis) {}

  private OlderTicks() {}

  /**
   * Another node's checkpoint, with those of this disk's files that lead up to its first. That node
   * may have trimmed early, for want of room.
   */
  static LogCheckpoint keptIn(LogCheckpoint copied, List<Listed> own, Disk disk)
      throws IOException {
    List<Listed> theirs = copied.filesOf(LogCheckpoint.TICKS);
    List<Listed> files = new ArrayList<>();
    for (Listed file : theirs.isEmpty() ? List.<Listed>of() : own) {
      if (file.name().startsWith(LogCheckpoint.TICKS) && file.start() < theirs.getFirst().start()) {
        files.add(file);
      }
    }
    Lead lead = files.isEmpty() ? null : lead(disk, files.getLast().name(), theirs.getFirst());
    if (lead == null) {
      return copied;
    }
    files.add(new Listed(files.removeLast().name(), lead.length()));
    files.addAll(copied.files());
    return new LogCheckpoint(copied.version(), files, copied.state());
  }

  /** The part of a file whose ticks are sound, and go on in {@code next}; null if there is none. */
  static @Nullable Lead lead(Disk disk, String name, Listed next) throws IOException {
    if (!disk.list().containsAll(List.of(name, next.name()))) {
      return null;
    }
    FrameSegment older = new FrameSegment(disk, name);
    Walk walk = new Walk(next.start());
    try {
      older.load(Long.MAX_VALUE, walk);
      byte[] following = FrameSegment.soundFrames(disk, next.name(), 0, next.length());
      Tick last = walk.last;
      return last != null
              && last.endPosition() == next.start()
              && following.length > 0
              && last.checksumAfter() == firstOf(following).checksumBefore()
          ? new Lead(walk.length, last.wallMillis())
          : null;
    } catch (MalformedException otherFeed) {
      return null;
    } finally {
      older.close();
    }
  }

  private static Tick firstOf(byte[] frames) {
    byte[] first = FrameSegment.framesThrough(frames, end -> end == FrameSegment.endAt(frames, 0));
    int header = FrameSegment.HEADER_BYTES;
    return Tick.readStored(new WireReader(first, header, first.length - header));
  }

  private static final class Walk implements FrameSegment.Frames {
    private final long through;
    @Nullable Tick last;
    long length;

    Walk(long through) {
      this.through = through;
    }

    @Override
    public void frame(long start, long end, WireReader payload) {
      if (end <= through) {
        length += FrameSegment.HEADER_BYTES + payload.remaining();
        Tick tick = Tick.readStored(payload);
        if (last != null && last.checksumAfter() != tick.checksumBefore()) {
          throw new MalformedException("the tick after " + start + " is of another feed");
        }
        last = tick;
      }
    }
  }
}
