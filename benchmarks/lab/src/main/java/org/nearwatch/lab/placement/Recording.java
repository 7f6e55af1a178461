package org.nearwatch.lab.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.nearwatch.lab.placement.Placement.Activity;
import org.nearwatch.lab.placement.SimMatcher.Second;

/**
 * Every second of one run, and the figures that follow from them. Windows are named by their end.
 */
final class Recording {
  /** As in the load generator, so that balance can be compared. */
  static final int WINDOW_SECONDS = 10;

  /**
   * The second that ends at {@code second}.
   *
   * @param dealt the subscriptions that have gone into lanes so far
   * @param routerSeconds how long each router has worked so far
   */
  record Moment(
      int second,
      List<Second> matchers,
      long posts,
      long dealt,
      long boxes,
      double routerSeconds,
      long boxMillis,
      int groups,
      Activity activity) {}

  /** A way of foreseeing a matcher's load in the window after a second. */
  interface Forecast {
    double of(Recording recording, int second, int matcher);
  }

  static final Forecast MODEL = (all, second, matcher) -> all.of(second, matcher).expected();
  static final Forecast LAST_SECOND = (all, second, matcher) -> all.of(second, matcher).cpu();
  static final Forecast LAST_WINDOW =
      (all, second, matcher) -> all.mean(second, matcher, Second::cpu);

  final Strategy strategy;

  private final int clusterSize;
  private final List<Moment> moments = new ArrayList<>();

  Recording(Strategy strategy, int clusterSize) {
    this.strategy = strategy;
    this.clusterSize = clusterSize;
  }

  void add(Moment moment) {
    moments.add(moment);
  }

  Moment at(int second) {
    return moments.get(Math.max(0, second - moments.getFirst().second()));
  }

  int end() {
    return moments.getLast().second();
  }

  int matchersRun() {
    return moments.getFirst().matchers().size();
  }

  private Second of(int second, int matcher) {
    return at(second).matchers().get(matcher);
  }

  private double mean(int end, int matcher, ToDoubleFunction<Second> figure) {
    double sum = 0;
    for (int second = end - WINDOW_SECONDS + 1; second <= end; second++) {
      sum += figure.applyAsDouble(of(second, matcher));
    }
    return sum / WINDOW_SECONDS;
  }

  private DoubleStream window(int end, ToDoubleFunction<Second> figure) {
    return IntStream.range(0, matchersRun()).mapToDouble(matcher -> mean(end, matcher, figure));
  }

  double busiest(int end, ToDoubleFunction<Second> figure) {
    return window(end, figure).max().orElseThrow();
  }

  double mean(int end, ToDoubleFunction<Second> figure) {
    return window(end, figure).average().orElseThrow();
  }

  double balance(int end, ToDoubleFunction<Second> figure) {
    return busiest(end, figure) / mean(end, figure);
  }

  /** Matchers reached by a post, over the number of copies, in one second. */
  double fanOut(int second) {
    double mean = at(second).matchers().stream().mapToLong(Second::posts).average().orElseThrow();
    return mean * clusterSize / SimCluster.COPIES / Math.max(1, at(second).posts());
  }

  /** The errors of a forecast, as shares of what was then measured: below 0 if it was too low. */
  double[] errors(Forecast forecast, IntPredicate windows) {
    return IntStream.rangeClosed(WINDOW_SECONDS, end())
        .filter(windows)
        .boxed()
        .flatMapToDouble(
            end ->
                IntStream.range(0, matchersRun())
                    .mapToDouble(
                        matcher ->
                            forecast.of(this, end - WINDOW_SECONDS, matcher)
                                    / mean(end, matcher, Second::cpu)
                                - 1))
        .sorted()
        .toArray();
  }
}
