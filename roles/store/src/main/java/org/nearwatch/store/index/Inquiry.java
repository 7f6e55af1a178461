package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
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
  /** A probe of some runs, and for each slice through where those have its records, or 0. */
  private record Visit(List<? extends Run> runs, long[] lastPositions, Run.Probe probe) {}

  private final NearestSearch search;
  private final int count;

  // For each slice.
  private final long[] ends;
  private final long[] searchedThrough;

  private @Nullable Visit visit;

  public Inquiry(Question question, View first) {
    this(question, null, first);
  }

  /** The contents must have reached the question's position. What has come since plays no part. */
  public Inquiry(PastQuestion past, View first) {
    this(
        past.question(),
        new NearestSearch.Span(
            past.from(), past.to(), first.slices.stream().map(View.Slice::removes).toList()),
        first);
  }

  private Inquiry(Question question, NearestSearch.@Nullable Span span, View first) {
    search = new NearestSearch(question, span);
    count = question.count();
    ends = new long[first.slices.size()];
    Arrays.setAll(ends, slice -> first.slices.get(slice).end());
    searchedThrough = new long[ends.length];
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
    // The segments come first, since they leave the least reach for the tails.
    return advance(view, /* inTails= */ false) && advance(view, /* inTails= */ true);
  }

  private boolean advance(View view, boolean inTails) throws IOException {
    for (int slice = 0; slice < ends.length; slice++) {
      for (Run run : view.slices.get(slice).runs()) {
        if (run instanceof Tail != inTails
            || searchedThrough[slice] >= ends[slice]
            || run.lastPosition() <= searchedThrough[slice]) {
          continue;
        }
        if (visit == null
            || !visit.runs().contains(run)
            || !visit.runs().stream().allMatch(view::has)) {
          visit = begin(run, slice, view);
        }
        if (!visit.probe().advance()) {
          return false;
        }
        long[] last = visit.lastPositions();
        Arrays.setAll(searchedThrough, each -> Math.max(searchedThrough[each], last[each]));
      }
    }
    return true;
  }

  /**
   * All segments are walked together. A rewrite ends that walk, and the search then takes one at a
   * time, since some small segment is always about to be merged.
   */
  private Visit begin(Run run, int slice, View view) throws IOException {
    long[] last = new long[ends.length];
    if (run instanceof Tail tail) {
      last[slice] = tail.lastPosition();
      return new Visit(List.of(tail), last, tail.search(search, view.slices.get(slice)));
    }
    Walk walk = new Walk(search);
    List<IndexSegment> walked = new ArrayList<>();
    for (int each = 0; each < ends.length; each++) {
      for (Run other : view.slices.get(each).runs()) {
        if (other instanceof IndexSegment segment && (visit == null || other.equals(run))) {
          walk.add(segment, view.slices.get(each));
          walked.add(segment);
          last[each] = segment.lastPosition();
        }
      }
    }
    walk.begin();
    return new Visit(walked, last, walk);
  }

  /** The answer to a question about the past. */
  public PastAnswer past() {
    return search.past();
  }

  /** Gives each match, and when it expires unless it has been renewed. */
  public void forEachMatch(ObjLongConsumer<StoredMatch> withFirstExpiry) {
    search.forEachMatch(withFirstExpiry);
  }

  /** Nearest first. */
  public List<StoredMatch> matches() {
    return search.matches();
  }
}
