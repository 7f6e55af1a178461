package org.nearwatch.cli.cluster;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nearwatch.cli.cluster.Marketplace.City;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Receipt;
import org.nearwatch.client.Subscription;
import org.nearwatch.client.Watch;

/**
 * The demo's users. Everything is counted in steps, so a slow machine gets slower traffic and no
 * backlog. One thread runs it, and any may steer it.
 */
final class DemoTraffic {
  /** The size of a surge. It is near half of all subscriptions, so that its load shows. */
  static final int FANS = 9_000;

  /** Steps are short, so that the page's lists change smoothly. */
  private static final int STEP_MILLIS = 50;

  /** That is 200 new listings a second: a list changes while one looks, and a laptop keeps up. */
  private static final int POSTS_A_STEP = 10;

  /** Half a second's. Writes keep their order, so a take-down would wait behind any more. */
  private static final int POSTS_AHEAD = 10 * POSTS_A_STEP;

  /** Few enough to load in seconds, and to fit the demo's small heaps. */
  private static final int SUBSCRIPTIONS = 20_000;

  /** The first load takes five seconds. */
  private static final int LOADED_A_STEP = 200;

  /** Old results seldom change, so a few newcomers keep something to watch. */
  private static final int REPLACED_A_STEP = 1;

  /** The fans arrive within six seconds, and leave as fast. */
  private static final int FANS_A_STEP = 75;

  /** Half a minute, so that a viewer sees a surge both come and go. */
  private static final int STEPS_OF_A_STAY = 600;

  /** Freshness is measured only on results that someone watches. */
  private static final int WATCHED = 100;

  /** The watch turns to the newest every five seconds, since young results change most. */
  private static final int STEPS_OF_A_WATCH = 100;

  private final Marketplace market = new Marketplace();
  private final Nearwatch client;
  private final DemoSellers sellers;
  private final Deque<CompletableFuture<Receipt>> regulars = new ArrayDeque<>();
  private final Deque<CompletableFuture<Receipt>> fans = new ArrayDeque<>();
  private final Deque<CompletableFuture<Receipt>> unanswered = new ArrayDeque<>();
  private long items;
  private int surgeSteps;
  private @Nullable Watch watch;
  private volatile City hotspot = Marketplace.CITIES.getFirst();
  private volatile @Nullable City stadium;

  DemoTraffic(Nearwatch client) {
    this.client = client;
    sellers = new DemoSellers(client);
  }

  void takeDown(String postId) {
    sellers.takeDown(postId);
  }

  City hotspot() {
    return hotspot;
  }

  void moveHotspot(City city) {
    hotspot = city;
  }

  /** Where a surge is, until its last fan has left. */
  @Nullable City stadium() {
    return stadium;
  }

  /** Only while there is no surge. */
  void startSurge(City city) {
    stadium = city;
  }

  void run() throws InterruptedException {
    for (long step = 1; ; step++) {
      trade();
      int newcomers = regulars.size() < SUBSCRIPTIONS ? LOADED_A_STEP : REPLACED_A_STEP;
      for (int i = 0; i < newcomers; i++) {
        regulars.add(subscribe(market.wish(items++)));
      }
      dismiss(regulars, regulars.size() - SUBSCRIPTIONS);
      surge();
      if (step % STEPS_OF_A_WATCH == STEPS_OF_A_WATCH / 10) {
        watchNewcomers();
      }
      Thread.sleep(STEP_MILLIS);
    }
  }

  private void trade() throws InterruptedException {
    while (unanswered.size() > POSTS_AHEAD) {
      unanswered.removeFirst().handle((_, _) -> true).join();
    }
    Instant now = Instant.now();
    for (int i = 0; i < POSTS_A_STEP; i++) {
      long number = items++;
      unanswered.add(sellers.offer("listing-" + number, market.listing(number, hotspot), now));
    }
    sellers.act(now);
  }

  private void surge() throws InterruptedException {
    City city = stadium;
    if (city == null) {
      return;
    }
    if (surgeSteps++ < FANS / FANS_A_STEP) {
      for (int i = 0; i < FANS_A_STEP; i++) {
        fans.add(subscribe(market.fan(items++, city)));
      }
    } else if (surgeSteps > STEPS_OF_A_STAY) {
      dismiss(fans, FANS_A_STEP);
      if (fans.isEmpty()) {
        surgeSteps = 0;
        stadium = null;
      }
    }
  }

  private CompletableFuture<Receipt> subscribe(Marketplace.Wish wish) throws InterruptedException {
    return client.subscribe(
        new Subscription(
            null, wish.location().lat(), wish.location().lon(), wish.keywords(), wish.k()));
  }

  private void dismiss(Deque<CompletableFuture<Receipt>> users, int count)
      throws InterruptedException {
    for (int i = 0; i < count && !users.isEmpty() && users.getFirst().isDone(); i++) {
      CompletableFuture<Receipt> oldest = users.removeFirst();
      if (!oldest.isCompletedExceptionally()) {
        client.unsubscribe(oldest.join().id());
      }
    }
  }

  private void watchNewcomers() {
    if (watch != null) {
      watch.close();
    }
    List<String> ids =
        regulars.reversed().stream()
            .filter(user -> user.isDone() && !user.isCompletedExceptionally())
            .limit(WATCHED)
            .map(user -> user.join().id())
            .toList();
    watch = client.watch(ids, _ -> {});
  }
}
