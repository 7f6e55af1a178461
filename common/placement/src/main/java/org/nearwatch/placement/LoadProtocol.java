package org.nearwatch.placement;

import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/** The link that each planner keeps to each matcher. A message is a tag and one value. */
public final class LoadProtocol {
  public static final Format SERVICE = new Format("load", 3);

  public enum ToMatcher {
    /** A {@code CostModel}, every few seconds, from the acting planner. */
    PRICES,
    /** A {@code SplitAsk}. */
    ASK
  }

  public enum ToPlanner {
    /** A {@code LoadReport}: every second, and sooner when a copy's state changes. */
    REPORT,
    /** A {@code SplitOffer}. A lost one is asked for again. */
    OFFER
  }

  private LoadProtocol() {}

  public static WireWriter message(Enum<?> tag) {
    return new WireWriter().u8(tag.ordinal());
  }
}
