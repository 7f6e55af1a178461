package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;

/**
 * One version of a subscription, and its matches at every position by a plain scan of the posts.
 */
final class Search {
  private record Ranked(double rank, Listing post) {}

  private static final Comparator<Ranked> NEAREST_FIRST =
      Comparator.comparingDouble(Ranked::rank).thenComparingLong(each -> each.post().position);

  final SubscribeFacts facts;
  final byte[] record;
  final int k;
  private final List<Listing> posts;
  private final List<String> keywords;
  private final List<List<String>> all = new ArrayList<>();
  private final List<String> none;
  private final int leastPrice;
  private final int mostPrice;
  private final double[] pin;

  /** Every post so far that passes its filters, live or not, nearest first. */
  private final List<Ranked> hits = new ArrayList<>();

  private final long after;
  private int scanned;

  /** {@code posts} goes on growing. So many of them are {@code older} than the subscription. */
  Search(byte[] record, List<Listing> posts, int older) {
    this.posts = posts;
    this.record = record;
    facts = SubscribeFacts.of(record, 0);
    k = Records.k(record, 0);
    List<String> fields = Listing.wordsOf(record).lines().map(each -> " " + each + " ").toList();
    int next = facts.keywords();
    keywords = fields.subList(0, next);
    for (int spellings : facts.all()) {
      all.add(fields.subList(next, next + spellings));
      next += spellings;
    }
    none = fields.subList(next, fields.size());
    mostPrice = facts.where().length == 0 ? Traffic.NO_PRICE : Traffic.mostPriceOf(record);
    leastPrice = facts.where().length == 0 ? 0 : Traffic.leastPriceOf(record);
    pin = Listing.vectorOf(record);
    scanned = facts.existing() ? 0 : older;
    after = scanned == 0 ? 0 : posts.get(scanned - 1).position;
  }

  /** Nearest first, however many. */
  Stream<Listing> liveMatchesAt(long position) {
    while (scanned < posts.size() && posts.get(scanned).position <= position) {
      consider(posts.get(scanned++));
    }
    return hits.stream().map(Ranked::post).filter(post -> post.isLiveAt(position));
  }

  private void consider(Listing post) {
    if (matches(post) && post.sent.position > after) {
      Ranked hit = new Ranked(rank(post), post);
      hits.add(-Collections.binarySearch(hits, hit, NEAREST_FIRST) - 1, hit);
    }
  }

  boolean alerts() {
    return facts.tags().has(Tags.Tag.ALERT) && !facts.tags().has(Tags.Tag.PAUSED);
  }

  /** Of one that alerts: whether a drop in price does. */
  boolean watchesPrice() {
    return facts.tags().get(Tags.Tag.ALERT).length > 0;
  }

  /** By its words, its price and its place alone. */
  boolean matches(Listing post) {
    return (keywords.getFirst().startsWith(" @") || keywords.stream().anyMatch(post::mentions))
        && all.stream().allMatch(spellings -> spellings.stream().anyMatch(post::mentions))
        && none.stream().noneMatch(post::mentions)
        && (mostPrice == Traffic.NO_PRICE || (post.price >= leastPrice && post.price <= mostPrice))
        && rank(post) <= facts.cap();
  }

  double rank(Listing post) {
    double[] at = post.vector;
    return Sphere.rank(at[0] - pin[0], at[1] - pin[1], at[2] - pin[2]);
  }
}
