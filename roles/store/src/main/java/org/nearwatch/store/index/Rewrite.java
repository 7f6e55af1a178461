package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/**
 * Makes one segment of neighbouring runs, without the docs that are gone. It is begun and ended on
 * the loop, by {@link Contents}, and written on any thread. The runs serve meanwhile.
 */
public final class Rewrite {
  private record Head(int run, Run.Entry entry) {}

  final List<Run> runs;

  /** For each run, as they were when it began. */
  final List<byte[]> states;

  /** For each run, each doc's number in the segment, or -1. */
  private final List<int[]> numbers = new ArrayList<>();

  /** Null until it is written, and if no doc is left. */
  @Nullable Segment segment;

  Rewrite(List<Run> runs) {
    this.runs = List.copyOf(runs);
    states = runs.stream().map(run -> Arrays.copyOf(run.states, run.size())).toList();
  }

  /** The files that it reads. */
  public List<SegmentFile> sources() {
    return Contents.files(runs);
  }

  /** About what a merge will take on the disk. */
  public long expectedBytes() {
    double bytes = 0;
    for (int run = 0; run < runs.size(); run++) {
      if (runs.get(run) instanceof Segment source) {
        bytes += (double) source.file.diskBytes() * kept(states.get(run)) / source.size();
      }
    }
    return (long) bytes;
  }

  /** Writes the segment, if any doc is left. Its bytes are then durable, but not yet its name. */
  public void write(Disk disk, String name, long salt, long wallMillis, BlockCache cache)
      throws IOException {
    int size = states.stream().mapToInt(Rewrite::kept).sum();
    if (size == 0) {
      return;
    }
    long length;
    try (DiskFile file = disk.open(name)) {
      BlockWriter out = new BlockWriter(file, salt);
      SegmentWriter writer = new SegmentWriter(out, size);
      merge(disk, writer);
      writer.finish(wallMillis);
      length = out.length();
    }
    segment = Segment.open(disk, new SegmentFile(name, salt, length), cache);
  }

  static int kept(byte[] states) {
    int kept = 0;
    for (byte state : states) {
      kept += state == Run.GONE ? 0 : 1;
    }
    return kept;
  }

  private void merge(Disk disk, SegmentWriter writer) throws IOException {
    List<Run.Pass> passes = new ArrayList<>();
    Queue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::entry, Run.Entry.ORDER));
    try {
      for (Run run : runs) {
        passes.add(run.pass(disk));
        numbers.add(new int[run.size()]);
        advance(passes, passes.size() - 1, heads);
      }
      for (Head head = heads.poll(); head != null; head = heads.poll()) {
        Run.Entry entry = head.entry();
        byte state = states.get(head.run())[entry.doc()];
        numbers.get(head.run())[entry.doc()] =
            state == Run.GONE
                ? -1
                : writer.add(entry.position(), entry.record(), state == Run.LIVE);
        advance(passes, head.run(), heads);
      }
    } finally {
      for (Run.Pass pass : passes) {
        pass.close();
      }
    }
  }

  private static void advance(List<Run.Pass> passes, int run, Queue<Head> heads)
      throws IOException {
    Run.Entry next = passes.get(run).next();
    if (next != null) {
      heads.add(new Head(run, next));
    }
  }

  /** The states of the written segment's docs, given those of each run's. */
  byte[] carry(List<byte[]> from) {
    byte[] carried = new byte[Objects.requireNonNull(segment).size()];
    for (int run = 0; run < runs.size(); run++) {
      int[] to = numbers.get(run);
      for (int doc = 0; doc < to.length; doc++) {
        if (to[doc] >= 0) {
          carried[to[doc]] = from.get(run)[doc];
        }
      }
    }
    return carried;
  }

  /** Lets go of a segment that will not be used. */
  public void abandon() {
    if (segment != null) {
      segment.close();
    }
  }
}
