package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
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
