package org.nearwatch.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Widen;
import org.nearwatch.core.wire.WireWriter;

/**
 * Writes a feed in which posts come and go, and knows the truth of it. It plays the log and the
 * store, and shares no code with the engine. {@link Trade} drives it at random.
 */
public final class Market {
  /** A post. */
  public static final class Listing {
    public final long position;
    final int latE7;
    final int lonE7;
    final String words;
    final int price;
    long removedAt = Long.MAX_VALUE;

    private Listing(long position, int latE7, int lonE7, String words, int price) {
      this.position = position;
      this.latE7 = latE7;
      this.lonE7 = lonE7;
      this.words = words;
      this.price = price;
    }

    boolean isLiveAt(long at) {
      return position <= at && at < removedAt;
    }

    /** The position of its remove, or the greatest long. */
    public long removedAt() {
      return removedAt;
    }

    /** Spread over all that a fill can name. */
    public int shard() {
      return (int) (position % Fill.MAX_SHARDS);
    }

    private byte[] record() {
      List<PostFacts.Attribute> attributes =
          price == MarketSearch.ANY_PRICE
              ? List.of()
              : List.of(new PostFacts.Attribute("price", new Value(Integer.toString(price))));
      var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
      return Records.post(latE7, lonE7, words.getBytes(UTF_8), facts, new byte[1]);
    }
  }

  /** The store's answer to a widen, on its way to the log. */
  public record Answer(
      MarketSearch search, long widen, long readAt, Reach bound, List<Listing> posts) {}

  public final List<Tick> ticks = new ArrayList<>();
  public final List<MarketSearch> searches = new ArrayList<>();
  final List<Listing> live = new ArrayList<>();

  private final ToIntFunction<SubscriptionKey> groupOf;
  private final WireWriter records = new WireWriter();
  private long committed;
  private long position;

  /** The feed starts after a position. {@code groupOf} gives a subscription's present group. */
  public Market(long start, ToIntFunction<SubscriptionKey> groupOf) {
    this.groupOf = groupOf;
    committed = start;
    position = start;
  }

  /** The end of the last tick. */
  public long committed() {
    return committed;
  }

  public List<MarketSearch> searchesAt(long at) {
    return searches.stream().filter(search -> search.isLiveAt(at)).toList();
  }

  /** The price may be {@link MarketSearch#ANY_PRICE}. */
  public Listing post(int latE7, int lonE7, String words, int price) {
    Listing post = new Listing(position + 1, latE7, lonE7, words, price);
    add(post.record());
    live.add(post);
    searchesAt(position).forEach(search -> search.consider(post));
    return post;
  }

  /** The post must be live, and of an earlier tick. */
  public void remove(Listing post) {
    add(Removal.of(post.position, post.record(), Removal.Reason.WITHDRAWN));
    post.removedAt = position;
    live.remove(post);
  }

  public MarketSearch subscribe(int latE7, int lonE7, MarketSearch.Wish wish) {
    MarketSearch search =
        new MarketSearch(new SubscriptionKey(position + 1, latE7, lonE7, 0, 0), wish);
    addStamped(search.record(), search);
    searches.add(search);
    if (wish.existing()) {
      live.forEach(search::consider);
    }
    return search;
  }

  public void unsubscribe(MarketSearch search) {
    addStamped(Records.unsubscribe(search.key), search);
    search.endedAt = position;
  }

  private void addStamped(byte[] record, MarketSearch search) {
    Records.stamp(record, 0, 0, 0, groupOf.applyAsInt(search.key));
    add(record);
  }

  /** The search may have ended, or have a widen open. */
  public void widen(MarketSearch search, double rank) {
    SubscriptionKey key = search.key;
    var entry = new Widen.Entry(key.position(), key.latE7(), key.lonE7(), rank, search.terms());
    add(new Widen(groupOf.applyAsInt(key), List.of(entry)).toRecord());
    if (search.widen == 0) {
      search.widen = position;
      search.widenRank = rank;
    }
  }

  /** Whether the search has a widen open that the store has seen. */
  public boolean awaitsFill(MarketSearch search) {
    return search.widen != 0 && search.widen <= committed;
  }

  /** Reads the store at the end of the last tick, for a search that {@link #awaitsFill}. */
  public Answer ask(MarketSearch search) {
    int places = search.wish.k() + search.wish.spares();
    List<MarketSearch.Hit> hits =
        search
            .hitsAt(committed)
            .filter(hit -> hit.rank() <= search.widenRank)
            .limit(places)
            .toList();
    Reach bound =
        hits.size() < places
            ? Reach.through(search.widenRank)
            : new Reach(hits.getLast().rank(), hits.getLast().post().position);
    return new Answer(
        search, search.widen, committed, bound, hits.stream().map(MarketSearch.Hit::post).toList());
  }

  /** Writes the answer, however old it is, with the posts struck out that have left since. */
  public void fill(Answer answer) {
    MarketSearch search = answer.search;
    List<Fill.Post> posts =
        answer.posts.stream()
            .map(
                post ->
                    new Fill.Post(
                        post.isLiveAt(position) ? post.position : 0,
                        post.latE7,
                        post.lonE7,
                        post.shard()))
            .toList();
    int[] all = IntStream.range(0, posts.size()).toArray();
    var entry = new Fill.Entry(search.key.position(), answer.widen, answer.bound, all);
    add(new Fill(groupOf.applyAsInt(search.key), answer.readAt, posts, List.of(entry)).toRecord());
    search.widen = search.widen == answer.widen ? 0 : search.widen;
  }

  public void add(byte[] record) {
    records.bytes(record);
    position++;
  }

  /** Ends the tick. One with no records gets a note. */
  public Tick tick() {
    if (position == committed) {
      add(Records.note());
    }
    int count = (int) (position - committed);
    ticks.add(
        new Tick(ticks.size() + 1L, position, 0, count, records.toBytes(), 0, records.size()));
    records.clear();
    committed = position;
    return ticks.getLast();
  }
}
