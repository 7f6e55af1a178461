package org.nearwatch.store.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/**
 * A search that is made in steps, on any thread, while the contents change. No post that was live
 * from its first view to its last step is missing from its matches, which may also have some that
 * have come or gone meanwhile.
 */
public final class Inquiry {
  private record Visit(List<? extends Run> runs, long lastPosition, Run.Probe probe) {}

  private final NearestSearch search;
  private final long end;
  private final int count;
  private long searchedThrough;
  private @Nullable Visit visit;

  public Inquiry(Question question, View first) {
    this(question, null, first);
  }

  /** The contents must have reached the question's position. What has come since plays no part. */
  public Inquiry(PastQuestion past, View first) {
    this(past.question(), new NearestSearch.Span(past.from(), past.to(), first.removes), first);
  }

  private Inquiry(Question question, NearestSearch.@Nullable Span span, View first) {
    search = new NearestSearch(question, first.shard, span);
    end = first.end;
    count = question.count();
  }

  /** How many matches are asked for. */
  public int count() {
    return count;
  }

  /**
   * Says whether it is done. After an exception it is of no use.
   *
   * @param view the first, or a later one of the same contents
   * @param effort about how many bytes of posts it may judge, or do the like of
   */
  public boolean advance(View view, long effort) throws IOException {
    search.allow(effort);
    for (Run run : view.runs) {
      if (searchedThrough >= end || run.lastPosition() <= searchedThrough) {
        continue;
      }
      if (visit == null || !visit.runs().contains(run) || !view.runs.containsAll(visit.runs())) {
        visit = begin(run, view);
      }
      if (!visit.probe().advance()) {
        return false;
      }
      searchedThrough = visit.lastPosition();
    }
    return true;
  }

  /**
   * All segments are walked together. A rewrite ends that walk, and the search then takes one at a
   * time, since some small segment is always about to be merged.
   */
  private Visit begin(Run run, View view) throws IOException {
    if (run instanceof Tail tail) {
      return new Visit(List.of(tail), tail.lastPosition(), tail.search(search));
    }
    List<IndexSegment> segments = Contents.segments(visit == null ? view.runs : List.of(run));
    return new Visit(segments, segments.getLast().lastPosition(), new Walk(search, segments));
  }

  /** The answer to a question about the past. */
  public PastAnswer past() {
    return search.past();
  }

  /** Nearest first. */
  public List<StoredMatch> matches() {
    return search.matches();
  }
}
