package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import org.nearwatch.core.geo.Box;

/**
 * The rules by which one route's boxes change.
 *
 * <p>A narrowing stamped {@code q} covers the subscribes through {@code q}, and no others. Each
 * later subscribe is covered in one of two ways. Either its keyword is <em>followed</em>, outside
 * the boxes, or its term is <em>widened</em> to everywhere, and narrowings older than the subscribe
 * are ignored for that term. Ignoring one loses nothing, because a matcher narrows every term of
 * every new subscription.
 *
 * <p>While a keyword is followed, the box need not cover it. So a narrowing that would enlarge the
 * box is <em>held</em> back, and takes effect when the keyword is let go.
 */
final class RouteSummary {
  final int id;
  final int group;

  /** The route has been offered the feed through here. */
  long position;

  /** The stamp of the latest narrowing. */
  private long latestStamp;

  /** Every narrowing for the subscribes through here has arrived. */
  long settledThrough;

  /** This route's followed keywords, oldest first. Some may have been let go already. */
  final ArrayDeque<Newcomers.Keyword> followed = new ArrayDeque<>();

  private final TermBoxes boxes;
  private final Int2LongOpenHashMap widenedAt = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap held = new Int2LongOpenHashMap();

  RouteSummary(TermBoxes boxes, Shelf shelf, int group, long position) {
    this.boxes = boxes;
    this.id = boxes.newRoute(shelf);
    this.group = group;
    this.position = position;
    latestStamp = position;
    settledThrough = position;
  }

  /** Takes note of a stamp, unless it is ahead of the route or behind an earlier one. */
  boolean accept(long stamp) {
    if (stamp < latestStamp || stamp > position) {
      return false;
    }
    latestStamp = stamp;
    return true;
  }

  void widen(int term, long subscribePosition) {
    if (widenedAt.put(term, subscribePosition) == 0) {
      held.remove(term);
      boxes.put(id, term, Box.EVERYWHERE);
    }
  }

  void narrow(long stamp, int term, long box, boolean isFollowed) {
    if (widenedAt.get(term) > stamp) {
      return;
    }
    widenedAt.remove(term);
    if (isFollowed && Box.cells(box) > Box.cells(boxes.get(id, term))) {
      held.put(term, box);
    } else {
      held.remove(term);
      boxes.put(id, term, box);
    }
  }

  /** Makes the term's box cover all subscribes through {@link #settledThrough}. */
  void applyHeld(int term) {
    if (held.containsKey(term)) {
      boxes.put(id, term, held.remove(term));
    }
  }

  /** The number of terms for which something is remembered beside the box. */
  int notes() {
    return widenedAt.size() + held.size();
  }
}
