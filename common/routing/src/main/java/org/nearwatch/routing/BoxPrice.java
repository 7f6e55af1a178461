package org.nearwatch.routing;

import org.nearwatch.engine.SummarySink;

/**
 * Sets how many probes a stale box must let through before a matcher replaces it.
 *
 * <p>Among a few busy matchers a post reaches most of them anyway, so a box saves only probes, and
 * the highest price is right. Among hundreds each probe is a post sent to one more matcher, and the
 * lowest price halves the fan-out. In a bulk load the next subscribe undoes a box at once. One rule
 * covers all three: the price falls for as long as the matcher sends fewer boxes than its
 * allowance.
 */
public final class BoxPrice {
  /** About 1% of a matcher's core. From 300 matchers it is a third of each router's. */
  private static final int BOXES_A_SECOND = 2_000;

  /** More would not fit into a matcher's {@link NarrowingBudget}. */
  private static final int MOST_ALLOWANCES = 5;

  /** Each second's step. A fall makes many boxes due at once, so the whole range takes 36 s. */
  private static final double STEP = 1.1;

  private final int matchers;
  private long allowance;
  private double price = SummarySink.HIGHEST_PRICE;
  private long sent;
  private long sinceMillis;

  /** For the boxes of so many matchers together. */
  public BoxPrice(int matchers, long nowMillis) {
    this.matchers = matchers;
    allowance = (long) matchers * BOXES_A_SECOND;
    sinceMillis = nowMillis;
  }

  /** With so many {@link RouterSets} a router hears so many times fewer matchers. */
  public void shareRoutersAmong(int sets) {
    allowance = (long) matchers * BOXES_A_SECOND * Math.min(sets, MOST_ALLOWANCES);
  }

  public void count(int boxes, long nowMillis) {
    sent += boxes;
    if (nowMillis - sinceMillis >= 1000) {
      boolean dear = 1000 * sent > allowance * (nowMillis - sinceMillis);
      price = Math.clamp(dear ? price * STEP : price / STEP, 1, SummarySink.HIGHEST_PRICE);
      sent = 0;
      sinceMillis = nowMillis;
    }
  }

  /** The same sink, asking the present price. */
  public SummarySink asking(SummarySink sink) {
    int probes = (int) Math.round(price);
    return new SummarySink() {
      @Override
      public void accept(int term, long box) {
        sink.accept(term, box);
      }

      @Override
      public int price() {
        return probes;
      }
    };
  }
}
