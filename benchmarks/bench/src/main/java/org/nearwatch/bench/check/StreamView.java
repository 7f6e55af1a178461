package org.nearwatch.bench.check;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Report.StreamTrace;
import org.nearwatch.bench.report.Report.View;

/** One subscription's view of one stream, with that stream's progress events summed up again. */
record StreamView(StreamTrace stream, long[] progressPositions, int[] progressMillis, View view) {
  static final int NEVER = Integer.MAX_VALUE;

  static List<StreamView> allOf(StreamTrace stream) {
    long[] positions = stream.progressSteps().clone();
    int[] millis = stream.progressWaits().clone();
    for (int i = 1; i < positions.length; i++) {
      positions[i] += positions[i - 1];
      millis[i] += millis[i - 1];
    }
    return stream.views().stream()
        .map(view -> new StreamView(stream, positions, millis, view))
        .toList();
  }

  /** Tells whether an event of the view is its {@code end}. */
  boolean isEnd(int event) {
    return view.ended() && event == view.events().size() - 1;
  }

  /** Returns the last position that a progress event vouched for this event, or else its own. */
  long vouchedThrough(int event) {
    List<Shown> events = view.events();
    int count =
        event + 1 < events.size()
            ? events.get(event + 1).progressBefore()
            : progressPositions.length;
    return count > events.get(event).progressBefore()
        ? progressPositions[count - 1]
        : events.get(event).position();
  }

  /** Returns when the watcher first knew its result at or past a position, or {@link #NEVER}. */
  int reachedMillis(long position) {
    int millis = NEVER;
    for (int i = 0; i < view.events().size() && millis == NEVER; i++) {
      if (view.events().get(i).position() >= position || isEnd(i)) {
        millis = view.events().get(i).millis();
      }
    }
    int first = firstProgressFrom(position);
    return first < progressMillis.length ? Math.min(millis, progressMillis[first]) : millis;
  }

  /** Returns the index of the first progress at or past a position, or else their count. */
  int firstProgressFrom(long position) {
    int found = Arrays.binarySearch(progressPositions, position);
    int first = found >= 0 ? found : -found - 1;
    while (first > 0 && progressPositions[first - 1] >= position) {
      first--;
    }
    return first;
  }

  /** Tells whether a position lies between an event and the last progress that vouched for it. */
  boolean vouchesFor(long position) {
    return IntStream.range(0, view.events().size())
        .anyMatch(
            i -> view.events().get(i).position() <= position && position <= vouchedThrough(i));
  }

  /** Tells whether one break lasted for the whole of an interval. */
  boolean wasBrokenThrough(int fromMillis, int toMillis) {
    return stream.breaks().stream()
        .anyMatch(b -> b.fromMillis() <= fromMillis && toMillis <= b.toMillis());
  }

  /** Tells whether the stream was without a working connection at any time in an interval. */
  boolean brokeBetween(int fromMillis, int toMillis) {
    return stream.breaks().stream()
        .anyMatch(b -> b.fromMillis() <= toMillis && fromMillis <= b.toMillis());
  }
}
