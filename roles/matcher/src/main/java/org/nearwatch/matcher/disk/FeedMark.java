package org.nearwatch.matcher.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.replica.ClusterMark;
import org.nearwatch.replica.MarkFile;

/**
 * Which history a disk belongs to, since a log that has forgotten writes gives their positions out
 * again. Each checkpoint has a point of its own. This file has, for each, the newest that the
 * matcher had seen by then, which also covers the bodies that other copies had stored. The newest
 * point vouches for all, but a leap may pass over it.
 */
public final class FeedMark {
  static final String FILE = "feed-mark";

  /** An empty file, by which an operator vouches for a folder that cannot prove its history. */
  public static final String VOUCHED = "vouched";

  /** Version 1 has only the newest point. */
  static final Format FORMAT = new Format("nearwatch-feed-mark", 2);

  /** The feed's running checksum at the end of a tick. */
  public record Point(long position, int checksum) {
    WireWriter write(WireWriter out) {
      return out.varint(position).i32(checksum);
    }

    public static WireWriter writeIfKnown(@Nullable Point point, WireWriter out) {
      return point == null ? out.bool(false) : point.write(out.bool(true));
    }

    public static @Nullable Point readIfKnown(WireReader in) {
      return in.bool() ? new Point(in.varlong(), in.i32()) : null;
    }
  }

  private final MarkFile file;
  private final NavigableMap<Long, Point> atStart = new TreeMap<>();
  private final NavigableMap<Long, Point> marked = new TreeMap<>();
  private final boolean vouched;
  private Point newest = new Point(0, 0);
  private long checkpointed;

  /** Reads the disk, and blocks. */
  FeedMark(Env env) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    Objects.requireNonNullElse(file.read(FeedMark::readPoints), List.<Point>of())
        .forEach(this::addFound);
    marked.putAll(atStart);
    vouched = env.disk().list().contains(VOUCHED);
  }

  public boolean isVouchedByOperator() {
    return vouched;
  }

  /** The files that tie a folder to the backup of a cluster, whose feed ends at {@code end}. */
  public static Map<String, byte[]> ofBackup(ClusterKey cluster, Point end) {
    return Map.ofEntries(
        ClusterMark.ofBackup(cluster, new ClusterMark.Source(end.position(), 0, 0)),
        Map.entry(FILE, MarkFile.frame(FORMAT, end.write(new WireWriter())).toBytes()));
  }

  private static List<Point> readPoints(WireReader in) {
    List<Point> points = new ArrayList<>();
    while (in.hasMore()) {
      points.add(new Point(in.varlong(), in.i32()));
    }
    return points;
  }

  /** Adds the point of a checkpoint that was found at the start. The file may lack it. */
  void addFound(@Nullable Point point) {
    if (point != null) {
      atStart.put(point.position(), point);
    }
  }

  /** Oldest first. */
  public List<Point> atStart() {
    return List.copyOf(atStart.values());
  }

  /** The furthest that a copy has come since the start. */
  public Point newest() {
    return newest;
  }

  /** A copy has come this far. */
  public void saw(long position, int checksum) {
    if (position > newest.position()) {
      newest = new Point(position, checksum);
      writeIfDue();
    }
  }

  /**
   * A checkpoint is about to be written.
   *
   * @param others those that are on the disk, whose points are kept
   */
  void cover(long position, Collection<GroupCheckpoint> others) {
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
