package org.nearwatch.workload;

import java.util.List;

/**
 * What a {@code where} can ask of a post. Each is drawn evenly.
 *
 * @param condition an index into {@link #CONDITIONS}
 */
public record Attributes(int price, int condition, int brand) {
  static final int MAX_PRICE = 9_999;
  static final List<String> CONDITIONS = List.of("new", "good", "worn", "broken");
  static final int BRANDS = 2_000;

  /** Only the price differs between the versions of a listing. */
  static Attributes of(long listing, long version) {
    var dice = new Dice(0, Dice.Purpose.ATTRIBUTES, listing);
    return new Attributes(
        new Dice(0, Dice.Purpose.DATA, version).between(1, MAX_PRICE),
        dice.below(CONDITIONS.size()),
        dice.below(BRANDS));
  }
}
