package org.nearwatch.log;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogCheckpoint.Listed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of a feed that this node has given up. One may have the only sound copy of a frame,
 * so it stays until its replacement is durable and has been checked. Its name says to what position
 * that feed had come. Its checkpoint stays as long, since the node that it is fetching from may be
 * lost first. Every call blocks.
 *
 * <p>A feed that was outvoted may be the sound one, since two like faults look like one fault in
 * the third node. It keeps its checkpoint too, and stays whole until an operator deletes it.
 */
final class FormerSegments {
  private static final Logger LOG = LoggerFactory.getLogger(FormerSegments.class);

  private static final String PREFIX = "spare-";
  private static final Pattern SPARE = Pattern.compile(PREFIX + "\\d{16}-(ticks|keys)-\\d{16}");

  /** The checkpoint takes such a name first, so that a crash leaves the rest to be done again. */
  private static final Pattern MARK = Pattern.compile(PREFIX + "\\d{16}-");

  private static final Pattern KEPT =
      Pattern.compile(MARK.pattern() + Pattern.quote(LogCheckpoint.FILE));

  /** The checkpoint of a feed that is being replaced. */
  private static final String OLD = "old.checkpoint";

  private static final int MARK_LENGTH = PREFIX.length() + 17;

  /** The first is the node's own word against the others'. Later ones began as copies of theirs. */
  private static final int MOST_KEPT = 2;

  /** Frames of a feed that ended at a position. It may have gone on in a history that is lost. */
  record Found(long position, byte[] frames) {
    static final Found NOTHING = new Found(0, new byte[0]);

    WireWriter write(WireWriter out) {
      return out.varint(position).bytes(frames);
    }

    static Found read(WireReader in) {
      return new Found(in.varlong(), in.bytes());
    }
  }

  private FormerSegments() {}

  /**
   * Leaves the disk with no checkpoint, and makes spares of its segments.
   *
   * @param soundThrough what follows this position is of a fork
   */
  static void setAside(Disk disk, long soundThrough) throws IOException {
    List<String> names = disk.list();
    String mark = names.stream().filter(MARK.asMatchPredicate()).findAny().orElse(null);
    if (mark == null) {
      mark = PREFIX + LogCheckpoint.digits(Math.min(soundThrough, position(disk, names))) + "-";
    }
    if (names.contains(LogCheckpoint.FILE)) {
      if (soundThrough < Long.MAX_VALUE) {
        keep(disk, mark);
      }
      disk.rename(LogCheckpoint.FILE, mark);
    }
    disk.syncNames();
    for (String name : names) {
      if (LogCheckpoint.isSegment(name)
          && (!names.contains(mark + name) || size(disk, name) > size(disk, mark + name))) {
        disk.rename(name, mark + name);
      }
    }
    disk.syncNames();
    if (soundThrough == Long.MAX_VALUE
        && disk.list().contains(mark)
        && !names.contains(mark + LogCheckpoint.FILE)) {
      disk.rename(mark, mark + OLD);
    }
    disk.delete(mark);
  }

  /** The span of the longest feed that is still being replaced. */
  static FeedSpan oldSpan(Disk disk) throws IOException {
    List<String> old = oldCheckpoints(disk);
    try {
      return old.isEmpty()
          ? FeedSpan.NONE
          : LogCheckpoint.decode(disk.readAll(old.getLast()))
              .readState(Settings.DEFAULTS, 0)
              .span();
    } catch (MalformedException damaged) {
      return FeedSpan.NONE;
    }
  }

  /** Makes that feed the disk's own again. The checkpoint goes last, so that it can be repeated. */
  static void takeBack(Disk disk) throws IOException {
    String checkpoint = oldCheckpoints(disk).getLast();
    String mark = checkpoint.substring(0, MARK_LENGTH);
    for (String spare : all(disk)) {
      if (spare.startsWith(mark)) {
        disk.rename(spare, spare.substring(MARK_LENGTH));
      }
    }
    disk.syncNames();
    disk.rename(checkpoint, LogCheckpoint.FILE);
    disk.syncNames();
  }

  private static List<String> oldCheckpoints(Disk disk) throws IOException {
    return disk.list().stream()
        .filter(name -> name.matches(MARK.pattern() + Pattern.quote(OLD)))
        .toList();
  }

  private static void keep(Disk disk, String mark) throws IOException {
    byte[] checkpoint;
    try {
      checkpoint = LogCheckpoint.readOwn(disk).encode();
    } catch (Ledger.FlawedException damaged) {
      return;
    }
    List<String> kept = disk.list().stream().filter(KEPT.asMatchPredicate()).toList();
    if (kept.size() >= MOST_KEPT) {
      disk.delete(kept.getLast());
    }
    disk.writeAtomically(mark + LogCheckpoint.FILE, checkpoint, checkpoint.length);
    LOG.warn("the outvoted feed is kept as files/{}*", mark);
  }

  /** Makes each outvoted feed so much older, and gives the age of the oldest. */
  static long age(Disk disk, long millis) throws IOException {
    long oldest = 0;
    for (String mark : marksOf(disk.list().stream().filter(KEPT.asMatchPredicate()).toList())) {
      oldest = Math.max(oldest, FileAge.add(disk, mark, millis));
    }
    return oldest;
  }

  private static long position(Disk disk, List<String> names) {
    FeedState state = LogCheckpoint.ownState(disk);
    return state != null
        ? state.position()
        : names.stream()
            .filter(name -> LogCheckpoint.isSegment(name) && name.startsWith(LogCheckpoint.TICKS))
            .mapToLong(LogCheckpoint::startOf)
            .max()
            .orElse(0);
  }

  private static long size(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      return file.size();
    }
  }

  /** How the names begin of each feed that was given up, and may be deleted. */
  static List<String> marks(Disk disk) throws IOException {
    return marksOf(deletable(disk));
  }

  private static List<String> marksOf(List<String> spares) {
    return spares.stream().map(name -> name.substring(0, MARK_LENGTH)).distinct().toList();
  }

  static Found find(Disk disk, FrameSearch.Wanted wanted) throws IOException {
    for (String mark : marksOf(all(disk)).reversed()) {
      byte[] frames = FrameSearch.find(disk, mark, wanted);
      if (frames.length > 0) {
        return new Found(LogCheckpoint.startOf(mark.substring(0, MARK_LENGTH - 1)), frames);
      }
    }
    return Found.NOTHING;
  }

  /**
   * Deletes each spare that a checkpoint has trimmed, or has in whole and sound files on this disk.
   * So a node never needs room for two feeds. The last of a series stays, since nothing says where
   * it ends.
   */
  static void dropReplaced(Disk disk, LogCheckpoint checkpoint) throws IOException {
    List<String> spares = deletable(disk);
    for (int at = 1; at < spares.size(); at++) {
      String spare = spares.get(at - 1);
      String series = spare.substring(0, spare.lastIndexOf('-'));
      if (spares.get(at).startsWith(series)
          && areSound(
              disk,
              checkpoint.filesOf(series.substring(MARK_LENGTH)),
              LogCheckpoint.startOf(spare),
              LogCheckpoint.startOf(spares.get(at)))) {
        // A fetch syncs the bytes of a file, but not its name.
        disk.syncNames();
        disk.delete(spare);
      }
    }
  }

  private static boolean areSound(Disk disk, List<Listed> files, long after, long through)
      throws IOException {
    if (files.isEmpty() || files.getLast().start() < through) {
      return false;
    }
    for (int at = files.size() - 2; at >= 0; at--) {
      Listed file = files.get(at);
      if (file.start() < through
          && files.get(at + 1).start() > after
          && FrameSegment.soundThrough(disk, file.name(), 0, file.length()) < file.length()) {
        return false;
      }
    }
    return true;
  }

  static void dropAll(Disk disk) throws IOException {
    for (String checkpoint : oldCheckpoints(disk)) {
      disk.delete(checkpoint);
    }
    for (String spare : deletable(disk)) {
      disk.delete(spare);
    }
  }

  private static List<String> deletable(Disk disk) throws IOException {
    List<String> names = disk.list();
    return all(disk).stream()
        .filter(name -> !names.contains(name.substring(0, MARK_LENGTH) + LogCheckpoint.FILE))
        .toList();
  }

  private static List<String> all(Disk disk) throws IOException {
    return disk.list().stream().filter(SPARE.asMatchPredicate()).toList();
  }
}
