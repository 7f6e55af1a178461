package org.nearwatch.alerts.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;

/**
 * Takes the feed from a place through an index, and gives the alerts in frames. The index must have
 * been told of the feed through each tick, and may be any further: a search that has ended is owed
 * nothing, one that began to alert after a post ignores it, and any version may judge it. For one
 * thread at a time.
 */
public final class AlertFinder {
  /** A frame ends here, even within a post's alerts. */
  private static final int FRAME_BYTES = 64 << 10;

  /** Or with the post that takes it past so many candidates, which take some milliseconds. */
  private static final int FRAME_CANDIDATES = 50_000;

  private record Hit(long position, AlertSearch search, Alert.Reason reason) {
    static final Comparator<Hit> IN_ORDER =
        (one, other) -> Long.compare(one.position, other.position);
  }

  private final AlertIndex index;
  private final Queue<Tick> ticks = new ArrayDeque<>();
  private final Queue<FedPost> posts = new ArrayDeque<>();
  private final JudgedPost judged = new JudgedPost();
  private final JudgedPost judgedBefore = new JudgedPost();
  private final AlertFrame.Builder frame = new AlertFrame.Builder();
  private final SearchTree.TreeWalk walk = new SearchTree.TreeWalk();
  private AlertPlace place;
  private long end;

  /** The post whose hits are being written. A search may be among them more than once. */
  private @Nullable FedPost current;

  private final List<AlertSearch> candidates = new ArrayList<>();
  private final List<Hit> hits = new ArrayList<>();
  private int next;
  private int budget;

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

  /** Gives the next frame, unless it {@link #isDone}. It blocks. */
  public AlertFrame next() {
    index.settle();
    budget = FRAME_CANDIDATES;
    while (frame.bytes() < FRAME_BYTES && (budget > 0 || current != null)) {
      if (current != null) {
        write(current);
      } else if (!posts.isEmpty()) {
        begin(posts.remove());
      } else if (!ticks.isEmpty()) {
        FedPost.forEachIn(ticks.remove(), posts::add);
      } else {
        place = AlertPlace.after(end);
        break;
      }
    }
    return frame.finish(place);
  }

  private void begin(FedPost fed) {
    if (fed.position() <= place.complete()) {
      return;
    }
    byte[] post = fed.post();
    index.collect(
        judged.termsOf(post), Records.latE7(post, 0), Records.lonE7(post, 0), walk, candidates);
    if (candidates.isEmpty()) {
      return;
    }
    walk.touched += AlertSearch.touch(candidates);
    judged.take(post);
    JudgedPost previous = fed.remove() == null ? null : judgedBefore.take(fed.remove());
    for (AlertSearch search : candidates) {
      Alert.Reason reason = search.reasonFor(judged, previous);
      if (reason != null && search.after < fed.position()) {
        hits.add(new Hit(search.position, search, reason));
      }
    }
    budget -= candidates.size();
    candidates.clear();
    hits.sort(Hit.IN_ORDER);
    current = fed;
    next = 0;
  }

  private void write(FedPost fed) {
    long last = place.post() == fed.position() ? place.search() : 0;
    for (; next < hits.size() && frame.bytes() < FRAME_BYTES; next++) {
      Hit hit = hits.get(next);
      if (hit.position > last) {
        last = hit.position;
        openEvent(fed);
        hit.search.addTo(frame, hit.reason, judged);
      }
    }
    if (next < hits.size()) {
      place = new AlertPlace(fed.position(), last);
      return;
    }
    place = AlertPlace.after(fed.position());
    current = null;
    hits.clear();
  }

  private void openEvent(FedPost fed) {
    if (frame.isAt(fed.position())) {
      return;
    } else if (fed.remove() == null) {
      frame.begin(fed.position(), fed.post(), 0, new WireReader(new byte[0]));
    } else {
      frame.begin(
          fed.position(), fed.post(), Removal.post(fed.remove(), 0), judgedBefore.attributes());
    }
  }
}
