package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.SubscriptionKey;

/** Results whose posts leave. Beyond what each test asserts, its sink checks every event. */
class RemovalsTest {
  private static final int LON = Rig.DEGREE / 2;

  private final MarketFeed feed = new MarketFeed();
  private final Rig rig = new Rig(1, 2, 1, DeliveryLimits.DEFAULT, feed);

  /** Posts that lie ever further from the group's subscriptions. */
  private List<Long> ladder(int count) {
    List<Long> posts = new ArrayList<>();
    for (int rung = 1; rung <= count; rung++) {
      posts.add(feed.post(rung * Rig.DEGREE, LON, "w1", 0));
    }
    rig.world.runFor(200);
    return posts;
  }

  private CheckedSink fresh(CheckedSink sink) {
    rig.awaitFresh(sink, 1000);
    return sink;
  }

  /** Takes down a result of one post and its spare, while the store is silent. */
  private void makeShort(SubscriptionKey key, List<Long> posts) {
    feed.refills = () -> false;
    posts.subList(0, 2).forEach(feed::remove);
    rig.world.runFor(200);
    assertThat(feed.isShort(key)).isTrue();
  }

  @Test
  void trapKnownAtDoesNotWithholdARemovalThatBringsNoPost() {
    SubscriptionKey key = rig.subscribe(1, 3);
    List<Long> posts = ladder(2);
    CheckedSink sink = fresh(rig.watch(List.of(key)));
    sink.stream.close();
    feed.remove(posts.getFirst());

    CheckedSink resumed = fresh(rig.resume(sink));

    assertThat(resumed.results).isOne();
    assertThat(resumed.added).isEmpty();
    assertThat(fresh(rig.resume(resumed)).results).as("once it is known").isZero();
  }

  @Test
  void trapADeltaAddsAnOldPostThatMovesUp() {
    SubscriptionKey key = rig.subscribe(1, 2);
    List<Long> posts = ladder(2);
    long nearer = rig.postNearer(1);
    rig.world.runFor(200);
    CheckedSink sink = fresh(rig.watch(List.of(key)));

    feed.remove(nearer);

    assertThat(fresh(sink).added).containsExactly(posts.getLast());
  }

  @Test
  void trapADeltaLeavesOutAPostThatLeftAndCameBackUnseen() {
    SubscriptionKey key = rig.subscribe(1, 2);
    List<Long> posts = ladder(2);
    CheckedSink sink = fresh(rig.watch(List.of(key)));
    sink.room = 0;
    long nearer = rig.postNearer(1);
    rig.world.runFor(200);
    feed.remove(posts.getFirst());
    rig.world.runFor(200);

    sink.allow(Long.MAX_VALUE);

    assertThat(fresh(sink).added).containsExactly(nearer);
  }

  @Test
  void aPostThatComesAndGoesUnseenMakesNoEvent() {
    SubscriptionKey key = rig.subscribe(1, 1);
    ladder(1);
    CheckedSink sink = fresh(rig.watch(List.of(key)));
    sink.room = 0;
    long nearer = rig.postNearer(1);
    rig.world.runFor(200);
    feed.remove(nearer);
    rig.world.runFor(200);

    sink.allow(Long.MAX_VALUE);

    assertThat(fresh(sink).results).isOne();
  }

  /** A sixth post moves up into the result, and its body is read too. */
  @ParameterizedTest(name = "{0} posts, of which rank {1} goes")
  @CsvSource({"5, 0, 4", "5, 2, 2", "5, 4, 0", "6, 0, 5", "6, 2, 3", "6, 4, 1"})
  void aRemovalReadsNoBodyOfTheMatchesBeforeIt(int count, int rank, int reads) {
    SubscriptionKey key = rig.subscribe(1, 5);
    List<Long> posts = ladder(count);
    CheckedSink sink = fresh(rig.watchCompact(List.of(key), 0));
    rig.matchers.forEach(matcher -> matcher.coldThrough = feed.position());

    feed.remove(posts.get(rank));

    assertThat(fresh(sink).added).isEqualTo(posts.subList(rank + 1, count));
    assertThat(rig.serving().coldReads).isEqualTo(reads);
  }

  @Test
  void trapTheCompactFormSendsAgainFromTheRankOfARemoval() {
    SubscriptionKey key = rig.subscribe(1, 4);
    List<Long> posts = ladder(5);
    CheckedSink sink = fresh(rig.watchCompact(List.of(key), 0));

    feed.remove(posts.get(1));
    assertThat(fresh(sink).added).isEqualTo(posts.subList(2, 5));

    long nearer = rig.postNearer(1);
    assertThat(fresh(sink).added).as("a post alone is one insertion").containsExactly(nearer);
  }

  @Test
  void trapAShortResultHoldsBackOnlyItselfAndTheProgress() {
    SubscriptionKey key = rig.subscribe(1, 1);
    SubscriptionKey other = feed.subscribe(0, LON, "other", 1);
    List<Long> posts = ladder(4);
    CheckedSink sink = fresh(rig.watch(List.of(key, other)));
    long whole = feed.position();
    makeShort(key, posts);
    CheckedSink late = rig.watch(List.of(key, other));

    long post = feed.post(0, LON, "other", 0);
    rig.world.runFor(1000);
    assertThat(List.of(sink.added, late.added)).containsOnly(List.of(post));
    assertThat(List.of(sink.progress, late.progress)).allMatch(position -> position <= whole);

    feed.refills = () -> true;
    assertThat(List.of(fresh(sink).added, fresh(late).added)).containsOnly(List.of(posts.get(2)));
  }

  /** No result is short. Each removal moves a spare up, whose body takes 900 ms to fetch. */
  @Test
  void briefWaitsThatOverlapDoNotPutProgressOffForEver() {
    List<SubscriptionKey> keys = new ArrayList<>(List.of(rig.subscribe(1, 1)));
    for (int word = 0; word < 49; word++) {
      keys.add(feed.subscribe(0, LON, "x" + word, 1));
    }
    List<Long> old = new ArrayList<>();
    for (int n = 0; n < 6 * 49; n++) {
      old.add(feed.post(1000 * n, LON, "x" + n % 49, 0));
    }
    CheckedSink sink = fresh(rig.watch(keys));
    for (TestMatcher matcher : rig.matchers) {
      matcher.coldThrough = feed.position();
      matcher.diskMillis = 900;
    }
    rig.traffic =
        () -> {
          assertThat(keys).noneMatch(feed::isShort);
          if (feed.ticks.size() % 19 == 0) {
            feed.remove(old.removeFirst());
          }
          rig.postNearer(1);
        };
    rig.world.runFor(2000);
    long goal = feed.position();
    int results = sink.results;

    rig.world.runFor(10_000);

    long progress = sink.progress;
    assertThat(sink.results).isGreaterThan(results + 30);
    rig.traffic = () -> {};
    rig.awaitFresh(sink, 2000);
    assertThat(progress).as("progress after 10 s").isGreaterThanOrEqualTo(goal);
  }

  /** In each tick one more result loses its match and its spare. */
  @Test
  void briefWaitsForFillsThatOverlapDoNotPutProgressOffForEver() {
    List<SubscriptionKey> keys = new ArrayList<>();
    List<Long> held = new ArrayList<>();
    for (int word = 0; word < 400; word++) {
      keys.add(feed.subscribe(0, LON, "x" + word, 1));
      held.add(feed.post(1000, LON, "x" + word, 0));
      held.add(feed.post(2000, LON, "x" + word, 0));
    }
    CheckedSink sink = fresh(rig.watch(keys));
    rig.traffic =
        () -> {
          feed.remove(held.removeFirst());
          feed.remove(held.removeFirst());
        };
    rig.world.runFor(500);
    long goal = feed.position();

    rig.world.runFor(3000);

    assertThat(keys).filteredOn(feed::isShort).hasSizeBetween(1, 20);
    assertThat(sink.progress).as("progress after 3 s").isGreaterThanOrEqualTo(goal);
  }

  /** No result is short, and none waits for long. But some always wait for a turn at the disk. */
  @Test
  void aQueueForTheDiskThatNeverEmptiesDoesNotPutProgressOffForEver() {
    List<SubscriptionKey> keys = new ArrayList<>(List.of(rig.subscribe(1, 1)));
    List<Long> matches = new ArrayList<>();
    for (int word = 0; word < 1000; word++) {
      keys.add(feed.subscribe(0, LON, "x" + word, 1));
      matches.add(feed.post(1000, LON, "x" + word, 0));
      feed.post(2000, LON, "x" + word, 0);
    }
    CheckedSink sink = rig.watch(keys);
    rig.awaitFresh(sink, 3000);
    for (TestMatcher matcher : rig.matchers) {
      matcher.coldThrough = feed.position();
      matcher.diskMillis = 32 * Rig.TICK_MILLIS;
    }
    for (int head = 0; head < 48; head++) {
      feed.remove(matches.removeFirst());
    }
    rig.traffic =
        () -> {
          feed.remove(matches.removeFirst());
          rig.postNearer(1);
        };
    rig.world.runFor(2000);
    long goal = feed.position();
    int results = sink.results;

    rig.world.runFor(3000);

    assertThat(keys).noneMatch(feed::isShort);
    assertThat(sink.results).isGreaterThan(results + 100);
    assertThat(sink.progress).as("progress after 3 s").isGreaterThanOrEqualTo(goal);
  }

  /** Spares move up a little faster than the link's 32 fetches can get their bodies. */
  @Test
  void aBacklogOfFetchesDoesNotShutOutNewStreams() {
    List<SubscriptionKey> crowd = new ArrayList<>();
    for (int word = 0; word < 100; word++) {
      crowd.add(feed.subscribe(0, LON, "x" + word, 1));
    }
    List<Long> old = new ArrayList<>();
    for (int n = 0; n < 1000; n++) {
      old.add(feed.post(1000 * n, LON, "x" + n % 100, 0));
    }
    SubscriptionKey quiet = rig.subscribe(1, 1);
    ladder(1);
    fresh(rig.watch(crowd));
    for (TestMatcher matcher : rig.matchers) {
      matcher.coldThrough = feed.position();
      matcher.diskMillis = 600;
    }
    rig.traffic = () -> feed.remove(old.removeFirst());
    rig.world.runFor(3000);

    List<CheckedSink> late = List.of(rig.watch(List.of(quiet)), rig.watch(List.of(quiet)));
    rig.world.runFor(5000);

    int results = late.stream().mapToInt(sink -> sink.results).sum();
    rig.traffic = () -> {};
    late.forEach(sink -> rig.awaitFresh(sink, 3000));
    assertThat(results).as("first results after 5 s").isEqualTo(late.size());
  }

  @Test
  void trapAReadOfAShortResultWaitsForTheFill() {
    SubscriptionKey key = rig.subscribe(1, 1);
    List<Long> posts = ladder(4);
    makeShort(key, posts);
    assertThat(rig.read(key, feed.position()))
        .isEqualTo(
            new ReadOutcome.Unavailable(
                "this result waits for the store to name its nearest posts"));

    var outcome = new AtomicReference<ReadOutcome>();
    rig.client.read(key, feed.position(), 5_000_000_000L, outcome::set);
    rig.world.runFor(200);
    feed.refills = () -> true;
    rig.world.await("the read", 500, () -> outcome.get() != null);

    assertThat(((ReadOutcome.Found) outcome.get()).matches())
        .map(SharedPost::position)
        .containsExactly(posts.get(2));
    assertThat(rig.matchersFigure("watches")).isZero();
  }

  @Test
  void aSubscriptionThatEndsWhileItIsShortEndsItsStream() {
    SubscriptionKey key = rig.subscribe(1, 1);
    List<Long> posts = ladder(4);
    CheckedSink sink = fresh(rig.watch(List.of(key)));
    makeShort(key, posts);

    feed.unsubscribe(key);

    rig.world.await("its end", 500, () -> sink.finished);
  }

  @Test
  void theFirstResultOfExistingPostsIsFullAndTheirBodiesAreSoughtInTheirShards() {
    List<Long> posts = ladder(3);
    rig.matchers.forEach(matcher -> matcher.coldThrough = feed.position());

    CheckedSink sink = rig.watch(List.of(feed.subscribe(0, LON, "w1", 2, true)));
    rig.world.await("a result", 500, () -> sink.results > 0);

    assertThat(sink.added).isEqualTo(posts.subList(0, 2));
    assertThat(rig.serving().shardsAsked)
        .hasSize(2)
        .allSatisfy((post, shard) -> assertThat(shard).isEqualTo((int) (post % Fill.MAX_SHARDS)));
  }

  @Test
  void trapAStreamThatIsToBeginInsideAnEditLabelsNothingThere() {
    SubscriptionKey key = rig.subscribe(1, 1);
    long edited = feed.edit(ladder(3).getLast(), 0, LON, "other");
    rig.world.runFor(200);

    CheckedSink sink = fresh(rig.watch(List.of(key), edited - 1, true, 50));

    assertThat(sink.results).isOne();
  }
}
