package org.nearwatch.placement.cost;

import java.util.List;
import java.util.Locale;

/** Something that takes a matcher's time. The order is part of the wire format. */
public enum CostCause {
  /** A run of the feed that brought a group something. */
  STEP(5_000, 3_000),
  /** A post that a group's summary let through. */
  PROBE(800, 0),
  /** Each word or phrase of such a post that was let through, after its first. */
  TERM(200, 50),
  /** A subscription that the index put to the exact test. */
  CANDIDATE(40, 0),
  /** A post entering a result. */
  INSERTION(150, 50),
  /** A subscribe or an unsubscribe. */
  ARRIVAL(3_000, 4_000),
  /** A record that reached the matcher, however many of its groups want it. */
  RECEIPT(0, 600),
  /** An insertion into a watched result, or a change that is sent to a reader of all changes. */
  DELIVERY(0, 1_000),
  /** A second of keeping one subscription: checkpoints and compaction. */
  SUBSCRIPTION(0, 20),
  /** A second of keeping one copy: its route and its positions. */
  COPY(0, 200_000),
  /** A second of being a matcher. */
  MATCHER(0, 10_000_000),
  /** A candidate that was near enough to be put to its filters. */
  FILTER(50, 0),
  /** A post put to the gate of a subscription whose filters pass few. */
  GATE(4, 0),
  /** What spares add to an insertion. */
  SPARE(100, 0),
  /** What a post that leaves a list adds to that: its share of the widens and fills. */
  REMOVAL(20, 200);

  public static final List<CostCause> ALL = List.of(values());

  private final double engineNanos;
  private final double otherNanos;

  /** The usual prices, from which a fit starts: in the engine, and elsewhere in the matcher. */
  CostCause(double engineNanos, double otherNanos) {
    this.engineNanos = engineNanos;
    this.otherNanos = otherNanos;
  }

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  double engineSeconds() {
    return engineNanos / 1e9;
  }

  double otherSeconds() {
    return otherNanos / 1e9;
  }
}
