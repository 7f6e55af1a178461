package org.nearwatch.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;

/** A subscription of a {@link Market}, and the definition of its result, on strings. */
public final class MarketSearch {
  /** No price is asked for, or given. */
  public static final int ANY_PRICE = -1;

  /**
   * What it asks for.
   *
   * @param cap the largest rank of a match
   * @param all for each keyword that a match must have, its spellings
   * @param mostPrice the highest price of a match, or {@link #ANY_PRICE}
   */
  public record Wish(
      int k,
      int spares,
      boolean existing,
      double cap,
      List<String> keywords,
      List<List<String>> all,
      List<String> none,
      int mostPrice) {
    /** One keyword, and no filter. */
    public static Wish plain(int k, int spares, String keyword) {
      return new Wish(
          k,
          spares,
          false,
          Double.POSITIVE_INFINITY,
          List.of(keyword),
          List.of(),
          List.of(),
          ANY_PRICE);
    }

    private List<String> fields() {
      return Stream.of(keywords.stream(), all.stream().flatMap(List::stream), none.stream())
          .flatMap(each -> each)
          .toList();
    }
  }

  /** A post that passes its filters, whether or not that is still live. */
  public record Hit(double rank, Market.Listing post) {}

  private static final Comparator<Hit> NEAREST_FIRST =
      Comparator.comparingDouble(Hit::rank).thenComparingLong(hit -> hit.post.position);

  public final SubscriptionKey key;
  public final Wish wish;
  long endedAt = Long.MAX_VALUE;

  // The open widen, or 0, and how far it goes.
  long widen;
  double widenRank;

  private final List<Hit> hits = new ArrayList<>();

  MarketSearch(SubscriptionKey key, Wish wish) {
    this.key = key;
    this.wish = wish;
    widen = wish.existing ? key.position() : 0;
    widenRank = wish.cap;
  }

  /** The subscribe, with no group. */
  public byte[] record() {
    Where where = new Where();
    if (wish.mostPrice != ANY_PRICE) {
      where.between("price", null, new Value(Integer.toString(wish.mostPrice)));
    }
    var facts =
        new SubscribeFacts(
            wish.spares,
            wish.existing,
            wish.cap,
            wish.keywords.size(),
            wish.all.stream().mapToInt(List::size).toArray(),
            new byte[0],
            where.toBytes());
    byte[] words = String.join("\n", wish.fields()).getBytes(UTF_8);
    return Records.subscribe(key.latE7(), key.lonE7(), wish.k, words, facts, new byte[0]);
  }

  int[] terms() {
    return wish.fields().stream().mapToInt(Terms::of).distinct().toArray();
  }

  void consider(Market.Listing post) {
    String text = " " + post.words.replace("\n", " \n ") + " ";
    if (mentionsAny(text, wish.keywords)
        && wish.all.stream().allMatch(spellings -> mentionsAny(text, spellings))
        && !mentionsAny(text, wish.none)
        && (wish.mostPrice == ANY_PRICE
            || (post.price != ANY_PRICE && post.price <= wish.mostPrice))) {
      Hit hit = new Hit(Sphere.rank(key.latE7(), key.lonE7(), post.latE7, post.lonE7), post);
      if (hit.rank <= wish.cap) {
        hits.add(-Collections.binarySearch(hits, hit, NEAREST_FIRST) - 1, hit);
      }
    }
  }

  private static boolean mentionsAny(String text, List<String> keywords) {
    return keywords.stream().anyMatch(keyword -> text.contains(" " + keyword + " "));
  }

  public boolean isLiveAt(long position) {
    return key.position() <= position && position < endedAt;
  }

  /** All its live matches as of a position, nearest first. */
  public Stream<Hit> hitsAt(long position) {
    return hits.stream().filter(hit -> hit.post.isLiveAt(position));
  }

  /** Those that were live at any time from one position through another. */
  public Stream<Hit> hitsDuring(long from, long to) {
    return hits.stream().filter(hit -> hit.post.position <= to && hit.post.removedAt > from);
  }

  /** The positions of the posts of its result. */
  public List<Long> resultAt(long position) {
    return hitsAt(position).limit(wish.k).map(hit -> hit.post.position).toList();
  }

  @Override
  public String toString() {
    return key + " " + wish;
  }
}
