package org.nearwatch.bench.alerts;

import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.AlertOptions;

/**
 * Which searches change, are checked and are watched. Unsubscribes take the lowest numbers, edits
 * the highest of those that were loaded, and newcomers follow them.
 */
final class SearchCast {
  /** About so many are checked among all, and as many again among those that change. */
  private static final int CHECKED = 3000;

  /** Of those with a {@code k}, as large a share is watched as in the other shapes. */
  private static final int WATCHED_ONE_IN = 40;

  private final AlertOptions options;
  private final int seconds;
  private final long stride;
  private final long changedStride;
  private final long firstKept;
  private final long firstEdited;

  SearchCast(AlertOptions options, int seconds) {
    this.options = options;
    this.seconds = seconds;
    firstKept = newcomersBefore(seconds);
    firstEdited = options.searches - editsBefore(seconds);
    if (firstKept > firstEdited) {
      throw new IllegalArgumentException("--changes would change more --searches than there are");
    }
    stride = 1 + ((long) options.searches + options.herd) / CHECKED;
    changedStride = 1 + (long) options.changes * seconds / CHECKED;
  }

  /** As many have been unsubscribed. */
  long newcomersBefore(double time) {
    return (long) (time * options.changes * (1 - options.inPlaceShare) / 2);
  }

  long editsBefore(double time) {
    return (long) (Math.min(time, seconds) * options.changes * options.inPlaceShare);
  }

  long editedBy(long edit) {
    return options.searches - 1 - edit;
  }

  boolean changes(long number) {
    return number < firstKept || (number >= firstEdited && number < AlertLoad.FIRST_OF_HERD);
  }

  boolean isChecked(long number) {
    return number % (changes(number) ? changedStride : stride) == 0;
  }

  /** It is watched if it has a {@code k}. */
  boolean mayBeWatched(long number) {
    return number % WATCHED_ONE_IN == 0 && !changes(number);
  }
}
