package org.nearwatch.bench.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.bench.check.TrueHistory.Match;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.Calm;
import org.nearwatch.bench.report.Report.ClusterSample;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;

/**
 * Finds expiries that never came. {@link Departures} puts each after the last result that held its
 * post, so no result disagrees with one that is missing.
 */
final class ExpiryCheck {
  /** How late an expiry may be in a healthy cluster. */
  private static final int PROMISED_MILLIS = 2000;

  private record Span(int fromMillis, int toMillis) {}

  private final Departures departures;

  /** Times for which the samples vouch that the cluster was healthy. */
  private final List<Span> healthy = new ArrayList<>();

  /** These leave no lost expiry excused by a stall, since they come after the whole run. */
  private final List<Calm> calms;

  /** For a position, a time before which the feed cannot have reached it. */
  private final NavigableMap<Long, Integer> notBefore = new TreeMap<>(Map.of(0L, 0));

  private final Map<Long, String> overdue = new TreeMap<>();
  private final Set<Long> seenToLeave = new HashSet<>();

  ExpiryCheck(AckLedger ledger, Departures departures, List<Report> reports) {
    this.departures = departures;
    noteHealth(reports.getFirst().cluster());
    calms = reports.stream().map(Report::calm).toList();
    int latest = 0;
    for (Stored run : ledger.runs()) {
      latest = Math.max(latest, run.dueMillis());
      notBefore.put(run.position(), latest);
    }
  }

  /** Nothing vouches for the time before the first answer, or after the last. */
  private void noteHealth(List<ClusterSample> samples) {
    boolean wasHealthy = false;
    for (ClusterSample sample :
        samples.stream().sorted(Comparator.comparingInt(ClusterSample::millis)).toList()) {
      if (sample.healthy()) {
        boolean goesOn =
            wasHealthy
                && sample.millis() - healthy.getLast().toMillis() <= ClusterSample.VOUCHED_MILLIS;
        int from = goesOn ? healthy.removeLast().fromMillis() : sample.millis();
        healthy.add(new Span(from, sample.millis()));
      }
      wasHealthy = sample.healthy();
    }
  }

  /** Takes in what one subscription was shown. */
  void add(TrueHistory truth, List<StreamView> watches) {
    for (Match match : truth.matches) {
      if (isOverdue(match.departure()) && !departures.isInFeed(match.position())) {
        overdue.put(
            match.position(),
            "%s still held the post at %d at position %d, and nothing shows that it ever expired"
                .formatted(
                    ResultCheck.name(truth), match.position(), match.departure().position() - 1));
        if (shown(truth, watches).anyMatch(shown -> lacks(truth, shown.position(), match))) {
          seenToLeave.add(match.position());
        }
      }
    }
  }

  /** An expiry that was seen to come late is no violation here, since it shows in the waits. */
  void judge(Violations violations) {
    overdue.keySet().removeAll(seenToLeave);
    overdue.values().forEach(words -> violations.add(Promise.EXPIRES, words));
  }

  private boolean isOverdue(PostEvent departure) {
    if (departure.cause() != PostEvent.Cause.EXPIRY || departure.equals(PostEvent.NEVER)) {
      return false;
    }
    if (calms.stream().anyMatch(calm -> outlasts(departure, calm))) {
      return true;
    }
    int heldMillis = notBefore.floorEntry(departure.position() - 1).getValue();
    return healthy.stream()
        .anyMatch(
            span ->
                Math.min(span.toMillis(), heldMillis)
                        - Math.max(span.fromMillis(), departure.dueMillis())
                    > PROMISED_MILLIS + departures.slackMillis());
  }

  private boolean outlasts(PostEvent expiry, Calm calm) {
    return expiry.dueMillis() + departures.slackMillis() <= calm.fromMillis()
        && expiry.position() > calm.position();
  }

  private static Stream<Shown> shown(TrueHistory truth, List<StreamView> watches) {
    return Stream.concat(
        truth.checked.reads().stream(),
        watches.stream()
            .flatMap(
                watch ->
                    IntStream.range(0, watch.view().events().size())
                        .filter(event -> !watch.isEnd(event))
                        .mapToObj(watch.view().events()::get)));
  }

  /** Tells whether the result at a position would have a match, if that had not left. */
  private static boolean lacks(TrueHistory truth, long position, Match match) {
    List<Match> result = truth.resultAt(position);
    return position >= match.departure().position()
        && (result.size() < truth.subscription.k()
            || result.getLast().squaredChord() > match.squaredChord());
  }
}
