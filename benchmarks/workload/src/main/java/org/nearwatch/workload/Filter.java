package org.nearwatch.workload;

/**
 * What a subscription asks for beside its keywords. A number is {@link #ANY} if it is not asked.
 *
 * @param worstCondition it takes this condition and all before it
 */
public record Filter(
    int maxPrice, int worstCondition, int brand, int withinMeters, boolean existing) {
  /** Stands for a limit that is not set. */
  public static final int ANY = Integer.MAX_VALUE;

  private static final Filter NONE = new Filter(ANY, ANY, ANY, ANY, false);
  private static final int[] RADII_METERS = {5_000, 10_000, 25_000, 50_000, 100_000};

  static Filter draw(MarketOptions options, Dice dice) {
    if (options.whereShare + options.withinShare + options.existingShare == 0) {
      return NONE;
    }
    double where = dice.unit();
    boolean existing = dice.unit() < options.existingShare;
    int within =
        dice.unit() < options.withinShare ? RADII_METERS[dice.below(RADII_METERS.length)] : ANY;
    if (where < options.rareWhereShare) {
      return new Filter(ANY, ANY, dice.below(Attributes.BRANDS), within, existing);
    }
    if (where >= options.whereShare) {
      return new Filter(ANY, ANY, ANY, within, existing);
    }
    int form = dice.below(3); // A price, conditions, or both.
    return new Filter(
        form == 1 ? ANY : dice.between(Attributes.MAX_PRICE / 10, Attributes.MAX_PRICE),
        form == 0 ? ANY : dice.below(Attributes.CONDITIONS.size() - 1),
        ANY,
        within,
        existing);
  }

  /** Tells whether it has a {@code where}. */
  public boolean hasWhere() {
    return maxPrice != ANY || worstCondition != ANY || brand != ANY;
  }

  /** Tells whether a post passes its {@code where}. */
  public boolean passes(Attributes post) {
    return post.price() <= maxPrice
        && post.condition() <= worstCondition
        && (brand == ANY || post.brand() == brand);
  }
}
