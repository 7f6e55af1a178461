package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/**
 * Makes one segment of neighbouring runs, without the docs that are gone, and with stubs for {@link
 * FirstSearches}. It is begun and ended on the loop, by {@link Contents}, and written on any
 * thread. The runs serve meanwhile.
 */
public final class Rewrite {
  private static final int LEFT_OUT = Integer.MIN_VALUE;

  /** Docs are renumbered so many at once, so that the misses of the processor's cache overlap. */
  private static final int BATCH = 512;

  final List<Run> runs;

  /** For each run, as they were when it began. */
  final List<States> states;

  /** For each run, the docs that become stubs. */
  private final List<BitSet> stubs;

  /** For each run, each doc's number in the segment, inverted unless it was live. */
  private final List<int[]> numbers = new ArrayList<>();

  /** Null until it is written, and if no doc is left. */
  @Nullable IndexSegment segment;

  /** The segment's, as they were when it began. */
  States carried = States.allLive(0);

  private final int formatLevel;

  /** That of its only run, and once it is written that of the segment, if that has a hole. */
  private @Nullable Scar scar;

  Rewrite(List<Run> runs, int formatLevel, @Nullable Scar scar) {
    this.runs = List.copyOf(runs);
    this.formatLevel = formatLevel;
    this.scar = scar;
    states = runs.stream().map(run -> run.states.copy()).toList();
    stubs = states.stream().map(each -> each.dueStubs(formatLevel)).toList();
  }

  /** What the written segment still lacks. */
  public Optional<Scar> scar() {
    return Optional.ofNullable(scar).filter(left -> segment != null && !left.blocks().isEmpty());
  }

  /** The files that it reads. */
  public List<SegmentFile> sources() {
    return Contents.files(runs);
  }

  /** About what a merge will take on the disk. */
  public long expectedBytes() {
    double bytes = 0;
    for (int run = 0; run < runs.size(); run++) {
      if (runs.get(run) instanceof IndexSegment source) {
        bytes += (double) source.file.diskBytes() * kept(run) / source.size();
      }
    }
    return (long) bytes;
  }

  /** Writes the segment, if any doc is left. Its bytes are then durable, but not yet its name. */
  public void write(Disk disk, String name, long salt, long wallMillis) throws IOException {
    int size = IntStream.range(0, runs.size()).map(this::kept).sum();
    if (size == 0) {
      return;
    }
    carried = States.allLive(size);
    runs.forEach(run -> numbers.add(new int[run.size()]));
    long length;
    try (DiskFile file = disk.open(name)) {
      BlockWriter out = new BlockWriter(file, salt);
      SegmentWriter writer = new SegmentWriter(out, size, formatLevel);
      if (scar == null) {
        merge(disk, writer, wallMillis);
      } else {
        copyAround(scar, disk, writer, wallMillis);
      }
      length = out.length();
    }
    SegmentFile written = new SegmentFile(name, salt, length);
    scar = scar == null ? null : Scar.of(written, scar.positions(), disk);
    segment = IndexSegment.open(disk, written);
  }

  private int kept(int run) {
    return runs.get(run).size() - states.get(run).gone();
  }

  private void merge(Disk disk, SegmentWriter writer, long wallMillis) throws IOException {
    List<Run.Pass> passes = new ArrayList<>();
    try {
      for (Run run : runs) {
        passes.add(run.pass(disk));
      }
      copyDocs(passes.stream().map(Run.Pass::docs).toList(), writer);
      writer.finish(
          wallMillis,
          key ->
              renumbered(run -> table(passes.get(run), states.get(run), key), key == Key.POSITION),
          renumbered(run -> passes.get(run).postings(), /* removedToo= */ true),
          new IndexDoubts());
    } finally {
      for (Run.Pass pass : passes) {
        pass.close();
      }
    }
  }

  private void copyDocs(List<Run.Docs> parts, SegmentWriter writer) throws IOException {
    for (Sorted.Merged all = new Sorted.Merged(parts); all.next(); ) {
      Run.Docs from = parts.get(all.run);
      boolean isGone = states.get(all.run).isGone(all.doc);
      number(
          all.run,
          all.doc,
          isGone
              ? LEFT_OUT
              : writer.add(from.position, asKept(all.run, all.doc, from.record), from.digests));
    }
  }

  /** Only a record that every node was asked for, or one that has been removed, becomes a hole. */
  private void copyAround(Scar known, Disk disk, SegmentWriter writer, long wallMillis)
      throws IOException {
    IndexSegment own = IndexSegment.open(disk, known.file());
    own.grafts = Contents.segments(runs).getFirst().grafts;
    States old = states.getFirst();
    FreshIndex index = new FreshIndex(own, old, kept(0));
    try {
      for (int doc = 0; doc < own.size(); doc++) {
        if (old.isGone(doc)) {
          number(0, doc, LEFT_OUT);
          continue;
        }
        long position = own.position(doc);
        byte[] record = null;
        try {
          record = asKept(0, doc, own.record(doc));
        } catch (DamageException e) {
          if (!SpoiltDoc.isSpoilt(e) || (old.isLive(doc) && !known.positions().has(position))) {
            throw e;
          }
        }
        int next =
            record == null
                ? writer.add(position, SpoiltDoc.at(own, doc), index.doubts)
                : writer.add(position, record, null);
        number(0, doc, next);
        index.add(doc, next, position, record);
      }
      index.salvage();
      writer.finish(wallMillis, index::table, index.postings(), index.doubts);
    } finally {
      own.close();
    }
  }

  private byte[] asKept(int run, int doc, byte[] record) {
    return stubs.get(run).get(doc) ? FirstSearches.stubOf(record) : record;
  }

  private void number(int run, int oldDoc, int doc) {
    States old = states.get(run);
    if (doc != LEFT_OUT) {
      carried.take(doc, old, oldDoc);
      if (stubs.get(run).get(oldDoc)) {
        carried.outdated.clear(doc);
      }
    }
    numbers.get(run)[oldDoc] = doc == LEFT_OUT || old.isLive(oldDoc) ? doc : ~doc;
  }

  private static Sorted table(Run.Pass pass, States states, Key key) {
    return key == Key.EXPIRY ? pass.table(key).without(states.renewed) : pass.table(key);
  }

  private Sorted renumbered(IntFunction<Sorted> ofRun, boolean removedToo) throws IOException {
    Sorted.Merged all = new Sorted.Merged(IntStream.range(0, runs.size()).mapToObj(ofRun).toList());
    int[][] byRun = numbers.toArray(int[][]::new);
    int least = removedToo ? LEFT_OUT + 1 : 0;
    return new Sorted() {
      private final long[] keys = new long[BATCH];
      private final int[] sources = new int[BATCH];
      private final int[] docs = new int[BATCH];
      private int count;
      private int passed;

      @Override
      boolean next() throws IOException {
        while (passed < count || readBatch()) {
          int number = docs[passed++];
          if (number >= least) {
            return take(keys[passed - 1], Math.max(number, ~number));
          }
        }
        return false;
      }

      private boolean readBatch() throws IOException {
        for (count = 0; count < BATCH && all.next(); count++) {
          keys[count] = all.key;
          sources[count] = all.run;
          docs[count] = all.doc;
        }
        for (int i = 0; i < count; i++) {
          docs[i] = byRun[sources[i]][docs[i]];
        }
        passed = 0;
        return count > 0;
      }
    };
  }

  /** Gives the written segment the removals and renewals that have come meanwhile. */
  void catchUp() {
    IndexSegment written = Objects.requireNonNull(segment);
    written.states = carried.copy();
    for (int run = 0; run < runs.size(); run++) {
      int[] to = numbers.get(run);
      States now = runs.get(run).states;
      now.forEachChange(
          states.get(run), doc -> written.states.take(Math.max(to[doc], ~to[doc]), now, doc));
      BitSet renewed = (BitSet) now.renewed.clone();
      renewed.andNot(states.get(run).renewed);
      renewed.stream().forEach(doc -> written.states.renewed.set(to[doc]));
    }
  }

  /** Lets go of a segment that will not be used. */
  public void abandon() {
    if (segment != null) {
      segment.close();
    }
  }
}
