package org.nearwatch.faults.check;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nearwatch.faults.check.ServicePromises.Wait;
import org.nearwatch.faults.history.RunHistory;

/** Each promise with its validators. */
@SuppressWarnings("ImmutableEnumChecker") // The validators are static methods.
public enum Promises {
  ACKNOWLEDGED_WRITES_SURVIVE(WritePromises::survive, RemovalPromises::leaveWhenAsked),
  RETRIES_ARE_STORED_ONCE(WritePromises::storedOnce),
  WRITES_LAND_IN_ORDER(WritePromises::ordered),
  RESULTS_ARE_EXACT(
      ResultPromises::exact, RemovalPromises::lookupsAreExact, RemovalPromises::editsAreWhole),
  PROGRESS_HIDES_NO_CHANGE(ResultPromises::progressIsTrue),
  RESUMES_SEND_ONLY_NEWS(ResultPromises::resumesSendOnlyNews),
  ALL_CHANGES_MISS_NOTHING(ChangePromises::missNothing),
  POSITIONS_NEVER_GO_BACK(ResultPromises::neverGoBack),
  SUBSCRIPTIONS_END_WHEN_ASKED(ResultPromises::endWhenAsked),
  ANSWERS_ARE_AS_DOCUMENTED(ServicePromises::answersAreAllowed),
  SERVICE_RETURNS(ServicePromises::recovers),
  RESULTS_ARE_FRESH(ServicePromises::fresh),
  SERVICE_IS_UNINTERRUPTED(ServicePromises::uninterrupted);

  /** Those that no fault excuses. */
  public static final List<Promises> ALWAYS =
      Arrays.stream(values())
          .filter(each -> each != RESULTS_ARE_FRESH && each != SERVICE_IS_UNINTERRUPTED)
          .toList();

  private static final int WORST_WAITS = 5;
  private static final long APART_NANOS = 10_000_000_000L;

  private interface Validator {
    void check(Truth truth, Verdict verdict);
  }

  private final List<Validator> validators;

  Promises(Validator... validators) {
    this.validators = List.of(validators);
  }

  public static List<Verdict> judge(RunHistory history, List<Promises> promises) {
    Truth truth = new Truth(history);
    return promises.stream()
        .map(
            promise -> {
              var verdict = new Verdict(promise.name().toLowerCase(Locale.ROOT).replace('_', ' '));
              promise.validators.forEach(validator -> validator.check(truth, verdict));
              return verdict;
            })
        .toList();
  }

  /** How much a history holds, and how much the faults were felt. */
  public static String summary(RunHistory history) {
    List<Wait> answers =
        history.acks.stream().map(ack -> new Wait(ack.sentNanos(), ack.atNanos())).toList();
    return """
    %d acknowledgements (%d duplicates), %d failed attempts, %d reads (%d failed), %d feed lines
    %d streams (%d broken, %d of them by silence), %d events
    ms to an acknowledgement, retries included: %s
    ms that a stream was behind an acknowledgement: %s
    ms that it was behind when its gateway said healthy: %s
    ms that it was behind when it repeated a progress: %s
    streams began to break at: %s\
    """
        .formatted(
            history.acks.size(),
            history.acks.stream().filter(RunHistory.Ack::duplicate).count(),
            history.failedWrites.size(),
            history.reads.size() + history.gone.size(),
            history.failedReads.size(),
            history.feed.stream().mapToLong(page -> page.writes().size()).sum(),
            history.streams.size(),
            history.streams.stream().filter(RunHistory.Stream::broken).count(),
            history.silences.size(),
            history.streams.stream().mapToLong(stream -> stream.events().size()).sum(),
            spread(history, answers),
            spread(history, ServicePromises.lags(history)),
            spread(history, ServicePromises.lagsWhileHealthy(history)),
            spread(history, ServicePromises.falseRests(history)),
            breaks(history));
  }

  /** For each gateway, the breaks of its streams that came over 10 s after the one before. */
  static Map<URI, List<Instant>> breaks(RunHistory history) {
    Map<URI, List<Instant>> breaks = new TreeMap<>();
    Map<URI, Long> lastNanos = new HashMap<>();
    for (RunHistory.Stream stream :
        history.streams.stream()
            .filter(RunHistory.Stream::broken)
            .sorted(Comparator.comparingLong(RunHistory.Stream::closedNanos))
            .toList()) {
      Long before = lastNanos.put(stream.gateway(), stream.closedNanos());
      if (before == null || stream.closedNanos() - before > APART_NANOS) {
        breaks
            .computeIfAbsent(stream.gateway(), _ -> new ArrayList<>())
            .add(history.timeOfDay(stream.closedNanos()));
      }
    }
    return breaks;
  }

  /** Percentiles, then the longest waits that began over 10 s apart, each with its beginning. */
  private static String spread(RunHistory history, List<Wait> waits) {
    if (waits.isEmpty()) {
      return "none";
    }
    List<Wait> sorted = waits.stream().sorted(Comparator.comparingLong(Wait::millis)).toList();
    List<Wait> worst = new ArrayList<>();
    for (Wait wait : sorted.reversed()) {
      if (worst.size() < WORST_WAITS
          && worst.stream()
              .allMatch(w -> Math.abs(w.fromNanos() - wait.fromNanos()) > APART_NANOS)) {
        worst.add(wait);
      }
    }
    return "p50 %d, p99 %d, worst %s"
        .formatted(
            sorted.get(sorted.size() / 2).millis(),
            sorted.get((int) (sorted.size() * 0.99)).millis(),
            worst.stream()
                .map(wait -> wait.millis() + " from " + history.timeOfDay(wait.fromNanos()))
                .collect(Collectors.joining(", ")));
  }
}
