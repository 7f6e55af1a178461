package org.nearwatch.store.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.storage.Match;

/**
 * A search that is made in steps, between which the contents may change. No post that was live from
 * its first step to its last is missing from its matches, which may also have some that have come
 * or gone meanwhile.
 */
public final class Inquiry {
  private record Visit(Run run, long lastPosition, Run.Probe probe) {}

  /** The contents' own list. */
  private final List<Run> runs;

  private final Search search;
  private final long end;
  private long searchedThrough;
  private @Nullable Visit visit;

  Inquiry(List<Run> runs, Search search) {
    this.runs = runs;
    this.search = search;
    end = runs.stream().mapToLong(Run::lastPosition).max().orElse(0);
  }

  /**
   * Says whether it is done. After an exception it is of no use.
   *
   * @param effort about how many bytes of posts it may judge, or do the like of
   */
  public boolean advance(long effort) throws IOException {
    search.allow(effort);
    // The oldest run is the largest, so it narrows the search most.
    for (Run run : runs) {
      if (searchedThrough >= end || run.lastPosition() <= searchedThrough) {
        continue;
      }
      // A run that has been rewritten meanwhile is begun again.
      if (visit == null || !visit.run().equals(run)) {
        visit = new Visit(run, run.lastPosition(), run.search(search));
      }
      if (!visit.probe().advance()) {
        return false;
      }
      searchedThrough = visit.lastPosition();
    }
    return true;
  }

  /** Nearest first. */
  public List<Match> matches() {
    return search.matches();
  }
}
