package org.nearwatch.placement.cost;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A price in seconds of processor time for each {@link CostCause}. Immutable. */
public final class CostModel {
  /** The prices before any fit. They never change, so they also serve to add up counted work. */
  public static final CostModel USUAL = of(cause -> cause.engineSeconds() + cause.otherSeconds());

  private final Work prices;

  private CostModel(Work prices) {
    this.prices = prices;
  }

  static CostModel of(ToDoubleFunction<CostCause> price) {
    Work prices = new Work();
    CostCause.ALL.forEach(cause -> prices.set(cause, price.applyAsDouble(cause)));
    return new CostModel(prices);
  }

  /**
   * Prices that put the same cost on some work, but whose proportions are these only by {@code
   * weight}, and otherwise the usual ones.
   */
  public CostModel withProportionsTrusted(double weight, Work work) {
    double scale = USUAL.cost(work) > 0 ? cost(work) / USUAL.cost(work) : 1;
    return of(cause -> weight * seconds(cause) + (1 - weight) * scale * USUAL.seconds(cause));
  }

  public double seconds(CostCause cause) {
    return prices.get(cause);
  }

  /** Seconds for counts, or cores for rates. */
  public double cost(Work work) {
    return cost(work, CostCause.ALL);
  }

  /** The part of the cost that is due to some causes. */
  public double cost(Work work, List<CostCause> causes) {
    double sum = 0;
    for (int i = 0; i < causes.size(); i++) {
      sum += work.get(causes.get(i)) * prices.get(causes.get(i));
    }
    return sum;
  }

  public void write(WireWriter out) {
    prices.write(out);
  }

  public static CostModel read(WireReader in) {
    return new CostModel(Work.read(in));
  }
}
