package org.nearwatch.placement.cost;

import java.util.List;
import java.util.Locale;

/** Something that takes a matcher's time. The order is part of the wire format. */
public enum Cause {
  /** A run of the feed that brought a group something. */
  STEP(3_000),
  /** A post that a group's summary let through. */
  PROBE(500),
  /** A subscription that the index put to the exact test. */
  CANDIDATE(60),
  /** A post entering a result. */
  INSERTION(120),
  /** A subscribe or an unsubscribe. */
  ARRIVAL(3_000),
  /** A record that reached the matcher, however many of its groups want it. */
  RECEIPT(1_000),
  /** An insertion into a watched result. */
  DELIVERY(1_000),
  /** A second of keeping one subscription: checkpoints and compaction. */
  SUBSCRIPTION(10),
  /** A second of keeping one copy: its route and its positions. */
  COPY(100_000),
  /** A second of being a matcher. */
  MATCHER(10_000_000);

  public static final List<Cause> ALL = List.of(values());

  /** Those whose time is spent in the engine, where it is measured for each group. */
  public static final List<Cause> MATCHING = ALL.subList(0, RECEIPT.ordinal());

  /** Those whose time is measured only for the matcher as a whole. */
  public static final List<Cause> OVERHEAD = ALL.subList(RECEIPT.ordinal(), ALL.size());

  private final double usualNanos;

  Cause(double usualNanos) {
    this.usualNanos = usualNanos;
  }

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The price from which a fit starts. */
  double usualSeconds() {
    return usualNanos / 1e9;
  }
}
