package org.nearwatch.alerts.index;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.core.record.Tick;

/**
 * Takes the feed from a place through an index, and gives the alerts in frames. The index must have
 * been told of the feed through each tick. It may be any further, so long as it has forgotten no
 * version that ended after the place. For one thread at a time.
 *
 * <p>Between frames it has only its ticks, and a reference to each hit of a post that is under way.
 */
public final class AlertFinder {
  /** A frame ends here, even within a post's alerts, unless a smaller one is asked for. */
  public static final int FRAME_BYTES = 64 << 10;

  /** The most heap that a post's candidates take while it is judged, for each search there is. */
  public static final int BYTES_A_SEARCH = 24;

  /** Or with the post that takes it past so many candidates, which take some milliseconds. */
  private static final int FRAME_CANDIDATES = 50_000;

  private final AlertIndex index;
  private final Queue<Tick> ticks = new ArrayDeque<>();
  private AlertPlace place;
  private long end;

  /** What is left of the hits of the post that the place is within. */
  private @Nullable List<AlertSearch> unwritten;

  private boolean isCrowded;

  public AlertFinder(AlertIndex index, AlertPlace after) {
    this.index = index;
    place = after;
    end = after.complete();
  }

  /** Takes the next tick that has records. The first may begin before the place. */
  public void add(Tick tick) {
    ticks.add(tick);
    end = tick.endPosition();
  }

  /** Whether it has given all the alerts of the ticks that it has. */
  public boolean isDone() {
    return place.complete() >= end;
  }

  /** Whether the last frame ended before a post that has too many candidates. */
  public boolean isCrowded() {
    return isCrowded;
  }

  /** Gives the next frame, unless it {@link #isDone}. It blocks. */
  public AlertFrame next() {
    return next(FRAME_BYTES, Integer.MAX_VALUE);
  }

  /** The same, for about so many bytes. It may lead no further, if it then {@link #isCrowded}. */
  public AlertFrame next(int frameBytes, int mostCandidates) {
    index.settle();
    isCrowded = false;
    var frame = new AlertFrame.Builder();
    var judge = new PostJudge();
    while (!ticks.isEmpty()
        && FedPost.visitIn(
            ticks.element(),
            place.complete(),
            fed ->
                write(fed, judge, frame, frameBytes, mostCandidates)
                    && frame.bytes() < frameBytes
                    && judge.tested < FRAME_CANDIDATES)) {
      long through = ticks.remove().endPosition();
      place = through > place.complete() ? AlertPlace.after(through) : place;
    }
    return frame.finish(place);
  }

  /** Says whether the place is now past the post. */
  private boolean write(
      FedPost fed, PostJudge judge, AlertFrame.Builder frame, int frameBytes, int mostCandidates) {
    List<AlertSearch> hits = unwritten;
    if (hits != null) {
      judge.take(fed);
    } else {
      hits = judge.hitsOf(fed, index, mostCandidates, /* asOfNow= */ false);
      isCrowded = hits == null;
      if (hits == null) {
        return false;
      }
    }
    for (int i = 0; i < hits.size(); i++) {
      AlertSearch hit = hits.get(i);
      if (place.precedes(fed.position(), hit.position)) {
        judge.write(fed, hit, frame);
        if (frame.bytes() >= frameBytes && i + 1 < hits.size()) {
          place = new AlertPlace(fed.position(), hit.position);
          List<AlertSearch> rest = hits.subList(i + 1, hits.size());
          unwritten = unwritten == null ? List.copyOf(rest) : rest;
          return false;
        }
      }
    }
    unwritten = null;
    place = AlertPlace.after(fed.position());
    return true;
  }
}
