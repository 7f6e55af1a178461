package org.nearwatch.placement.cost;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Fits the prices to measured processor time, forgetting old measurements slowly.
 *
 * <p>There are two regressions: one for each group's time in the engine, and one for the rest of
 * each matcher's time. Groups differ far more than well-balanced matchers do, so the first is what
 * tells a probe's price from an insertion's.
 */
public final class CostFit {

  /** The first fit forgot over 120 s, and forecast badly; see journal/placement-cost-model.md. */
  private static final double MEMORY_SECONDS = 30;

  private final Regression matching = new Regression(CostCause::engineSeconds);
  private final Regression overhead = new Regression(CostCause::otherSeconds);

  /** Takes what a group did in some interval, and the engine's time for it. */
  public void addGroup(Work done, double engineSeconds) {
    matching.add(done, engineSeconds);
  }

  /** Takes what a matcher did in some interval, and its time outside the engine. */
  public void addMatcher(Work done, double otherSeconds) {
    overhead.add(done, otherSeconds);
  }

  /** The prices that fit best, after ageing what has been seen by {@code elapsedSeconds}. */
  public CostModel refit(double elapsedSeconds) {
    double kept = StrictMath.exp(-elapsedSeconds / MEMORY_SECONDS);
    matching.solve(kept);
    overhead.solve(kept);
    return CostModel.of(cause -> matching.price(cause) + overhead.price(cause));
  }

  /**
   * Weighted least squares for the factors by which the usual prices are off.
   *
   * <p>A sample weighs the inverse of its usual cost, as befits a sum of many small events. The
   * counts rise and fall together, so the data often fix only the overall scale: each factor is
   * therefore drawn towards that scale, and held within a range of it. Coordinate descent from the
   * last answer handles the bounds, and needs no inverse of a nearly singular matrix.
   */
  private static final class Regression {
    /** Weak, so that it decides only what the data leave open. */
    private static final double PULL = 0.02;

    /** Machines differ by less, so a larger error is a pause and not a price. */
    private static final double RANGE = 8;

    /** Each fit starts from the last answer, so a fixed number is enough and bounds its time. */
    private static final int SWEEPS = 50;

    private final ToDoubleFunction<CostCause> usualPrice;
    private final List<CostCause> causes;
    private final double[][] products;
    private final double[] moments;
    private final double[] factors;
    private final double[] usual;
    private double usualSum;
    private double measuredSum;

    Regression(ToDoubleFunction<CostCause> usualPrice) {
      this.usualPrice = usualPrice;
      causes = CostCause.ALL.stream().filter(cause -> usualPrice.applyAsDouble(cause) > 0).toList();
      products = new double[causes.size()][causes.size()];
      moments = new double[causes.size()];
      usual = new double[causes.size()];
      factors = new double[causes.size()];
      Arrays.fill(factors, 1);
    }

    double price(CostCause cause) {
      int i = causes.indexOf(cause);
      return i < 0 ? 0 : factors[i] * usualPrice.applyAsDouble(cause);
    }

    void add(Work done, double seconds) {
      double total = 0;
      for (int i = 0; i < usual.length; i++) {
        usual[i] = done.get(causes.get(i)) * usualPrice.applyAsDouble(causes.get(i));
        total += usual[i];
      }
      if (total <= 0 || seconds <= 0) {
        return;
      }
      // A pause of the collector or of the machine must not pass for the price of the work.
      double measured = Math.min(seconds, total * scale() * RANGE);
      for (int i = 0; i < usual.length; i++) {
        moments[i] += usual[i] * measured / total;
        for (int j = 0; j < usual.length; j++) {
          products[i][j] += usual[i] * usual[j] / total;
        }
      }
      usualSum += total;
      measuredSum += measured;
    }

    private double scale() {
      return usualSum > 1e-9 ? measuredSum / usualSum : 1;
    }

    void solve(double kept) {
      double scale = scale();
      for (int sweep = 0; sweep < SWEEPS; sweep++) {
        for (int i = 0; i < factors.length; i++) {
          double rest = moments[i];
          for (int j = 0; j < factors.length; j++) {
            rest -= j == i ? 0 : products[i][j] * factors[j];
          }
          double pull = PULL * (products[i][i] + usualSum / 100) + 1e-12;
          double best = (rest + pull * scale) / (products[i][i] + pull);
          factors[i] = Math.clamp(best, scale / RANGE / RANGE, scale * RANGE);
        }
      }
      for (int i = 0; i < factors.length; i++) {
        moments[i] *= kept;
        for (int j = 0; j < factors.length; j++) {
          products[i][j] *= kept;
        }
      }
      usualSum *= kept;
      measuredSum *= kept;
    }
  }
}
