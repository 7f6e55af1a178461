package org.nearwatch.engine;

/**
 * Choices that change an engine's speed and never its results, for benchmarks and tests.
 *
 * @param vectors whether to scan with the Vector API or with its scalar twin
 * @param pullAtVisits a word's subscriptions pull once a batch's posts would visit each of the
 *     word's leaves this many times on average
 */
public record Tuning(boolean vectors, int pullAtVisits) {
  public static final int NEVER_PULL = Integer.MAX_VALUE;

  public static final Tuning DEFAULT = new Tuning(true, 4);

  Scan scan() {
    return vectors ? VectorScan.INSTANCE : ScalarScan.INSTANCE;
  }
}
