package org.nearwatch.matcher.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which history a disk belongs to: the feed's checksum at a position that no checkpoint is past. A
 * checkpoint names only its position, and a log that has forgotten writes gives that out again.
 */
public final class FeedMark {
  static final String FILE = "feed-mark";
  static final Format FORMAT = new Format("nearwatch-feed-mark", 1);

  /** The feed's running checksum at the end of a tick. */
  public record Point(long position, int checksum) {
    WireWriter fields() {
      return new WireWriter().varint(position).i32(checksum);
    }
  }

  private final MarkFile file;
  private final @Nullable Point atStart;
  private Point newest = new Point(0, 0);
  private long marked;
  private long checkpointed;

  /** Reads the disk, and blocks. */
  FeedMark(Env env) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    atStart = file.read(in -> new Point(in.varlong(), in.i32()));
    marked = atStart == null ? 0 : atStart.position();
  }

  /** Null if the disk had no sound mark. */
  public @Nullable Point atStart() {
    return atStart;
  }

  /** A copy has come this far. */
  public void saw(long position, int checksum) {
    if (position > newest.position()) {
      newest = new Point(position, checksum);
      writeIfDue();
    }
  }

  /** A checkpoint is about to be written. A fetched one is covered once its copy has moved. */
  void cover(long position) {
    checkpointed = Math.max(checkpointed, position);
    writeIfDue();
  }

  private void writeIfDue() {
    if (marked < checkpointed && checkpointed <= newest.position()) {
      marked = newest.position();
      file.write(newest.fields());
    }
  }
}
