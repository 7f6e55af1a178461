package org.nearwatch.store.index;

import java.io.IOException;
import java.util.List;

/**
 * The runs that the contents of one shard or of several had at one moment, to be searched on any
 * thread. It is made and closed on the loop, and keeps them open meanwhile.
 *
 * <p>A search reads the docs' states while the loop changes them. That needs no lock: a doc never
 * comes back to life, and it makes no odds whether a removal after that moment is seen.
 */
public final class View implements AutoCloseable {
  /**
   * What it has of one shard.
   *
   * @param end the position of the latest record
   */
  record Slice(int shard, List<Run> runs, RecentRemoves removes, long end) {}

  final List<Slice> slices;

  View(int shard, List<Run> runs, RecentRemoves removes) {
    long end = runs.stream().mapToLong(Run::lastPosition).max().orElse(0);
    slices = List.of(new Slice(shard, List.copyOf(runs), removes, end));
    runs.forEach(Run::retain);
  }

  /** It takes the place of those of several shards, which are closed with it. */
  public View(List<View> views) {
    slices = views.stream().flatMap(view -> view.slices.stream()).toList();
  }

  /** The shard whose search has failed. */
  public int shardOf(IOException failure) {
    for (Slice slice : slices) {
      if (failure instanceof DamageException damage
          && Contents.files(slice.runs).stream()
              .anyMatch(each -> each.name().equals(damage.file))) {
        return slice.shard;
      }
    }
    return slices.getFirst().shard;
  }

  boolean has(Run run) {
    return slices.stream().anyMatch(slice -> slice.runs.contains(run));
  }

  @Override
  public void close() {
    slices.forEach(slice -> slice.runs.forEach(Run::close));
  }
}
