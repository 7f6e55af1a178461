package org.nearwatch.bench.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nearwatch.bench.report.Report.Checked;
import org.nearwatch.workload.Filter;
import org.nearwatch.workload.GeneratedSubscription;

/**
 * The true history of one subscription from the end of loading on: every post that was ever in its
 * result.
 *
 * <p>Matches are offered in any order, each with its whole life. One that is never among the
 * nearest k of those offered so far will not be among those of all, so now and then the history is
 * played through, and such matches are forgotten.
 */
final class TrueHistory {
  /** A post that matches, from one change up to but not at another. */
  record Match(double squaredChord, PostEvent arrival, PostEvent departure) {
    long position() {
      return arrival.position();
    }
  }

  private static final Comparator<Match> NEAREST =
      Comparator.comparingDouble(Match::squaredChord).thenComparingLong(Match::position);

  /** So many new matches are worth a replay, however few the last one left. */
  private static final int LEAST_BETWEEN_REPLAYS = 64;

  final Checked checked;
  final GeneratedSubscription subscription;
  final Point location;

  /** As of the last {@link #replay}: what was ever in the result, nearest first. */
  final List<Match> matches = new ArrayList<>();

  /** As of the last {@link #replay}: what changed the result, in order. */
  final List<PostEvent> changes = new ArrayList<>();

  private final long from;
  private final double within;

  /** For a position, how far out the result ever reaches from there on. */
  private final NavigableMap<Long, Double> reach = new TreeMap<>();

  private int replayAtSize = LEAST_BETWEEN_REPLAYS;

  /** Begins the history of a subscription that is shown no result before {@code loadedAt}. */
  TrueHistory(Checked checked, GeneratedSubscription subscription, long loadedAt) {
    this.checked = checked;
    this.subscription = subscription;
    location = Point.at(subscription.latE7(), subscription.lonE7());
    from = Math.max(checked.position(), loadedAt);
    int meters = subscription.filter().withinMeters();
    within = meters == Filter.ANY ? Double.POSITIVE_INFINITY : Point.squaredChord(meters);
    reach.put(from, within);
  }

  /** Returns the position after which posts count. */
  long since() {
    return subscription.filter().existing() ? 0 : checked.position();
  }

  /** Returns the squared chord beyond which no post from a position on can enter the result. */
  double bound(long position) {
    return reach.floorEntry(Math.max(from, position)).getValue();
  }

  /** Takes a post that mentions a keyword and passes the filters, once. */
  void offer(Match match) {
    if (match.position() > since()
        && match.position() <= checked.droppedAt()
        && match.departure().position() > from) {
      matches.add(match);
      if (matches.size() >= replayAtSize) {
        replay();
      }
    }
  }

  /** Works the history out from the matches that have been offered. */
  void replay() {
    var moments = new TreeMap<Long, List<Match>>(Map.of(from, new ArrayList<>()));
    for (Match match : matches) {
      moments.computeIfAbsent(Math.max(from, match.position()), _ -> new ArrayList<>()).add(match);
      if (match.departure().position() < checked.droppedAt()) {
        moments.computeIfAbsent(match.departure().position(), _ -> new ArrayList<>()).add(match);
      }
    }
    changes.clear();
    reach.clear();
    var live = new TreeSet<>(NEAREST);
    var everShown = new TreeSet<>(NEAREST);
    List<Match> before = List.of();
    for (Map.Entry<Long, List<Match>> moment : moments.entrySet()) {
      long position = moment.getKey();
      for (Match match : moment.getValue()) {
        var _ = match.departure().position() == position ? live.remove(match) : live.add(match);
      }
      List<Match> result = live.stream().limit(subscription.k()).toList();
      noteChanges(position, before, result);
      everShown.addAll(result);
      reach.put(
          position, result.size() < subscription.k() ? within : result.getLast().squaredChord());
      before = result;
    }
    double furthest = 0;
    for (Map.Entry<Long, Double> step : reach.descendingMap().entrySet()) {
      furthest = Math.max(furthest, step.getValue());
      step.setValue(furthest);
    }
    matches.clear();
    matches.addAll(everShown);
    replayAtSize = 2 * matches.size() + LEAST_BETWEEN_REPLAYS;
  }

  private void noteChanges(long position, List<Match> before, List<Match> after) {
    Set<PostEvent> noted = new HashSet<>(); // An edit is a departure and an arrival.
    for (Match match : before) {
      if (match.departure().position() == position && noted.add(match.departure())) {
        changes.add(match.departure());
      }
    }
    for (Match match : after) {
      if (match.position() == position && noted.add(match.arrival())) {
        changes.add(match.arrival());
      }
    }
  }

  /** Returns the result as of a position. */
  List<Match> resultAt(long position) {
    return matches.stream()
        .filter(match -> match.position() <= position && position < match.departure().position())
        .limit(subscription.k())
        .toList();
  }
}
