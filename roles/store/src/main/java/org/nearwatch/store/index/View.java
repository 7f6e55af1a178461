package org.nearwatch.store.index;

import java.util.List;

/**
 * The runs that some contents had at one moment, to be searched on any thread. It is made and
 * closed on the loop, and keeps them open meanwhile.
 *
 * <p>A search reads the docs' states while the loop changes them. That needs no lock: a doc never
 * comes back to life, and it makes no odds whether a removal after that moment is seen.
 */
public final class View implements AutoCloseable {
  final int shard;
  final List<Run> runs;
  final RecentRemoves removes;

  /** The position of the latest record. */
  final long end;

  View(int shard, List<Run> runs, RecentRemoves removes) {
    this.removes = removes;
    this.shard = shard;
    this.runs = List.copyOf(runs);
    end = runs.stream().mapToLong(Run::lastPosition).max().orElse(0);
    runs.forEach(Run::retain);
  }

  @Override
  public void close() {
    runs.forEach(Run::close);
  }
}
