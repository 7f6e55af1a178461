package org.nearwatch.store.index;

import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a shard's segments are to be rewritten next. A merge costs every doc in it, a
 * segment costs every search, and a doc that is gone costs disk. See journal/store-floor.md.
 *
 * @param level the format level at which segments are written
 * @param scars their segments are only ever rewritten alone
 */
record MergePolicy(List<IndexSegment> segments, int level, List<Scar> scars) {
  /**
   * A merge makes each doc's segment this many times larger, so a doc is rewritten only a few
   * times.
   */
  private static final int GROWTH = 4;

  /** Enough for one that comes near the largest size, since a search pays for each segment. */
  private static final double LAST_GROWTH = 1.7;

  /**
   * Once no more than this share of all segments is left, the emptiest is rewritten. Held against
   * each segment, it would write three docs for each that it drops.
   */
  private static final double WORTH_KEEPING = 0.75;

  /** A merge may take the largest size over this as heap. */
  private static final double BYTES_A_HEAP_BYTE = 2.5;

  /** {@code isOld} says whether a segment that bears a time of day may keep nothing erasable. */
  @Nullable Rewrite due(long largestBytes, LongPredicate isOld) {
    List<IndexSegment> free = segments.stream().filter(this::mayBeRewritten).toList();
    for (IndexSegment segment : free) {
      if (isDue(segment, isOld)) {
        return alone(segment);
      }
    }
    Rewrite merge = merge(largestBytes);
    if (merge != null || free.isEmpty()) {
      return merge;
    }
    double left = 0;
    double whole = 0;
    IndexSegment emptiest = free.getFirst();
    for (IndexSegment segment : free) {
      left += shareLeft(segment) * segment.file.length();
      whole += (double) segment.file.length();
      emptiest = shareLeft(segment) < shareLeft(emptiest) ? segment : emptiest;
    }
    return left <= WORTH_KEEPING * whole ? alone(emptiest) : null;
  }

  private boolean isDue(IndexSegment segment, LongPredicate isOld) {
    Scar scar = scarOf(segment);
    return shareLeft(segment) == 0
        || (isOld.test(segment.writtenAtMillis) && segment.states.keepsErasable(level))
        || (level >= PostDigests.LEVEL && !segment.hasDigests())
        || (scar != null && (scar.reachesIndex() || segment.canSettleADoubt()));
  }

  private @Nullable Rewrite merge(long largestBytes) {
    double[] weights = segments.stream().mapToDouble(this::weight).toArray();
    for (int from = 0; from < weights.length; from++) {
      int end = from;
      double sum = 0;
      double heaviest = 0;
      long recordBytes = 0;
      for (int i = from; i < weights.length && sum + weights[i] <= largestBytes; i++) {
        // A weight is only a guess, and a row has four bytes for where its record begins.
        recordBytes += segments.get(i).rows;
        if (recordBytes > Integer.MAX_VALUE) {
          break;
        }
        sum += weights[i];
        heaviest = Math.max(heaviest, weights[i]);
        end = sum >= (2 * sum > largestBytes ? LAST_GROWTH : GROWTH) * heaviest ? i + 1 : end;
      }
      if (end > from) {
        return new Rewrite(List.copyOf(segments.subList(from, end)), level, null);
      }
    }
    return null;
  }

  private double weight(IndexSegment segment) {
    return scarOf(segment) == null
        ? shareLeft(segment)
            * Math.max((double) segment.file.length(), BYTES_A_HEAP_BYTE * segment.heapToRewrite())
        : Double.POSITIVE_INFINITY;
  }

  private Rewrite alone(IndexSegment segment) {
    return new Rewrite(List.of(segment), level, scarOf(segment));
  }

  private boolean mayBeRewritten(IndexSegment segment) {
    Scar scar = scarOf(segment);
    return scar == null || scar.allowsRewrite(level);
  }

  private @Nullable Scar scarOf(IndexSegment segment) {
    return scars.stream().filter(each -> each.file().equals(segment.file)).findAny().orElse(null);
  }

  private static double shareLeft(IndexSegment segment) {
    return 1 - (double) segment.states.gone() / segment.size();
  }
}
