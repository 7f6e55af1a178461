package org.nearwatch.faults.check;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.nearwatch.faults.history.History;

/** Each promise with its validator. */
@SuppressWarnings("ImmutableEnumChecker") // The validators are static methods.
public enum Promises {
  ACKNOWLEDGED_WRITES_SURVIVE(WritePromises::survive),
  RETRIES_ARE_STORED_ONCE(WritePromises::storedOnce),
  WRITES_LAND_IN_ORDER(WritePromises::ordered),
  RESULTS_ARE_EXACT(ResultPromises::exact),
  PROGRESS_HIDES_NO_CHANGE(ResultPromises::progressIsTrue),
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

  private final BiConsumer<Truth, Verdict> validator;

  Promises(BiConsumer<Truth, Verdict> validator) {
    this.validator = validator;
  }

  public static List<Verdict> judge(History history, List<Promises> promises) {
    Truth truth = new Truth(history);
    return promises.stream()
        .map(
            promise -> {
              var verdict = new Verdict(promise.name().toLowerCase(Locale.ROOT).replace('_', ' '));
              promise.validator.accept(truth, verdict);
              return verdict;
            })
        .toList();
  }

  /** How much a history holds, and how much the faults were felt. */
  public static String summary(History history) {
    List<Long> lags = ServicePromises.lagsMillis(history);
    return """
    %d acknowledgements (%d duplicates), %d failed attempts, %d reads, %d feed lines
    %d streams (%d broken), %d events, behind an acknowledgement by ms: %s\
    """
        .formatted(
            history.acks.size(),
            history.acks.stream().filter(History.Ack::duplicate).count(),
            history.failedWrites.size(),
            history.reads.size() + history.gone.size(),
            history.feed.stream().mapToLong(page -> page.writes().size()).sum(),
            history.streams.size(),
            history.streams.stream().filter(History.Stream::broken).count(),
            history.streams.stream().mapToLong(stream -> stream.events().size()).sum(),
            lags.isEmpty()
                ? "unknown"
                : "p50 %d, p99 %d, max %d"
                    .formatted(
                        lags.get(lags.size() / 2),
                        lags.get((int) (lags.size() * 0.99)),
                        lags.getLast()));
  }
}
