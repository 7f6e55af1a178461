package org.nearwatch.matcher.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which history a disk belongs to: for each checkpoint, the feed's checksum at its position or soon
 * after. A checkpoint names only its position, and a log that has forgotten writes gives that out
 * again. The newest point vouches for all, but a leap may pass over it.
 */
public final class FeedMark {
  static final String FILE = "feed-mark";

  /** Version 1 has only the newest point. */
  static final Format FORMAT = new Format("nearwatch-feed-mark", 2);

  /** The feed's running checksum at the end of a tick. */
  public record Point(long position, int checksum) {
    WireWriter write(WireWriter out) {
      return out.varint(position).i32(checksum);
    }
  }

  private final MarkFile file;
  private final List<Point> atStart;
  private final NavigableMap<Long, Point> marked = new TreeMap<>();
  private Point newest = new Point(0, 0);
  private long checkpointed;

  /** Reads the disk, and blocks. */
  FeedMark(Env env) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    atStart = Objects.requireNonNullElse(file.read(FeedMark::readPoints), List.of());
    atStart.forEach(point -> marked.put(point.position(), point));
  }

  private static List<Point> readPoints(WireReader in) {
    List<Point> points = new ArrayList<>();
    while (in.hasMore()) {
      points.add(new Point(in.varlong(), in.i32()));
    }
    return points;
  }

  /** Oldest first; empty if the disk had no sound mark. */
  public List<Point> atStart() {
    return atStart;
  }

  /** A copy has come this far. */
  public void saw(long position, int checksum) {
    if (position > newest.position()) {
      newest = new Point(position, checksum);
      writeIfDue();
    }
  }

  /**
   * A checkpoint is about to be written. A fetched one is covered once its copy has moved.
   *
   * @param others those that are on the disk, whose points are kept
   */
  void cover(long position, Collection<Checkpoint> others) {
    Set<Long> needed = new HashSet<>();
    others.forEach(other -> needed.add(marked.ceilingKey(other.position())));
    marked.headMap(marked.isEmpty() ? 0 : marked.lastKey()).keySet().retainAll(needed);
    checkpointed = Math.max(checkpointed, position);
    writeIfDue();
  }

  /** Runs a task once what is covered is durable, or the disk has refused it. */
  void afterWriting(Runnable task) {
    file.afterWriting(task);
  }

  private void writeIfDue() {
    if (checkpointed > 0
        && marked.ceilingKey(checkpointed) == null
        && checkpointed <= newest.position()) {
      marked.put(newest.position(), newest);
      WireWriter points = new WireWriter();
      marked.values().forEach(point -> point.write(points));
      file.write(points);
    }
  }
}
