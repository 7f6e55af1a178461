package org.nearwatch.lab.routing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.routing.Narrowing;
import org.nearwatch.routing.SummaryTable;
import org.nearwatch.workload.WorkloadOptions;

/**
 * Groups whose radii have shrunk by real matching, kept as snapshots so that every rival starts
 * from the same state. Ageing takes long ticks on all cores, and is not timed.
 */
final class AgedGroups {
  private static final int LOAD_TICK = 100_000;
  private static final int LONGEST_TICK = 20_000;

  private final List<byte[]> snapshots;

  AgedGroups(AreaFeed feed, int groups, WorkloadOptions options, long posts) {
    List<Engine> engines = Stream.generate(Engine::new).limit(groups).toList();
    SummaryTable table = new SummaryTable(Narrowing.MATCHER_ALONE);
    IntStream.rangeClosed(1, groups).forEach(group -> table.open(group, 0));
    for (long left = options.subscriptions; left > 0; left -= LOAD_TICK) {
      apply(feed.tick(0, (int) Math.min(left, LOAD_TICK), 0), table, engines, left <= LOAD_TICK);
    }
    for (long done = 0; done < posts; ) {
      int count = Math.clamp(done, 1000, LONGEST_TICK);
      int churn = (int) ((long) count * options.churn / options.postRate);
      apply(feed.tick(count, churn, churn), table, engines, true);
      done += count;
    }
    snapshots = engines.parallelStream().map(AgedGroups::snapshot).toList();
  }

  private static void apply(Tick tick, SummaryTable table, List<Engine> engines, boolean narrow) {
    RecordBatch batch = new RecordBatch();
    // Vectors are worked out here, since the engines then share the batch between threads.
    tick.forEach(
        (position, data, at, length) -> batch.vector(batch.add(position, data, at, length)));
    List<Picks> picks = Stream.generate(Picks::new).limit(engines.size()).toList();
    table.route(batch, (route, record, words) -> picks.get(route).add(record, words));
    List<LongArrayList> narrowings =
        IntStream.range(0, engines.size())
            .parallel()
            .mapToObj(route -> apply(engines.get(route), batch, picks.get(route), narrow))
            .toList();
    for (int route = 0; route < engines.size(); route++) {
      LongArrayList pairs = narrowings.get(route);
      for (int i = 0; i < pairs.size(); i += 2) {
        table.narrow(route, tick.endPosition(), (int) pairs.getLong(i), pairs.getLong(i + 1));
      }
    }
  }

  private static LongArrayList apply(
      Engine engine, RecordBatch batch, Picks picks, boolean narrow) {
    engine.apply(batch, picks);
    LongArrayList pairs = new LongArrayList();
    if (narrow) {
      engine.drainNarrowings(
          (term, box) -> {
            pairs.add(term);
            pairs.add(box);
          });
    }
    return pairs;
  }

  private static byte[] snapshot(Engine engine) {
    WireWriter out = new WireWriter();
    engine.write(out);
    return out.toBytes();
  }

  /** Fresh copies, in the order of the groups. */
  List<Engine> engines() {
    return snapshots.parallelStream().map(each -> Engine.read(new WireReader(each))).toList();
  }
}
