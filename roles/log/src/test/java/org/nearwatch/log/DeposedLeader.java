package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** A leader that was cut off with writes which it could not commit. */
public final class DeposedLeader {
  private DeposedLeader() {}

  /** Its log as a forced recovery leaves it, once the store has said what it has seen. */
  public static ModelConsensus.Image logOf(
      ModelConsensus.Image committed,
      SimDisk disk,
      Settings settings,
      List<byte[]> records,
      List<History> seen) {
    List<FeedSpan> steps = rehearse(committed, disk, settings);
    WireWriter entry = Entry.begin(1, 0, Rules.proposed(settings), 0);
    entry.u8(Entry.Item.RUN.ordinal()).i64(steps.getLast().runs().last());
    entry.u8(Entry.Item.FENCES.ordinal()).varint(0);
    entry.u8(Entry.Item.LEVEL.ordinal()).varint(Write.ANY_LEVEL);
    entry.u8(Entry.Item.WRITES.ordinal()).varint(records.size());
    for (int i = 0; i < records.size(); i++) {
      entry.i64(Terms.mix(i + 1)).i64(i).i64(0).bytes(records.get(i));
    }
    LogPoint last = steps.getLast().applied();
    ModelConsensus.Image whole =
        committed.with(new LogPoint(last.term(), last.index() + 1), entry.toBytes());
    List<FeedSpan> all = rehearse(whole, disk, settings);
    assertThat(all.getLast().end()).isEqualTo(steps.getLast().end() + records.size());
    Optional<FeedSpan> cut = UncommittedTail.cut(all, seen);
    cut.ifPresent(feed -> assertThat(feed.applied()).isEqualTo(last));
    return cut.isPresent() ? committed : whole;
  }

  private static List<FeedSpan> rehearse(
      ModelConsensus.Image log, SimDisk disk, Settings settings) {
    List<FeedSpan> steps = new ArrayList<>(List.of(FeedSpan.checkpointed(disk)));
    FeedRehearsal.Entries entries =
        new FeedRehearsal.Entries() {
          @Override
          public SortedMap<LogPoint, byte[]> after(LogPoint point) {
            return log.entries().tailMap(point, /* inclusive= */ false);
          }

          @Override
          public void onApplied(FeedSpan feed) {
            steps.add(feed);
          }
        };
    try {
      var _ = FeedRehearsal.run(disk.copy(), settings, 0, entries);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return steps;
  }
}
