package org.nearwatch.lab.routing;

/**
 * What a stretch of the feed cost, summed over all nodes.
 *
 * @param deliveries pairs of post and matcher
 * @param probes pairs of post and group
 * @param insertions times that a post entered a result
 * @param bytes sent to matchers
 */
record Costs(
    double routerSeconds,
    double matcherSeconds,
    double deliveries,
    double probes,
    double insertions,
    double bytes) {

  /** The average for each of {@code count} things that came after an earlier total. */
  Costs since(Costs earlier, double count) {
    return new Costs(
        (routerSeconds - earlier.routerSeconds) / count,
        (matcherSeconds - earlier.matcherSeconds) / count,
        (deliveries - earlier.deliveries) / count,
        (probes - earlier.probes) / count,
        (insertions - earlier.insertions) / count,
        (bytes - earlier.bytes) / count);
  }
}
