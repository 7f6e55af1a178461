package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * An operator's last resort for retry keys that no log node can read. It writes blank rows in their
 * place, in just as many bytes, so the other nodes mend their files from these.
 */
public final class LostKeys {
  private final Disk disk;
  private final FeedState state;
  private final List<LogCheckpoint.Listed> files;
  private final List<Hole> holes = new ArrayList<>();

  /** It blocks. */
  private LostKeys(Disk disk) throws IOException {
    this.disk = disk;
    LogCheckpoint checkpoint = LogCheckpoint.readOwn(disk);
    state = checkpoint.readState(Settings.DEFAULTS, 0);
    files = checkpoint.filesOf(LogCheckpoint.KEYS);
    for (int i = 0; i < files.size(); i++) {
      findHoles(files.get(i), i + 1 < files.size() ? files.get(i + 1).start() : state.ordinal());
    }
  }

  /**
   * Mends the keys on a stopped node's disk from its peers, and blanks the rest.
   *
   * @param done gets the positions whose keys are gone
   */
  public static void drop(
      Env env,
      List<NodeSpec> peers,
      Consumer<LongSummaryStatistics> done,
      Consumer<IOException> failed) {
    Consumer<LostKeys> borrow =
        lost ->
            new KeyLoans(
                    env,
                    peers,
                    lost.state,
                    lost.holes,
                    borrowed -> env.loop().offload(() -> lost.rewrite(borrowed), done, failed),
                    failed)
                .nextHole();
    env.loop().offload(() -> new LostKeys(env.disk()), borrow, failed);
  }

  private void findHoles(LogCheckpoint.Listed file, long through) throws IOException {
    FrameSegment old = new FrameSegment(disk, file.name());
    try {
      old.load(file.length(), (_, _, _) -> {});
      while (old.length() < file.length()) {
        old.stepOver(nextHole(disk, old, file, through));
        old.load(file.length(), (_, _, _) -> {});
      }
    } finally {
      old.close();
    }
    holes.addAll(old.holes());
  }

  /** It blocks. */
  private LongSummaryStatistics rewrite(NavigableMap<Long, byte[]> borrowed) throws IOException {
    var positions = new LongSummaryStatistics();
    for (LogCheckpoint.Listed file : files) {
      List<Hole> own = holes.stream().filter(hole -> hole.name().equals(file.name())).toList();
      WireWriter out = new WireWriter();
      for (Hole hole : own) {
        copy(file.name(), hole.from(), out);
        fill(
            hole,
            borrowed.subMap(hole.start(), hole.end()),
            out,
            ordinal -> positions.accept(state.positionOf(ordinal)));
      }
      if (!own.isEmpty()) {
        copy(file.name(), file.length(), out);
        disk.writeAtomically(file.name(), out.array(), out.size());
      }
    }
    return positions;
  }

  private void copy(String name, long through, WireWriter out) throws IOException {
    while (out.size() < through) {
      byte[] frames = FrameSegment.soundFrames(disk, name, out.size(), through);
      if (frames.length == 0) {
        throw new FrameSegment.DamagedException(name, out.size());
      }
      out.raw(frames, 0, frames.length);
    }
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

  /**
   * Fills a hole with the borrowed runs of frames, and with blank rows in the gaps between them.
   */
  private static void fill(
      Hole hole, SortedMap<Long, byte[]> borrowed, WireWriter out, LongConsumer blanked)
      throws IOException {
    SortedMap<Long, Long> gaps = new TreeMap<>();
    long at = hole.start();
    for (var run : borrowed.entrySet()) {
      gaps.put(at, run.getKey());
      at = FrameSegment.endOf(run.getValue());
    }
    gaps.put(at, hole.end());
    gaps.entrySet().removeIf(gap -> gap.getKey().equals(gap.getValue()));
    gaps.forEach((start, end) -> LongStream.rangeClosed(start + 1, end).forEach(blanked));
    long lent = borrowed.values().stream().mapToLong(run -> run.length).sum();
    SortedMap<Long, byte[]> all = blanks(hole, gaps, hole.to() - hole.from() - lent);
    all.putAll(borrowed);
    all.values().forEach(run -> out.raw(run, 0, run.length));
  }

  /** The bytes of the gaps tell how many frames they had, but not where each ended. */
  private static SortedMap<Long, byte[]> blanks(Hole hole, SortedMap<Long, Long> gaps, long bytes)
      throws IOException {
    long rows = gaps.entrySet().stream().mapToLong(gap -> gap.getValue() - gap.getKey()).sum();
    for (int width : RetryKeys.STORED_ROW_BYTES) {
      long headers = bytes - rows * width;
      long frames = headers / FrameSegment.HEADER_BYTES;
      if (headers % FrameSegment.HEADER_BYTES == 0 && frames >= gaps.size() && frames <= rows) {
        SortedMap<Long, byte[]> blanks = new TreeMap<>();
        long spare = frames - gaps.size();
        for (var gap : gaps.entrySet()) {
          for (long start = gap.getKey(), end; start < gap.getValue(); start = end) {
            end = spare > 0 ? start + 1 : gap.getValue();
            spare -= end < gap.getValue() ? 1 : 0;
            byte[] blank = new byte[Math.toIntExact((end - start) * width)];
            blanks.put(start, FrameSegment.frame(start, end, new WireReader(blank)));
          }
        }
        return blanks;
      }
    }
    throw new IOException("no rows fit the damage at byte " + hole.from() + " of " + hole.name());
  }
}
