package org.nearwatch.placement.cost;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A number for each {@link CostCause}: a count, or a count a second. Mutable. */
public final class Work {
  private final double[] counts = new double[CostCause.ALL.size()];

  public double get(CostCause cause) {
    return counts[cause.ordinal()];
  }

  public Work set(CostCause cause, double count) {
    counts[cause.ordinal()] = count;
    return this;
  }

  public Work add(CostCause cause, double count) {
    counts[cause.ordinal()] += count;
    return this;
  }

  /** Adds a multiple of other work to this. */
  public Work add(Work other, double times) {
    for (int i = 0; i < counts.length; i++) {
      counts[i] += other.counts[i] * times;
    }
    return this;
  }

  /** A scaled copy. */
  public Work times(double factor) {
    return new Work().add(this, factor);
  }

  public void write(WireWriter out) {
    for (double count : counts) {
      out.f32((float) count);
    }
  }

  public static Work read(WireReader in) {
    Work work = new Work();
    for (int i = 0; i < work.counts.length; i++) {
      work.counts[i] = readAmount(in);
    }
    return work;
  }

  /** Reads a float that must be finite and not negative, as every load, count and price is. */
  public static double readAmount(WireReader in) {
    float amount = in.f32();
    if (!(amount >= 0 && amount < Float.POSITIVE_INFINITY)) {
      throw new MalformedException("an amount of work cannot be " + amount);
    }
    return amount;
  }
}
