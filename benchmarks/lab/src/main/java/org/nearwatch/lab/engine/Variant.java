package org.nearwatch.lab.engine;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Spelling;

/** What the workload's subscriptions ask for beyond their keywords. */
enum Variant {
  PLAIN("no spares, no filters"),
  WITHIN("within 25 km"),
  WHERE("a price that half pass"),
  RARE_WHERE("1%: a price that 1 in 1,000 pass"),
  ALL("1%: all, with a common word"),
  NONE("none, with a common word"),
  SPARES("spares, nothing leaves"),
  REMOVALS("spares, a remove for each post"),
  CATALOGUE("removes; 75% half pass, 5% rare");

  private static final int PRICES = 1000;

  /** Words for {@code all} and {@code none} are drawn from so many of the commonest. */
  private static final int COMMON_WORDS = 20;

  private static final double CAP = Sphere.largestRankWithin(25_000);

  final String label;

  Variant(String label) {
    this.label = label;
  }

  double cap() {
    return this == WITHIN ? CAP : Double.POSITIVE_INFINITY;
  }

  boolean removes() {
    return this == REMOVALS || this == CATALOGUE;
  }

  private int mostPrice(GeneratedSubscription subscription) {
    if (this == CATALOGUE) {
      long share = subscription.number() % 100;
      return share < 5 ? 0 : share < 80 ? PRICES / 2 - 1 : PRICES;
    }
    if (this == RARE_WHERE && subscription.number() % 100 == 0) {
      return 0;
    }
    return this == WHERE ? PRICES / 2 - 1 : PRICES;
  }

  private static int price(GeneratedPost post) {
    return Math.floorMod(Terms.mix(post.number()), PRICES);
  }

  /** Nobody excludes a keyword of their own. */
  private boolean hasWord(GeneratedSubscription subscription) {
    return (this == NONE
            && Arrays.stream(subscription.words())
                .noneMatch(word -> word == commonWord(subscription)))
        || (this == ALL && subscription.number() % 100 == 0);
  }

  private static int commonWord(GeneratedSubscription subscription) {
    return Math.floorMod(Terms.mix(subscription.number()), COMMON_WORDS);
  }

  boolean passes(GeneratedSubscription subscription, GeneratedPost post) {
    return price(post) <= mostPrice(subscription)
        && (!hasWord(subscription)
            || Arrays.stream(post.words()).anyMatch(word -> word == commonWord(subscription))
                == (this == ALL));
  }

  byte[] encode(GeneratedPost post) {
    var price = new PostFacts.Attribute("price", new Value(Integer.toString(price(post))));
    return Records.post(
        post.latE7(),
        post.lonE7(),
        Spelling.join(post.words(), Terms.WORD_GAP),
        this == WHERE || this == RARE_WHERE || this == CATALOGUE
            ? new PostFacts(false, PostFacts.NEVER, "", List.of(price))
            : PostFacts.NONE,
        new byte[0]);
  }

  byte[] encode(GeneratedSubscription s, double spareScale) {
    long spares = Math.round(spareScale * SubscribeFacts.sparesFor(s.k()));
    Where where = new Where();
    if (mostPrice(s) < PRICES) {
      where.between("price", null, new Value(Integer.toString(mostPrice(s))));
    }
    IntStream extra = hasWord(s) ? IntStream.of(commonWord(s)) : IntStream.empty();
    int[] words = IntStream.concat(Arrays.stream(s.words()), extra).toArray();
    var facts =
        new SubscribeFacts(
            this == SPARES || removes()
                ? Math.clamp(spares, 1, SubscribeFacts.MAX_PLACES - s.k())
                : 0,
            false,
            cap(),
            s.words().length,
            this == ALL && hasWord(s) ? new int[] {1} : new int[0],
            new byte[0],
            where.toBytes());
    return Records.subscribe(
        s.latE7(), s.lonE7(), s.k(), Spelling.join(words, Terms.FIELD_GAP), facts, new byte[0]);
  }
}
