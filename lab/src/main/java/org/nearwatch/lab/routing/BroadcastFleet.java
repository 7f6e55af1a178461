package org.nearwatch.lab.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;

/**
 * The plain rival: each matcher takes the whole feed, and tries every post on every group. It keeps
 * no summaries, and sending it the feed is counted as free.
 */
final class BroadcastFleet implements Fleet {
  private final List<Engine> engines;
  private final int groupsPerMatcher;
  private final RecordBatch batch = new RecordBatch();
  private final IntArrayList picks = new IntArrayList();
  private double seconds;
  private double bytes;

  BroadcastFleet(List<Engine> engines, int groupsPerMatcher) {
    this.engines = engines;
    this.groupsPerMatcher = groupsPerMatcher;
  }

  @Override
  public void play(List<Tick> ticks) {
    long start = System.nanoTime();
    for (Tick tick : ticks) {
      for (int index = 0; index < engines.size(); index++) {
        if (index % groupsPerMatcher == 0) {
          batch.clear();
          tick.forEach(batch::add);
          bytes += tick.length();
        }
        apply(engines.get(index), index + 1);
      }
    }
    seconds += (System.nanoTime() - start) / 1e9;
  }

  private void apply(Engine engine, int group) {
    picks.clear();
    for (int i = 0; i < batch.size(); i++) {
      if (batch.kind(i) == Records.POST
          || Records.group(batch.array(i), batch.offset(i)) == group) {
        picks.add(i);
      }
    }
    engine.apply(batch, picks.elements(), picks.size());
  }

  @Override
  public Costs totals() {
    double probes = engines.stream().mapToDouble(Engine::postsProbed).sum();
    double insertions = engines.stream().mapToDouble(Engine::insertions).sum();
    return new Costs(0, seconds, probes / groupsPerMatcher, probes, insertions, bytes);
  }
}
