package org.nearwatch.engine;

/**
 * Choices that change an engine's speed and never its results, for benchmarks and tests.
 *
 * @param vectors whether to scan with the Vector API or with its scalar twin
 * @param crowdLeaves a word of a post that touches fewer leaves than this is always pushed
 * @param pullAtVisits a word's subscriptions pull once its other posts in a batch would visit each
 *     of its leaves this many times on average. With spares, its earlier posts must also have had
 *     about twice so many candidates for each entry
 */
public record Tuning(boolean vectors, int crowdLeaves, int pullAtVisits) {
  public static final Tuning DEFAULT = new Tuning(VectorUnit.USABLE, 24, 2);
  public static final Tuning PUSH_ONLY = new Tuning(VectorUnit.USABLE, Integer.MAX_VALUE, 0);

  Scan scan() {
    return vectors ? VectorScan.INSTANCE : ScalarScan.INSTANCE;
  }
}
