package org.nearwatch.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tick;

/**
 * Random traffic for a {@link Market}. Lists are tiny, stock comes and goes in waves, and caps lie
 * exactly on posts. Widens and fills come late, twice, for no reason and for those who have left.
 */
public final class Trade {
  /**
   * What kind of traffic it is.
   *
   * @param store whether subscriptions have spares, so that posts can leave
   * @param searches about how many are live
   * @param places gives a latitude and a longitude
   */
  public record Kind(boolean store, int searches, List<String> words, Supplier<int[]> places) {}

  private static final int PRICES = 4;

  private final Market market;
  private final Kind kind;
  private final RandomGenerator random;
  private final List<Market.Answer> underWay = new ArrayList<>();
  private int stock = 100;

  public Trade(Market market, Kind kind, RandomGenerator random) {
    this.market = market;
    this.kind = kind;
    this.random = random;
  }

  public Tick tick() {
    stock = random.nextInt(12) == 0 ? 10 << random.nextInt(5) : stock;
    for (int left = random.nextInt(30 + kind.searches); left > 0; left--) {
      int dice = random.nextInt(100);
      if (dice < 4 + kind.searches / 4) {
        subscribeOrLeave();
      } else if (kind.store && dice >= 75 && !market.searches.isEmpty()) {
        refill();
      } else if (kind.store && random.nextInt(2 * stock) < market.live.size()) {
        Market.Listing post = any(market.live);
        if (post.position <= market.committed()) {
          market.remove(post);
        }
      } else {
        int[] place = kind.places.get();
        market.post(place[0], place[1], text(1 + random.nextInt(5)), random.nextInt(-1, PRICES));
      }
    }
    return market.tick();
  }

  private void subscribeOrLeave() {
    List<MarketSearch> live = market.searches.stream().filter(this::goesOn).toList();
    if (live.size() >= kind.searches) {
      if (random.nextInt(4) == 0) {
        market.unsubscribe(any(live));
      }
      return;
    }
    int[] pin = kind.places.get();
    int k = 1 + random.nextInt(random.nextInt(8) == 0 ? 20 : 3);
    int spares = random.nextInt(8) == 0 ? SubscribeFacts.sparesFor(k) : 1 + random.nextInt(3);
    market.subscribe(
        pin[0],
        pin[1],
        new MarketSearch.Wish(
            k,
            kind.store ? spares : 0,
            kind.store && random.nextInt(3) == 0,
            random.nextInt(4) == 0 ? rankFrom(pin[0], pin[1]) : Double.POSITIVE_INFINITY,
            keywords(1 + random.nextInt(3)),
            Stream.generate(() -> keywords(2)).limit(seldom()).toList(),
            keywords(seldom()),
            random.nextInt(4) == 0 ? random.nextInt(PRICES) : MarketSearch.ANY_PRICE));
  }

  private boolean goesOn(MarketSearch search) {
    return search.endedAt == Long.MAX_VALUE;
  }

  private int seldom() {
    return Math.max(0, random.nextInt(-6, 3));
  }

  private void refill() {
    List<MarketSearch> searches = market.searches;
    MarketSearch search =
        any(searches.subList(Math.max(0, searches.size() - 2 * kind.searches), searches.size()));
    if (!underWay.isEmpty() && random.nextInt(3) == 0) {
      market.fill(underWay.remove(random.nextInt(underWay.size())));
    } else if (market.awaitsFill(search) && random.nextInt(8) > 0) {
      underWay.add(market.ask(search));
    } else if (random.nextInt(3) == 0) {
      double near = rankFrom(search.key.latE7(), search.key.lonE7());
      market.widen(search, random.nextInt(4) == 0 ? Double.POSITIVE_INFINITY : near);
    }
  }

  private double rankFrom(int latE7, int lonE7) {
    int[] edge = kind.places.get();
    return Sphere.rank(latE7, lonE7, edge[0], edge[1]);
  }

  private List<String> keywords(int count) {
    return Stream.generate(() -> random.nextInt(6) == 0 ? word() + " " + word() : word())
        .limit(count)
        .toList();
  }

  private String text(int words) {
    StringBuilder text = new StringBuilder(word());
    for (int i = 1; i < words; i++) {
      text.append(random.nextInt(6) == 0 ? '\n' : ' ').append(word());
    }
    return text.toString();
  }

  private String word() {
    return kind.words.get(random.nextInt(1 + random.nextInt(kind.words.size())));
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
